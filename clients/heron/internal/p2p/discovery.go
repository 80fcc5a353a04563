package p2p

import (
	"context"
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/addressbook"
	"puddlewick.example/puddlewick/clients/heron/internal/readiness"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/timing"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wake"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const (
	maxBootDials = 8
	// maxUnreachedDials is the limit for one slot (NET-PEERS-7).
	maxUnreachedDials = 4
	// discoveryDebounce batches the changes that wake discovery.
	discoveryDebounce = 20 * time.Millisecond
	// A node is stalled after stallSlots without a certificate, and then dials every stallSlots (NET-PEERS-4).
	stallSlots = readiness.StallSlots
	// maxFenceDials is the limit for one slot (NET-PEERS-8).
	maxFenceDials = 8
	// maxUnbackedPeers of one member are kept while the node looks for a backed one (NET-PEERS-6).
	maxUnbackedPeers = 2
	// maxPeersRequestDelaySlots ends the doubling intervals of requests by a node that is short of peers (NET-PEERS-2).
	maxPeersRequestDelaySlots = 16
)

// discovery implements NET-PEERS-2, NET-PEERS-4 and NET-PEERS-6 to NET-PEERS-8. One goroutine runs it.
type discovery struct {
	*Network
	ctx      context.Context
	lastSlot int64
	// shortSlotCount counts the slots for which the node has been short of peers or addresses.
	shortSlotCount int
	// nextSurveyAt and nextRecoveryAt pace the dials of NET-PEERS-6 and of step 2 of NET-PEERS-4, and nextFenceAt those of NET-PEERS-8.
	nextSurveyAt, nextRecoveryAt, nextFenceAt time.Time
}

// peerCounts describes the peers that are useful or may soon be.
type peerCounts struct {
	live []*session
	// outbound and extra list the live outbound sessions within and beyond the target, oldest first.
	outbound, extra []*session
	// outboundCount also counts dials and handshakes.
	outboundCount      int
	hasPeer, isSampled map[uint64]bool
}

func (n *Network) runDiscovery(ctx context.Context) {
	d := &discovery{Network: n, ctx: ctx, lastSlot: n.Core.Chain.GetClockSlot()}
	var lastStepAt time.Time
	wake.RunOnSignals(ctx, func() time.Duration {
		time.Sleep(discoveryDebounce - time.Since(lastStepAt))
		lastStepAt = time.Now()
		return d.adjustPeers()
	}, &n.Core.Signals.Slot, &n.Core.Signals.Discovery, &n.Core.Signals.Signers, &n.Core.Signals.State, &n.Book.Changed, &n.peersChanged)
}

// HandleLinkRecovery takes the key of a node to which a grid link has opened after a failure.
func (n *Network) HandleLinkRecovery(key types.EdKey) {
	if n.findSession(key) == nil {
		n.recoveredKey.Store(&key)
		n.peersChanged.Notify()
	}
}

func (d *discovery) countPeers() *peerCounts {
	c, dials := &peerCounts{hasPeer: map[uint64]bool{}, isSampled: map[uint64]bool{}}, d.dialer.listDials()
	for _, dial := range dials {
		c.hasPeer[dial.entry.Member] = true
		if !dial.isExtra {
			c.outboundCount++
		}
	}
	sessions := d.listSessions()
	slices.SortFunc(sessions, func(a, b *session) int { return a.startedAt.Compare(b.startedAt) })
	for _, s := range sessions {
		info, isLive, isExtra := s.getInfo(), d.Core.Sync.IsLive(s.key), s.isExtra.Load()
		_, isDialing := dials[s.key]
		isStarting := info.trust != trustClosing && time.Since(s.startedAt) < helloTimeout
		if info.isOutbound && !isExtra && !isDialing && (isLive || isStarting || info.trust == trustUnverified) {
			c.outboundCount++
		}
		if !isLive {
			continue
		}
		c.live, c.hasPeer[info.member], c.isSampled[info.member] = append(c.live, s), true, true
		if isExtra {
			c.extra = append(c.extra, s)
		} else if info.isOutbound {
			c.outbound = append(c.outbound, s)
		}
	}
	return c
}

// adjustPeers returns the time until it is due without a signal, or 0.
func (d *discovery) adjustPeers() time.Duration {
	c, slot, survey := d.countPeers(), d.Core.Chain.GetClockSlot(), d.Core.Sync.SurveyClocks()
	if len(c.live) == 0 {
		d.dialBootNodes(c)
	}
	d.dialRandomEntries(c, d.TargetPeers-c.outboundCount)
	if survey.NeedsBackedPeers && time.Now().After(d.nextSurveyAt) {
		d.dialUnbackedMembers(c)
	}
	if survey.NeedsMoreMembers && time.Now().After(d.nextSurveyAt) {
		d.dialUnsampledMembers(c)
	}
	if wait, isWaiting := d.Core.Fence.GetLongestWait(); isWaiting && d.Core.IsReady() && time.Now().After(d.nextFenceAt) {
		d.dialForFence(c, wait)
	}
	isStalled := d.Core.Sync.IsStalled()
	recoveredKey := d.recoveredKey.Swap(nil)
	if recoveredKey != nil && isStalled && time.Now().After(d.nextRecoveryAt) {
		d.nextRecoveryAt = time.Now().Add(d.Core.Config.Slots(1))
		d.dialer.startDial(d.ctx, dialRequest{entry: wire.PeerEntry{PublicKey: *recoveredKey}})
	}
	if slot != d.lastSlot {
		d.lastSlot = slot
		d.runSlotDuties(c, isStalled, survey)
	}
	if len(c.live) == 0 { // Each delayed address is tried as soon as its delay ends.
		return timing.Redial.Get(d.Core.Config)
	}
	return 0
}

func (d *discovery) runSlotDuties(c *peerCounts, isStalled bool, survey syncer.ClockSurvey) {
	// The key spreads the nodes' periodic work over the slots.
	phase, epochSlots := d.lastSlot+int64(d.Identity.PublicKey[1]), int64(d.Core.Config.SlotsPerEpoch)
	d.shortSlotCount++
	if len(c.live) >= d.TargetPeers && !slices.ContainsFunc(d.listStakedMembers(),
		func(member uint64) bool { return member != d.Identity.Member && len(d.Book.ListMember(member)) == 0 }) {
		d.shortSlotCount = 0
	}
	isRetryDue := d.shortSlotCount <= maxPeersRequestDelaySlots && bits.OnesCount(uint(d.shortSlotCount)) == 1
	if (isRetryDue || phase%epochSlots == 0) && len(c.live) > 0 {
		go d.requestPeers(d.ctx, c.live[rand.IntN(len(c.live))])
	}
	needsReach := isStalled || d.Core.IsReady() && !d.Core.Chain.GetCurrentVersion().HasBlockProofs()
	if needsReach {
		d.dialUnreachedMembers()
	}
	unneeded := d.appendSurplus(nil, c.outbound, len(c.outbound)-d.TargetPeers, needsReach)
	if _, isSignerWaiting := d.Core.Fence.GetLongestWait(); d.Core.IsReady() && survey.IsUnanimous && !survey.NeedsSamples && !isSignerWaiting {
		unneeded = d.appendSurplus(unneeded, c.extra, 1, needsReach)
	}
	for _, s := range unneeded {
		go d.sendGoodbye(s, &wire.Goodbye{Reason: wire.ReasonNotNeeded})
	}
	// Without new peers, the two sides of a healed partition would never meet. Some node may still have a pruned pin (SYNC-PIN-2).
	if d.Core.IsReady() && (phase%epochSlots == 0 || isStalled && phase%stallSlots == 0) || d.Core.Sync.IsPinUnavailable() {
		d.dialRandomEntries(c, 1)
	}
	d.saveAddressBook()
}

func (d *discovery) listStakedMembers() (members []uint64) {
	head := d.Core.Chain.GetView().HeadState
	for member := range uint64(len(head.Core.Members)) {
		if len(head.Committee.ListMemberIndices(member)) > 0 {
			members = append(members, member)
		}
	}
	return members
}

func (d *discovery) dialBootNodes(c *peerCounts) {
	busyCount := 0
	for key := range d.dialer.listDials() {
		if d.findBootNode(key) != nil {
			busyCount++
		}
	}
	for _, index := range rand.Perm(len(d.BootNodes)) {
		if entry := d.BootNodes[index]; busyCount < maxBootDials && d.dialer.canDial(entry.PublicKey, true) {
			busyCount++
			c.outboundCount++
			d.dialer.startDial(d.ctx, dialRequest{entry: entry})
		}
	}
}

// chooseEntry returns a random entry of member that can be dialled, a confirmed one if possible, or nil.
func (d *discovery) chooseEntry(member uint64, isUrgent bool) *wire.PeerEntry {
	entries := slices.DeleteFunc(d.Book.ListMember(member),
		func(saved *addressbook.SavedEntry) bool { return !d.dialer.canDial(saved.Entry.PublicKey, isUrgent) })
	if len(entries) == 0 {
		return nil
	}
	return selectRandomEntry(entries)
}

// selectRandomEntry takes a nonempty result of ListMember. Without a confirmed entry it first selects
// a reporter, so that one with many false keys gets no more dials.
func selectRandomEntry(entries []*addressbook.SavedEntry) *wire.PeerEntry {
	byReporter := map[uint64][]*wire.PeerEntry{}
	for _, saved := range entries {
		if saved.IsConfirmed == entries[0].IsConfirmed {
			byReporter[saved.Reporter] = append(byReporter[saved.Reporter], &saved.Entry)
		}
	}
	reported := slices.Collect(maps.Values(byReporter))[rand.IntN(len(byReporter))]
	return reported[rand.IntN(len(reported))]
}

// dialRandomEntries picks members rather than entries, so that one with many keys gets no more peers.
func (d *discovery) dialRandomEntries(c *peerCounts, count int) {
	for hasDialed := true; hasDialed && count > 0; {
		var withoutPeer, withPeer []uint64
		for _, member := range rand.Perm(types.MaxMembers) {
			// An index that the head state lacks may be a newer member, or invented.
			if c.hasPeer[uint64(member)] || member >= len(d.Core.Chain.GetView().HeadState.Core.Members) {
				withPeer = append(withPeer, uint64(member))
			} else {
				withoutPeer = append(withoutPeer, uint64(member))
			}
		}
		hasDialed = false
		for _, member := range append(withoutPeer, withPeer...) {
			if entry := d.chooseEntry(member, len(c.live) == 0); entry != nil {
				d.dialer.startDial(d.ctx, dialRequest{entry: *entry})
				c.hasPeer[member], hasDialed = true, true
				count--
			}
			if count == 0 {
				return
			}
		}
	}
	if count > 0 { // A boot node that has never answered is not in the book.
		d.dialUnknownBootNodes(count)
	}
}

func (d *discovery) dialUnknownBootNodes(count int) {
	for _, entry := range d.BootNodes {
		if d.Book.FindConfirmed(entry.PublicKey) == nil && count > 0 && d.dialer.canDial(entry.PublicKey, false) {
			count--
			d.dialer.startDial(d.ctx, dialRequest{entry: entry})
		}
	}
}

// dialUnsampledMembers keeps a few members from outweighing the others among the peers (NET-PEERS-6).
func (d *discovery) dialUnsampledMembers(c *peerCounts) {
	for _, member := range d.listStakedMembers() {
		if entry := d.chooseEntry(member, true); entry != nil && !c.isSampled[member] {
			d.nextSurveyAt = time.Now().Add(d.Core.Config.Slots(2))
			d.dialer.startDial(d.ctx, dialRequest{*entry, true})
		}
	}
}

// dialUnbackedMembers looks for peers that can vouch, since a member's node may be cut off from its signers (NET-PEERS-6).
func (d *discovery) dialUnbackedMembers(c *peerCounts) {
	isBacked := d.Core.Sync.SurveyStakes().IsBacked
	for _, member := range d.listStakedMembers() {
		entry := d.chooseEntry(member, true)
		if entry == nil || isBacked[member] {
			continue
		}
		extra := slices.DeleteFunc(slices.Clone(c.extra), func(s *session) bool { return s.getInfo().member != member })
		if len(extra) >= maxUnbackedPeers {
			go d.sendGoodbye(extra[0], &wire.Goodbye{Reason: wire.ReasonNotNeeded})
		}
		d.nextSurveyAt = time.Now().Add(d.Core.Config.Slots(2))
		d.dialer.startDial(d.ctx, dialRequest{*entry, true})
	}
}

// dialForFence finds more members for a signer that has waited for that long (NET-PEERS-8).
func (d *discovery) dialForFence(c *peerCounts, wait time.Duration) {
	stakes, members, dialCount := d.Core.Sync.SurveyStakes(), d.listStakedMembers(), 0
	if wait < d.Core.Config.Slots(1) && syncer.IsAboveOneThird(stakes.SampledStake, stakes.TotalStake) {
		return
	}
	for _, index := range rand.Perm(len(members)) {
		if entry := d.chooseEntry(members[index], true); entry != nil && !c.isSampled[members[index]] && dialCount < maxFenceDials {
			dialCount++
			d.nextFenceAt = time.Now().Add(timing.FenceDialInterval.Get(d.Core.Config))
			d.dialer.startDial(d.ctx, dialRequest{*entry, true})
		}
	}
}

// dialUnreachedMembers raises the reached stake, which tells a stalled network from a node that is cut off (NET-PEERS-7).
func (d *discovery) dialUnreachedMembers() {
	stakes, members, dialCount := d.Core.Sync.SurveyStakes(), d.listStakedMembers(), 0
	if syncer.IsAboveOneThird(stakes.ReachedStake, stakes.TotalStake) {
		return
	}
	for _, index := range rand.Perm(len(members)) {
		if entry := d.chooseEntry(members[index], true); entry != nil && !stakes.IsReached[members[index]] && dialCount < maxUnreachedDials {
			dialCount++
			d.dialer.startDial(d.ctx, dialRequest{*entry, true})
		}
	}
}

// appendSurplus appends up to count candidates to surplus. With needsReach it skips those whose loss
// would lower the reached stake and leave at most a third (NET-PEERS-7).
func (d *discovery) appendSurplus(surplus, candidates []*session, count int, needsReach bool) []*session {
	var keys []types.EdKey
	for _, s := range surplus {
		keys = append(keys, s.key)
	}
	for _, s := range candidates {
		if count <= 0 {
			break
		}
		before, after := d.Core.Sync.SurveyStakes(keys...), d.Core.Sync.SurveyStakes(append(keys, s.key)...)
		if !needsReach || after.ReachedStake == before.ReachedStake || syncer.IsAboveOneThird(after.ReachedStake, after.TotalStake) {
			surplus, keys = append(surplus, s), append(keys, s.key)
			count--
		}
	}
	return surplus
}

func (n *Network) requestPeers(ctx context.Context, s *session) {
	err := n.Request(ctx, s.key, wire.Frame{Kind: wire.RequestPeers}, func(data []byte) error {
		return wire.DecodeOrReject(data, func(response *wire.PeerEntries) error {
			// The response may have overtaken the Hello that names its reporter.
			select {
			case <-s.hasHello:
			case <-s.ctx.Done():
			}
			if info := s.getInfo(); info.trust == trustAuthenticated || info.trust == trustUnverified {
				for _, entry := range response.Entries {
					n.Book.AddUnconfirmed(entry, info.member)
				}
			}
			return errResponseComplete
		})
	})
	n.banIfRejected(s.key, err)
}

func (n *Network) saveAddressBook() {
	entries := n.Book.TakeChanges()
	if entries != nil {
		n.Core.Chain.Store.SaveAddressBook(entries)
	}
}

// RequestRoutes asks one random live peer for its routes (FORWARD-1).
func (n *Network) RequestRoutes(ctx context.Context) {
	peers := n.Core.Sync.ListPeers(func(status *wire.Status) bool { return status.IsReady })
	if len(peers) == 0 {
		return
	}
	key, frameCount := peers[rand.IntN(len(peers))].Key, 0
	err := n.Request(ctx, key, wire.Frame{Kind: wire.RequestRoutes}, func(data []byte) error {
		frameCount++
		if frameCount > wire.MaxRoutesPerRequest {
			return errResponseComplete
		}
		return n.Core.AddFetchedRoute(data)
	})
	n.banIfRejected(key, err)
}
