package chain

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// StoredBlock describes an unfinalized block of an Archive.
type StoredBlock struct {
	Header    types.BlockHeader
	Justified types.Justified
	Version   types.Version
}

// Archive is what a restart reads besides Store.
type Archive interface {
	GetFinality() (*Finality, error)
	GetHandoffs() ([]types.FinalizedRecord, error)
	// GetHighestCertificate returns the last value of PutHighestCertificate, or ErrNotFound.
	GetHighestCertificate() (*types.Certificate, error)
	GetHeader(root types.Root) (*types.SignedBlockHeader, error)
	// GetUnfinalized returns the intact unfinalized blocks in the order of their import.
	GetUnfinalized() ([]StoredBlock, error)
	// ListCheckpointStates returns the headers of the stored checkpoint states, newest first.
	ListCheckpointStates() []types.BlockHeader
	// ListHeadStates does the same for the unfinalized snapshots.
	ListHeadStates() []types.BlockHeader
	LoadState(stateRoot types.Root) (*state.State, error)
}

// Restore rebuilds a chain after a restart (NODE-STORE-2). It checks every state against its
// header's root, and discards an unfinalized block that fails on replay with its descendants
// (NODE-STORE-3). Only the chains of the head and of the highest certificate are kept.
func Restore(parameters Parameters, archive Archive) (*Chain, error) {
	c := newChain(parameters)
	finality, err := archive.GetFinality()
	if err != nil {
		return nil, err
	}
	c.finality = *finality
	handoffs, err := archive.GetHandoffs()
	if err != nil {
		return nil, err
	}
	if err := c.sets.AddHandoffs(handoffs...); err != nil {
		return nil, fmt.Errorf("verify the stored handoffs: %w", err)
	}
	failures := []error{errors.New("no stored state leads to the finalized block")}
	for _, header := range archive.ListCheckpointStates() {
		err = c.restoreFinalized(archive, &header)
		if err == nil {
			return c, c.restoreTree(archive)
		}
		failures = append(failures, err)
	}
	return nil, errors.Join(failures...)
}

func loadCheckedState(archive Archive, header *types.BlockHeader) (*state.State, error) {
	loaded, err := archive.LoadState(header.StateRoot)
	if err != nil {
		return nil, err
	}
	if root := loaded.ComputeRoot(); root != header.StateRoot {
		return nil, fmt.Errorf("the stored state of position=%d has state_root=%#x, expected %#x", header.Position, root, header.StateRoot)
	}
	return loaded, nil
}

// restoreFinalized replays from a checkpoint state to the finalized block. It stores the latest
// checkpoint's state again if a power loss dropped it.
func (c *Chain) restoreFinalized(archive Archive, start *types.BlockHeader) error {
	var headers []types.BlockHeader
	for root, startRoot := c.finality.Root, start.ComputeRoot(); root != startRoot; root = headers[len(headers)-1].ParentRoot {
		signed, err := archive.GetHeader(root)
		if err != nil {
			return fmt.Errorf("read block_root=%#x: %w", root, err)
		}
		if !signed.Header.Position.IsAfter(start.Position) {
			return fmt.Errorf("the stored state of position=%d is not finalized", start.Position)
		}
		headers = append(headers, signed.Header)
	}
	current, err := loadCheckedState(archive, start)
	if err != nil {
		return err
	}
	slices.Reverse(headers)
	last, epochStart := start, c.Verifier.GetEpochStart(c.finality.Horizon)
	c.checkpoint = *start
	for index := range headers {
		last = &headers[index]
		isLast := index+1 == len(headers)
		isCheckpoint := !last.Position.IsAfter(epochStart) && (isLast || headers[index+1].Position.IsAfter(epochStart))
		var computeRoot state.RootFunc
		if isLast || isCheckpoint { // The states in between are never used.
			computeRoot = (*state.State).ComputeRoot
		}
		if err := c.replayBlock(current, last.ComputeRoot(), computeRoot); err != nil {
			return err
		}
		if isCheckpoint {
			if err := c.Store.PutCheckpointState(c.advanceCheckpoint(last, current, current.ComputeChunkRoots())); err != nil {
				return err
			}
		}
	}
	c.setFinalizedBlock(last, current)
	return nil
}

func (c *Chain) restoreTree(archive Archive) error {
	blocks, err := archive.GetUnfinalized()
	if err != nil {
		return err
	}
	var orphans []types.Root
	for index := range blocks {
		header := &blocks[index].Header
		if parent := c.entries[header.ParentRoot]; parent != nil {
			c.addEntry(parent, &blocks[index], 0)
		} else {
			orphans = append(orphans, header.ComputeRoot())
		}
	}
	if err := c.Store.DeleteBlocks(orphans); err != nil {
		return err
	}
	c.loadHeadState(archive)
	for {
		failed, err := c.replayChecked(c.findBest())
		if err != nil {
			return err
		}
		if failed == nil {
			break
		}
		if err := c.removeEntries(func(entry *Entry) bool { return !isAncestor(failed, entry) }); err != nil {
			return err
		}
	}
	_, path := findPath(c.GetFinalized(), c.main.entry)
	c.headChain = append(c.headChain, path...)
	if err := c.restoreHighest(archive); err != nil {
		return err
	}
	if err := c.removeBranches(math.MaxInt64); err != nil {
		return err
	}
	return c.retryWaitingProofs() // A crash may have interrupted a checkpoint sync.
}

func (c *Chain) restoreHighest(archive Archive) error {
	certificate, err := archive.GetHighestCertificate()
	if errors.Is(err, ErrNotFound) {
		return nil
	} else if err != nil {
		return fmt.Errorf("read the highest certificate: %w", err)
	}
	if entry := c.findLockableEntry(&certificate.Data); entry != nil {
		c.highest = &highestCertificate{certificate, entry, certificate.Data.GetBlockSlot()}
	}
	return nil
}

func isAncestor(ancestor, entry *Entry) bool {
	for entry.Header.Height > ancestor.Header.Height {
		entry = entry.parent
	}
	return entry == ancestor
}

// loadHeadState starts the replay from the newest usable unfinalized snapshot.
func (c *Chain) loadHeadState(archive Archive) {
	for _, header := range archive.ListHeadStates() {
		if entry := c.entries[header.ComputeRoot()]; entry != nil && isAncestor(entry, c.findBest()) {
			loaded, err := archive.LoadState(header.StateRoot)
			if err != nil {
				continue
			}
			c.main.state.Assign(loaded)
			if c.main.state.ComputeRoot() == header.StateRoot {
				c.main.entry, c.snapshotEntry = entry, entry
				return
			}
			c.main.state.Assign(c.finalizedState)
		}
	}
}

// replayChecked moves the main cursor to target and returns the first block that fails, or nil.
func (c *Chain) replayChecked(target *Entry) (*Entry, error) {
	_, applied := findPath(c.main.entry, target)
	if len(applied) > 0 {
		if err := c.moveCursor(c.main, applied[0].parent); err != nil {
			return nil, err
		}
	}
	for _, entry := range applied {
		if err := c.replayBlock(c.main.state, entry.Root, (*state.State).ComputeRoot); errors.Is(err, errReplayFailed) {
			return entry, nil
		} else if err != nil {
			return nil, err
		}
		c.main.entry = entry
		c.schedules.Add(entry.Root, c.main.state.GetSchedule(&c.Verifier.Config))
		c.committees.Add(entry.Header.SetsRoot, c.main.state.GetCommittee())
	}
	return nil, nil
}
