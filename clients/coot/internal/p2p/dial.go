package p2p

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peerstore"

	"puddlewick.example/puddlewick/clients/coot/internal/addressbook"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

const (
	maxBootDials = 8
	dialTimeout  = 10 * time.Second
	maxBackoffs  = 4096
)

type dialTarget struct {
	types.PeerEntry
	isBootNode, isSample bool
}

// backoffKey is an address of a key or, without an address, a node that had too many peers.
type backoffKey struct {
	key     types.EdKey
	address string
}

func (n *Network) runDiscovery() {
	for {
		// A node without peers retries as soon as a backoff ends. Any other is woken in each slot.
		var retry <-chan time.Time
		hasLivePeer := n.maintainPeers()
		if !hasLivePeer {
			retry = time.After(n.config.GetDuration(timing.FirstPeerRedial))
		}
		select {
		case <-n.ctx.Done():
			return
		case <-n.DialSignal:
		case <-retry:
		}
	}
}

// isLiveOrNew reports whether a peer is live or may be about to be.
func (n *Network) isLiveOrNew(current *remote) bool {
	return current.state != sessionClosing && (n.hasRecentStatus(current) || n.getElapsed() < current.connectedAt+n.config.GetDuration(timing.PeerLiveness))
}

// isConnected includes a running dial.
func (n *Network) isConnected(key types.EdKey) bool {
	_, isDialing := n.discovery.dialing[key]
	return isDialing || n.peers[toPeerID(key)] != nil
}

func (n *Network) canDial(entry *types.PeerEntry, includesFull bool) bool {
	retryAt, _ := n.backoffs.Peek(backoffKey{entry.PublicKey, string(entry.PeerAddress)})
	fullUntil, _ := n.backoffs.Peek(backoffKey{key: entry.PublicKey})
	return n.getElapsed() >= retryAt && (includesFull || n.getElapsed() >= fullUntil) && !n.isConnected(entry.PublicKey)
}

// sampleEntry returns a random entry of a member that may be dialled now, by preference a confirmed one, or nil.
func (n *Network) sampleEntry(member uint64, includesFull bool) (chosen *addressbook.Entry) {
	entries := n.Book.ListMember(member)
	if len(entries) == 0 || n.Identity.IsDenied(member) || n.refusesMember(member, "") {
		return nil
	}
	for _, index := range rand.Perm(len(entries)) {
		if entry := entries[index]; (chosen == nil || entry.IsConfirmed && !chosen.IsConfirmed) && n.canDial(&entry.PeerEntry, includesFull) {
			chosen = entry
		}
	}
	return chosen
}

// maintainPeers dials up to the target, spread over members (NET-PEERS-2).
func (n *Network) maintainPeers() (hasLivePeer bool) {
	defer n.lock()()
	liveCount := n.countPeers(n.hasRecentStatus)
	hasLivePeer = liveCount > 0
	n.startRedials()
	for _, index := range rand.Perm(len(n.BootNodes)) {
		entry := &n.BootNodes[index]
		isDue := !hasLivePeer || liveCount < n.TargetPeers && n.discovery.unreachedBootNodes[entry.PublicKey]
		if isDue && len(n.discovery.dialing) < maxBootDials && n.canDial(entry, !hasLivePeer) {
			n.startDial(dialTarget{PeerEntry: *entry, isBootNode: true})
		}
	}
	missingCount, hasPeer := n.TargetPeers, map[uint64]bool{}
	for _, target := range n.discovery.dialing {
		hasPeer[target.Member] = hasPeer[target.Member] || !target.isBootNode
		// A boot node that never answers must not take the place of a book entry.
		if !target.isBootNode || !hasLivePeer {
			missingCount--
		}
	}
	for _, current := range n.peers {
		hasPeer[current.member] = true
		if _, isDialing := n.discovery.dialing[current.key]; current.isOutbound && !current.isSample && !isDialing && n.isLiveOrNew(current) {
			missingCount--
		}
	}
	for range max(0, missingCount) + n.discovery.extraDialCount {
		entry := n.sampleMemberEntry(hasPeer, !hasLivePeer)
		if entry == nil {
			break
		}
		hasPeer[entry.Member] = true
		n.startDial(dialTarget{PeerEntry: entry.PeerEntry})
	}
	n.discovery.extraDialCount = 0
	n.trimOutbound()
	return hasLivePeer
}

// startRedials dials the peers that have refused a credential, once their connections have closed.
func (n *Network) startRedials() {
	for key, target := range n.discovery.redials {
		if current := n.peers[toPeerID(key)]; current != nil && current.state != sessionClosing {
			delete(n.discovery.redials, key)
		} else if n.canDial(&target.PeerEntry, true) {
			delete(n.discovery.redials, key)
			n.startDial(target)
		}
	}
}

// sampleMemberEntry is sampleEntry for a random member, by preference one without a peer.
func (n *Network) sampleMemberEntry(hasPeer map[uint64]bool, includesFull bool) *addressbook.Entry {
	members := rand.Perm(types.MaxMembers)
	for _, isFallback := range []bool{false, true} {
		for _, member := range members {
			// A reporter can invent entries for members that do not exist, so those are never preferred.
			if isFallback != (hasPeer[uint64(member)] || member >= len(n.Identity.Chain.GetView().HeadState.Members)) {
				continue
			}
			entry := n.sampleEntry(uint64(member), includesFull)
			if entry != nil {
				return entry
			}
		}
	}
	return nil
}

// trimOutbound disconnects the oldest outbound peers past the target.
func (n *Network) trimOutbound() {
	var outbound []*remote
	for _, current := range n.peers {
		if current.state == sessionAuthenticated && current.isOutbound && !current.isSample && n.hasRecentStatus(current) {
			outbound = append(outbound, current)
		}
	}
	slices.SortFunc(outbound, func(left, right *remote) int { return cmp.Compare(left.connectedAt, right.connectedAt) })
	surplusCount := len(outbound) - n.TargetPeers
	for _, oldest := range outbound {
		if surplusCount <= 0 || n.isRequiredForReach(oldest) {
			continue
		}
		surplusCount--
		if n.getElapsed() > oldest.connectedAt+dismissalDelay {
			n.closeWithGoodbye(oldest, wire.NewGoodbye(types.GoodbyeNotNeeded, "outbound peers are above the target"))
		}
	}
}

func (n *Network) startDial(target dialTarget) {
	if n.discovery.isStopped {
		return
	}
	n.discovery.dialing[target.PublicKey] = target
	go func() {
		err := n.dialPeer(&target.PeerEntry)
		defer n.lock()()
		n.backoffs.Add(backoffKey{target.PublicKey, string(target.PeerAddress)}, n.getElapsed()+n.config.GetDuration(timing.Slot))
		delete(n.discovery.dialing, target.PublicKey)
		n.DialSignal.Notify()
		if err != nil {
			n.logFailedDial(&target, err)
		}
	}()
}

// logFailedDial warns, once an epoch for each boot node, while the node has no live peer.
func (n *Network) logFailedDial(target *dialTarget, cause error) {
	attributes := []any{"peer", target.PublicKey, "address", string(target.PeerAddress), "error", cause}
	if !target.isBootNode || n.countPeers(n.hasRecentStatus) > 0 || n.getElapsed() < n.nextBootWarningAt[target.PublicKey] {
		n.Logger.Debug("a dial failed", attributes...)
		return
	}
	n.nextBootWarningAt[target.PublicKey] = n.getElapsed() + n.config.GetEpochDuration()
	n.Logger.Warn("cannot reach a boot node", attributes...)
}

func (n *Network) dialPeer(entry *types.PeerEntry) error {
	id := toPeerID(entry.PublicKey)
	address, err := ToMultiaddr(string(entry.PeerAddress))
	if err != nil {
		return err
	}
	defer n.host.Peerstore().ClearAddrs(id)
	n.host.Peerstore().AddAddr(id, address, peerstore.TempAddrTTL)
	ctx, cancel := context.WithTimeout(n.ctx, dialTimeout)
	defer cancel()
	// A forced direct dial bypasses libp2p's backoff.
	connection, err := n.host.Network().DialPeer(network.WithForceDirectDial(ctx, "NET-PEERS-2"), id)
	if err == nil {
		n.attachConnection(connection)
	}
	return err
}
