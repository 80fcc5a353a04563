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
	blocks := s.network.ExtendChain(s.network.Genesis, 12, true)
	for _, block := range blocks {
		fixture.CheckError(t, s.Core.Chain.ImportBlock(block.Block))
		if block.Header.GetSlot() == 8 {
			fixture.CheckError(t, s.Core.Chain.ImportBlock(s.network.ProposeBlock(blocks[6], 9, transition.Proposal{}).Block))
		}
	}
	s.becomeReady()
	s.checkStatus("GET", "/puddlewick/v1/states/"+blocks[7].Header.StateRoot.String()+"/manifest", "member", http.StatusOK)
}
