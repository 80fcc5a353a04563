package api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
)

// API-ID-1: every slot has a block, and each query names the one that is pruned next.
func TestBlockThatIsBeingPrunedIsFinalizedOrGone(t *testing.T) {
	s := newTestServer(t)
	s.Logger = s.Core.Chain.Logger
	c := s.Core.Chain
	c.RetainEpochs = 2
	head := s.network.Genesis
	for range 200 {
		head = s.network.ExtendChain(head, 1, true)[0]
		fixture.CheckError(t, c.ImportBlock(head.Block))
	}
	s.becomeReady()
	var isPruned atomic.Bool
	var started, finished sync.WaitGroup
	for _, format := range []string{
		"/eth/v1/beacon/headers/%d", "/eth/v1/beacon/states/%d/root", "/puddlewick/v1/blocks/%d/manifest",
		"/puddlewick/v1/headers?count=2&from_slot=%d", "/puddlewick/v1/members/0/transfers?cursor=%d-0",
	} {
		started.Add(1)
		signalStart := sync.OnceFunc(started.Done)
		finished.Go(func() {
			for !isPruned.Load() {
				recorder, target := httptest.NewRecorder(), fmt.Sprintf(format, max(c.GetView().GetEarliestSlot(), 1))
				s.mux.ServeHTTP(recorder, s.newRequest("GET", target, "member", ""))
				signalStart()
				if recorder.Code != http.StatusOK && recorder.Code != http.StatusGone || strings.Contains(recorder.Body.String(), `"finalized":false`) {
					t.Errorf("GET %s: status=%d with body=%.200q, expected a finalized answer or 410", target, recorder.Code, recorder.Body)
					return
				}
			}
		})
	}
	started.Wait()
	c.Archive.MaintainStorage()
	isPruned.Store(true)
	finished.Wait()
	s.checkBlockStatusCode(151, http.StatusGone)
}
