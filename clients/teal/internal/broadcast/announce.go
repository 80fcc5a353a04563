package broadcast

import (
	"iter"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	maxAnnouncedRoots = 8
	// announceDelayDivisor leaves a margin for a late timer below the 1/240 of a slot of PART-HAVE-1.
	announceDelayDivisor = 300
)

// HandleHave records a peer's announcement, whose manifest may be unknown (PART-HAVE-1).
func (e *Exchange) HandleHave(peer types.EdKey, member uint64, set *wire.PartSet) {
	e.members[peer] = member
	sets := e.announcements[peer]
	if index := slices.IndexFunc(sets, func(other wire.PartSet) bool { return other.BlockRoot == set.BlockRoot }); index >= 0 {
		sets[index] = *set
		return
	}
	if len(sets) == maxAnnouncedRoots {
		sets = slices.Delete(sets, 0, 1)
	}
	e.announcements[peer] = append(sets, *set)
}

// getAnnounced returns the parts of an assembly that a peer has announced. It may be empty.
func (e *Exchange) getAnnounced(peer types.EdKey, current *assembly) ssz.Bitlist {
	for _, set := range e.announcements[peer] {
		if set.BlockRoot == current.root && set.Parts.Len() == current.countParts() {
			return set.Parts
		}
	}
	return nil
}

func isSubset(subset, superset ssz.Bitlist) bool {
	return slices.EqualFunc(subset, superset, func(a, b byte) bool { return a&^b == 0 })
}

// announceParts tells peers which parts they can request from this node (PART-HAVE-1).
func (e *Exchange) announceParts(current *assembly, livePeers iter.Seq[*wire.PeerStatus], now time.Time, actions *Actions) {
	if current.announceAt.IsZero() || !actions.checkDeadline(current.announceAt, now) {
		return
	}
	current.announceAt = time.Time{}
	set := wire.PartSet{BlockRoot: current.root, Parts: slices.Clone(current.verified)}
	for status := range livePeers {
		if status.IsReady && status.Head != current.manifest.Block.Header && !isSubset(set.Parts, e.getAnnounced(status.Key, current)) {
			actions.Messages = append(actions.Messages, Message{status.Key, wire.KindHave, set})
		}
	}
}
