package api

import (
	"net/http"
	"testing"

	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
)

// The fork's checkpoint of epoch 1 evicts the state of slot 8 before maintenance has written its snapshot.
func TestLatestCheckpointStateIsServedAfterAForkAcrossTheEpochBoundary(t *testing.T) {
	s := newTestServer(t)
	blocks := s.network.Extend(s.network.Genesis, 12, true)
	for _, block := range blocks {
		fixture.Check(t, s.Core.Chain.Import(block.Block))
		if block.Header.GetSlot() == 8 {
			fixture.Check(t, s.Core.Chain.Import(s.network.Propose(blocks[6], 9, transition.Proposal{}).Block))
		}
	}
	s.becomeReady()
	s.checkStatus("GET", "/puddlewick/v1/states/"+blocks[7].Header.StateRoot.String()+"/manifest", "member", http.StatusOK)
}
