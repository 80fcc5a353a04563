package checker

import (
	"crypto/sha256"
	"fmt"
	"iter"
	"slices"
	"sort"

	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/parallel"
	"puddlewick.example/puddlewick/protocol/proofs"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/transition"
)

// prefetchedBlockCount blocks are decoded while the reference applies an earlier one.
const prefetchedBlockCount = 4

// finalizedBlock is a block that the reference has accepted.
type finalizedBlock struct {
	header types.BlockHeader
	root   types.Root
	// stateDigest is the SHA-256 of the encoded post-state, if a node's download is compared with it.
	stateDigest   types.Root
	transferCount int
	// missed is the post-state's, by group.
	missed []uint8
}

// getHeightUpTo returns the height of the latest finalized block at or before position.
func (a *audit) getHeightUpTo(position types.Position) int {
	return sort.Search(len(a.finalized), func(height int) bool { return a.finalized[height].header.Position.IsAfter(position) }) - 1
}

// getHeightAt returns the height of the last finalized block of slot, or of the latest one before it.
func (a *audit) getHeightAt(slot uint64) int { return a.getHeightUpTo(getLastPosition(slot)) }

// getLastPosition returns a position that no block of slot is after.
func getLastPosition(slot uint64) types.Position {
	return types.NewSegmentPosition(slot, types.ViewCount-1, types.MaxSegments)
}

// listSlotHeights yields the first and the last height of each slot of w that has a finalized block.
func (a *audit) listSlotHeights(w window) iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		for slot := w.fromSlot; slot <= w.toSlot; slot++ {
			if first, last := a.getHeightAt(slot-1)+1, a.getHeightAt(slot); first <= last && !yield(first, last) {
				return
			}
		}
	}
}

// getVersion returns the protocol version of a slot by the last finalized state.
func (a *audit) getVersion(slot uint64) uint64 { return a.lastState.Core.GetVersion(slot) }

// getProposer returns the proposer of slot (SET-3) by the post-state of the latest earlier finalized block.
func (a *audit) getProposer(slot uint64) uint64 {
	if groupID, ok := a.proposers[slot]; ok {
		return groupID
	}
	return a.chain.GetProposer(&a.lastState.Core, slot)
}

// findChain returns the roots from the first block to the latest stored block that a node reported as finalized.
func (a *audit) findChain() (roots []types.Root) {
	root, position := a.chain.GenesisRoot, types.Position{}
	for _, event := range a.Events {
		if header, ok := a.Headers[event.Root]; ok && event.Kind == recording.KindFinalized && header.Position.IsAfter(position) {
			root, position = event.Root, header.Position
		}
	}
	for root != a.chain.GenesisRoot {
		header, ok := a.Headers[root]
		if !ok {
			a.fail(Recording, "finalized block root=%s is missing", root)
			return nil
		}
		roots, root = append(roots, root), header.ParentRoot
	}
	slices.Reverse(roots)
	return roots
}

// storedBlock is a decoded block with the ids of its transfers, or the error of reading it.
type storedBlock struct {
	block *types.SignedBlock
	ids   []types.TransferID
	err   error
}

func (a *audit) readStoredBlock(root types.Root) (stored storedBlock) {
	stored.block, stored.err = a.ReadBlock(root)
	if stored.err == nil {
		stored.ids = make([]types.TransferID, len(stored.block.Body.Transfers))
		for index := range stored.ids {
			stored.ids[index] = stored.block.Body.Transfers[index].Transfer.ID()
		}
	}
	return stored
}

// replayChain runs the reference over the finalized chain, verifying every signature and root.
// The reference spreads a block's signatures and hashes over the cores.
func (a *audit) replayChain(head consensus.Snapshot) {
	a.heightOfRoot, a.heightOfPosition, a.setsByRoot = map[types.Root]int{}, map[types.Position]int{}, map[types.Root]types.Sets{}
	a.proposers = map[uint64]uint64{}
	downloaded := map[types.Root]bool{}
	for _, event := range a.Events {
		if event.Kind == recording.KindStateDigest {
			downloaded[event.StateRoot] = true
		}
	}
	ledger := newLedger(a, head.State)
	a.appendFinalized(head, ledger, downloaded)
	for stored := range parallel.Map(slices.Values(a.findChain()), prefetchedBlockCount, a.readStoredBlock) {
		block, err := stored.block, stored.err
		if err != nil {
			a.fail(Recording, "%v", err)
			break
		}
		parent := head
		head, err = transition.ApplyBlock(a.chain, parent, block)
		if err != nil {
			a.fail(Replay, "finalized block slot=%d root=%s: %v", block.Header.Position.GetSlot(), block.Root(), err)
			a.fail(P2, "the reference rejects finalized block slot=%d, so no root from there on is confirmed", block.Header.Position.GetSlot())
			break
		}
		a.count(Replay)
		for slot := parent.Block.Header.Position.GetSlot() + 1; slot <= block.Header.Position.GetSlot(); slot++ {
			a.proposers[slot] = a.chain.GetProposer(&parent.State.Core, slot)
		}
		a.checkLogged(parent.State.Core.Sets, block)
		a.recordInclusions(block, stored.ids)
		a.extendFeeds(block, head.State.Accounts)
		ledger.applyBlock(block)
		a.appendFinalized(head, ledger, downloaded)
	}
	a.markExercised(Replay, len(a.finalized) > 1)
	if a.FinalState != nil && !ledger.isCompared {
		a.fail(Conservation, "the final state has slot=%d, which is not the slot of a finalized block", a.FinalState.Core.Position.GetSlot())
	}
	a.checkRecords()
}

func (a *audit) appendFinalized(snapshot consensus.Snapshot, ledger *ledger, downloaded map[types.Root]bool) {
	header := snapshot.Block.Header
	block := finalizedBlock{header: header, root: header.Root(), transferCount: len(snapshot.Block.Body.Transfers), missed: slices.Clone(snapshot.State.Core.Missed)}
	if downloaded[header.StateRoot] {
		block.stateDigest = sha256.Sum256(ssz.MarshalUnchecked(snapshot.State))
	}
	a.heightOfRoot[block.root], a.heightOfPosition[header.Position] = len(a.finalized), len(a.finalized)
	a.finalized = append(a.finalized, block)
	a.setsByRoot[header.SetsRoot] = snapshot.State.Core.Sets
	a.lastState = snapshot.State
	if a.FinalState != nil && a.FinalState.Core.Position == header.Position {
		ledger.compare(a.FinalState)
		if root := ssz.HashTreeRoot(a.FinalState); root != header.StateRoot {
			a.fail(P2, "the final state has root=%s at slot=%d, expected %s", root, header.Position.GetSlot(), header.StateRoot)
		}
	}
}

// checkRecords verifies the finalized records that nodes served. The handoffs come from the replay,
// so a record needs only a quorum of the sets that it names (PROOF-3 to PROOF-7).
func (a *audit) checkRecords() {
	activeSets := map[uint64][]types.SetEntry{}
	for _, sets := range a.setsByRoot {
		activeSets[sets.SetNumber] = sets.Active
	}
	if last := a.lastState.Core.Sets; len(last.Pending) > 0 {
		activeSets[last.SetNumber+1] = last.Pending
	}
	verified := map[string]bool{}
	var proven types.Position
	for _, event := range a.Events {
		if event.Kind != recording.KindRecord || verified[string(event.Data)] {
			continue
		}
		verified[string(event.Data)] = true
		a.count(Replay)
		var record types.FinalizedRecord
		err := ssz.Unmarshal(event.Data, &record)
		if err == nil {
			err = a.verifyRecord(&record, activeSets)
		}
		if err != nil {
			a.fail(Replay, "%s served an invalid finalized record: %v", a.describe(event.Node, event.TimeMs), err)
			continue
		}
		proven = types.MaxPosition(proven, record.SourceHeader.Position)
	}
	if last := a.finalized[len(a.finalized)-1].header.Position; proven.IsBefore(last) {
		a.fail(Recording, "the valid finalized records reach position=%d, expected the last finalized position=%d", proven, last)
	}
}

func (a *audit) verifyRecord(record *types.FinalizedRecord, activeSets map[uint64][]types.SetEntry) error {
	sets := types.Sets{SetNumber: record.SetNumber, Active: activeSets[record.SetNumber]}
	if len(record.Delta.Removed)+len(record.Delta.Added) > 0 {
		remaining, _ := consensus.RemoveEntries(sets.Active, record.Delta.Removed) // A wrong delta gives a wrong root.
		sets.Pending = slices.Concat(remaining, record.Delta.Added)
	}
	data := record.Proof.Data
	if root := ssz.HashTreeRoot(&sets); root != data.SetsRoot {
		return fmt.Errorf("PROOF-3: sets_root=%s, expected %s", data.SetsRoot, root)
	}
	if root := record.SourceHeader.Root(); root != data.Source.Root {
		return fmt.Errorf("PROOF-4: source.root=%s, expected %s", data.Source.Root, root)
	}
	if record.Proof.GetKind() == types.BlockProof && data != types.NewFinalizeVote(record.SourceHeader).Encode().Data {
		return fmt.Errorf("PROOF-KIND-1: data=%+v, expected the finalize vote of the source header", data)
	}
	if err := proofs.VerifyFinalityProof(a.chain, sets, record.Proof); err != nil {
		return err
	}
	a.setsByRoot[data.SetsRoot] = sets
	return nil
}
