package syncer

import (
	"context"
	"sync"
	"time"
)

// firstFetchTracker records each member's first fetch of blocks in a period of syncing, for which
// is_fetching of SYNC-READY-2 waits. It is safe for concurrent use.
type firstFetchTracker struct {
	mutex        sync.Mutex
	syncingSince time.Time
	doneByMember map[uint64]<-chan struct{}
}

// registerFetch records the fetch that closes done if it is the first from member since syncingSince.
func (t *firstFetchTracker) registerFetch(member uint64, syncingSince time.Time, done <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.doneByMember == nil || syncingSince.After(t.syncingSince) {
		t.syncingSince, t.doneByMember = syncingSince, map[uint64]<-chan struct{}{}
	}
	if syncingSince.Before(t.syncingSince) || t.doneByMember[member] != nil {
		return
	}
	t.doneByMember[member] = done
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

// sendBlocksRequest is sendRequest for blocks. A member's first fetch delays readiness, for a limited time (SYNC-READY-2).
func (f *fetch) sendBlocksRequest(ctx context.Context, kind uint8, request any, receive func(payload []byte) error) error {
	state, syncingSince := f.node.GetSyncState()
	// An unverified peer has no verified member, and could delay readiness again with each new key.
	if state == StateSyncing && f.status.IsLive {
		f.firstFetches.registerFetch(f.status.Member, syncingSince, f.done)
	}
	return f.sendRequest(ctx, kind, request, receive)
}
