package checker

import (
	"slices"
	"sort"

	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/types"
)

// fastCertificateMs is the target for the time from the signing of a quorum until a node has the certificate.
const fastCertificateMs = 350

// certificateCounts counts the processes that should have had a certificate, and those that had it in time.
type certificateCounts struct{ expected, fast float64 }

func (c *certificateCounts) addProcess(isFast bool) {
	c.expected++
	if isFast {
		c.fast++
	}
}

// measureFastCertificateShare returns the lower share of the two rounds, over every block from version 2 for which a quorum voted, finalized or not.
func (a *audit) measureFastCertificateShare(w window) float64 {
	blockVotes, finalizeVotes := map[types.Root][]*recording.Signature{}, map[types.Root][]*recording.Signature{}
	for vote, signatures := range a.votes {
		round := blockVotes
		if vote.Data.IsFinalize() {
			round = finalizeVotes
		}
		round[vote.Data.BlockRoot] = append(round[vote.Data.BlockRoot], signatures...)
	}
	var blockRound, finalizeRound certificateCounts
	for root, header := range a.signedHeaders {
		if w.containsSlot(header.Position.GetSlot()) && a.getVersion(header.Position.GetSlot()) > types.Version1 {
			a.countCertificates(&blockRound, &finalizeRound, header, blockVotes[root], finalizeVotes[root])
		}
	}
	return min(blockRound.fast/blockRound.expected, finalizeRound.fast/finalizeRound.expected)
}

// countCertificates takes a signer's finalize vote as evidence that its nodes had the block
// round's certificate, and a node's report of finality as evidence that it had the finalize round's.
func (a *audit) countCertificates(blockRound, finalizeRound *certificateCounts, header types.BlockHeader, blockVotes, finalizeVotes []*recording.Signature) {
	getTime := func(signature *recording.Signature) int64 { return signature.TimeMs }
	sets, hasSets := a.setsByRoot[header.SetsRoot]
	blockQuorumMs, finalizeQuorumMs := findQuorumTime(blockVotes, sets, getTime), findQuorumTime(finalizeVotes, sets, getTime)
	if !hasSets || blockQuorumMs == never {
		return
	}
	fromMs, toMs := a.config.SlotStartMs(header.Position.GetSlot()), blockQuorumMs+fastCertificateMs
	if finalizeQuorumMs != never {
		toMs = finalizeQuorumMs + fastCertificateMs
	}
	nodes := a.getGroupNodes()
	// If most voters are on one side of a partition, the median one is too.
	getVoterSide := func(vote *recording.Signature) string { return a.getSide(nodes[vote.GroupID], fromMs, toMs) }
	quorumSide := getVoterSide(getMedian(blockVotes, getVoterSide))
	isReachable := func(node int, process recording.Process) bool {
		return a.Manifest.Nodes[node].AddedMs <= fromMs && a.getSide(node, fromMs, toMs) == quorumSide &&
			!a.hasFault(node, process, fromMs, toMs, recording.Kill, recording.Pause)
	}

	fastSigners := consensus.Signers{}
	for _, vote := range finalizeVotes {
		if vote.TimeMs <= blockQuorumMs+fastCertificateMs {
			fastSigners[vote.GroupID] = true
		}
	}
	for _, entry := range consensus.GetCommittee(sets) {
		if node := nodes[entry.GroupID]; isReachable(node, recording.ProcessSigner) && a.canReachClients(node, blockQuorumMs) {
			blockRound.addProcess(fastSigners[entry.GroupID])
		}
	}
	for node := range a.Manifest.Nodes {
		if isReachable(node, recording.ProcessNode) {
			finalizeRound.addProcess(finalizeQuorumMs != never && a.hasReportedFinality(node, header.Position, interval{fromMs, toMs}))
		}
	}
}

// hasReportedFinality reports whether a node named the block at position or a later one as finalized during period.
func (a *audit) hasReportedFinality(node int, position types.Position, period interval) bool {
	claims := a.nodeClaims[node]
	first := sort.Search(len(claims), func(index int) bool { return claims[index].timeMs >= period.fromMs })
	end := sort.Search(len(claims), func(index int) bool { return claims[index].timeMs > period.toMs })
	return slices.ContainsFunc(claims[min(first, end):end], func(claim nodeClaim) bool { return !a.finalized[claim.height].header.Position.IsBefore(position) })
}
