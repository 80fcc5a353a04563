// Package history answers queries about the head's chain from a chain.View and the store, without
// the node's lock. A method returns chain.ErrNotFound for something that the chain does not have,
// and ErrUnavailable for finalized history that this node lacks.
package history

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/durable"
	"puddlewick.example/puddlewick/clients/teal/internal/store"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// ErrUnavailable marks finalized history that was pruned or is not backfilled yet.
var ErrUnavailable = errors.New("this node lacks that part of the finalized history")

// Reader reads the chain that View describes.
type Reader struct {
	*chain.View
	Store  *store.Store
	Config *types.Config
}

// IsFinalized reports whether a position of the head's chain is finalized.
func (r Reader) IsFinalized(position types.Position) bool {
	return !position.IsAfter(r.GetFinalized().Header.Position)
}

func requireHistory(err error) error {
	if errors.Is(err, chain.ErrNotFound) {
		return ErrUnavailable
	}
	return err
}

// FindLatestFinalized returns the finalized block's latest ancestor that is not after position.
func (r Reader) FindLatestFinalized(position types.Position) (*types.SignedBlockHeader, error) {
	finalized := r.GetFinalized().Header.Position
	next, err := r.Store.GetFinalizedHeaders(types.GetEarlier(position, finalized), finalized, 1)
	switch {
	case err != nil:
		return nil, err
	case len(next) == 0:
		return nil, ErrUnavailable
	case !next[0].Header.Position.IsAfter(position):
		return &next[0], nil
	}
	parent, err := r.Store.GetHeader(next[0].Header.ParentRoot)
	if err == nil && parent.Header.Position.IsAfter(position) {
		return nil, ErrUnavailable
	}
	return parent, requireHistory(err)
}

// GetCheckpoint returns the header of a finalized epoch's checkpoint (FC-FINAL-4).
func (r Reader) GetCheckpoint(epoch uint64) (*types.BlockHeader, error) {
	switch {
	case epoch > r.FinalizedEpoch:
		return nil, chain.ErrNotFound
	case epoch == 0:
		return &r.Store.GetIdentity().Header, nil
	case epoch == r.FinalizedEpoch:
		return &r.Checkpoint, nil
	}
	signed, err := r.FindLatestFinalized(types.NewPlainPosition(epoch * r.Config.SlotsPerEpoch))
	if err != nil {
		return nil, err
	}
	return &signed.Header, nil
}

// GetRootAt returns the root of the head's chain's block at exactly position.
func (r Reader) GetRootAt(position types.Position) (types.Root, error) {
	if index, found := r.FindPosition(position); found {
		return r.Entries[index].Root, nil
	} else if index > 0 {
		return types.Root{}, chain.ErrNotFound
	}
	signed, err := r.FindLatestFinalized(position)
	if err != nil {
		return types.Root{}, err
	}
	if signed.Header.Position != position {
		return types.Root{}, chain.ErrNotFound
	}
	return signed.Header.ComputeRoot(), nil
}

// FindLastInSlot returns the root and the position of the last block of slot on the head's chain.
func (r Reader) FindLastInSlot(slot uint64) (types.Root, types.Position, error) {
	end, last := types.GetLastPosition(slot), new(types.BlockHeader)
	if count, _ := r.FindPosition(end.GetSuccessor()); count > 0 {
		last = &r.Entries[count-1].Header
	} else if slot == 0 {
		last = &r.Store.GetIdentity().Header
	} else {
		signed, err := r.FindLatestFinalized(end)
		if err != nil {
			return types.Root{}, types.Position{}, err
		}
		last = &signed.Header
	}
	if last.GetSlot() != slot {
		return types.Root{}, types.Position{}, chain.ErrNotFound
	}
	return last.ComputeRoot(), last.Position, nil
}

// ListSlotRoots returns the roots of the blocks of last's slot, up to last, in order.
func (r Reader) ListSlotRoots(last *types.BlockHeader) ([]types.Root, error) {
	roots := []types.Root{last.ComputeRoot()}
	for header := last; !header.IsFirstInSlot(); {
		parent, err := r.Store.GetHeader(header.ParentRoot)
		if err != nil {
			return nil, requireHistory(err)
		}
		roots, header = append(roots, header.ParentRoot), &parent.Header
	}
	slices.Reverse(roots)
	return roots, nil
}

// IsCanonical reports whether a stored block is on the head's chain.
func (r Reader) IsCanonical(header *types.BlockHeader) (bool, error) {
	root, err := r.GetRootAt(header.Position)
	if errors.Is(err, chain.ErrNotFound) {
		return false, nil
	}
	return root == header.ComputeRoot(), err
}

// CheckRetained returns ErrUnavailable if the store lacks the block with root, and its position is before the start of the history.
func (r Reader) CheckRetained(root types.Root, position types.Position) error {
	if r.Store.GetHistoryStart().Covers(position) {
		return nil
	}
	_, err := r.Store.GetHeader(root)
	return requireHistory(err)
}

// FindCommonAncestor returns the last of entries, an earlier view's, that is on the head's chain.
func (r Reader) FindCommonAncestor(entries []*chain.Entry) (*chain.Entry, error) {
	for _, entry := range slices.Backward(entries[1:]) {
		root, err := r.GetRootAt(entry.Header.Position)
		if err != nil && !errors.Is(err, chain.ErrNotFound) {
			return nil, err
		}
		if root == entry.Root {
			return entry, nil
		}
	}
	return entries[0], nil
}

// GetHeaders returns up to count consecutive headers of the head's chain with positions in first..last.
// It stops before a gap in the history, and fails if the first header is in one.
func (r Reader) GetHeaders(first, last types.Position, count int) ([]types.SignedBlockHeader, error) {
	start := r.Store.GetHistoryStart()
	headers, err := r.Store.GetFinalizedHeaders(first, types.GetEarlier(last, r.GetFinalized().Header.Position), count)
	if err != nil {
		return nil, err
	}
	if r.IsFinalized(first) {
		// A slot that starts the history is whole, although the block before it is missing.
		isCovered := start.Covers(first) && r.Store.GetHistoryStart().Covers(first)
		if !isCovered && (len(headers) == 0 || headers[0].Header.Position.IsAfter(first)) {
			previous, err := r.FindLatestFinalized(first)
			if err != nil {
				return nil, err
			}
			// The backfill may have closed a gap since headers were read.
			if len(headers) > 0 && (previous.Header.Position == first || headers[0].Header.Height != previous.Header.Height+1) {
				return nil, ErrUnavailable
			}
		}
		for index := 1; index < len(headers); index++ {
			if headers[index].Header.Height != headers[index-1].Header.Height+1 {
				return headers[:index], nil
			}
		}
		if len(headers) == 0 || headers[len(headers)-1].Header != r.GetFinalized().Header {
			return headers, nil
		}
	}
	firstIndex, _ := r.FindPosition(first)
	for _, entry := range r.Entries[max(firstIndex, 1):] {
		if len(headers) == count || entry.Header.Position.IsAfter(last) {
			break
		}
		signed, err := r.Store.GetHeader(entry.Root)
		if errors.Is(err, chain.ErrNotFound) { // Finality has removed this branch since the view was taken.
			break
		} else if err != nil {
			return nil, err
		}
		headers = append(headers, *signed)
	}
	return headers, nil
}

// GetAnchor returns the anchor from which a peer starts checkpoint sync (REQ-ANCHOR-1).
func (r Reader) GetAnchor() (*types.CheckpointAnchor, error) {
	manifest := r.Store.GetManifest(r.Checkpoint.StateRoot)
	if r.Record == nil || r.FinalizedEpoch == 0 || manifest == nil {
		return nil, chain.ErrNotFound
	}
	anchor := &types.CheckpointAnchor{Record: *r.Record, Manifest: *manifest}
	for anchor.GetAnchorHeader().Position.IsAfter(r.Checkpoint.Position) {
		parent, err := r.Store.GetHeader(anchor.GetAnchorHeader().ParentRoot)
		if err != nil {
			return nil, err
		}
		anchor.Headers = append(anchor.Headers, parent.Header)
	}
	return anchor, nil
}

// Inclusion is a transfer in a block of the head's chain.
type Inclusion struct {
	Transfer      types.TransferRecord
	Hash          types.Root
	Result        uint8
	BlockPosition types.Position
	BlockRoot     types.Root
	Index         int
}

// FindTransfers returns the transfers that the head's chain has at senderNonces, as far as the node
// has their blocks. Each nonce must be below its sender's nonce in the head state.
func (r Reader) FindTransfers(senderNonces []types.SenderNonce) (map[types.SenderNonce]*Inclusion, error) {
	if len(senderNonces) == 0 {
		return nil, nil
	}
	found, unresolved := map[types.SenderNonce]*Inclusion{}, map[types.SenderNonce]bool{}
	for _, senderNonce := range senderNonces {
		unresolved[senderNonce] = true
	}
	return found, r.Store.SearchIndex(unresolved, func(positions map[types.Position]bool) error {
		for _, position := range slices.SortedFunc(maps.Keys(positions), types.Position.Compare) {
			root, err := r.GetRootAt(position)
			if err == nil {
				err = r.Store.FindInBlock(root, unresolved, func(transfer *types.TransferRecord, index int, result uint8) {
					delete(unresolved, transfer.GetSenderNonce())
					found[transfer.GetSenderNonce()] = &Inclusion{*transfer, transfer.ComputeHash(), result, position, root, index}
				})
			}
			if err != nil && !errors.Is(err, chain.ErrNotFound) && !errors.Is(err, ErrUnavailable) {
				return err
			}
		}
		return nil
	})
}

// NewIndexError describes a transfer that FindTransfers did not find, although the node has its block.
func NewIndexError(senderNonce types.SenderNonce) error {
	return fmt.Errorf("%w: the sender index lacks nonce=%d of sender=%d", durable.ErrDamaged, senderNonce.Nonce, senderNonce.Sender)
}

// UpdateTransfers is FindTransfers for a caller that has the result for an earlier head.
func (r Reader) UpdateTransfers(earlier map[types.SenderNonce]*Inclusion, senderNonces []types.SenderNonce) (map[types.SenderNonce]*Inclusion, error) {
	kept, roots := map[types.SenderNonce]*Inclusion{}, map[types.Position]types.Root{}
	senderNonces = slices.DeleteFunc(senderNonces, func(senderNonce types.SenderNonce) bool {
		inclusion := earlier[senderNonce]
		if inclusion == nil {
			return false
		}
		if _, found := roots[inclusion.BlockPosition]; !found {
			roots[inclusion.BlockPosition], _ = r.GetRootAt(inclusion.BlockPosition) // On error the search below decides.
		}
		if roots[inclusion.BlockPosition] == inclusion.BlockRoot {
			kept[senderNonce] = inclusion
		}
		return kept[senderNonce] != nil
	})
	found, err := r.FindTransfers(senderNonces)
	maps.Copy(kept, found)
	return kept, err
}
