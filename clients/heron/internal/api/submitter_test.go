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
		s := &submitter{yield: func() {}, process: func(transfers []types.SignedTransfer) (statuses []pool.Status) {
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
					if statuses := s.submitTransfers([]types.SignedTransfer{transfer, transfer}); len(statuses) != 2 ||
						statuses[0].ID.Sender != sender || statuses[1].ID.Sender != sender {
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

func TestSubmissionWaitsOnlyForTheRunningGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const processDuration = 4 * time.Millisecond
		s := &submitter{yield: func() {}, process: func(transfers []types.SignedTransfer) []pool.Status {
			time.Sleep(processDuration)
			return make([]pool.Status, len(transfers))
		}}
		startedAt := time.Now()
		var clients sync.WaitGroup
		for arrivalMs, expectedEndMs := range map[time.Duration]time.Duration{0: 4, 1: 8, 3: 8, 5: 12, 13: 17} {
			clients.Go(func() {
				time.Sleep(arrivalMs * time.Millisecond)
				s.submitTransfers(make([]types.SignedTransfer, 16))
				if end := time.Since(startedAt); end != expectedEndMs*time.Millisecond {
					t.Errorf("arrival_ms=%d: end=%s, expected %d ms", arrivalMs, end, expectedEndMs)
				}
			})
		}
		clients.Wait()
	})
}
