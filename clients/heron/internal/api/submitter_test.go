package api

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/pool"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

func TestConcurrentSubmissionsAreMergedAndGetTheirOwnStatuses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clientCount, requestCount = 10, 20
		calls := make(chan bool, clientCount*requestCount)
		s := &submitter{window: maxGroupWindow, process: func(transfers []types.SignedTransfer) (statuses []pool.Status) {
			calls <- true
			time.Sleep(time.Millisecond) // The fsync, in virtual time.
			for _, signed := range transfers {
				statuses = append(statuses, pool.Status{ID: types.TransferID{Sender: signed.Transfer.GetSender()}})
			}
			return statuses
		}}
		var clients sync.WaitGroup
		for sender := range uint64(clientCount) {
			clients.Go(func() {
				transfer := types.SignedTransfer{Transfer: types.Transfer{SenderWord: sender}}
				for range requestCount {
					if statuses := s.submit([]types.SignedTransfer{transfer, transfer}); len(statuses) != 2 || statuses[0].ID.Sender != sender || statuses[1].ID.Sender != sender {
						t.Errorf("sender=%d got statuses %v", sender, statuses)
					}
				}
			})
		}
		clients.Wait()
		if len(calls) > cap(calls)*3/4 {
			t.Fatalf("%d requests took %d calls, expected them to be merged", cap(calls), len(calls))
		}
	})
}

func TestSequentialSubmissionsWaitOnlyAfterARecentOverlap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &submitter{window: maxGroupWindow, process: func(transfers []types.SignedTransfer) []pool.Status {
			time.Sleep(time.Millisecond)
			return make([]pool.Status, len(transfers))
		}}
		transfers := make([]types.SignedTransfer, minBusyTransfers)
		checkWait := func(condition string, expectedWait time.Duration) {
			startedAt := time.Now()
			s.submit(transfers)
			if wait := time.Since(startedAt) - time.Millisecond; wait != expectedWait {
				t.Errorf("%s: wait=%s, expected %s", condition, wait, expectedWait)
			}
		}
		for range 3 {
			checkWait("without an overlap", 0)
		}
		var clients sync.WaitGroup
		for range 2 {
			clients.Go(func() { s.submit(make([]types.SignedTransfer, maxGroupedRequest)) })
		}
		clients.Wait()
		checkWait("just after an overlap", s.window)
		checkWait("one window after an overlap", s.window)
		checkWait("two windows after an overlap", 0)
	})
}
