package direct

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/grid"
	"puddlewick.example/puddlewick/clients/heron/internal/timing"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wake"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// linkerDebounce batches the changes that wake the link table's loop.
const linkerDebounce = 20 * time.Millisecond

func (t *LinkTable) runLinker(ctx context.Context) {
	signals := &t.server.Core.Signals
	go wake.CallOnSignals(ctx, t.followRoutes, &signals.Routes)
	var lastStepAt time.Time
	wake.RunOnSignals(ctx, func() time.Duration {
		time.Sleep(linkerDebounce - time.Since(lastStepAt))
		lastStepAt = time.Now()
		t.adjustLinks(ctx)
		return 0
	}, &signals.Slot, &signals.State, &t.server.Book.Changed, &t.changed)
}

// adjustLinks dials the selected nodes and closes the links that are no longer needed.
func (t *LinkTable) adjustLinks(ctx context.Context) {
	c := t.server.Core
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !c.IsReady() {
		t.readyAt = time.Time{}
		c.Links.SetStarting(true)
		for key := range t.links {
			t.closeConnections(key, &wire.Goodbye{Reason: wire.ReasonNotReady}, isAnyConnection)
		}
		return
	}
	clockSlot, head := c.Chain.GetClockSlot(), c.Chain.GetView().HeadState
	isNewSlot, now := clockSlot != t.lastSlot, time.Now()
	t.lastSlot = clockSlot
	if isNewSlot {
		t.policy.dropExpired(now)
		t.replaceSilentLink()
		t.readRoundTrips()
	}
	linkedKeys := map[uint64][]types.EdKey{}
	for key, l := range t.links {
		linkedKeys[l.member] = append(linkedKeys[l.member], key)
	}
	t.recordRouteNodes(clockSlot)
	routeEntries := t.selectRouteNodes(clockSlot, now)
	linkedMemberCount, previouslySelectedAt := 0, t.selectedAt
	t.selectedAt = map[grid.Origin]time.Time{}
	isSelected := map[types.EdKey]bool{}
	for member := range uint64(len(head.Core.Members)) {
		isOwn, isStaked := member == c.Member, len(head.Committee.ListMemberIndices(member)) > 0
		var entries []*wire.PeerEntry
		if isOwn || isStaked {
			entries = t.listDialableEntries(member)
		}
		for _, entry := range t.adjustMember(ctx, entries, routeEntries[member], linkedKeys[member], previouslySelectedAt) {
			isSelected[entry.PublicKey] = true
		}
		entries = slices.DeleteFunc(entries, func(entry *wire.PeerEntry) bool { return t.policy.hasRefused(entry, now) })
		hasFailed := slices.ContainsFunc(entries, func(entry *wire.PeerEntry) bool { return t.policy.isBackingOff(entry, now) })
		if isNewSlot && isStaked && len(linkedKeys[member]) == 0 && hasFailed {
			t.startDial(ctx, entries[uint64(clockSlot)%uint64(len(entries))]) // Backoff must not delay the end of a partition.
		}
		if isStaked && !isOwn && len(linkedKeys[member]) > 0 {
			linkedMemberCount++
		}
	}
	c.Links.SetSelected(isSelected)
	t.readyAt = cmp.Or(t.readyAt, now)
	if len(t.dialing) == 0 || now.Sub(t.readyAt) >= t.getDialTimeout() {
		c.Links.SetStarting(false)
	}
	t.announceIfChanged(linkedKeys[c.Member], linkedMemberCount, clockSlot)
}

// readRoundTrips gives the grid the kernel's round trip of each foreign link (GRID-CERT-1). The caller holds t.mutex.
func (t *LinkTable) readRoundTrips() {
	roundTrips := make(map[types.EdKey]time.Duration, len(t.links))
	for key, l := range t.links {
		if l.member != t.server.Identity.Member {
			roundTrips[key] = l.connections[len(l.connections)-1].socket.ReadRoundTrip()
		}
	}
	t.server.Core.Votes.AccessPool(func(pool *grid.Pool) { pool.SetRoundTrips(roundTrips) })
}

// listDialableEntries limits the unconfirmed own entries, all of which would otherwise be dialled on another member's report.
func (t *LinkTable) listDialableEntries(member uint64) (entries []*wire.PeerEntry) {
	now, unconfirmedOwnCount := time.Now(), 0
	for _, saved := range t.server.Book.ListMember(member) {
		if len(saved.Entry.DirectAddress) == 0 || t.policy.isBanned(saved.Entry.PublicKey, now) || unconfirmedOwnCount == maxUnconfirmedOwnDials {
			continue
		}
		entries = append(entries, &saved.Entry)
		if member == t.server.Identity.Member && !saved.IsConfirmed {
			unconfirmedOwnCount++
		}
	}
	return entries
}

// adjustMember dials a foreign member's first link at once, and further ones only when their
// selection has lasted half a slot. While the address book fills, the selection keeps changing, and
// each link that is then dropped costs both sides a handshake. It returns the selected nodes.
func (t *LinkTable) adjustMember(
	ctx context.Context, entries, routeEntries []*wire.PeerEntry, linkedKeys []types.EdKey, previouslySelectedAt map[grid.Origin]time.Time,
) []*wire.PeerEntry {
	now := time.Now()
	selected, areAllLinked := t.policy.selectNodes(entries, now), true
	minSelectionAge := timing.LinkReselection.Get(t.server.Core.Config)
	if len(linkedKeys) >= 2 {
		minSelectionAge = t.server.Core.Config.Slots(1) // With two links to the member, another is not urgent (GRID-LINK-1).
	}
	isReached := len(linkedKeys) > 0 || slices.ContainsFunc(entries, func(entry *wire.PeerEntry) bool { return t.dialing[getEntryOrigin(entry)] })
	for _, entry := range selected {
		if t.links[entry.PublicKey] != nil {
			continue
		}
		origin := getEntryOrigin(entry)
		areAllLinked, t.selectedAt[origin] = false, cmp.Or(previouslySelectedAt[origin], now)
		if !isReached || entry.Member == t.server.Identity.Member || now.Sub(t.selectedAt[origin]) >= minSelectionAge {
			t.startDial(ctx, entry)
			isReached = true
		}
	}
	for _, entry := range routeEntries {
		if t.links[entry.PublicKey] == nil {
			t.startDial(ctx, entry)
		}
	}
	selected = append(selected, routeEntries...)
	for _, key := range linkedKeys {
		if areAllLinked && !slices.ContainsFunc(selected, func(entry *wire.PeerEntry) bool { return entry.PublicKey == key }) {
			t.closeConnections(key, &wire.Goodbye{Reason: wire.ReasonNotNeeded}, func(c *connection) bool { return c.isOutbound })
		}
	}
	return selected
}

// replaceSilentLink makes one selected node that withholds its sums back off, if its member has a node
// to take its place (GRID-LINK-2). The link stays open until that one is linked.
func (t *LinkTable) replaceSilentLink() {
	now := time.Now()
	if now.Sub(t.silentReplacedAt) < t.server.Core.Config.Slots(silentReplacementSlots) {
		return
	}
	var silentKeys []types.EdKey
	t.server.Core.Votes.AccessPool(func(pool *grid.Pool) { silentKeys = pool.ListSilentLinks() })
	for _, key := range silentKeys {
		if t.links[key] == nil {
			continue
		}
		member := t.links[key].member
		available := slices.DeleteFunc(t.listDialableEntries(member), func(entry *wire.PeerEntry) bool { return t.policy.isBackingOff(entry, now) })
		selected := t.policy.selectNodes(available, now)
		if len(available) > len(selected) && slices.ContainsFunc(selected, func(entry *wire.PeerEntry) bool { return entry.PublicKey == key }) {
			t.policy.recordFailure(grid.Origin{Key: key, Member: member}, false, now)
			t.silentReplacedAt = now
			return
		}
	}
}

// startDial runs under t.mutex.
func (t *LinkTable) startDial(ctx context.Context, entry *wire.PeerEntry) {
	if t.dialing[getEntryOrigin(entry)] || t.policy.isThrottled(entry.Member, string(entry.Client), time.Now()) {
		return
	}
	t.dialing[getEntryOrigin(entry)] = true
	go func() {
		c, err := t.dialLink(ctx, entry)
		t.mutex.Lock()
		delete(t.dialing, getEntryOrigin(entry))
		if err != nil && t.links[entry.PublicKey] == nil {
			t.server.Book.RecordFailedDial(entry)
			t.policy.recordFailure(getEntryOrigin(entry), isRefusal(err), time.Now())
		}
		t.mutex.Unlock()
		t.changed.Notify()
		if err == nil {
			err = t.serveLink(c)
		}
		if c != nil {
			c.finishReading()
		}
		t.server.Logger.Debug("a dialled link ended", "address", string(entry.DirectAddress), "member", entry.Member, "error", err)
	}()
}

func (t *LinkTable) getDialTimeout() time.Duration {
	return max(timing.LinkDial.Get(t.server.Core.Config), 2*time.Second)
}

// dialLink may return a connection with an error; the caller finishes it.
func (t *LinkTable) dialLink(ctx context.Context, entry *wire.PeerEntry) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, t.getDialTimeout())
	defer cancel()
	c, err := t.server.dialNode(ctx, entry.PublicKey, string(entry.DirectAddress), handshakeTimeout)
	if err != nil {
		return nil, err
	}
	stopClosing := context.AfterFunc(ctx, c.close)
	defer stopClosing()
	if err := c.checkCredential(); err != nil {
		return c, err
	}
	if c.member != entry.Member {
		return c, fmt.Errorf("NET-PEERS-1: the node has member=%d, expected %d", c.member, entry.Member)
	}
	t.mutex.Lock()
	state := t.buildLinkState()
	c.sentPeriod = t.announcedPeriod
	t.mutex.Unlock()
	c.Send(state)
	header, err := c.readHeader()
	if err != nil {
		return c, err
	}
	return c, t.openLink(c, header)
}

// buildLinkState runs under t.mutex.
func (t *LinkTable) buildLinkState() wire.Frame {
	self := t.server.Identity
	state := &wire.LinkState{CollectorPeriod: t.announcedPeriod, Nodes: []wire.PeerEntry{self.BuildHello().ToEntry(self.PublicKey)}}
	for key, l := range t.links {
		if l.member == self.Member && len(state.Nodes) < wire.MaxPeerEntries {
			state.Nodes = append(state.Nodes, l.connections[len(l.connections)-1].hello.ToEntry(key))
		}
	}
	return wire.NewFrame(wire.KindLinkState, state)
}

// announceIfChanged sends every link a new LinkState, at most once a slot (GRID-LINK-3).
func (t *LinkTable) announceIfChanged(ownKeys []types.EdKey, linkedMemberCount int, clockSlot int64) {
	period := grid.ComputeCollectorPeriod(1+len(ownKeys), linkedMemberCount)
	hasNewNode := slices.ContainsFunc(ownKeys, func(key types.EdKey) bool { return !t.listedKeys.Has(key) })
	if clockSlot == t.announcedSlot || period == t.announcedPeriod && !hasNewNode {
		return
	}
	t.announcedPeriod, t.announcedSlot = period, clockSlot
	for _, key := range ownKeys {
		t.listedKeys.Put(key, struct{}{})
	}
	t.server.Core.Votes.AccessPool(func(pool *grid.Pool) { pool.SetCollectorPeriod(period) })
	state := t.buildLinkState()
	for _, l := range t.links {
		l.connections[len(l.connections)-1].Send(state)
	}
}
