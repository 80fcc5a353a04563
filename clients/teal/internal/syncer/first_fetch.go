package syncer

import (
	"context"
	"errors"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// firstFetchTracker records each member's first fetch of blocks in a period of syncing, for which
// exit (b) of SYNC-ROUND-2 waits. It is safe for concurrent use.
type firstFetchTracker struct {
	mutex        sync.Mutex
	syncingSince time.Time
	doneByMember map[uint64]<-chan struct{}
}

// registerFetch reports whether the fetch that closes done is the first from member since syncingSince.
func (t *firstFetchTracker) registerFetch(member uint64, syncingSince time.Time, done <-chan struct{}) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.doneByMember == nil || syncingSince.After(t.syncingSince) {
		t.syncingSince, t.doneByMember = syncingSince, map[uint64]<-chan struct{}{}
	}
	if syncingSince.Before(t.syncingSince) || t.doneByMember[member] != nil {
		return false
	}
	t.doneByMember[member] = done
	return true
}

func (t *firstFetchTracker) hasOpenFetch(syncingSince time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !syncingSince.Equal(t.syncingSince) {
		return false
	}
	for _, done := range t.doneByMember {
		select {
		case <-done:
		default:
			return true
		}
	}
	return false
}

// sendBlocksRequest is sendRequest for blocks. A member's first fetch delays readiness, so for it only a
// new block restarts the timeout of REQ-LIMIT-3: neither a known block nor a further request does.
func (f *fetch) sendBlocksRequest(ctx context.Context, kind uint8, request any, receive func(payload []byte) error) error {
	state, syncingSince := f.node.GetSyncState()
	// An unverified peer has no verified member, and could delay readiness again with each new key.
	if state == StateSyncing && f.status.IsLive {
		isFirst := f.firstFetches.registerFetch(f.status.Member, syncingSince, f.done)
		f.isFirst = f.isFirst || isFirst
	}
	if !f.isFirst {
		return f.sendRequest(ctx, kind, request, receive)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timeout, waitStart := wire.GetResponseTimeout(f.slotDuration), time.Now()
	timer := time.AfterFunc(timeout-f.newBlockWait, func() { cancel(wire.ErrTimeout) })
	defer timer.Stop()
	err := f.sendRequest(ctx, kind, request, func(payload []byte) error {
		timer.Stop() // The duration of the import is not the peer's delay.
		f.newBlockWait += time.Since(waitStart)
		err := receive(payload)
		if !f.isFrameRedundant {
			f.newBlockWait = 0
		}
		waitStart = time.Now()
		timer.Reset(timeout - f.newBlockWait)
		return err
	})
	f.newBlockWait += time.Since(waitStart)
	if errors.Is(context.Cause(ctx), wire.ErrTimeout) && !types.IsRejection(err) {
		return wire.ErrTimeout
	}
	return err
}
