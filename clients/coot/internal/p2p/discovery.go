package p2p

import (
	"context"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peerstore"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

const (
	maxBootDials = 8
	dialTimeout  = 10 * time.Second
	// fullPeerSlots is how long an address is left alone after it had too many peers (NET-PEERS-3).
	fullPeerSlots = 32
	// signerSubnetPeers is that of NET-PEERS-5.
	signerSubnetPeers = 2
	// stallSlots and stallDials are those of NET-PEERS-4.
	stallSlots = 3
	stallDials = 2
	// bookSaveSlots limits the fsyncs of a book that keeps changing.
	bookSaveSlots = 4
)

// discoveryState is guarded by Network.mutex.
type discoveryState struct {
	dialing       map[types.EdKey]*bookEntry
	signerSubnets map[uint64]bool
	// extraDials are due under NET-PEERS-4.
	extraDials int
	nextSaveAt time.Duration
	isStopped  bool
}

// SetSubnets subscribes to the global topics and the vote topics of subnets, or to nothing if that is nil (GOSSIP-3).
func (n *Network) SetSubnets(subnets map[uint64]bool) error {
	unlock := n.lock()
	n.discovery.signerSubnets = subnets
	unlock()
	n.dialSignal.Notify()
	return n.router.subscribe(subnets)
}

// HandleSlot does the discovery work that is due once in each slot.
func (n *Network) HandleSlot(isReady bool) {
	slot, justifiedSlot := n.getClockSlot(), n.Identity.Chain.GetView().Head.Header.JustifiedSlot
	unlock := n.lock()
	// The key spreads the nodes' dials over the epoch.
	if isReady && int64(justifiedSlot) < slot-stallSlots {
		n.discovery.extraDials = stallDials
	} else if (slot+int64(n.Identity.GetPublicKey()[1]))%int64(n.config.SlotsPerEpoch) == 0 {
		n.discovery.extraDials = 1
	}
	isShort := n.countOutbound(matchAnyMember) < n.TargetPeers
	mustSave := n.book.isDirty && n.getElapsed() >= n.discovery.nextSaveAt
	if mustSave {
		n.discovery.nextSaveAt = n.getElapsed() + n.config.GetDuration(bookSaveSlots)
	}
	unlock()
	n.dialSignal.Notify()
	if statuses := n.ListStatuses(); isShort && len(statuses) > 0 {
		go n.requestPeers(statuses[0].Key)
	}
	if mustSave {
		go n.saveBook()
	}
}

func (n *Network) requestPeers(key types.EdKey) {
	_ = n.Request(n.ctx, key, wire.RequestPeers, nil, func(payload []byte) error {
		sample, err := wire.Decode[types.PeerRecords](payload)
		if err != nil {
			return err
		}
		defer n.lock()()
		for _, record := range sample.Records {
			if record.Member < types.MaxMembers {
				n.book.add(record, false, n.getElapsed())
			}
		}
		n.dialSignal.Notify()
		return wire.ErrStop
	})
}

func (n *Network) runDiscovery() {
	for {
		wait := n.maintainPeers()
		select {
		case <-n.ctx.Done():
			return
		case <-n.dialSignal:
		case <-time.After(wait):
		}
	}
}

func matchAnyMember(uint64) bool { return true }

// isUseful reports whether a peer is live or may be about to be.
func (n *Network) isUseful(current *remote) bool {
	return current.standing != standingClosing && (n.hasRecentStatus(current) || n.getElapsed() < current.connectedAt+n.config.GetDuration(wire.LivenessSlots))
}

func (n *Network) getMember(current *remote) uint64 {
	if current.hello != nil {
		return current.hello.Credential.Credential.Member
	}
	if entry := n.book.byKey[current.key]; entry != nil {
		return entry.Member
	}
	return unknownMember
}

// countLinks counts the useful peers and the running dials whose member matches.
func (n *Network) countLinks(includesInbound bool, matches func(member uint64) bool) (count int) {
	for _, current := range n.peers {
		if (current.isOutbound || includesInbound) && n.isUseful(current) && n.discovery.dialing[current.key] == nil && matches(n.getMember(current)) {
			count++
		}
	}
	for _, entry := range n.discovery.dialing {
		if matches(entry.Member) {
			count++
		}
	}
	return count
}

func (n *Network) countOutbound(matches func(member uint64) bool) int {
	return n.countLinks(false, matches)
}

func (n *Network) matchSubnet(subnet uint64) func(member uint64) bool {
	return func(member uint64) bool { return n.isInSubnet(member, subnet) }
}

// maintainPeers implements NET-PEERS-2, NET-PEERS-4 and NET-PEERS-5, and returns the time until an address may become eligible.
func (n *Network) maintainPeers() (wait time.Duration) {
	ownSubnet := n.Identity.GetSubnet()
	defer n.lock()()
	now, hasLivePeer := n.getElapsed(), n.countPeers(n.hasRecentStatus) > 0
	if wait = n.config.GetDuration(1); n.discovery.isStopped {
		return wait
	}
	isConnected := map[types.EdKey]bool{}
	for _, current := range n.peers {
		isConnected[current.key] = true
	}
	dialSome := func(count int, matches func(*bookEntry) bool) {
		for _, entry := range n.book.sample(count, func(entry *bookEntry) bool {
			if !matches(entry) || isConnected[entry.PublicKey] || n.discovery.dialing[entry.PublicKey] != nil || hasLivePeer && now < entry.fullUntil {
				return false
			}
			if now < entry.retryAt {
				wait = min(wait, entry.retryAt-now+n.config.GetDuration(0.1))
			}
			return now >= entry.retryAt
		}) {
			n.discovery.dialing[entry.PublicKey] = entry
			go n.dial(entry, entry.PeerRecord)
		}
	}
	dialMembers := func(count int, matches func(member uint64) bool) {
		dialSome(count, func(entry *bookEntry) bool { return matches(entry.Member) })
	}
	if !hasLivePeer {
		dialSome(maxBootDials-len(n.discovery.dialing), func(entry *bookEntry) bool { return entry.isBootNode })
	}
	dialMembers(n.getOwnSubnetShare()-n.countOutbound(n.matchSubnet(ownSubnet)), n.matchSubnet(ownSubnet))
	for subnet := range n.discovery.signerSubnets {
		dialMembers(signerSubnetPeers-n.countLinks(true, n.matchSubnet(subnet)), n.matchSubnet(subnet))
	}
	dialMembers(max(0, n.TargetPeers-n.countOutbound(matchAnyMember))+n.discovery.extraDials, matchAnyMember)
	n.discovery.extraDials = 0
	n.trimOutbound(ownSubnet)
	return wait
}

func (n *Network) getOwnSubnetShare() int { return n.TargetPeers / 2 }

// trimOutbound disconnects the oldest outbound peers past the target, except those that a subnet needs.
func (n *Network) trimOutbound(ownSubnet uint64) {
	isEstablished := func(current *remote) bool { return current.isOutbound && n.hasRecentStatus(current) }
	for range n.countPeers(isEstablished) - n.TargetPeers {
		var oldest *remote
		for _, current := range n.peers {
			if current.standing != standingAuthenticated || !isEstablished(current) || oldest != nil && oldest.connectedAt < current.connectedAt {
				continue
			}
			subnet := n.config.GetSubnet(n.getMember(current))
			isNeeded := subnet == ownSubnet && n.countOutbound(n.matchSubnet(subnet)) <= n.getOwnSubnetShare() ||
				n.discovery.signerSubnets[subnet] && n.countLinks(true, n.matchSubnet(subnet)) <= signerSubnetPeers
			if !isNeeded && n.getElapsed() > current.connectedAt+surplusPeerTime {
				oldest = current
			}
		}
		if oldest == nil {
			return
		}
		n.sayGoodbye(oldest, wire.NewGoodbye(types.GoodbyeTooManyPeers, "outbound peers are above the target"))
	}
}

func (n *Network) dial(entry *bookEntry, record types.PeerRecord) {
	id := toPeerID(record.PublicKey)
	address, _ := ToMultiaddr(string(record.PeerAddress)) // The book takes valid addresses only.
	n.host.Peerstore().ClearAddrs(id)
	n.host.Peerstore().AddAddr(id, address, peerstore.TempAddrTTL)
	ctx, cancel := context.WithTimeout(n.ctx, dialTimeout)
	defer cancel()
	// A forced direct dial bypasses libp2p's backoff.
	connection, err := n.host.Network().DialPeer(network.WithForceDirectDial(ctx, "NET-PEERS-2"), id)
	if err == nil {
		n.attach(connection)
	} else {
		n.Logger.Debug("a dial failed", "peer", record.PublicKey, "address", string(record.PeerAddress), "error", err)
	}
	defer n.lock()()
	entry.retryAt, entry.isConfirmed = n.getElapsed()+n.config.GetDuration(1), entry.isConfirmed && err == nil
	delete(n.discovery.dialing, record.PublicKey)
	n.dialSignal.Notify()
}
