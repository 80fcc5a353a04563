package model

import (
	"math/bits"
	"slices"
)

// quorumRule decides which blocks have signatures of a quorum.
type quorumRule struct {
	mutation Mutation
	// quorums has each set's minimal quorums.
	quorums [][][]int
	// setBlocks has, for each set, the blocks of the current tree that need a quorum of it.
	setBlocks []blockMask
}

func newQuorumRule(bounds *Bounds, mutation Mutation) *quorumRule {
	rule := &quorumRule{mutation: mutation, setBlocks: make([]blockMask, len(bounds.Sets))}
	for _, set := range bounds.Sets {
		rule.quorums = append(rule.quorums, listMinimalQuorums(set, bounds.HonestCount, mutation))
	}
	return rule
}

// listMinimalQuorums returns the smallest subsets of honest groups that, with the Byzantine groups,
// hold two thirds of a set of equal stakes (SET-2).
func listMinimalQuorums(set Set, honestCount int, mutation Mutation) [][]int {
	quorumSize := (2*len(set) + 2) / 3
	if mutation == QuorumOfOneHalf {
		quorumSize = (len(set) + 1) / 2
	}
	honest := slices.DeleteFunc(slices.Clone(set), func(group int) bool { return group >= honestCount })
	var quorums [][]int
	for subset := range uint(1) << len(honest) {
		if bits.OnesCount(subset) != max(0, quorumSize-(len(set)-len(honest))) {
			continue
		}
		var quorum []int
		for index, group := range honest {
			if subset&(1<<index) != 0 {
				quorum = append(quorum, group)
			}
		}
		quorums = append(quorums, quorum)
	}
	return quorums
}

// updateSets must be called after each change of the tree.
func (q *quorumRule) updateSets(t *tree) {
	clear(q.setBlocks)
	for index := 1; index <= t.blockCount; index++ {
		sets := t.blocks[index].sets
		if sets.pending == none || q.mutation != QuorumOfPendingOnly {
			q.setBlocks[sets.active] |= 1 << index
		}
		if sets.pending != none && q.mutation != QuorumOfActiveOnly {
			q.setBlocks[sets.pending] |= 1 << index
		}
	}
}

// combineHistories takes each honest group's history. The result's votes are the blocks that can
// have a certificate, its commits those with an epoch proof, and its finalizeVotes those with a block proof.
func (q *quorumRule) combineHistories(histories []history) history {
	var combined history
	for _, h := range histories {
		combined = combined.unite(h)
	}
	for set, quorums := range q.quorums {
		exempt := ^q.setBlocks[set]
		satisfied := history{exempt, exempt, exempt}
		for _, quorum := range quorums {
			common := combined
			for _, group := range quorum {
				common = common.intersect(histories[group])
			}
			satisfied = satisfied.unite(common)
		}
		combined = combined.intersect(satisfied)
	}
	return combined
}
