package chain

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// RequiresDeepReplay reports whether a block cannot become the head and its import would replay
// a branch that forked long ago. Gossip does not pay for that; sync fetches the block if it matters.
func (s *StateCache) RequiresDeepReplay(header *types.BlockHeader) bool {
	return !header.Outranks(&s.GetView().Head.Header) && s.findCachedState(header.ParentRoot) == nil && s.isDeepFork(header.ParentRoot)
}

// replayError names a stored block that cannot be read or fails on replay.
type replayError struct {
	entry *store.Entry
	cause error
}

func (e *replayError) Error() string {
	return fmt.Sprintf("stored block %s at position=%d: %v", e.entry.Root, e.entry.Header.Position, e.cause)
}

func (e *replayError) Unwrap() error { return e.cause }

// describeDamage turns an error of loadState into a fatal one.
func (r *Reader) describeDamage(cause error) error {
	if store.IsSystemError(cause) {
		return fmt.Errorf("read the store in %s: %w", r.Store.Directory, cause)
	}
	return r.Store.NewDamageError(cause)
}

// loadState returns a block's post-state and caches it.
func (s *StateCache) loadState(entry *store.Entry) (*state.State, error) {
	if cached := s.findCachedState(entry.Root); cached != nil {
		return cached, nil
	}
	postState, err := s.replayState(entry)
	if err == nil {
		s.addLoadedState(entry.Root, postState)
	}
	return postState, err
}

// replayState replays the blocks after the latest ancestor whose state is cached or has a
// snapshot. It holds one block at a time.
func (s *StateCache) replayState(target *store.Entry) (*state.State, error) {
	snapshots := s.Store.ListSnapshots()
	var roots []types.Root
	current := s.findCachedState(target.Root)
	for entry := target; current == nil; {
		if slices.Contains(snapshots, entry.GetSnapshotID()) {
			var err error
			current, err = s.loadSnapshot(entry)
			if err != nil {
				return nil, err
			} else if current != nil {
				break
			}
		}
		roots = append(roots, entry.Root)
		current = s.findCachedState(entry.Header.ParentRoot)
		if current == nil {
			entry = s.Store.GetEntry(entry.Header.ParentRoot)
			if entry == nil || len(snapshots) == 0 || entry.Header.Position.IsBefore(snapshots[len(snapshots)-1].Position) {
				return nil, fmt.Errorf("no valid snapshot precedes block %s at position=%d", target.Root, target.Header.Position)
			}
		}
	}
	for _, root := range slices.Backward(roots) {
		entry := s.Store.GetEntry(root)
		if entry == nil {
			return nil, fmt.Errorf("block %s was deleted during its replay", root)
		}
		block, err := s.Store.ReadBlock(entry)
		parentState := current
		if err == nil {
			current, err = s.Rules.ApplyBlock(entry.Header.ParentRoot, current, block, transition.Options{IsReplay: true})
		}
		if err != nil {
			return nil, &replayError{entry, err}
		}
		if s.GetView() == nil { // The start saves the checkpoints next, and would replay their epoch again.
			s.keepCheckpoint(block, parentState, current)
		}
	}
	return current, nil
}

// loadSnapshot deletes a damaged snapshot and returns no state and no error for it.
func (s *StateCache) loadSnapshot(entry *store.Entry) (*state.State, error) {
	var similar *state.State
	if view := s.GetView(); view != nil {
		similar = view.FinalizedState
	}
	loaded, err := s.Store.LoadState(entry, similar)
	if store.IsSystemError(err) {
		return nil, err
	} else if err != nil {
		s.discardIfDamaged(entry, err, s.Store.Fatal)
	}
	return loaded, nil
}

// OpenState returns a block's post-state for serving, if it is in memory or has a snapshot;
// otherwise nil. It never replays a block. The caller closes the result.
func (s *StateCache) OpenState(entry *store.Entry) state.Source {
	return s.openState(entry, s.Store.Fatal)
}

// OpenStateForPeer is OpenState, except that an unreadable snapshot is never fatal (NODE-STORE-3).
func (s *StateCache) OpenStateForPeer(entry *store.Entry) state.Source {
	return s.openState(entry, s.LogServingFailure)
}

func (s *StateCache) openState(entry *store.Entry, onUnreadable func(error)) state.Source {
	if cached := s.findCachedState(entry.Root); cached != nil {
		return cached.GetChunks()
	}
	snapshot, err := s.Store.OpenSnapshot(entry)
	if err != nil {
		s.discardIfDamaged(entry, err, onUnreadable)
		return nil
	}
	return servedSnapshot{snapshot, func(err error) { s.discardIfDamaged(entry, err, onUnreadable) }}
}

// discardIfDamaged deletes a snapshot if cause shows damage. MaintainStorage writes it again if an older one remains.
// An unreadable snapshot may be intact, so without an older one it stays, and onUnreadable gets the error.
func (s *StateCache) discardIfDamaged(entry *store.Entry, cause error, onUnreadable func(error)) {
	if store.IsResourceError(cause) || errors.Is(cause, fs.ErrNotExist) {
		return
	}
	if store.IsSystemError(cause) && !s.hasSnapshotBefore(entry.Header.Position) {
		onUnreadable(s.describeDamage(cause))
		return
	}
	s.Logger.Warn("discarding a snapshot", "rule", "NODE-STORE-3", "error", cause)
	s.Store.DeleteDamagedSnapshot(entry.GetSnapshotID())
}

func (r *Reader) hasSnapshotBefore(position types.Position) bool {
	return slices.ContainsFunc(r.Store.ListSnapshots(), func(id store.SnapshotID) bool { return id.Position.IsBefore(position) })
}

// servedSnapshot calls onError for each chunk that it cannot read.
type servedSnapshot struct {
	*store.Snapshot
	onError func(error)
}

func (s servedSnapshot) ReadChunk(index int) ([]byte, error) {
	data, err := s.Snapshot.ReadChunk(index)
	if err != nil {
		s.onError(err)
	}
	return data, err
}
