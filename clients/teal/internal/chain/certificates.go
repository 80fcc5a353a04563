package chain

import (
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// The due slot of FC-CERT-3 is dueDelayFactor times a certificate's delay after it, at most maxDueSlots.
// A delay above maxNetworkDelaySlots is an outage, after which the certificate is due at once.
const (
	dueDelayFactor       = 5
	maxDueSlots          = 64
	maxNetworkDelaySlots = 16
)

type cachedCertificate struct {
	certificate *types.Certificate
	hasProof    bool
	signerCount int
}

// highestCertificate is the certificate of FC-CERT-2, on which signers may be locked.
type highestCertificate struct {
	certificate *types.Certificate
	entry       *Entry
	dueSlot     uint64
}

// AddCertificate takes a verified certificate or block proof of voters. A finality proof goes to
// FC-FINAL-2; a certificate is cached and may become the highest.
func (c *Chain) AddCertificate(certificate *types.Certificate, voters *committee.Committee, nowMs int64) error {
	err := c.handleCertificate(certificate, voters)
	if err != nil || certificate.Data.IsFinalize() {
		return err
	}
	certificate = new(*certificate) // The copy releases the block that contains the certificate.
	c.ExpireCertificates(nowMs)
	if !c.Verifier.IsOlderThan(certificate.Data.GetBlockSlot(), types.MaxCertificateAge, nowMs) {
		c.cacheCertificate(cachedCertificate{certificate, voters.ContainsProof(certificate), certificate.Commit.Bits.Count() + certificate.Plain.Bits.Count()})
	}
	return c.raiseHighest(certificate, nowMs)
}

func (c *Chain) cacheCertificate(added cachedCertificate) {
	index := slices.IndexFunc(c.certificates, func(other cachedCertificate) bool { return other.certificate.Data == added.certificate.Data })
	if index < 0 {
		c.certificates = append(c.certificates, added)
	} else if old := c.certificates[index]; added.hasProof && !old.hasProof || added.hasProof == old.hasProof && added.signerCount > old.signerCount {
		c.certificates[index] = added
	}
}

// HasCertificate reports whether a certificate for data is cached.
func (c *Chain) HasCertificate(data types.VoteData) bool {
	return slices.ContainsFunc(c.certificates, func(cached cachedCertificate) bool { return cached.certificate.Data == data })
}

// ExpireCertificates drops the cached certificates that are too old for a block (FC-CERT-1).
func (c *Chain) ExpireCertificates(nowMs int64) {
	c.certificates = slices.DeleteFunc(c.certificates, func(cached cachedCertificate) bool {
		return c.Verifier.IsOlderThan(cached.certificate.Data.GetBlockSlot(), types.MaxCertificateAge, nowMs)
	})
}

// findLockableEntry returns the block of data if a certificate for it can be the highest, or nil.
func (c *Chain) findLockableEntry(data *types.VoteData) *Entry {
	entry := c.entries[data.BlockRoot]
	if entry == nil || !entry.Version.HasBlockFinality() || entry.Header.Position != data.Position || entry.Header.SetsRoot != data.SetsRoot {
		return nil
	}
	return entry
}

func (c *Chain) raiseHighest(certificate *types.Certificate, nowMs int64) error {
	entry, slot := c.findLockableEntry(&certificate.Data), certificate.Data.GetBlockSlot()
	if entry == nil || c.highest != nil && !certificate.Data.Position.IsAfter(c.highest.certificate.Data.Position) {
		return nil
	}
	delay := uint64(max(0, c.Verifier.GetSlotAt(nowMs)-int64(slot)))
	if delay > maxNetworkDelaySlots {
		delay = 0
	}
	c.highest = &highestCertificate{certificate, entry, slot + min(dueDelayFactor*delay, maxDueSlots)}
	return c.Store.PutHighestCertificate(certificate)
}

// raiseHighestFromCache tests the certificates that arrived before their block.
func (c *Chain) raiseHighestFromCache(root types.Root, nowMs int64) error {
	for _, cached := range c.certificates {
		if cached.certificate.Data.BlockRoot != root {
			continue
		}
		if err := c.raiseHighest(cached.certificate, nowMs); err != nil {
			return err
		}
	}
	return nil
}

// GetHighestCertificate returns the certificate of FC-CERT-2, or nil.
func (c *Chain) GetHighestCertificate() *types.Certificate {
	if c.highest == nil {
		return nil
	}
	return c.highest.certificate
}

// ListMissingCertified returns the data of the cached certificates above the finalized block whose
// blocks are neither in the tree nor failed.
func (c *Chain) ListMissingCertified() (missing []types.VoteData) {
	for _, cached := range c.certificates {
		if data := cached.certificate.Data; data.Position.IsAfter(c.GetFinalized().Header.Position) && !c.IsProcessed(data.BlockRoot) {
			missing = append(missing, data)
		}
	}
	return missing
}

// isStrandedAndDue reports whether a block of slot on the head can no longer include the highest
// certificate, and the wait for a newer one has expired (FC-CERT-3).
func (c *Chain) isStrandedAndDue(slot uint64) bool {
	head := c.GetHead()
	if c.highest == nil || c.highest.entry == head || slot < c.highest.dueSlot {
		return false
	}
	data := &c.highest.certificate.Data
	return data.Position.IsAfter(head.Header.JustifiedPosition) && !c.main.state.CanInclude(c.Verifier, head.Root, slot, data)
}

// ListCertifiedChain returns the entries from the finalized block to the highest certificate's, or nil.
func (c *Chain) ListCertifiedChain() []*Entry {
	if c.highest == nil {
		return nil
	}
	_, path := findPath(c.GetFinalized(), c.highest.entry)
	return slices.Insert(path, 0, c.GetFinalized())
}
