package state

import (
	"encoding/binary"
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/pagedlist"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/window"
)

// ledgerCache is the working form of a member's window and of its entry in Core.Ledgers.
type ledgerCache struct {
	window *window.Window
	// ownsWindow is set while window belongs to this version of the state alone.
	ownsWindow                  bool
	debitBlocked, creditBlocked *accountSet
	// root is the Ledger's, or zero if that has changed since Commit.
	root types.Root
}

// accountSet is an immutable index of a list of blocked accounts, with the list's root.
type accountSet struct {
	accounts map[uint64]bool
	root     types.Root
}

func newAccountSet(accounts []uint64) *accountSet {
	set := &accountSet{accounts: map[uint64]bool{}, root: ssz.FieldRoot(&types.Ledger{DebitBlocked: accounts}, "DebitBlocked")}
	for _, account := range accounts {
		set.accounts[account] = true
	}
	return set
}

func newLedgerCache(ledger *types.Ledger, references *window.Window) ledgerCache {
	return ledgerCache{window: references, debitBlocked: newAccountSet(ledger.DebitBlocked), creditBlocked: newAccountSet(ledger.CreditBlocked)}
}

// editLedgers makes Core.Ledgers and s.ledgers this version's own until the next Commit.
func (s *State) editLedgers() {
	if s.ledgersRoot != (types.Root{}) {
		s.Core.Ledgers, s.ledgers, s.ledgersRoot = slices.Clone(s.Core.Ledgers), slices.Clone(s.ledgers), types.Root{}
	}
}

func (s *State) editLedger(member uint64) (*types.Ledger, *ledgerCache) {
	s.editLedgers()
	s.ledgers[member].root = types.Root{}
	return &s.Core.Ledgers[member], &s.ledgers[member]
}

// AppendLedger adds the zero ledger and the empty window of a new member.
func (s *State) AppendLedger() {
	s.editLedgers()
	s.Core.Ledgers = append(s.Core.Ledgers, types.Ledger{})
	s.ledgers = append(s.ledgers, newLedgerCache(new(types.Ledger), window.GetEmpty()))
}

// AdoptLedgers gives a state of the extended shape the fields of version 3.
func (s *State) AdoptLedgers(segmentIntervalMs uint64) {
	s.Core.Shape, s.Core.SegmentIntervalMs = types.ShapeLedger, segmentIntervalMs
	for range s.Core.Members {
		s.AppendLedger()
	}
}

// HasLedgers reports whether s is the post-state of a block of version 3 or later, or such a genesis state.
func (s *State) HasLedgers() bool { return s.Core.Shape == types.ShapeLedger }

// HasReference reports whether a member's window has reference, which is not zero.
func (s *State) HasReference(member uint64, reference types.Reference) bool {
	return s.ledgers[member].window.Has(reference)
}

// AddReference replaces the oldest entry of a member's window, and records whose entry that was.
func (s *State) AddReference(member uint64, entry types.WindowEntry) {
	ledger, cache := s.editLedger(member)
	if !cache.ownsWindow {
		cache.window, cache.ownsWindow = cache.window.Edit(), true
	}
	ringIndex := int(ledger.ReferenceCount % types.WindowLength)
	evicted := cache.window.Get(ringIndex)
	if evicted.GetWriter() != ledger.EvictedWriter {
		ledger.OtherHeight = ledger.EvictedHeight
	}
	ledger.EvictedWriter, ledger.EvictedHeight = evicted.GetWriter(), evicted.GetHeight()
	cache.window.Set(ringIndex, entry)
	ledger.ReferenceCount++
}

// SetSuspension replaces a member's suspension bits.
func (s *State) SetSuspension(member uint64, suspension uint8) {
	ledger, _ := s.editLedger(member)
	ledger.Suspension = suspension
}

// SetBlockedAccounts replaces both of a member's lists.
func (s *State) SetBlockedAccounts(member uint64, lists *types.BlockAccounts) {
	ledger, cache := s.editLedger(member)
	ledger.DebitBlocked, ledger.CreditBlocked = lists.DebitBlocked, lists.CreditBlocked
	cache.debitBlocked, cache.creditBlocked = newAccountSet(lists.DebitBlocked), newAccountSet(lists.CreditBlocked)
}

// IsDebitBlocked reports whether an account of member must not pay.
func (s *State) IsDebitBlocked(member, account uint64) bool {
	return s.Core.Ledgers[member].Suspension&types.SuspendsDebits != 0 || s.ledgers[member].debitBlocked.accounts[account]
}

// IsCreditBlocked reports whether an account of member must not be paid.
func (s *State) IsCreditBlocked(member, account uint64) bool {
	return s.Core.Ledgers[member].Suspension&types.SuspendsCredits != 0 || s.ledgers[member].creditBlocked.accounts[account]
}

// commitLedgers updates s.ledgersRoot and s.referencesRoot.
func (s *State) commitLedgers() {
	const ledgersDepth = 8
	if !s.HasLedgers() || s.ledgersRoot != (types.Root{}) {
		return
	}
	roots := make([]ssz.Hash, len(s.ledgers))
	for member := range s.ledgers {
		cache := &s.ledgers[member]
		if cache.ownsWindow {
			cache.window.Commit()
			cache.ownsWindow = false
		}
		if cache.root == (types.Root{}) {
			cache.root = cache.computeRoot(&s.Core.Ledgers[member])
		}
		roots[member] = cache.root
	}
	s.ledgersRoot = ssz.MixInLength(ssz.Merkleize(roots, 0, ledgersDepth), len(s.ledgers))
	s.referencesRoot = computeReferencesRoot(s.getWindowRoots())
}

func (c *ledgerCache) computeRoot(ledger *types.Ledger) types.Root {
	fields := [8]ssz.Hash{4: {ledger.Suspension}, 5: c.debitBlocked.root, 6: c.creditBlocked.root}
	for index, value := range []uint64{ledger.ReferenceCount, ledger.EvictedWriter, ledger.EvictedHeight, ledger.OtherHeight} {
		binary.LittleEndian.PutUint64(fields[index][:], value)
	}
	return ssz.Merkleize(fields[:], 0, 3)
}

func (s *State) getWindowRoots() (roots []ssz.Hash) {
	for member := range s.ledgers {
		roots = append(roots, s.ledgers[member].window.Root())
	}
	return roots
}

func computeReferencesRoot(windowRoots []ssz.Hash) types.Root {
	return pagedlist.ComputeRoot(windowRoots, types.ReferencesDepth, len(windowRoots)*types.WindowLength)
}
