package node

import (
	"testing"
	"testing/synctest"

	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

func TestOnlyLargeSubmissionWaitsForPermit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newRoundFixture(t, 1).Node
		n.machine.State, n.submissionSemaphore = syncer.StateSyncing, make(chan struct{}, 1)
		n.submissionSemaphore <- struct{}{}
		results := make(chan error, 2)
		for _, transferCount := range []int{minLargeRequestItems - 1, minLargeRequestItems} {
			go func() {
				_, err := n.SubmitTransfers(make(types.Transfers, transferCount*types.TransferSize))
				results <- err
			}()
		}
		synctest.Wait()
		if len(results) != 1 {
			t.Errorf("completed submissions=%d without a free permit, expected 1", len(results))
		}
		<-n.submissionSemaphore
		synctest.Wait()
		if len(results) != 2 || len(n.submissionSemaphore) != 0 {
			t.Errorf("completed submissions=%d and held permits=%d, expected 2 and 0", len(results), len(n.submissionSemaphore))
		}
	})
}
