package chain

import (
	"slices"
	"sort"

	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/proof"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// verifiedProof is a record whose source header is zero unless hasHeader.
type verifiedProof struct {
	record    types.FinalizedRecord
	hasHeader bool
}

// GetSetHistory returns a copy of the verified handoffs, with the finalized block as its known point.
func (c *Chain) GetSetHistory() proof.SetHistory {
	return c.sets.WithKnownPoint(c.GetFinalized().Header.Position, c.finalizedState.GetCommittee())
}

// ProofPositions describes the finality proofs that were verified since the start.
type ProofPositions struct {
	// EpochSource is the highest source.slot of an epoch proof, and BlockHorizon the highest horizon of a block proof.
	EpochSource, BlockHorizon types.Position
}

// GetProofPositions returns how far verified proofs reach, whether or not their blocks are known.
func (c *Chain) GetProofPositions() ProofPositions { return c.proofPositions }

// GetFinalizedHorizon returns the finalized horizon (FC-FINAL-1).
func (c *Chain) GetFinalizedHorizon() types.Position { return c.finality.Horizon }

// GetWaitingRecord returns the waiting proof, perhaps without its source header, or nil.
func (c *Chain) GetWaitingRecord() *types.FinalizedRecord {
	if c.waiting != nil {
		return &c.waiting.record
	}
	if len(c.finality.AnchorRecord) > 0 {
		return &c.finality.AnchorRecord[0]
	}
	return nil
}

func (c *Chain) handleCertificate(certificate *types.Certificate, voters *committee.Committee) error {
	c.testDivergence(&certificate.Data)
	if !voters.ContainsProof(certificate) {
		return nil
	}
	return c.handleProof(&verifiedProof{record: types.FinalizedRecord{
		Proof:     types.FinalityProof{Data: certificate.Data, Commit: certificate.Commit},
		SetNumber: voters.Sets.SetNumber, Delta: voters.ComputeDelta(),
	}})
}

// AddRecord verifies a peer's record and passes it to FC-FINAL-2.
func (c *Chain) AddRecord(record *types.FinalizedRecord, nowMs int64) error {
	sets := c.GetSetHistory()
	if err := sets.VerifyRecordAt(record, nowMs); err != nil {
		return err
	}
	c.testDivergence(&record.Proof.Data)
	return c.handleProof(&verifiedProof{*record, true})
}

// AddHandoffs verifies and stores the records that continue the known handoffs. Retired sets could
// forge those below the finalized block's set, so these are stored only if they lead to that set.
func (c *Chain) AddHandoffs(records ...types.FinalizedRecord) error {
	extended, knownCount := c.sets, c.sets.GetLatestNumber()
	for index := range records {
		if records[index].SetNumber < extended.GetLatestNumber() {
			continue
		}
		if err := extended.AddHandoffs(records[index]); err != nil {
			return err
		}
	}
	if finalized := &c.finalizedState.Core.Sets; knownCount < finalized.SetNumber {
		if extended.GetLatestNumber() < finalized.SetNumber {
			return nil
		}
		if !slices.Equal(extended.GetActive(finalized.SetNumber), finalized.Active) {
			return types.Reject("PROOF-HANDOFF-2", types.CodeNotAHandoff, "the handoffs do not lead to the finalized set_number=%d", finalized.SetNumber)
		}
	}
	c.sets = extended
	for _, record := range extended.GetHandoffs()[knownCount:] {
		if err := c.Store.PutHandoff(&record); err != nil {
			return err
		}
	}
	return nil
}

// handleProof finalizes a verified proof's source or keeps the proof waiting, and stores it if it is a handoff
// (FC-FINAL-2 and PROOF-HANDOFF-2).
func (c *Chain) handleProof(verified *verifiedProof) error {
	record := &verified.record
	source := c.entries[record.GetSource().Root]
	if record.Proof.Data.IsFinalize() {
		c.proofPositions.BlockHorizon = types.GetLater(c.proofPositions.BlockHorizon, record.GetSource().Position)
	} else {
		c.proofPositions.EpochSource = types.GetLater(c.proofPositions.EpochSource, record.GetSource().Position)
	}
	if source != nil {
		record.SourceHeader, verified.hasHeader = source.Header, true
	}
	if verified.hasHeader && c.sets.IsNextHandoff(record) {
		if err := c.AddHandoffs(*record); types.IsFatal(err) {
			return err
		}
	}
	switch horizon := c.getHorizon(record); {
	case !horizon.IsAfter(c.finality.Horizon):
	case source != nil:
		return c.adoptRecord(record, source)
	case c.waiting == nil || horizon.IsAfter(c.getHorizon(&c.waiting.record)):
		c.waiting = verified
	}
	return nil
}

func (c *Chain) getHorizon(record *types.FinalizedRecord) types.Position {
	return record.GetHorizon(&c.Verifier.Config)
}

func (c *Chain) retryWaitingProofs() error {
	for _, record := range c.finality.AnchorRecord {
		if source := c.entries[record.GetSource().Root]; source != nil {
			if err := c.adoptRecord(&record, source); err != nil {
				return err
			}
		}
	}
	if waiting := c.waiting; waiting != nil {
		c.waiting = nil
		return c.handleProof(waiting)
	}
	return nil
}

// adoptRecord makes source the finalized block. The caller reports nothing before it returns, by
// when the record is durable (FC-FINAL-3).
func (c *Chain) adoptRecord(record *types.FinalizedRecord, source *Entry) error {
	_, path := findPath(c.GetFinalized(), source)
	if err := c.removeConflicting(source, path); err != nil {
		return err
	}
	horizon := c.getHorizon(record)
	if err := c.advanceFinalizedState(path, horizon); err != nil {
		return err
	}
	c.finalizedState.Compact()
	finality := Finality{Root: source.Root, Horizon: horizon, Record: []types.FinalizedRecord{*record}}
	if pending := c.finality.AnchorRecord; len(pending) > 0 && c.getHorizon(&pending[0]).IsAfter(horizon) {
		finality.AnchorRecord = pending
	}
	roots := make([]types.Root, len(path))
	for index, entry := range path {
		roots[index] = entry.Root
		delete(c.entries, entry.parent.Root)
		entry.parent = nil
	}
	if err := c.Store.Finalize(roots, &finality); err != nil {
		return err
	}
	c.finality, c.headChain = finality, slices.Clone(c.headChain[len(path):])
	c.dropStaleReferences()
	c.expireAfterFinality()
	return nil
}

func (c *Chain) expireAfterFinality() {
	if len(c.finality.AnchorRecord) == 0 {
		c.anchoredRoots = nil
	}
	if c.waiting != nil && !c.getHorizon(&c.waiting.record).IsAfter(c.finality.Horizon) {
		c.waiting = nil
	}
	if failure := c.failures.certified; failure != nil && c.entries[failure.Block.Header.ParentRoot] == nil {
		c.failures = newFailureSet()
	}
}

// removeConflicting moves the head to a descendant of source, then deletes every block that is
// neither such a descendant nor on the path to source.
func (c *Chain) removeConflicting(source *Entry, path []*Entry) error {
	if len(c.entries) == len(c.headChain) {
		return c.restoreMain()
	}
	ordered := make([]*Entry, 0, len(c.entries))
	for _, entry := range c.entries {
		ordered = append(ordered, entry)
	}
	slices.SortFunc(ordered, func(a, b *Entry) int { return int(a.sequence - b.sequence) })
	isKept, best := map[*Entry]bool{source: true}, source
	for _, entry := range ordered {
		if isKept[entry.parent] {
			isKept[entry] = true
			if entry.Header.Outranks(&best.Header) {
				best = entry
			}
		}
	}
	if err := c.setHead(best); err != nil {
		return err
	}
	if err := c.restoreMain(); err != nil {
		return err
	}
	for _, entry := range path {
		isKept[entry.parent] = true
	}
	return c.removeEntries(func(entry *Entry) bool { return isKept[entry] })
}

// advanceFinalizedState applies path to the finalized state, and stores the states of the two
// latest epoch checkpoints on the way (REQ-CHUNKS-2).
func (c *Chain) advanceFinalizedState(path []*Entry, horizon types.Position) error {
	current, newEpoch := c.GetFinalized(), c.Verifier.GetEpoch(horizon.GetSlot())
	advanceTo := func(last types.Position) error {
		count := sort.Search(len(path), func(index int) bool { return path[index].Header.Position.IsAfter(last) })
		if count == 0 {
			return nil
		}
		applied := path[:count]
		current, path = applied[count-1], path[count:]
		return c.applyFinalized(applied)
	}
	for epoch := max(c.Verifier.GetEpoch(c.finality.Horizon.GetSlot())+1, max(newEpoch, 1)-1); epoch <= newEpoch; epoch++ {
		if err := advanceTo(types.NewPlainPosition(epoch * c.Verifier.SlotsPerEpoch)); err != nil {
			return err
		}
		if c.checkpoint != current.Header {
			if err := c.setCheckpoint(&current.Header); err != nil {
				return err
			}
		}
	}
	return advanceTo(types.GetMaxPosition())
}

// applyFinalized moves the finalized state along a non-empty path of the head's chain. It starts from the head's state if that
// is nearer, so the work follows the distance from the head, not the length of a stall.
func (c *Chain) applyFinalized(path []*Entry) error {
	last := path[len(path)-1]
	if last == c.main.entry {
		c.finalizedState.ResetTo(c.main.state)
		c.finalizedChunkRoots = c.lastChunkRoots // The trees may be those of a built child, whose import reuses them.
		if c.lastImportedRoot != last.Root {
			c.finalizedChunkRoots = c.main.state.ComputeChunkRoots()
		}
		return nil
	}
	working := &cursor{c.finalizedState, path[0].parent}
	if measureDistance(c.main.entry, last) <= len(path) {
		c.finalizedState.ResetTo(c.main.state)
		working.entry = c.main.entry
	}
	if err := c.moveCursor(working, last); err != nil {
		return err
	}
	return c.advanceChunkRoots(path)
}

// advanceChunkRoots moves finalizedChunkRoots along path.
func (c *Chain) advanceChunkRoots(path []*Entry) error {
	for _, entry := range path {
		effects, err := c.Store.GetEffects(entry.Root)
		if err != nil {
			return err
		}
		c.finalizedChunkRoots = effects.getChunkRoots(c.finalizedChunkRoots.Accounts)
	}
	return nil
}

// AdoptAnchor restarts the chain from a verified anchor, its block and its state (SYNC-JUMP-3). It reports false and
// changes nothing unless CanAdoptAnchor is true.
func (c *Chain) AdoptAnchor(anchor *types.CheckpointAnchor, block *types.SignedBlock, anchorState *state.State, isReplayImpossible bool) (bool, error) {
	old, record := c.GetHead(), &anchor.Record
	if !c.CanAdoptAnchor(&block.Header, isReplayImpossible) {
		return false, nil
	}
	finality := Finality{Root: block.Header.ComputeRoot(), Horizon: c.Verifier.GetEpochStart(record.GetSource().Position),
		AnchorRecord: []types.FinalizedRecord{*record}}
	if err := c.resetTree(block, anchorState, finality); err != nil {
		return false, err
	}
	c.anchoredRoots = map[types.Root]bool{record.GetSource().Root: true, record.SourceHeader.ParentRoot: true}
	for index := range anchor.Headers {
		c.anchoredRoots[anchor.Headers[index].ParentRoot] = true
	}
	c.events = append(c.events, HeadEvent{Old: old, New: c.GetHead()})
	c.failures = newFailureSet()
	c.dropStaleReferences()
	c.expireAfterFinality()
	return true, c.retryWaitingProofs()
}

// CanAdoptAnchor reports whether an anchor block is above the head or, if no peer can serve the blocks in
// between, above the finalized block and on another branch (SYNC-JUMP-2).
func (c *Chain) CanAdoptAnchor(anchor *types.BlockHeader, isReplayImpossible bool) bool {
	return anchor.Position.IsAfter(c.GetHead().Header.Position) ||
		isReplayImpossible && anchor.Position.IsAfter(c.GetFinalized().Header.Position) && c.entries[anchor.ComputeRoot()] == nil
}
