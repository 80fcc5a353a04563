package chain

import (
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	// maxCachedCertificates has the latest 8 slots with all their segments. An older certificate is superseded by any of those.
	maxCachedCertificates = 256
	// A certificate that arrived n slots late is due min(dueDelayFactor * n, maxDueDelaySlots) slots after its own (FC-CERT-3).
	dueDelayFactor   = 5
	maxDueDelaySlots = 64
)

var highestCertificateKey = makeNamedKey("highest_certificate")

// HighestCertificate is the certificate on which signers may be locked, and which the node therefore keeps at any age (FC-CERT-2).
type HighestCertificate struct {
	*types.Certificate
	// Schedule is that of its block.
	Schedule *state.Schedule
	dueSlot  uint64
}

// GetUnincludedCertificate returns the highest certificate if the head's chain does not include it or a later one, and otherwise nil.
func (v *View) GetUnincludedCertificate() *HighestCertificate {
	if v.Highest == nil || !v.Highest.Data.GetPosition().IsAfter(v.Head.Header.JustifiedPosition) {
		return nil
	}
	return v.Highest
}

// GetCertifiedPosition returns the highest position that the head or the highest certificate justifies.
func (v *View) GetCertifiedPosition() types.Position {
	if unincluded := v.GetUnincludedCertificate(); unincluded != nil {
		return unincluded.Data.GetPosition()
	}
	return v.Head.Header.JustifiedPosition
}

// certificateCache has recent certificates in the order in which their vote data was first cached (FC-CERT-1). It is safe for concurrent use.
type certificateCache struct {
	config *types.Config
	clock  clock.Clock

	mutex  sync.Mutex
	cached []cachedCertificate
}

type cachedCertificate struct {
	*types.Certificate
	// slot repeats that of Data, so that a search reads no certificate of another slot.
	slot        uint64
	hasProof    bool
	signerCount int
	// receivedAt is the monotonic time of the first certificate for this vote data.
	receivedAt time.Duration
}

func (c cachedCertificate) isBetterThan(other cachedCertificate) bool {
	if c.hasProof != other.hasProof {
		return c.hasProof
	}
	return c.signerCount > other.signerCount
}

func (c *certificateCache) getOldestSlot() uint64 {
	return uint64(max(0, c.config.GetSlotAt(c.clock.Now())-types.MaxCertificateAge))
}

func (c *certificateCache) removeExpired() {
	oldestSlot := c.getOldestSlot()
	c.cached = slices.DeleteFunc(c.cached, func(cached cachedCertificate) bool { return cached.slot < oldestSlot })
	c.cached = c.cached[max(0, len(c.cached)-maxCachedCertificates):]
}

// listCertificates returns those of the slots firstSlot..lastSlot.
func (c *certificateCache) listCertificates(firstSlot, lastSlot uint64) (certificates []*types.Certificate) {
	firstSlot = max(firstSlot, c.getOldestSlot())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, cached := range c.cached {
		if cached.slot >= firstSlot && cached.slot <= lastSlot {
			certificates = append(certificates, cached.Certificate)
		}
	}
	return certificates
}

func (c *certificateCache) addCertificate(certificate *types.Certificate, hasProof bool) {
	signerCount := certificate.Commit.Bits.Count() + certificate.Plain.Bits.Count()
	added := cachedCertificate{certificate, certificate.Data.GetSlot(), hasProof, signerCount, c.clock.Elapsed()}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.IndexFunc(c.cached, func(cached cachedCertificate) bool {
		return cached.slot == added.slot && cached.Data == certificate.Data
	})
	if index < 0 {
		c.cached = append(c.cached, added)
	} else if added.isBetterThan(c.cached[index]) {
		added.receivedAt = c.cached[index].receivedAt
		c.cached[index] = added
	}
	c.removeExpired()
}

// ListCertificates returns the cached certificates, whose blocks the node may lack.
func (c *Chain) ListCertificates() []*types.Certificate {
	return c.certificates.listCertificates(0, types.MaxSlot)
}

// ListSlotCertificates is ListCertificates for one slot.
func (c *Chain) ListSlotCertificates(slot uint64) []*types.Certificate {
	return c.certificates.listCertificates(slot, slot)
}

// GetCertificateAge returns the time since the node got a certificate for a position, or clock.Never if it has none.
func (c *Chain) GetCertificateAge(position types.Position) time.Duration {
	c.certificates.mutex.Lock()
	defer c.certificates.mutex.Unlock()
	for _, cached := range slices.Backward(c.certificates.cached) {
		if cached.Data.GetPosition() == position {
			return c.clock.Elapsed() - cached.receivedAt
		}
	}
	return clock.Never
}

// extractProof returns the finality proof in a certificate, as a record without its source header, or nil.
func extractProof(certificate *types.Certificate, committee *state.Committee) *types.FinalizedRecord {
	if !committee.IsFinalityProof(&certificate.Commit) {
		return nil
	}
	return &types.FinalizedRecord{
		Proof: types.FinalityProof{Data: certificate.Data, Commit: certificate.Commit}, SetNumber: committee.SetNumber, Delta: committee.GetDelta(),
	}
}

// HandleCertificate takes a verified certificate or block proof that came outside a block (GRID-CERT-1). It does not wait for an import.
func (c *Chain) HandleCertificate(certificate *types.Certificate, committee *state.Committee) {
	data, view := &certificate.Data, c.GetView()
	if point := view.getKnownPoint(); types.SelectLater(data.GetPosition(), data.Source.Position).IsAfter(point.Position) &&
		point.IsRetired(committee.SetNumber, committee.Root) {
		return
	}
	record := extractProof(certificate, committee)
	if record != nil {
		c.noteProof(*data) // SYNC-RETURN-1 counts from now, also while a long replay holds writeMutex.
	}
	if !data.IsFinalize() {
		storeIfHigher(&c.highestCertified, *data, (*types.VoteData).GetPosition)
		c.certificates.addCertificate(certificate, record != nil)
	}
	c.testDivergence(data)
	if record != nil {
		c.handleVerifiedProof(record, false)
	}
	// The proof may have removed the highest certificate's block, and this certificate then replaces it (FC-CERT-2).
	if highest := c.GetView().Highest; !data.IsFinalize() && (highest == nil || data.GetPosition().IsAfter(highest.Data.GetPosition())) {
		c.lockAndApplyEdit(func(edit *edit) { edit.testHighest(certificate) })
	}
}

// applyIncludedCertificate handles the certificate in an imported block.
func (e *edit) applyIncludedCertificate(block *types.Block, parentCommittee *state.Committee) {
	if certificate := block.Body.GetCertificate(); certificate != nil {
		record := extractProof(certificate, parentCommittee)
		if record != nil {
			e.handleProof(record, false)
		}
		e.chain.certificates.addCertificate(certificate, record != nil)
		e.chain.testDivergence(&certificate.Data)
		e.testHighest(certificate)
	}
}

// applyCachedCertificates handles the certificates that arrived before their block.
func (e *edit) applyCachedCertificates(entry *Entry) {
	for _, certificate := range e.chain.ListSlotCertificates(entry.Header.GetSlot()) {
		if certificate.Data.BlockRoot == entry.Root {
			e.testHighest(certificate)
		}
	}
}

// dropPrunedHighest forgets the highest certificate if finality has removed its block from the tree.
func (e *edit) dropPrunedHighest() {
	if e.Highest != nil && e.chain.index.getTreeEntry(e.Highest.Data.BlockRoot, e.Finalized) == nil {
		e.Highest = nil
	}
}

// maxNetworkDelaySlots is the delay beyond which a certificate follows an outage, and is due at once (FC-CERT-3).
const maxNetworkDelaySlots = 16

// testHighest makes a verified certificate the highest if it qualifies.
func (e *edit) testHighest(certificate *types.Certificate) {
	c, data := e.chain, &certificate.Data
	e.dropPrunedHighest()
	if e.Highest != nil && !data.GetPosition().IsAfter(e.Highest.Data.GetPosition()) {
		return
	}
	entry := c.index.getTreeEntry(data.BlockRoot, e.Finalized)
	if entry == nil || entry.Header.Height == 0 || entry.Header.Position != data.GetPosition() || entry.Header.SetsRoot != data.SetsRoot {
		return
	}
	schedule := c.States.GetSchedule(entry.Root)
	if schedule == nil && e.computeStateOrDiscard(entry) != nil {
		schedule = c.States.GetSchedule(entry.Root)
	}
	if schedule == nil || schedule.Upgrade.GetVersion(data.GetSlot()) < types.Version2 {
		return
	}
	delay := max(c.Network.GetNonNegativeSlot(c.clock.Now()), data.GetSlot()) - data.GetSlot()
	if delay > maxNetworkDelaySlots {
		delay = 0
	}
	e.Highest = &HighestCertificate{certificate, schedule, data.GetSlot() + min(dueDelayFactor*delay, maxDueDelaySlots)}
	c.index.Put(highestCertificateKey, types.Encode(certificate))
}

// restoreHighest reads the highest certificate of the previous run, which is due at once.
func (e *edit) restoreHighest() {
	if stored := decodeValue[types.Certificate](e.chain.store, e.chain.index.Get(highestCertificateKey)); stored != nil {
		e.testHighest(stored)
	}
	if e.Highest != nil {
		e.Highest.dueSlot = e.Highest.Data.GetSlot()
	}
}

// SyncHighestCertificate makes the highest certificate and its block's chain durable and returns it, or nil (SERVE-9).
func (c *Chain) SyncHighestCertificate() *HighestCertificate {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if _, isUncommitted := c.index.searchKey(highestCertificateKey); isUncommitted {
		c.commitView(c.GetView())
	}
	return c.GetView().Highest
}
