package chain

import (
	"errors"
	"io"
	"io/fs"

	"puddlewick.example/puddlewick/clients/coot/internal/pagefile"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// ErrHistoryUnavailable reports data that the node has pruned or not yet backfilled.
var ErrHistoryUnavailable = errors.New("history unavailable")

// isDamage tells stored data that is wrong or missing from a failure to read it, which may be transient.
func isDamage(err error) bool {
	return errors.Is(err, pagefile.ErrDamaged) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrHistoryUnavailable) || types.GetCode(err) != ""
}

// BlockKind says why a block is stored.
type BlockKind uint8

// The kinds of stored blocks. Only an imported block has passed the transition on this node.
const (
	KindImported BlockKind = iota + 1
	KindBackfilled
	KindFailed
)

// SnapshotID names the stored post-state of a block.
type SnapshotID struct {
	Height    uint64
	BlockRoot types.Root
}

// TransferRecord is a transfer found in a stored block.
type TransferRecord struct {
	Signed types.SignedTransfer
	Result uint8
	Index  int
	// Location is the block's, or zero if no block has the transfer.
	Location uint64
}

// Table is an ordered key-value table. Its results are read-only.
type Table interface {
	// Get returns nil for a missing key.
	Get(key []byte) []byte
	// FindNext returns the nearest row beyond key, or the zero value.
	FindNext(key []byte, direction Direction) Row
}

// Direction is an order of keys.
type Direction int

// The directions have the values of bytes.Compare(next, key).
const (
	Ascending  Direction = 1
	Descending Direction = -1
)

// Store is all the I/O that a Chain needs. It is safe for concurrent use. A method without
// an error result does not return if the disk fails (NODE-STORE-2).
type Store interface {
	Table
	// NewTableReader returns the same table, whose failed reads call fail instead of Fail, unless no further read is possible.
	NewTableReader(fail func(error)) Table
	// Commit atomically applies rows to the table and makes it, and all blocks appended so far, durable. Readers do not wait for it.
	Commit(rows []Row)

	// AppendBlock returns the block's location, which is positive and above all earlier ones.
	AppendBlock(block *types.Block, kind BlockKind) uint64
	// SyncBlocks makes all appended blocks durable.
	SyncBlocks()
	// VisitUncommittedBlocks visits the imported blocks that were appended after the last Commit of the previous run.
	VisitUncommittedBlocks(visit func(header *types.SignedBlockHeader, location uint64))
	// IsCheckedAtOpen reports whether the block at a location is so recent that opening the store would check it.
	IsCheckedAtOpen(location uint64) bool
	// UseBlock passes the encoded block at a location to use, and returns its error. The reader is valid during the call.
	UseBlock(location uint64, use func(*io.SectionReader) error) error
	// FindTransfers returns a record for the sender and nonce of each id, from the blocks that isCanonical accepts.
	FindTransfers(ids []types.TransferID, isCanonical func(position types.Position, location uint64) bool) ([]TransferRecord, error)
	// FreeBlocks may delete the blocks at locations, and others that isReferenced rejects.
	FreeBlocks(locations []uint64, isReferenced func(root types.Root, location uint64) bool)
	// PruneBlocks lets MaintainFiles delete the blocks below a slot.
	PruneBlocks(slot uint64)
	// MaintainFiles does the bulk writes and deletions that other methods have deferred. Only SyncSnapshots waits for it.
	MaintainFiles()

	// SaveSnapshot and DeleteSnapshot do no I/O. They take effect at once for readers, and become durable in any order.
	SaveSnapshot(id SnapshotID, source state.Source)
	DeleteSnapshot(id SnapshotID)
	// NoteSnapshotState offers a state that was loaded from a snapshot, so that the next one need only store the difference.
	NoteSnapshotState(id SnapshotID, post *state.State)
	// SyncSnapshots makes them durable.
	SyncSnapshots()
	// ListSnapshots maps each snapshot to whether it is durable.
	ListSnapshots() map[SnapshotID]bool
	OpenSnapshot(id SnapshotID) (state.Source, error)

	// Fail reports damage that the chain cannot repair, and does not return.
	Fail(err error)
}
