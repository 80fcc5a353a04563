package node

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

func TestOnlyLargeSubmissionWaitsForPermit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := newFixture(t, 1).Transfers
		service.submissionSemaphore = make(chan struct{}, 1)
		service.submissionSemaphore <- struct{}{}
		results := make(chan error, 2)
		for _, transferCount := range []int{minLargeRequestItems - 1, minLargeRequestItems} {
			go func() {
				_, err := service.SubmitTransfers(t.Context(), make(types.Transfers, transferCount*types.TransferSize))
				results <- err
			}()
		}
		synctest.Wait()
		if len(results) != 1 {
			t.Errorf("completed submissions=%d without a free permit, expected 1", len(results))
		}
		<-service.submissionSemaphore
		synctest.Wait()
		if len(results) != 2 || len(service.submissionSemaphore) != 0 {
			t.Errorf("completed submissions=%d and held permits=%d, expected 2 and 0", len(results), len(service.submissionSemaphore))
		}
	})
}

func TestCancelledRequestStopsWaitingForAPermit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := newFixture(t, 1).Transfers
		service.submissionSemaphore, service.statusSemaphore = make(chan struct{}), make(chan struct{})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, submitErr := service.SubmitTransfers(ctx, make(types.Transfers, minLargeRequestItems*types.TransferSize))
		_, statusErr := service.GetStatuses(ctx, make([]types.TransferID, minLargeRequestItems))
		if !errors.Is(submitErr, context.DeadlineExceeded) || !errors.Is(statusErr, context.DeadlineExceeded) {
			t.Errorf("errors=%v and %v, expected %v", submitErr, statusErr, context.DeadlineExceeded)
		}
	})
}
