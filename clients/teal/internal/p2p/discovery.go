package p2p

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peerstore"

	"puddlewick.example/puddlewick/clients/teal/internal/gossip"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	maxBookEntries      = 2048
	bookEntryBytes      = 400
	maxBootDials        = 8
	signerSubnetPeers   = 2
	dialTimeout         = 10 * time.Second
	bootWarningInterval = time.Minute
)

type bookEntry struct {
	wire.PeerRecord
	// bootAddress is not empty for a boot node, whose member is unknown until isLearned.
	bootAddress                   string
	isLearned, isDialing          bool
	retryAt, avoidUntil, warnedAt time.Time
}

// addressBook implements NET-PEERS-1.
type addressBook struct {
	ownKey     types.EdKey
	entries    map[types.EdKey]*bookEntry
	hasChanged bool
}

func newAddressBook(ownKey types.EdKey, bootNodes, knownPeers []wire.PeerRecord) addressBook {
	book := addressBook{ownKey: ownKey, entries: map[types.EdKey]*bookEntry{}}
	for _, record := range bootNodes {
		if record.PublicKey != ownKey {
			book.entries[record.PublicKey] = &bookEntry{PeerRecord: record, bootAddress: string(record.PeerAddress)}
		}
	}
	for _, record := range knownPeers {
		book.add(record, false)
	}
	return book
}

// add takes a record. Only the node that it names, or a record for a node that could not be dialled,
// replaces a learned one.
func (b *addressBook) add(record wire.PeerRecord, isFirstHand bool) {
	if record.PublicKey == b.ownKey || len(record.PeerAddress) == 0 {
		return
	}
	entry := b.entries[record.PublicKey]
	if entry == nil {
		for key, other := range b.entries { // Map order is random.
			if len(b.entries) < maxBookEntries {
				break
			}
			if other.bootAddress == "" {
				delete(b.entries, key)
			}
		}
		entry = new(bookEntry)
		b.entries[record.PublicKey] = entry
	}
	if isFirstHand || !entry.isLearned || !entry.retryAt.IsZero() {
		b.hasChanged = b.hasChanged || !entry.isLearned || !slices.Equal(entry.PeerAddress, record.PeerAddress)
		entry.PeerRecord, entry.isLearned = record, true
	}
}

func (b *addressBook) listRecords() (records []wire.PeerRecord) {
	for _, entry := range b.entries {
		if entry.isLearned {
			records = append(records, entry.PeerRecord)
		}
	}
	return records
}

// TakeChangedBook returns the address book if it has changed since the previous call, else nil.
func (h *Host) TakeChangedBook() []wire.PeerRecord {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.book.hasChanged {
		return nil
	}
	h.book.hasChanged = false
	return h.book.listRecords()
}

// MeasureBook returns the approximate bytes of the address book, and their limit.
func (h *Host) MeasureBook() (size, limit int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return len(h.book.entries) * bookEntryBytes, max(maxBookEntries, len(h.BootNodes)+1) * bookEntryBytes
}

// IsConfigured reports whether peers are configured (SYNC-ROUND-2).
func (h *Host) IsConfigured() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return len(h.book.entries) > 0
}

// SetDialTargets asks for extraCount new links (NET-PEERS-4) and names the subnets of the attached
// signers (NET-PEERS-5).
func (h *Host) SetDialTargets(extraCount int, signerSubnets []uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.extraDialCount, h.signerSubnets = max(h.extraDialCount, extraCount), signerSubnets
	signal(h.wakeDialer)
}

func (h *Host) runDialer() {
	for ticks := time.Tick(h.slotDuration / 2); ; {
		h.maintainPeers()
		select {
		case <-h.ctx.Done():
			return
		case <-ticks:
		case <-h.wakeDialer:
		}
	}
}

func (h *Host) getSubnet(member uint64) uint64 { return gossip.GetSubnet(&h.Network.Config, member) }

// maintainPeers implements NET-PEERS-2, NET-PEERS-4 and NET-PEERS-5.
func (h *Host) maintainPeers() {
	ownSubnet := h.getSubnet(h.Handler.GetHello().Credential.Credential.Member)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now, isIsolated := time.Now(), h.countPeers(h.isLive) == 0
	maps.DeleteFunc(h.penalties, func(_ types.EdKey, score *penalty) bool { return now.After(score.zeroAt) })
	// shortfalls has the number of further peers needed in a subnet; it is negative for a surplus.
	shortfalls, shortfall := map[uint64]int{}, h.TargetPeers
	for _, subnet := range h.signerSubnets {
		shortfalls[subnet] = signerSubnetPeers
	}
	shortfalls[ownSubnet] = h.TargetPeers / 2
	countPeer := func(member uint64, isMemberKnown, isOutbound bool) {
		subnet := h.getSubnet(member)
		if _, isNeeded := shortfalls[subnet]; isNeeded && isMemberKnown && (isOutbound || subnet != ownSubnet) {
			shortfalls[subnet]--
		}
		if isOutbound {
			shortfall--
		}
	}
	isConnected := map[types.EdKey]bool{}
	for _, current := range h.peers {
		isConnected[current.key] = true
		if current.isAccepted() {
			countPeer(current.getMember(), true, current.isOutbound)
		}
	}
	h.trimOutbound(-shortfall, shortfalls)
	for _, current := range h.peers {
		if entry := h.book.entries[current.key]; entry != nil && current.state == peerPending {
			countPeer(entry.Member, entry.isLearned, current.isOutbound)
		}
	}
	var eligible []*bookEntry
	for key, entry := range h.book.entries {
		if !isConnected[key] && entry.isDialing {
			countPeer(entry.Member, entry.isLearned, true)
		} else if !isConnected[key] && now.After(entry.retryAt) && (isIsolated || now.After(entry.avoidUntil)) && !h.isRefused(key) {
			eligible = append(eligible, entry)
		}
	}
	shuffle(eligible)
	dialMatching := func(matches func(*bookEntry) bool) {
		for _, entry := range eligible {
			if !entry.isDialing && matches(entry) {
				countPeer(entry.Member, entry.isLearned, true)
				h.startDial(entry)
			}
		}
	}
	bootDials, extraDials := maxBootDials, h.extraDialCount
	h.extraDialCount = 0
	dialMatching(func(entry *bookEntry) bool { return isIsolated && entry.bootAddress != "" && takeOne(&bootDials) })
	dialMatching(func(entry *bookEntry) bool { return entry.isLearned && shortfalls[h.getSubnet(entry.Member)] > 0 })
	dialMatching(func(*bookEntry) bool { return shortfall > 0 || takeOne(&extraDials) })
	if (shortfall > 0 || shortfalls[ownSubnet] > 0) && now.Sub(h.lastPeersRequest) >= h.slotDuration {
		for _, current := range h.peers {
			if current.isAccepted() {
				h.lastPeersRequest = now
				go h.requestPeers(current.key)
				break
			}
		}
	}
}

func takeOne(budget *int) bool {
	*budget--
	return *budget >= 0
}

// trimOutbound disconnects up to surplus of the oldest outbound peers that no subnet needs. A
// syncing node keeps them, because it may be downloading from them.
func (h *Host) trimOutbound(surplus int, shortfalls map[uint64]int) {
	if surplus <= 0 || h.Handler.IsSyncing() {
		return
	}
	for _, current := range slices.SortedFunc(maps.Values(h.peers), func(a, b *peer) int { return a.connectedAt.Compare(b.connectedAt) }) {
		if !current.isAccepted() || !current.isOutbound {
			continue
		}
		subnet := h.getSubnet(current.getMember())
		if shortfall, isNeeded := shortfalls[subnet]; (!isNeeded || shortfall < 0) && takeOne(&surplus) {
			if isNeeded {
				shortfalls[subnet]++
			}
			h.closeWithGoodbye(current, wire.NewGoodbye(wire.ReasonTooManyPeers, "outbound peers exceed target-peers"))
		}
	}
}

func (h *Host) startDial(entry *bookEntry) {
	entry.isDialing, entry.retryAt = true, time.Now().Add(h.slotDuration)
	id, addresses := toPeerID(entry.PublicKey), []string{string(entry.PeerAddress), entry.bootAddress}
	go func() {
		h.host.Peerstore().ClearAddrs(id)
		for _, text := range addresses {
			if address, err := ToMultiaddress(text); err == nil {
				h.host.Peerstore().AddAddr(id, address, peerstore.TempAddrTTL)
			}
		}
		// A forced direct dial bypasses libp2p's own backoff.
		ctx, cancel := context.WithTimeout(network.WithForceDirectDial(h.ctx, "NET-PEERS-2"), dialTimeout)
		defer cancel()
		_, err := h.host.Network().DialPeer(ctx, id)
		h.mutex.Lock()
		defer h.mutex.Unlock()
		entry.isDialing = false
		if err != nil {
			h.logDialFailure(entry, err)
			entry.retryAt = time.Now().Add(h.slotDuration)
			signal(h.wakeDialer)
		}
	}()
}

func (h *Host) logDialFailure(entry *bookEntry, cause error) {
	if entry.bootAddress == "" || time.Since(entry.warnedAt) < bootWarningInterval || h.ctx.Err() != nil {
		h.Logger.Debug("dial failed", "address", string(entry.PeerAddress), "error", cause)
		return
	}
	entry.warnedAt = time.Now()
	h.Logger.Warn("boot node is unreachable or has another key", "address", entry.bootAddress, "expected_key", formatKey(entry.PublicKey), "error", cause)
}

func (h *Host) requestPeers(key types.EdKey) {
	err := h.Request(h.ctx, key, wire.RequestPeers, nil, func(payload []byte) error {
		response, err := types.Decode[wire.PeerRecords](payload)
		if err != nil {
			return err
		}
		h.mutex.Lock()
		defer h.mutex.Unlock()
		for _, record := range response.Records {
			h.book.add(record, false)
		}
		signal(h.wakeDialer)
		return wire.ErrEnough
	})
	if types.IsRejection(err) {
		h.Penalize(key, wire.PenaltyInvalid, err)
	}
}

// samplePeers implements REQ-PEERS-1.
func (h *Host) samplePeers(requester *peer) *wire.PeerRecords {
	h.mutex.Lock()
	records, subnet := h.book.listRecords(), h.getSubnet(requester.getMember())
	h.mutex.Unlock()
	shuffle(records)
	subnetCount := 0
	for index := range records {
		if subnetCount < wire.MaxPeerRecords/2 && h.getSubnet(records[index].Member) == subnet {
			records[subnetCount], records[index] = records[index], records[subnetCount]
			subnetCount++
		}
	}
	return &wire.PeerRecords{Records: records[:min(len(records), wire.MaxPeerRecords)]}
}
