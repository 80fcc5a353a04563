package chain

import (
	"slices"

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

type heldCertificate struct {
	certificate *types.Certificate
	hasProof    bool
	signerCount int
}

// GetSetHistory returns a copy of the verified handoffs.
func (c *Chain) GetSetHistory() proof.SetHistory { return c.sets }

// GetFinalizedBoundary returns the finalized boundary (FC-FINAL-1).
func (c *Chain) GetFinalizedBoundary() uint64 { return c.finality.Boundary }

// GetHighestSourceSlot returns the highest source.slot of any proof verified since the start.
func (c *Chain) GetHighestSourceSlot() uint64 { return c.highestSourceSlot }

// GetWaitingSource returns the source of the waiting proof, if there is one.
func (c *Chain) GetWaitingSource() (types.Justified, bool) {
	if c.waiting != nil {
		return c.waiting.record.GetSource(), true
	}
	if len(c.finality.JumpRecord) > 0 {
		return c.finality.JumpRecord[0].GetSource(), true
	}
	return types.Justified{}, false
}

// AddCertificate takes a verified certificate of voters: its finality proof goes to FC-FINAL-2,
// and it is held (FC-CERT-1).
func (c *Chain) AddCertificate(certificate *types.Certificate, voters *committee.Committee, nowMs int64) error {
	if err := c.handleCertificate(certificate, voters); err != nil {
		return err
	}
	c.ExpireCertificates(nowMs)
	if c.Verifier.IsOlderThan(certificate.Data.Slot, types.MaxCertificateAge, nowMs) {
		return nil
	}
	// The copy releases the block that contains the certificate.
	held := heldCertificate{new(*certificate), voters.IsQuorum(certificate.Commit.Bits), certificate.Commit.Bits.Count() + certificate.Plain.Bits.Count()}
	index := slices.IndexFunc(c.certificates, func(other heldCertificate) bool { return other.certificate.Data == certificate.Data })
	if index < 0 {
		c.certificates = append(c.certificates, held)
	} else if old := c.certificates[index]; held.hasProof && !old.hasProof || held.hasProof == old.hasProof && held.signerCount > old.signerCount {
		c.certificates[index] = held
	}
	return nil
}

// ExpireCertificates drops the held certificates that are too old for a block (FC-CERT-1).
func (c *Chain) ExpireCertificates(nowMs int64) {
	c.certificates = slices.DeleteFunc(c.certificates, func(held heldCertificate) bool {
		return c.Verifier.IsOlderThan(held.certificate.Data.Slot, types.MaxCertificateAge, nowMs)
	})
}

func (c *Chain) handleCertificate(certificate *types.Certificate, voters *committee.Committee) error {
	c.testDivergence(&certificate.Data)
	if !voters.IsQuorum(certificate.Commit.Bits) {
		return nil
	}
	return c.handleProof(&verifiedProof{record: types.FinalizedRecord{
		Proof:     types.FinalityProof{Data: certificate.Data, Commit: certificate.Commit},
		SetNumber: voters.Sets.SetNumber, Delta: voters.ComputeDelta(),
	}})
}

// AddRecord verifies a peer's record and passes it to FC-FINAL-2.
func (c *Chain) AddRecord(record *types.FinalizedRecord) error {
	if _, err := c.sets.VerifyRecord(record); err != nil {
		return err
	}
	c.testDivergence(&record.Proof.Data)
	return c.handleProof(&verifiedProof{*record, true})
}

// AddHandoffs verifies and stores the records that continue the known handoffs.
func (c *Chain) AddHandoffs(records ...types.FinalizedRecord) error {
	for index := range records {
		if records[index].SetNumber < c.sets.GetLatestNumber() {
			continue
		}
		if err := c.sets.AddHandoffs(records[index]); err != nil {
			return err
		}
		if err := c.Store.PutHandoff(&records[index]); err != nil {
			return err
		}
	}
	return nil
}

// handleProof implements FC-FINAL-2 and PROOF-HANDOFF-2.
func (c *Chain) handleProof(verified *verifiedProof) error {
	record := &verified.record
	source := c.entries[record.GetSource().Root]
	c.highestSourceSlot = max(c.highestSourceSlot, record.GetSource().Slot)
	if source != nil {
		record.SourceHeader, verified.hasHeader = source.Header, true
	}
	if verified.hasHeader && c.sets.IsNextHandoff(record) {
		if err := c.AddHandoffs(*record); types.IsFatal(err) {
			return err
		}
	}
	switch boundary := c.getBoundary(record); {
	case boundary <= c.finality.Boundary:
	case source != nil:
		return c.adoptRecord(record, source)
	case c.waiting == nil || boundary > c.getBoundary(&c.waiting.record):
		c.waiting = verified
	}
	return nil
}

func (c *Chain) getBoundary(record *types.FinalizedRecord) uint64 {
	return c.Verifier.GetBoundary(record.GetSource().Slot)
}

func (c *Chain) retryWaitingProofs() error {
	for _, record := range c.finality.JumpRecord {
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
	boundary := c.getBoundary(record)
	if err := c.advanceFinalizedState(path, boundary); err != nil {
		return err
	}
	c.finalizedState.Compact()
	finality := Finality{Root: source.Root, Boundary: boundary, Record: []types.FinalizedRecord{*record}}
	if pending := c.finality.JumpRecord; len(pending) > 0 && c.getBoundary(&pending[0]) > boundary {
		finality.JumpRecord = pending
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
	if c.waiting != nil && c.getBoundary(&c.waiting.record) <= c.finality.Boundary {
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
func (c *Chain) advanceFinalizedState(path []*Entry, boundary uint64) error {
	current, newEpoch := c.GetFinalized(), c.Verifier.GetEpoch(boundary)
	advanceTo := func(slot uint64) error {
		start := current
		for ; len(path) > 0 && path[0].Header.Slot <= slot; current, path = path[0], path[1:] {
			if err := c.replayBlock(c.finalizedState, path[0].Root, nil); err != nil {
				return err
			}
		}
		if current == start {
			return nil
		}
		effects, err := c.Store.GetEffects(current.Root)
		if err == nil {
			c.finalizedChunkRoots = effects.ChunkRoots
		}
		return err
	}
	for epoch := max(c.Verifier.GetEpoch(c.finality.Boundary)+1, max(newEpoch, 1)-1); epoch <= newEpoch; epoch++ {
		if err := advanceTo(epoch * c.Verifier.SlotsPerEpoch); err != nil {
			return err
		}
		if c.checkpoint != current.Header {
			c.checkpoint = current.Header
			if err := c.Store.PutCheckpointState(&Snapshot{current.Header, c.finalizedState, c.finalizedChunkRoots}); err != nil {
				return err
			}
		}
	}
	return advanceTo(types.MaxSlot)
}

// Jump implements SYNC-JUMP-3 for a verified anchor, its block and its state. It reports false and
// changes nothing unless the anchor block's slot is above the head's.
func (c *Chain) Jump(record *types.FinalizedRecord, block *types.SignedBlock, anchorState *state.State) (bool, error) {
	old := c.GetHead()
	if block.Header.Slot <= old.Header.Slot {
		return false, nil
	}
	finality := Finality{Root: block.Header.ComputeRoot(), Boundary: c.Verifier.GetEpochStart(record.GetSource().Slot), JumpRecord: []types.FinalizedRecord{*record}}
	if err := c.reset(block, anchorState, finality); err != nil {
		return false, err
	}
	c.events = append(c.events, HeadEvent{Old: old, New: c.GetHead()})
	c.failures = newFailureSet()
	c.expireAfterFinality()
	return true, c.retryWaitingProofs()
}
