package core

import (
	"testing"

	"puddlewick.example/puddlewick/clients/heron/internal/grid"
	"puddlewick.example/puddlewick/clients/heron/internal/timing"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

func TestRestartedNodeBuildsOnceItCanPush(t *testing.T) {
	requests := map[string]func(*streamTest) *Job{
		"initial segment": func(s *streamTest) *Job {
			return s.signer.submitFrame(wire.KindBuildRequest, &wire.BuildRequest{Slot: 2})
		},
		"later segment": func(s *streamTest) *Job { return s.requestSegment(s.first, 0, 5000) },
	}
	endings := map[string]func(*streamTest){
		"links to a quorum": func(s *streamTest) {
			for member := range uint64(12) {
				s.Links.OpenLink(grid.Origin{Key: types.EdKey{1, byte(member)}, Member: member}, 1)
			}
		},
		"failed dials": func(s *streamTest) { s.Links.SetStarting(false) },
		"timeout":      func(s *streamTest) { s.advanceClock(timing.BuildLinkWait.Get(s.Config)) },
	}
	for requestName, request := range requests {
		for endingName, endWait := range endings {
			t.Run(requestName+"/"+endingName, func(t *testing.T) {
				s := newStreamTest(t, 100)
				s.certifyBlock(s.first)
				s.submitTransfers(s.network.MakeTransfers(1, nil, 1, 1)...)
				s.Links.SetStarting(true)
				s.Links.OpenLink(grid.Origin{Key: types.EdKey{2}, Member: 1}, 1)
				job := request(s)
				s.checkWait(job, timing.BuildLinkWait.Get(s.Config))
				endWait(s)
				if wait := job.GetWait(); wait > 0 {
					t.Fatalf("wait=%s, expected at most 0", wait)
				}
			})
		}
	}
}
