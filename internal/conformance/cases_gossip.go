package conformance

import (
	"puddlewick.example/puddlewick/internal/testpeer"
	"puddlewick.example/puddlewick/reference/ssz"
	"puddlewick.example/puddlewick/reference/types"
)

var globalTopics = []string{"block", "aggregate", "route", "operation", "block_evidence", "vote_evidence"}

func getSlowCases() []testCase { return nil }

func (h *harness) gossipBlock(sender *testpeer.Peer) {
	h.chain = h.chain.ExtendCertified(h.waitForNewSlot(), types.BlockBody{})
	h.requireNoError(sender.Publish("block", ssz.MarshalUnchecked(h.chain.GetHead().Block)), "publish")
}
