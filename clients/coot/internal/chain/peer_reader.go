package chain

import (
	"errors"
	"fmt"
	"io"

	"puddlewick.example/puddlewick/clients/coot/internal/pagefile"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// readFailure is the panic that ends a peer's request at damaged or unreadable data.
type readFailure struct{ cause error }

func abortRead(cause error) { panic(readFailure{cause}) }

// peerStore is a Store whose failed reads end the request instead of the process.
type peerStore struct {
	Store
	table Table
}

func (s peerStore) Get(key []byte) []byte { return s.table.Get(key) }

func (s peerStore) FindNext(key []byte, direction Direction) Row {
	return s.table.FindNext(key, direction)
}

func (peerStore) Fail(err error) { abortRead(err) }

// PeerReader reads the chain for a peer. It is valid during ServePeer only.
type PeerReader struct {
	Tree  *Tree
	chain *Chain
}

// ServePeer returns the error of serve. A peer would repeat its request after each restart,
// so damaged or unreadable data that serve finds gives ErrHistoryUnavailable instead of an exit (NODE-STORE-3).
func (c *Chain) ServePeer(serve func(PeerReader) error) (err error) {
	defer func() {
		switch failure := recover().(type) {
		case nil:
		case readFailure:
			c.damageLog.Do(func() {
				c.options.Logger.Error("chain data is damaged or unreadable, and is not served: restore a backup, or sync again if another node has this history",
					"error", failure.cause)
			})
			err = fmt.Errorf("the stored data cannot be read: %w", ErrHistoryUnavailable)
		default:
			panic(failure)
		}
	}()
	return serve(PeerReader{c.Tree.peerTree, c})
}

// ServeEncodedBlock is Tree.UseEncodedBlock that checks the whole block before send gets any of it.
// A damaged unfinalized block is fatal if a restart would read it: that may replace it, but not once it has been finalized.
func (r PeerReader) ServeEncodedBlock(entry *Entry, send func(*io.SectionReader) error) error {
	err := r.Tree.useEncodedBlock(entry, func(block *io.SectionReader) error {
		if _, err := io.Copy(io.Discard, io.NewSectionReader(block, 0, block.Size())); err != nil {
			return err
		}
		return send(block)
	})
	if damage := r.Tree.findDamage(entry, err); damage != nil {
		if errors.Is(damage, pagefile.ErrDamaged) && entry.Header.Position.IsAfter(r.Tree.GetView().Finalized.Header.Position) && r.isReadAtRestart(entry) {
			r.chain.store.Fail(damage)
		}
		abortRead(damage)
	}
	return err
}

// isReadAtRestart reports whether a restart would read a block: to open the store, or to replay the head from its latest durable snapshot.
func (r PeerReader) isReadAtRestart(entry *Entry) bool {
	if r.chain.store.IsCheckedAtOpen(entry.Location) {
		return true
	}
	snapshots := r.chain.store.ListSnapshots()
	return readTree(r.Tree, func(*View) bool {
		index := r.Tree.index
		for id, isDurable := range snapshots {
			if base := index.getEntry(id.BlockRoot); isDurable && id.Height >= entry.Header.Height && base != nil && index.isCanonical(base) {
				return false
			}
		}
		return index.isCanonical(entry)
	})
}

// OpenSnapshot is States.OpenSnapshot.
func (r PeerReader) OpenSnapshot(entry *Entry) (state.Source, error) {
	return r.getStates().OpenSnapshot(entry)
}

// GetAnchor is Chain.GetAnchor.
func (r PeerReader) GetAnchor() (*types.CheckpointAnchor, error) {
	return r.chain.readAnchor(r.Tree, r.getStates())
}

// getStates returns states that exit only for a damaged snapshot, which the restart repairs.
func (r PeerReader) getStates() *States {
	states := *r.chain.States
	states.failUnreadable = abortRead
	return &states
}
