package sdk

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"puddlewick.example/puddlewick/protocol/types"
)

// The first caller is cancelled by the abort of its other downloads, so it shares no error.
func TestWaitingBlockDownloadDoesNotStartAtAnAbortedNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache blockCache
		var client Client
		client.getSession()
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			_, _ = cache.getBlock(ctx, &client, types.Root{}, func() (Block, error) {
				<-ctx.Done()
				return Block{}, ctx.Err()
			})
		}()
		synctest.Wait()
		failures := make(chan error)
		go func() {
			_, err := cache.getBlock(t.Context(), &client, types.Root{}, func() (Block, error) {
				return Block{}, errors.New("the download was repeated")
			})
			failures <- err
		}()
		synctest.Wait()
		client.endSession(errSilent)
		cancel()
		if err := <-failures; !errors.Is(err, errSilent) {
			t.Errorf("error=%v, expected %v", err, errSilent)
		}
	})
}
