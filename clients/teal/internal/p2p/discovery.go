package p2p

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/peerstore"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"

	"puddlewick.example/puddlewick/clients/teal/internal/addressbook"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	maxBootDials        = 8
	dialTimeout         = 10 * time.Second
	bootWarningInterval = time.Minute
	// maxPeersRetries is the number of peers requests after the first, at doubling intervals, while entries are lacking.
	maxPeersRetries     = 5
	maxSamplesPerMember = 2
)

// DialDemand is what the node asks of the dialer beyond its target.
type DialDemand struct {
	StakedMembers []uint64
	// NeedsNewPeer asks for one random dial, and Recovered, if not nil, for one to that node (NET-PEERS-4).
	NeedsNewPeer bool
	Recovered    *wire.PeerEntry
	// UnsampledMembers each get one dial, whose peer is kept beyond the target. ReleasesSample closes one
	// such peer (NET-PEERS-6).
	UnsampledMembers []uint64
	ReleasesSample   bool
	// UnbackedMembers each get one more such dial, which replaces the oldest of two such peers.
	UnbackedMembers []uint64
	// ReleasePeer, if not nil, is called before a surplus peer is disconnected, and returns false to keep it
	// (NET-PEERS-7). It applies until the next demand.
	ReleasePeer func(key types.EdKey) bool
	// TrimsWhileSyncing makes a syncing node disconnect surplus peers too, until the next demand (SYNC-PIN-2).
	TrimsWhileSyncing bool
}

// dialRecord is the history of dials to one node key.
type dialRecord struct {
	isDialing, isSample           bool
	retryAt, avoidUntil, warnedAt time.Time
}

// discovery is the dialer's state. Host.mutex guards it.
type discovery struct {
	demand          DialDemand
	records         map[wire.PeerID]*dialRecord
	peersAskedAt    time.Time
	peersRetryCount int
}

// HasBootNodes reports whether there is a boot node other than this one.
func (h *Host) HasBootNodes() bool { return len(h.BootNodes) > 0 }

func (h *Host) findBootAddress(key types.EdKey) string {
	for _, boot := range h.BootNodes {
		if boot.PublicKey == key {
			return string(boot.PeerAddress)
		}
	}
	return ""
}

// RequestDials acts once on demand.
func (h *Host) RequestDials(demand DialDemand) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.discovery.demand = demand
	h.maintainPeers()
}

// runDialer reacts to lost peers and new entries. RequestDials provides the periodic runs.
func (h *Host) runDialer() {
	for {
		h.mutex.Lock()
		h.maintainPeers()
		h.mutex.Unlock()
		select {
		case <-h.ctx.Done():
			return
		case <-h.wakeDialer:
		}
	}
}

// maintainPeers dials peers and asks for address book entries as needed (NET-PEERS-2, NET-PEERS-4 and NET-PEERS-6).
func (h *Host) maintainPeers() {
	now, demand := time.Now(), h.discovery.demand
	h.discovery.demand = DialDemand{StakedMembers: demand.StakedMembers, ReleasePeer: demand.ReleasePeer, TrimsWhileSyncing: demand.TrimsWhileSyncing}
	maps.DeleteFunc(h.penalties, func(_ types.EdKey, score *penalty) bool { return now.After(score.zeroAt) })
	maps.DeleteFunc(h.discovery.records, func(_ wire.PeerID, record *dialRecord) bool {
		return !record.isDialing && now.After(record.retryAt) && now.After(record.avoidUntil) && now.Sub(record.warnedAt) > bootWarningInterval
	})
	shortfall := h.TargetPeers - h.countPeers(func(current *peer) bool {
		return current.isOutbound && !current.isSample && current.state != peerClosing
	})
	h.trimOutbound(demand.ReleasesSample)
	for _, record := range h.discovery.records {
		if record.isDialing && !record.isSample {
			shortfall--
		}
	}
	entries := h.Book.ListEntries()
	round := h.newDialRound(entries)
	round.dialBootNodes(shortfall > 0)
	round.dialSamples(demand.UnsampledMembers)
	round.rotateSamples(demand.UnbackedMembers)
	if demand.Recovered != nil && round.isEligible(demand.Recovered.GetID(), false) {
		h.startDial(*demand.Recovered, false)
	}
	dialCount := max(shortfall, 0)
	if demand.NeedsNewPeer {
		dialCount++
	}
	round.dialRandom(dialCount)
	lacksMember := slices.ContainsFunc(demand.StakedMembers, func(member uint64) bool {
		return member != h.Handler.GetHello().GetMember() && len(round.entriesByMember[member]) == 0
	})
	h.requestPeersIfDue(lacksMember || h.countPeers((*peer).isAccepted) < h.TargetPeers)
}

// dialRound chooses the dials of one run of maintainPeers.
type dialRound struct {
	*Host
	isIsolated      bool
	isConnected     map[types.EdKey]bool
	hasPeer         map[uint64]bool
	entriesByMember map[uint64][]*addressbook.Entry // In random order.
}

func (h *Host) newDialRound(entries []*addressbook.Entry) *dialRound {
	r := &dialRound{h, h.countPeers(h.isLive) == 0, map[types.EdKey]bool{}, map[uint64]bool{}, map[uint64][]*addressbook.Entry{}}
	for _, current := range h.peers {
		r.isConnected[current.key] = true
		if current.isAccepted() {
			r.hasPeer[current.getMember()] = true
		}
	}
	for id, record := range h.discovery.records {
		r.isConnected[id.Key] = r.isConnected[id.Key] || record.isDialing
	}
	for _, entry := range entries {
		r.entriesByMember[entry.Member] = append(r.entriesByMember[entry.Member], entry)
	}
	return r
}

func (r *dialRound) isEligible(id wire.PeerID, ignoresDismissal bool) bool {
	record, now := cmp.Or(r.discovery.records[id], &dialRecord{}), time.Now()
	isAvoided := now.Before(record.avoidUntil) && !r.isIsolated && !ignoresDismissal
	return !r.isConnected[id.Key] && !record.isDialing && now.After(record.retryAt) && !isAvoided && !r.isRefused(id.Key)
}

// dialBootNodes also dials a boot node that the book lacks while the node is short of peers.
func (r *dialRound) dialBootNodes(isShort bool) {
	count := 0
	for _, index := range rand.Perm(len(r.BootNodes)) {
		boot := r.BootNodes[index]
		if count < maxBootDials && (r.isIsolated || isShort && len(r.Book.ListPeerAddresses(boot.PublicKey)) == 0) && r.isEligible(boot.GetID(), false) {
			count++
			r.startDial(boot, false)
			r.isConnected[boot.PublicKey] = true
		}
	}
}

// dialMember dials a random entry of a member, preferring confirmed ones, and reports whether there was one.
func (r *dialRound) dialMember(member uint64, isSample bool) bool {
	for _, isConfirmed := range []bool{true, false} {
		for _, entry := range r.entriesByMember[member] {
			if entry.IsConfirmed == isConfirmed && r.isEligible(entry.GetID(), isSample) {
				r.startDial(entry.PeerEntry, isSample)
				r.hasPeer[member] = true
				return true
			}
		}
	}
	return false
}

func (r *dialRound) dialSamples(members []uint64) {
	for _, member := range members {
		r.dialMember(member, true)
	}
}

// rotateSamples tries the nodes of each member in turn, since only those with a signer can vouch (NET-PEERS-6).
func (r *dialRound) rotateSamples(members []uint64) {
	for _, member := range members {
		samples := slices.DeleteFunc(slices.Collect(maps.Values(r.peers)), func(current *peer) bool {
			return !current.isSample || !current.isAccepted() || current.getMember() != member
		})
		hasDialed := r.dialMember(member, true)
		if hasDialed && len(samples) >= maxSamplesPerMember {
			r.closeWithGoodbye(slices.MinFunc(samples, compareAge), wire.NewGoodbye(wire.ReasonNotNeeded, "another node of this member is tried (NET-PEERS-6)"))
		}
	}
}

func (r *dialRound) dialRandom(count int) {
	for members := slices.Collect(maps.Keys(r.entriesByMember)); count > 0 && len(members) > 0; {
		shuffleItems(members)
		index := max(0, slices.IndexFunc(members, func(member uint64) bool { return !r.hasPeer[member] }))
		hasDialed := r.dialMember(members[index], false)
		if hasDialed {
			count--
		} else {
			members = slices.Delete(members, index, index+1)
		}
	}
}

// trimOutbound disconnects the oldest outbound peers beyond the target. A syncing node keeps them,
// because it may be downloading from them.
func (h *Host) trimOutbound(releasesSample bool) {
	if h.Handler.IsSyncing() && !h.discovery.demand.TrimsWhileSyncing {
		return
	}
	surplus := h.countPeers(func(current *peer) bool { return current.isOutbound && !current.isSample && current.isAccepted() }) - h.TargetPeers
	for _, current := range slices.SortedFunc(maps.Values(h.peers), compareAge) {
		isSurplus := current.isSample && releasesSample || !current.isSample && surplus > 0
		if !current.isAccepted() || !current.isOutbound || !isSurplus {
			continue
		}
		if !current.isSample { // A peer that is kept does not cost a newer one its connection.
			surplus--
		}
		releasePeer := h.discovery.demand.ReleasePeer
		isReleased := releasePeer == nil || releasePeer(current.key)
		if !isReleased {
			continue
		}
		releasesSample = releasesSample && !current.isSample
		h.closeWithGoodbye(current, wire.NewGoodbye(wire.ReasonNotNeeded, "outbound peers exceed target-peers"))
	}
}

func compareAge(a, b *peer) int { return a.connectedAt.Compare(b.connectedAt) }

func (h *Host) ensureDialRecord(id wire.PeerID) *dialRecord {
	if h.discovery.records[id] == nil {
		h.discovery.records[id] = new(dialRecord)
	}
	return h.discovery.records[id]
}

func (h *Host) startDial(entry wire.PeerEntry, isSample bool) {
	record := h.ensureDialRecord(entry.GetID())
	record.isDialing, record.isSample = true, isSample
	addresses := []string{string(entry.PeerAddress)}
	if bootAddress := h.findBootAddress(entry.PublicKey); bootAddress != "" {
		addresses = append(h.Book.ListPeerAddresses(entry.PublicKey), bootAddress)
	}
	go func() {
		err := h.dialAddresses(entry.PublicKey, addresses)
		h.mutex.Lock()
		defer h.mutex.Unlock()
		record.isDialing, record.retryAt = false, time.Now().Add(h.slotDuration)
		if err != nil && h.ctx.Err() == nil {
			h.logDialFailure(entry, record, err)
			signalChannel(h.wakeDialer)
			time.AfterFunc(h.slotDuration, func() { signalChannel(h.wakeDialer) })
		}
	}()
}

// scheduleRedial dials a peer that has refused a credential again, once its connections have closed.
func (h *Host) scheduleRedial(current *peer) {
	entry := wire.PeerEntry{PublicKey: current.key}
	if current.hello != nil {
		entry = current.hello.ToPeerEntry(current.key)
	}
	time.AfterFunc(h.slotDuration/2, func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		if h.ctx.Err() == nil && h.findPeer(current.key) == nil && !h.ensureDialRecord(entry.GetID()).isDialing {
			h.startDial(entry, false)
		}
	})
}

func (h *Host) dialAddresses(key types.EdKey, addresses []string) error {
	id := toPeerID(key)
	h.host.Peerstore().ClearAddrs(id)
	for _, text := range addresses {
		if address, err := ToMultiaddress(text); err == nil {
			h.host.Peerstore().AddAddr(id, address, peerstore.TempAddrTTL)
		}
	}
	// This package has its own backoff. A forced direct dial would also bypass libp2p's, but panics if the host closes meanwhile.
	h.host.Network().(*swarm.Swarm).Backoff().Clear(id)
	ctx, cancel := context.WithTimeout(h.ctx, dialTimeout)
	defer cancel()
	_, err := h.host.Network().DialPeer(ctx, id)
	return err
}

func (h *Host) logDialFailure(entry wire.PeerEntry, record *dialRecord, cause error) {
	bootAddress := h.findBootAddress(entry.PublicKey)
	if bootAddress == "" || time.Since(record.warnedAt) < bootWarningInterval || h.countPeers((*peer).isAccepted) > 0 {
		h.Logger.Debug("dial failed", "address", string(entry.PeerAddress), "error", cause)
		return
	}
	record.warnedAt = time.Now()
	h.Logger.Warn("boot node is unreachable or has another key", "address", bootAddress, "expected_key", formatKey(entry.PublicKey), "error", cause)
}

func (h *Host) requestPeersIfDue(lacksEntries bool) {
	intervalSlots := int64(h.Network.SlotsPerEpoch)
	if !lacksEntries {
		h.discovery.peersRetryCount = 0
	} else if h.discovery.peersRetryCount <= maxPeersRetries {
		intervalSlots = min(intervalSlots, 1<<max(h.discovery.peersRetryCount-1, 0))
	}
	// The margin keeps a run at a slot's start from missing the interval by its jitter.
	if time.Since(h.discovery.peersAskedAt) < h.Network.GetDuration(intervalSlots)-h.slotDuration/8 {
		return
	}
	for _, current := range h.peers { // Map order is random.
		if current.isAccepted() {
			h.discovery.peersAskedAt = time.Now()
			h.discovery.peersRetryCount++
			go h.requestPeers(current.key, current.getMember())
			return
		}
	}
}

func (h *Host) requestPeers(key types.EdKey, member uint64) {
	err := h.Request(h.ctx, key, wire.RequestPeers, nil, func(payload []byte) error {
		response, err := types.Decode[wire.PeerEntries](payload)
		if err != nil {
			return err
		}
		h.Book.AddUnconfirmed(min(member, types.MaxMembers), response.Entries)
		signalChannel(h.wakeDialer)
		h.Handler.HandleNewEntries()
		return wire.ErrStopReading
	})
	if types.IsRejection(err) {
		h.PenalizePeer(key, wire.PenaltyInvalid, err)
	}
}
