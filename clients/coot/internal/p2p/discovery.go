package p2p

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

const (
	// A ready node that sees a stall dials every stallDialSlots (NET-PEERS-4).
	stallDialSlots              = 4
	maxPeerRequestIntervalSlots = 16
	// firstStatusTimeout is how long the first entry of an empty book waits to count, so that its status can arrive.
	firstStatusTimeout = time.Second
)

// discoveryState is guarded by Network.mutex. Its times are monotonic.
type discoveryState struct {
	dialing map[types.EdKey]dialTarget
	// redials has the peers that have refused a credential and are yet to see the next.
	redials map[types.EdKey]dialTarget
	// unreachedBootNodes has the boot nodes that have never sent a status.
	unreachedBootNodes map[types.EdKey]bool
	// reachedPeers is the last argument of MaintainReach.
	reachedPeers map[types.EdKey]uint64
	// needs is the last argument of SampleMembers.
	needs SampleNeeds
	// extraDialCount entries are due beyond the target (NET-PEERS-4).
	extraDialCount                 int
	isStalled, hasDialledRecovered bool
	// shortSlotCount is the number of consecutive slots in which the node has lacked peers or entries.
	shortSlotCount                                           int
	nextSampleAt, nextSignerDialAt, nextSaveAt, configuredAt time.Duration
	isStopped                                                bool
}

// HasAddressBook reports whether the book has had an entry for long enough that a status could have arrived.
func (n *Network) HasAddressBook() bool {
	defer n.lock()()
	if n.Book.CountEntries() == 0 {
		n.discovery.configuredAt = math.MaxInt64
		return false
	}
	n.discovery.configuredAt = min(n.discovery.configuredAt, n.getElapsed()+firstStatusTimeout)
	return n.getElapsed() >= n.discovery.configuredAt
}

// HandleSlot does the discovery work that is due once in each slot. With isPinUnavailable it dials one more entry (SYNC-PIN-2).
func (n *Network) HandleSlot(isReady, isPinUnavailable bool) {
	slot, view := n.getClockSlot(), n.Identity.Chain.GetView()
	// The key spreads the nodes' work over the epoch.
	isEpochTurn := (slot+int64(n.Identity.GetPublicKey()[1]))%int64(n.config.SlotsPerEpoch) == 0
	lacksMember := slices.ContainsFunc(view.HeadState.Committee.ListStakedMembers(), func(member uint64) bool {
		return member != n.Identity.GetMember() && len(n.Book.ListMember(member)) == 0
	})
	statuses := n.ListStatuses()
	n.router.admission.releaseAbandoned(n.getElapsed() - abandonedTimeout)

	defer n.lock()()
	discovery := &n.discovery
	discovery.isStalled, discovery.hasDialledRecovered = isReady && int64(view.Head.Header.JustifiedPosition.GetSlot()) < slot-wire.StallSlots, false
	if isEpochTurn || isPinUnavailable || discovery.isStalled && slot%stallDialSlots == 0 {
		discovery.extraDialCount = 1
	}
	discovery.shortSlotCount++
	if !lacksMember && n.countPeers(n.hasRecentStatus) >= n.TargetPeers {
		discovery.shortSlotCount = 0
	}
	isRetryDue := bits.OnesCount(uint(discovery.shortSlotCount)) == 1 && discovery.shortSlotCount <= maxPeerRequestIntervalSlots
	if len(statuses) > 0 && (isEpochTurn || isRetryDue) {
		go n.requestPeers(statuses[0].Key, statuses[0].Member)
	}
	if n.getElapsed() >= discovery.nextSaveAt {
		discovery.nextSaveAt = n.getElapsed() + n.config.GetDuration(timing.BookSaveInterval)
		go n.saveBook()
	}
	if isReady && discovery.needs == (SampleNeeds{}) && !n.lacksReach() && !n.hasDistantClock(statuses) {
		n.releaseSamplePeer()
	}
	n.DialSignal.Notify()
}

// saveBook only logs a failure, because the book is a hint.
func (n *Network) saveBook() {
	if err := n.Book.Save(n.DataDirectory); err != nil {
		n.Logger.Warn("cannot save the address book", "error", err)
	}
}

func (n *Network) requestPeers(key types.EdKey, member uint64) {
	_ = n.SendRequest(n.ctx, &wire.Request{Frame: wire.Frame{Kind: wire.RequestPeers}, Peer: key, HandleData: func(payload []byte) error {
		sample, err := wire.Decode[types.PeerEntries](payload)
		if err != nil {
			return err
		}
		n.Book.AddReported(member, sample.Entries)
		return wire.ErrStop
	}})
}

func (n *Network) isDistantClock(clockMs uint64) bool {
	return time.UnixMilli(int64(clockMs)).Sub(n.Identity.Clock.Now()).Abs() > n.config.GetDuration(timing.MaxClockDistance)
}

func (n *Network) hasDistantClock(statuses []wire.PeerStatus) bool {
	for _, sample := range wire.SampleMemberClocks(statuses, n.getCommittee(), n.Identity.Clock) {
		if n.isDistantClock(sample.ClockMs) {
			return true
		}
	}
	return false
}

func (n *Network) getCommittee() *state.Committee {
	return n.Identity.Chain.GetView().HeadState.Committee
}

// releaseSamplePeer lets one peer of NET-PEERS-6 count toward the target again, which disconnects the oldest if there are too many.
func (n *Network) releaseSamplePeer() {
	for _, current := range n.peers {
		if current.isSample {
			current.isSample = false
			return
		}
	}
}

// DialRecoveredNode joins the two sides of a healed partition, which the grid notices first (NET-PEERS-4).
func (n *Network) DialRecoveredNode(entry types.PeerEntry) {
	defer n.lock()()
	if n.discovery.isStalled && !n.discovery.hasDialledRecovered && !n.isConnected(entry.PublicKey) {
		n.discovery.hasDialledRecovered = true
		n.startDial(dialTarget{PeerEntry: entry})
	}
}
