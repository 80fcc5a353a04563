package addressbook

import (
	"cmp"
	"reflect"
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// ListMember returns one entry for each of a member's keys, in the order in which links are selected
// (GRID-LINK-1). The caller must not modify them.
func (b *Book) ListMember(member uint64) (entries []*SavedEntry) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, confirmed := range b.listConfirmed(member) {
		entries = append(entries, &confirmed.SavedEntry)
	}
	// Round i has each reporter's record i, so one reporter's false keys cannot all precede another's.
	var rounds [][]*record
	var reportCounts [types.MaxMembers]int
	for _, reported := range b.byMember[member][len(entries):] {
		index := reportCounts[reported.Reporter]
		reportCounts[reported.Reporter]++
		if index == len(rounds) {
			rounds = append(rounds, nil)
		}
		rounds[index] = append(rounds[index], reported)
	}
	isListed := map[types.EdKey]bool{}
	for _, reported := range slices.Concat(rounds...) {
		if !isListed[reported.Entry.PublicKey] {
			isListed[reported.Entry.PublicKey] = true
			entries = append(entries, &b.selectReport(reported).SavedEntry)
		}
	}
	return entries
}

// selectReport returns the report of preferred's key whose dial failed longest ago; of equals, preferred.
func (b *Book) selectReport(preferred *record) *record {
	reports := append([]*record{preferred}, b.byID[getID(&preferred.Entry)]...)
	return slices.MinFunc(reports, func(a, b *record) int { return cmp.Compare(a.failureSequence, b.failureSequence) })
}

// RecordFailedDial makes ListMember prefer the addresses that other members have reported for entry's key (NET-PEERS-1).
func (b *Book) RecordFailedDial(entry *wire.PeerEntry) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.sequence++
	for _, reported := range b.byID[getID(entry)] {
		if reflect.DeepEqual(&reported.Entry, entry) {
			reported.failureSequence = b.sequence
		}
	}
}
