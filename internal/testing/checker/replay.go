package checker

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sort"

	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/proofs"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/transition"
)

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
			a.addViolation(Recording, "finalized block root=%s is missing", root)
			return nil
		}
		roots, root = append(roots, root), header.ParentRoot
	}
	slices.Reverse(roots)
	return roots
}

// errUnreadableBlock marks a defect of the recording, as opposed to an invalid block.
var errUnreadableBlock = errors.New("unreadable block")

// readChain yields the blocks of roots.
func (a *audit) readChain(roots []types.Root) iter.Seq2[*types.SignedBlock, error] {
	return func(yield func(*types.SignedBlock, error) bool) {
		for _, root := range roots {
			block, err := a.ReadBlock(root)
			if err != nil {
				err = fmt.Errorf("%w: %w", errUnreadableBlock, err)
			}
			if !yield(block, err) {
				return
			}
		}
	}
}

// replayChain runs the reference over the finalized chain, verifying every signature and root.
func (a *audit) replayChain() {
	a.heightOfRoot, a.heightOfPosition, a.setsByRoot = map[types.Root]int{}, map[types.Position]int{}, map[types.Root]types.Sets{}
	a.proposers = map[uint64]uint64{}
	downloaded := map[types.Root]bool{}
	for _, event := range a.Events {
		if event.Kind == recording.KindStateDigest {
			downloaded[event.StateRoot] = true
		}
	}
	var ledger *ledger
	_, err := transition.Replay(a.Genesis, a.readChain(a.findChain()), func(head consensus.Snapshot, _ []transition.AccountChange) error {
		if ledger == nil {
			ledger = newLedger(a, head.State)
		} else {
			a.recordBlock(&a.lastState.Core, head)
			ledger.applyBlock(head.Block)
		}
		a.appendFinalized(head, ledger, downloaded)
		return nil
	})
	if errors.Is(err, errUnreadableBlock) {
		a.addViolation(Recording, "%v", err)
	} else if err != nil {
		a.addViolation(Replay, "finalized %v", err)
		a.addViolation(P2, "the reference rejects a finalized block, so no root from there on is confirmed")
	}
	a.markExercised(Replay, len(a.finalized) > 1)
	if a.FinalState != nil && !ledger.isCompared {
		a.addViolation(Conservation, "the final state has slot=%d, which is not the slot of a finalized block", a.FinalState.Core.Position.GetSlot())
	}
	a.checkRecords()
}

// recordBlock passes the next finalized block to the checks that read it.
func (a *audit) recordBlock(parent *types.StateCore, head consensus.Snapshot) {
	a.countObservation(Replay)
	for slot := parent.Position.GetSlot() + 1; slot <= head.Block.Header.Position.GetSlot(); slot++ {
		a.proposers[slot] = a.chain.GetProposer(parent, slot)
	}
	a.checkLogged(parent.Sets, head.Block)
	a.recordInclusions(head.Block)
	a.extendFeeds(head.Block, head.State.Accounts)
}

func (a *audit) appendFinalized(snapshot consensus.Snapshot, ledger *ledger, downloaded map[types.Root]bool) {
	header := snapshot.Block.Header
	block := finalizedBlock{header: header, root: header.Root(), transferCount: len(snapshot.Block.Body.Transfers),
		missed: slices.Clone(snapshot.State.Core.Missed)}
	if downloaded[header.StateRoot] {
		block.stateDigest = sha256.Sum256(ssz.MarshalUnchecked(snapshot.State))
	}
	a.heightOfRoot[block.root], a.heightOfPosition[header.Position] = len(a.finalized), len(a.finalized)
	a.finalized = append(a.finalized, block)
	a.setsByRoot[header.SetsRoot] = snapshot.State.Core.Sets
	a.lastState = snapshot.State
	if a.FinalState != nil && a.FinalState.Core.Position == header.Position {
		ledger.compareState(a.FinalState)
		if root := ssz.HashTreeRoot(a.FinalState); root != header.StateRoot {
			a.addViolation(P2, "the final state has root=%s at slot=%d, expected %s", root, header.Position.GetSlot(), header.StateRoot)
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
		a.countObservation(Replay)
		var record types.FinalizedRecord
		err := ssz.Unmarshal(event.Data, &record)
		if err == nil {
			err = a.verifyRecord(&record, activeSets)
		}
		if err != nil {
			a.addViolation(Replay, "%s served an invalid finalized record: %v", a.describeNode(event.Node, event.TimeMs), err)
			continue
		}
		proven = types.MaxPosition(proven, record.SourceHeader.Position)
	}
	if last := a.finalized[len(a.finalized)-1].header.Position; proven.IsBefore(last) {
		a.addViolation(Recording, "the valid finalized records reach position=%d, expected the last finalized position=%d", proven, last)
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
