package p2p

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peerstore"

	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/votes"
	"puddlewick.example/puddlewick/clients/heron/internal/wake"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const (
	maxBootDials         = 8
	peersPerSignerSubnet = 2
	dialTimeout          = 5 * time.Second
	// discoveryDebounce batches the changes that wake discovery.
	discoveryDebounce = 20 * time.Millisecond
)

// discovery implements NET-PEERS-2 to NET-PEERS-5. One goroutine runs it.
type discovery struct {
	*Network
	lastSlot int64
	// dialing maps the keys that are being dialled to their members; dialMutex guards it.
	dialMutex sync.Mutex
	dialing   map[types.EdKey]uint64
}

// peerCounts counts the peers that are useful or may soon be.
type peerCounts struct {
	isTaken map[types.EdKey]bool
	live    []types.EdKey
	// outbound lists the live outbound sessions; outboundCount also counts dials and handshakes.
	outbound      []*session
	outboundCount int
	// subnetCounts counts both directions, and outboundSubnetCounts one.
	subnetCounts, outboundSubnetCounts map[uint64]int
}

func (n *Network) getSubnet(member uint64) uint64 { return votes.GetSubnet(n.Core.Config, member) }

func (n *Network) runDiscovery(ctx context.Context) {
	d := &discovery{Network: n, dialing: map[types.EdKey]uint64{}, lastSlot: n.Core.Chain.GetClockSlot()}
	wake.RunOnSignals(ctx, func() time.Duration {
		d.adjustPeers(ctx)
		time.Sleep(discoveryDebounce)
		return 0
	}, &n.Signals.Tick, &n.Signals.Signers, &n.peersChanged)
}

func (c *peerCounts) count(key types.EdKey, subnet uint64, isOutbound bool) {
	c.isTaken[key] = true
	c.subnetCounts[subnet]++
	if isOutbound {
		c.outboundCount++
		c.outboundSubnetCounts[subnet]++
	}
}

func (d *discovery) countPeers() *peerCounts {
	c := &peerCounts{isTaken: map[types.EdKey]bool{}, subnetCounts: map[uint64]int{}, outboundSubnetCounts: map[uint64]int{}}
	d.dialMutex.Lock()
	dialing := maps.Clone(d.dialing)
	d.dialMutex.Unlock()
	for key, member := range dialing {
		c.count(key, d.getSubnet(member), true)
	}
	for _, s := range d.listSessions() {
		info, isLive := s.getInfo(), d.Core.Sync.IsLive(s.key)
		if isLive {
			c.live = append(c.live, s.key)
		}
		if isLive && info.isOutbound {
			c.outbound = append(c.outbound, s)
		}
		isStarting := info.trust != trustClosing && time.Since(s.startedAt) < helloTimeout
		if !c.isTaken[s.key] && (isLive || isStarting || info.trust == trustSource) {
			c.count(s.key, d.getSubnet(info.member), info.isOutbound)
		}
		c.isTaken[s.key] = true
	}
	return c
}

func (d *discovery) adjustPeers(ctx context.Context) {
	c, target := d.countPeers(), int(d.Flags.TargetPeers)
	ownSubnet, signerSubnets := d.getSubnet(d.Identity.GetMember()), d.Core.Signers.ListSubnets()
	isInSubnet := func(subnet uint64) func(*bookEntry) bool {
		return func(entry *bookEntry) bool { return entry.isMemberKnown && d.getSubnet(entry.Member) == subnet }
	}
	isAny := func(*bookEntry) bool { return true }
	if len(c.live) == 0 {
		d.dialSome(ctx, c, maxBootDials-c.outboundCount, func(entry *bookEntry) bool { return entry.isBootNode })
	}
	d.dialSome(ctx, c, target/2-c.outboundSubnetCounts[ownSubnet], isInSubnet(ownSubnet))
	isShort := c.subnetCounts[ownSubnet] < target/2
	for _, subnet := range signerSubnets {
		d.dialSome(ctx, c, peersPerSignerSubnet-c.subnetCounts[subnet], isInSubnet(subnet))
		isShort = isShort || c.subnetCounts[subnet] < peersPerSignerSubnet
	}
	d.dialSome(ctx, c, target-c.outboundCount, isAny)
	slot := d.Core.Chain.GetClockSlot()
	if slot == d.lastSlot {
		return
	}
	d.lastSlot = slot
	if (isShort || c.outboundCount < target) && len(c.live) > 0 {
		go d.requestPeers(ctx, c.live[rand.IntN(len(c.live))])
	}
	d.dropSurplusOutbound(c, ownSubnet, signerSubnets)
	epochSlots := int64(d.Core.Config.SlotsPerEpoch)
	if isReady := d.Core.IsReady(); isReady && types.IsOlder(d.Core.Chain.GetView().Head.Header.JustifiedSlot, slot, 3) {
		d.dialSome(ctx, c, 2, isAny)
	} else if isReady && (slot+int64(d.Identity.PublicKey[1]))%epochSlots == 0 {
		d.dialSome(ctx, c, 1, isAny)
	}
	d.saveAddressBook()
}

// dropSurplusOutbound disconnects the oldest outbound peers past the target, but keeps the subnet shares.
func (d *discovery) dropSurplusOutbound(c *peerCounts, ownSubnet uint64, signerSubnets []uint64) {
	surplusCount := len(c.outbound) - int(d.Flags.TargetPeers)
	slices.SortFunc(c.outbound, func(a, b *session) int { return a.startedAt.Compare(b.startedAt) })
	for _, s := range c.outbound {
		subnet := d.getSubnet(s.getInfo().member)
		isNeeded := subnet == ownSubnet && c.outboundSubnetCounts[subnet] <= int(d.Flags.TargetPeers)/2 ||
			slices.Contains(signerSubnets, subnet) && c.subnetCounts[subnet] <= peersPerSignerSubnet
		if surplusCount > 0 && !isNeeded {
			surplusCount--
			c.outboundSubnetCounts[subnet]--
			c.subnetCounts[subnet]--
			go d.sendGoodbye(s, &wire.Goodbye{Reason: wire.ReasonTooManyPeers})
		}
	}
}

func (d *discovery) dialSome(ctx context.Context, c *peerCounts, count int, isSuitable func(*bookEntry) bool) {
	now := time.Now()
	for _, record := range d.book.sample(count, func(entry *bookEntry) bool {
		return isSuitable(entry) && !c.isTaken[entry.PublicKey] && now.After(entry.retryAt) && (now.After(entry.fullUntil) || len(c.live) == 0)
	}) {
		c.count(record.PublicKey, d.getSubnet(record.Member), true)
		d.dialMutex.Lock()
		d.dialing[record.PublicKey] = record.Member
		d.dialMutex.Unlock()
		go d.dial(ctx, record)
	}
}

func (d *discovery) dial(ctx context.Context, record wire.PeerRecord) {
	key, id := record.PublicKey, ToPeerID(record.PublicKey)
	address, err := ToMultiaddr(string(record.PeerAddress))
	if err == nil {
		d.host.Peerstore().ClearAddrs(id)
		d.host.Peerstore().AddAddr(id, address, peerstore.TempAddrTTL)
		dialContext, cancel := context.WithTimeout(network.WithForceDirectDial(ctx, "NET-PEERS-2 replaces the dial backoff"), dialTimeout)
		var connection network.Conn
		connection, err = d.host.Network().DialPeer(dialContext, id)
		if err == nil {
			d.getSession(connection)
		}
		cancel()
	}
	// The wait also follows a success, which paces a peer that closes the connection at once.
	d.book.edit(key, func(entry *bookEntry) {
		entry.hasFailed, entry.retryAt = err != nil, time.Now().Add(d.Core.Config.Slots(1))
	})
	d.dialMutex.Lock()
	delete(d.dialing, key)
	d.dialMutex.Unlock()
	if err != nil {
		d.Logger.Debug("cannot dial a peer", "address", string(record.PeerAddress), "error", err)
		d.peersChanged.Notify()
	} else {
		d.requestPeers(ctx, key)
	}
}

func (n *Network) requestPeers(ctx context.Context, key types.EdKey) {
	err := n.Request(ctx, key, wire.RequestPeers, nil, func(data []byte) error {
		response, err := ssz.Decode[wire.PeerRecords](data)
		if err != nil {
			return rule.Reject(err)
		}
		for _, record := range response.Records {
			n.book.add(record, false)
		}
		n.peersChanged.Notify()
		return errResponseComplete
	})
	n.banIfRejected(key, err)
}

// buildPeerRecords implements REQ-PEERS-1.
func (n *Network) buildPeerRecords(requester *session) *wire.PeerRecords {
	subnet := n.getSubnet(requester.getInfo().member)
	sample := func(count int, isInSubnet bool) []wire.PeerRecord {
		return n.book.sample(count, func(entry *bookEntry) bool {
			return entry.isMemberKnown && entry.PublicKey != requester.key && (n.getSubnet(entry.Member) == subnet) == isInSubnet
		})
	}
	records := sample(wire.MaxPeerRecords/2, true)
	return &wire.PeerRecords{Records: append(records, sample(wire.MaxPeerRecords-len(records), false)...)}
}

// RequestRoutes asks one random live peer for its routes (FORWARD-1).
func (n *Network) RequestRoutes(ctx context.Context) {
	peers := n.Core.Sync.ListPeers(func(status *wire.Status) bool { return status.IsReady })
	if len(peers) == 0 {
		return
	}
	key, frameCount := peers[rand.IntN(len(peers))], 0
	err := n.Request(ctx, key, wire.RequestRoutes, nil, func(data []byte) error {
		frameCount++
		if frameCount > wire.MaxRoutesPerRequest {
			return errResponseComplete
		}
		return n.Core.AddFetchedRoute(data)
	})
	n.banIfRejected(key, err)
	n.Signals.Routes.Notify()
}
