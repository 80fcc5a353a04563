package state

import (
	"math"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/merkle"
	"puddlewick.example/puddlewick/clients/coot/internal/parallel"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// memberCache has what a state derives from one member's ledger and window. It is immutable once it is committed.
type memberCache struct {
	window  windowIndex
	blocked *blockedAccounts
}

// blockedAccounts has a ledger's two lists as sets, with their roots.
type blockedAccounts struct {
	isDebitBlocked, isCreditBlocked map[uint64]bool
	debitRoot, creditRoot           merkle.Chunk
}

func newBlockedAccounts(ledger *types.MemberLedger) *blockedAccounts {
	const listHeight = 6
	makeSet := func(accounts []uint64) map[uint64]bool {
		set := make(map[uint64]bool, len(accounts))
		for _, account := range accounts {
			set[account] = true
		}
		return set
	}
	return &blockedAccounts{
		makeSet(ledger.DebitBlocked), makeSet(ledger.CreditBlocked),
		computeNumbersRoot(ledger.DebitBlocked, listHeight), computeNumbersRoot(ledger.CreditBlocked, listHeight),
	}
}

func newMemberCache(ledger *types.MemberLedger) *memberCache {
	return &memberCache{blocked: newBlockedAccounts(ledger)}
}

// indexWindows builds the caches of a state that was decoded.
func (s *State) indexWindows() {
	s.memberCaches = make([]*memberCache, len(s.Ledgers))
	parallel.Run(len(s.Ledgers), func(member int) {
		cache, count, empty := newMemberCache(&s.Ledgers[member]), s.Ledgers[member].ReferenceCount, new(windowIndex)
		for sequence := count - min(count, types.WindowEntries); sequence < count; sequence++ {
			entryIndex := sequence % types.WindowEntries
			if entry := s.References.Get(uint64(member)*types.WindowEntries + entryIndex); entry != nil {
				cache.window.addEntry(empty, entryIndex, types.Reference(entry[:]))
			}
		}
		s.memberCaches[member] = cache
	})
}

// computeLedgersRoot hashes all ledgers in one batch.
func (s *State) computeLedgersRoot() merkle.Chunk {
	const ledgerHeight, listHeight = 3, 8
	fields := make([]merkle.Chunk, 0, len(s.Ledgers)<<ledgerHeight)
	for member := range s.Ledgers {
		ledger, blocked := &s.Ledgers[member], s.memberCaches[member].blocked
		fields = append(fields,
			merkle.EncodeUint64(ledger.ReferenceCount), merkle.EncodeUint64(ledger.EvictedWriter), merkle.EncodeUint64(ledger.EvictedHeight),
			merkle.EncodeUint64(ledger.OtherHeight), merkle.Chunk{ledger.Suspension}, blocked.debitRoot, blocked.creditRoot, merkle.Chunk{},
		)
	}
	for range ledgerHeight {
		fields = merkle.HashLevel(fields)
	}
	return merkle.MixLength(merkle.Merkleize(fields, 0, listHeight), uint64(len(s.Ledgers)))
}

// AdoptLedgerShape gives an extended state the fields of version 3, with an empty ledger and window for each member.
func (d *Draft) AdoptLedgerShape(segmentIntervalMs uint64) {
	d.Shape, d.SegmentIntervalMs = types.ShapeLedger, segmentIntervalMs
	for range d.Members {
		d.AppendLedger()
	}
}

// AppendLedger adds the ledger and the window of a new member.
func (d *Draft) AppendLedger() {
	d.Ledgers = append(slices.Clip(d.Ledgers), types.MemberLedger{})
	d.memberCaches = append(slices.Clip(d.memberCaches), newMemberCache(new(types.MemberLedger)))
	d.references.AppendZeros(types.WindowEntries)
}

// EditLedger returns a member's ledger for modification until Commit. Its lists change only through SetBlockedAccounts.
func (d *Draft) EditLedger(member uint64) *types.MemberLedger {
	if isSameSlice(d.Ledgers, d.base.Ledgers) {
		d.Ledgers, d.memberCaches = slices.Clone(d.Ledgers), slices.Clone(d.memberCaches)
	}
	if member < uint64(len(d.base.memberCaches)) && d.memberCaches[member] == d.base.memberCaches[member] {
		d.memberCaches[member] = new(*d.memberCaches[member])
	}
	return &d.Ledgers[member]
}

// SetBlockedAccounts replaces both of a member's lists, which it retains.
func (d *Draft) SetBlockedAccounts(member uint64, lists *types.BlockAccounts) {
	ledger := d.EditLedger(member)
	ledger.DebitBlocked, ledger.CreditBlocked = lists.DebitBlocked, lists.CreditBlocked
	d.memberCaches[member].blocked = newBlockedAccounts(ledger)
}

// IsDebitBlocked reports whether a member's account may not pay.
func (d *Draft) IsDebitBlocked(member, account uint64) bool {
	return d.Ledgers[member].Suspension&types.SuspendDebits != 0 || d.memberCaches[member].blocked.isDebitBlocked[account]
}

// IsCreditBlocked reports whether a member's account may not be paid.
func (d *Draft) IsCreditBlocked(member, account uint64) bool {
	return d.Ledgers[member].Suspension&types.SuspendCredits != 0 || d.memberCaches[member].blocked.isCreditBlocked[account]
}

// HasReference reports whether a member's window has a reference, which must not be zero.
func (d *Draft) HasReference(member uint64, reference types.Reference) bool {
	return d.memberCaches[member].window.hasReference(&d.references.List, member*types.WindowEntries, d.Ledgers[member].ReferenceCount, reference)
}

// emptyWindowIndex is the base of a member that the draft has added.
var emptyWindowIndex windowIndex

// AddReference overwrites the oldest entry of a member's window, and notes in its ledger what that has evicted.
func (d *Draft) AddReference(member uint64, reference types.Reference, writer uint64) {
	const writerOffset, heightOffset = 16, 20
	ledger := d.EditLedger(member)
	entryIndex := ledger.ReferenceCount % types.WindowEntries
	entry := d.references.EditElement(member*types.WindowEntries + entryIndex)
	evictedWriter := uint64(littleEndian.Uint32(entry[writerOffset:]))
	if evictedWriter != ledger.EvictedWriter {
		ledger.OtherHeight = ledger.EvictedHeight
	}
	ledger.EvictedWriter, ledger.EvictedHeight = evictedWriter, uint64(littleEndian.Uint32(entry[heightOffset:]))
	ledger.ReferenceCount++
	copy(entry[:], reference[:])
	littleEndian.PutUint32(entry[writerOffset:], uint32(writer))
	littleEndian.PutUint32(entry[heightOffset:], uint32(min(d.Height, math.MaxUint32)))
	base := &emptyWindowIndex
	if member < uint64(len(d.base.memberCaches)) {
		base = &d.base.memberCaches[member].window
	}
	d.memberCaches[member].window.addEntry(base, entryIndex, reference)
}
