package broadcast

import (
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// Limits of PART-REQUEST-1 and PART-REQUEST-2. A divisor gives a fraction of a slot.
const (
	maxOutstandingParts    = 8
	deliveryTimeoutDivisor = 6
	partTimeoutDivisor     = 3
	slowPeerTimeoutDivisor = 24
	slowPeerSlots          = 8
)

// request is a part that is outstanding at one peer.
type request struct {
	index       int
	sentAt      time.Time
	wasPeerSlow bool
	isOverdue   bool
	// hasTimedOut is true once the part has counted towards a timeout of its peer.
	hasTimedOut bool
}

// findRunningRequest returns the index of the oldest request that can still cause a timeout, or -1.
func (l *peerExchange) findRunningRequest() int {
	return slices.IndexFunc(l.outstanding, func(pending request) bool { return !pending.hasTimedOut })
}

// expireRequests applies the timeouts of an assembly's outstanding requests (PART-REQUEST-2).
func (e *Exchange) expireRequests(current *assembly, now time.Time, actions *Actions) {
	for peer, other := range current.peerExchanges {
		oldest := other.findRunningRequest()
		if oldest < 0 {
			continue
		}
		hasTimedOut := actions.checkDeadline(other.waitingSince.Add(e.slotDuration/deliveryTimeoutDivisor), now) ||
			actions.checkDeadline(other.outstanding[oldest].sentAt.Add(e.slotDuration/partTimeoutDivisor), now)
		if hasTimedOut {
			e.slowUntil[e.members[peer]] = now.Add(slowPeerSlots * e.slotDuration)
		}
		for index := oldest; index < len(other.outstanding); index++ {
			pending := &other.outstanding[index]
			pending.hasTimedOut = hasTimedOut
			pending.isOverdue = hasTimedOut || pending.wasPeerSlow && actions.checkDeadline(pending.sentAt.Add(e.slotDuration/slowPeerTimeoutDivisor), now)
		}
	}
}

// source is a peer that has announced parts of an assembly, during one pass of requestParts.
type source struct {
	*peerExchange
	peer                types.EdKey
	isSlow              bool
	announced, selected ssz.Bitlist
}

// selectSource returns the peer to ask for the part at index, or nil if none may be asked now.
func selectSource(sources []source, index int) (best *source) {
	for position := range sources {
		candidate := &sources[position]
		if !candidate.announced.Get(index) || candidate.asked.Get(index) {
			continue
		}
		if best == nil || best.isSlow && !candidate.isSlow || best.isSlow == candidate.isSlow && len(candidate.outstanding) < len(best.outstanding) {
			best = candidate
		}
	}
	if best != nil && len(best.outstanding) >= maxOutstandingParts {
		return nil
	}
	return best
}

// requestParts asks peers for the parts that an assembly lacks (PART-REQUEST-1).
func (e *Exchange) requestParts(current *assembly, now time.Time, actions *Actions) {
	var sources []source
	for peer := range e.announcements {
		if announced := e.getAnnounced(peer, current); announced != nil && !isSubset(announced, current.verified) {
			sources = append(sources, source{current.openPeerExchange(peer), peer,
				now.Before(e.slowUntil[e.members[peer]]), announced, ssz.NewBitlist(current.countParts())})
		}
	}
	covered := e.findCovered(current)
	for _, index := range current.requestOrder {
		if covered.Get(index) {
			continue
		}
		if best := selectSource(sources, index); best != nil {
			if best.findRunningRequest() < 0 {
				best.waitingSince = now
			}
			best.asked.Set(index)
			best.selected.Set(index)
			best.outstanding = append(best.outstanding, request{index: index, sentAt: now, wasPeerSlow: best.isSlow})
		}
	}
	for _, asked := range sources {
		if asked.selected.Count() > 0 {
			actions.Messages = append(actions.Messages, Message{asked.peer, wire.KindPartRequest, wire.PartSet{BlockRoot: current.root, Parts: asked.selected}})
		}
	}
}

// findCovered returns the parts of an assembly that it has, or that any assembly is about to receive.
func (e *Exchange) findCovered(current *assembly) ssz.Bitlist {
	covered := slices.Clone(current.verified)
	for _, other := range e.assemblies {
		for _, peer := range other.peerExchanges {
			for _, pending := range peer.outstanding {
				index, found := pending.index, true
				if other != current {
					index, found = current.partIndices[other.manifest.PartRoots[pending.index]]
				}
				if found && !pending.isOverdue && other.isNeeded {
					covered.Set(index)
				}
			}
		}
	}
	return covered
}
