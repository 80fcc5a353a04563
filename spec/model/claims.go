package model

import (
	"fmt"

	"puddlewick.example/puddlewick/protocol/types"
)

type proofKind int

const (
	epochProof proofKind = iota
	blockProof
	proofKindCount
)

// proof is a quorum of commit votes, or of finalize votes, for a block.
type proof struct {
	kind  proofKind
	block int
}

func (p proof) String() string {
	return fmt.Sprintf("the %s proof for block %d", [...]string{"epoch", "block"}[p.kind], p.block)
}

// getFinalizedBlock returns the block that p finalizes.
func (t *tree) getFinalizedBlock(p proof) int {
	if p.kind == blockProof {
		return p.block
	}
	return t.blocks[p.block].justified
}

func (t *tree) getProofSource(p proof) types.Position {
	if p.kind == blockProof {
		return t.blocks[p.block].getPosition()
	}
	return t.blocks[p.block].getSource()
}

// getHorizon returns the position up to which p fixes the chain.
func (t *tree) getHorizon(p proof) types.Position {
	source := t.getProofSource(p)
	if t.bounds.Mutation == HorizonAtSlotEnd && p.kind == blockProof {
		return getSlotEnd(source)
	}
	data := types.VoteData{Source: types.Justified{Position: source}}
	if t.bounds.Mutation == HorizonNeverRounded || p.kind == blockProof && t.bounds.Mutation != HorizonAlwaysRounded {
		data = types.FinalizeVote{Position: source}.Encode().Data
	}
	return types.FinalityProof{Data: data}.GetHorizon(types.Config{SlotsPerCheckpoint: t.bounds.SlotsPerCheckpoint})
}

// claims holds what the safety claims forbid in a tree.
type claims struct {
	tree      *tree
	kindCount proofKind
	// forbidden[n][kind][block] has the quorums that contradict that proof in the tree of n blocks.
	forbidden [MaxBlocks + 1][proofKindCount][MaxBlocks + 1]history
}

func newClaims(t *tree) *claims {
	if t.bounds.HasFinalizeVotes {
		return &claims{tree: t, kindCount: proofKindCount}
	}
	return &claims{tree: t, kindCount: 1}
}

// isCertificateForbidden is the inductive claim: from a proof's source position on, every certified
// block has the finalized block as its latest ancestor at the horizon.
func (c *claims) isCertificateForbidden(p proof, certified int) bool {
	t := c.tree
	return t.bounds.Property == AllClaims && !t.blocks[certified].getPosition().IsBefore(t.getProofSource(p)) &&
		t.findAncestor(certified, t.getHorizon(p)) != t.getFinalizedBlock(p)
}

func (c *claims) isProofForbidden(p, other proof) bool {
	t := c.tree
	finalized, otherFinalized := t.getFinalizedBlock(p), t.getFinalizedBlock(other)
	if t.bounds.Property == NoConflictingBlocks {
		return !t.blocks[finalized].ancestors.contains(otherFinalized) && !t.blocks[otherFinalized].ancestors.contains(finalized)
	}
	return !t.getHorizon(other).IsBefore(t.getHorizon(p)) && t.findAncestor(otherFinalized, t.getHorizon(p)) != finalized
}

// addNewestBlock must have been called for the tree without that block.
func (c *claims) addNewestBlock() {
	newest := c.tree.blockCount
	c.forbidden[newest] = c.forbidden[newest-1]
	for kind := range c.kindCount {
		for index := 1; index <= newest; index++ {
			c.addPair(proof{kind, index}, newest)
			c.addPair(proof{kind, newest}, index)
		}
	}
}

func (c *claims) addPair(p proof, other int) {
	forbidden := &c.forbidden[c.tree.blockCount][p.kind][p.block]
	if c.isCertificateForbidden(p, other) {
		forbidden.votes |= 1 << other
	}
	if c.isProofForbidden(p, proof{epochProof, other}) {
		forbidden.commits |= 1 << other
	}
	if c.kindCount > blockProof && c.isProofForbidden(p, proof{blockProof, other}) {
		forbidden.finalizeVotes |= 1 << other
	}
}

// canBeViolated reports whether some votes, honest or not, would violate a claim in this tree.
func (c *claims) canBeViolated() bool {
	return c.forbidden[c.tree.blockCount] != [proofKindCount][MaxBlocks + 1]history{}
}

// findViolation takes the result of combineHistories, and returns "" if the claims hold.
func (c *claims) findViolation(quorums history) string {
	for kind, blocks := range [proofKindCount]blockMask{quorums.commits, quorums.finalizeVotes} {
		for index := range blocks.listIndices {
			contradicting := c.forbidden[c.tree.blockCount][kind][index].intersect(quorums)
			if contradicting != (history{}) {
				return fmt.Sprintf("%s contradicts the quorums %b", proof{proofKind(kind), index}, contradicting)
			}
		}
	}
	return ""
}
