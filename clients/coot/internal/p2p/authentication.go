package p2p

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/verify"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// syncState is the node's state, which is read before the network's lock is taken.
type syncState struct {
	isSyncing, isReady  bool
	periodStart, readAt time.Duration
}

func (n *Network) getSyncState() syncState {
	readAt := n.getElapsed()
	isReady, periodStart := n.Node.GetReadyPeriod()
	return syncState{n.Node.IsSyncing(), isReady, periodStart, readAt}
}

// handleHello checks the peer's network and credential, and admits or refuses it (NET-SESSION-2).
func (n *Network) handleHello(current *remote, payload []byte) error {
	hello, err := wire.Decode[types.Hello](payload)
	if err != nil {
		return err
	}
	goodbye, own := n.Identity.CheckNetwork(hello), n.getSyncState()
	defer n.lock()()
	current.helloStreams++
	if goodbye != nil {
		n.Logger.Warn("a peer is on another network", "peer", current.key, "difference", string(goodbye.Message))
		n.closeWithGoodbye(current, goodbye)
		return nil
	}
	current.hello, current.holder = hello, verify.CredentialHolder{Signed: hello.Credential, Role: types.RoleNode, Subject: current.key}
	current.client = wire.GetClientName(hello)
	wasAuthenticated := current.state == sessionAuthenticated
	n.checkCredential(current, own)
	if wasAuthenticated && current.state == sessionAuthenticated {
		n.confirmAddress(current) // Two processes with one key are two connections of one peer.
		go n.router.startGossip(current.id)
	}
	return nil
}

// confirmAddress enters a peer's latest Hello in the book, and tells the peer of another address that its key has had (NET-KEY-1).
func (n *Network) confirmAddress(current *remote) {
	if replaced := n.Book.AddHello(current.hello); replaced != nil {
		current.replacedEntry = replaced
		for _, signal := range current.sessions {
			signal.Notify()
		}
	}
}

// checkCredential sets the state of a peer whose Hello is for this network.
func (n *Network) checkCredential(current *remote, own syncState) {
	if current.state == sessionClosing {
		return
	}
	err := n.Identity.CheckCredential(&current.holder)
	switch code := types.GetCode(err); {
	case err == nil && current.state != sessionAuthenticated:
		n.admitPeer(current)
	case code == types.CodeUnknownMember && n.isDeparting(current, own):
		current.member = current.holder.Signed.Credential.Member
		n.setSessionState(current, sessionDeparting)
		n.cancelAuthenticationTimeouts(current)
	case own.isSyncing && current.isOutbound && !n.Identity.IsDenied(current.hello.Credential.Credential.Member) &&
		(code == types.CodeUnknownMember || code == types.CodeBadCredentialSignature):
		current.member = wire.GetUnverifiedMember(current.key)
		if current.state == sessionPending {
			go n.requestPeers(current.key, current.member)
		}

		n.setSessionState(current, sessionUnverified)
	case err != nil && !n.probeOrKeepPeer(current, own, err):
		n.refuseCredential(current, err)
	}
}

func (n *Network) refuseCredential(current *remote, cause error) {
	n.Logger.Warn("a peer's credential failed", "peer", current.key, "error", cause)
	n.closeWithGoodbye(current, wire.NewCredentialGoodbye(cause))
}

func (n *Network) cancelAuthenticationTimeouts(current *remote) {
	for connection := range current.sessions {
		n.unauthenticated.Remove(connection.RemoteMultiaddr().String())
	}
}

// updateDepartures starts the grace period of each member whose removal the node has finalized while ready (CRED-6).
// The end of readiness ends all of them.
func (n *Network) updateDepartures(own syncState) {
	if !own.isReady || own.periodStart != n.servedPeriodStart {
		clear(n.servedUntil[:])
		n.servedPeriodStart = own.periodStart
	}
	if !own.isReady {
		return
	}
	for member, registered := range n.Identity.Chain.GetView().FinalizedState.Members {
		if registered.IsActive {
			n.servedUntil[member] = clock.Never
		} else if n.servedUntil[member] == clock.Never {
			n.servedUntil[member] = n.getElapsed() + n.config.GetDuration(timing.Departure)
		}
	}
}

// isDeparting reports whether a credential fails only because of its member's recent removal (CRED-6).
func (n *Network) isDeparting(current *remote, own syncState) bool {
	n.updateDepartures(own)
	holder := current.holder
	member := holder.Signed.Credential.Member
	holder.AllowsInactive = true
	return member < types.MaxMembers && n.getElapsed() < n.servedUntil[member] &&
		!n.refusesMember(member, current.client) && n.Identity.CheckCredential(&holder) == nil
}

func (n *Network) admitPeer(current *remote) {
	member := current.hello.Credential.Credential.Member
	if n.refusesMember(member, current.client) {
		n.closeWithGoodbye(current, wire.NewGoodbye(types.GoodbyeProtocolViolation,
			fmt.Sprintf("NET-SCORE-1: %d keys of member=%d are banned", maxBannedKeys, member)))
		return
	}
	if current.expectedMember != nil && *current.expectedMember != member {
		n.Book.AddHello(current.hello)
		n.closeWithGoodbye(current, wire.NewGoodbye(types.GoodbyeNotNeeded, fmt.Sprintf("NET-PEERS-1: member=%d, expected %d", member, *current.expectedMember)))
		return
	}
	current.member = member
	n.setSessionState(current, sessionAuthenticated)
	n.Logger.Debug("peer authenticated", "peer", current.key, "client", string(current.hello.Client), "is_outbound", current.isOutbound)
	go n.router.startGossip(current.id)
	n.confirmAddress(current)
	n.cancelAuthenticationTimeouts(current)
	current.redialTarget = cmp.Or(current.redialTarget, &dialTarget{PeerEntry: current.hello.GetPeerEntry()})
	if current.isOutbound {
		go n.requestPeers(current.key, member)
	} else {
		n.dismissExcessPeer(member)
	}
}

// getInboundLimit follows the member count by default, because readiness after an outage needs peers of most members (NET-PEERS-3).
func (n *Network) getInboundLimit() int {
	memberCount := 0
	for _, member := range n.Identity.Chain.GetView().HeadState.Members {
		if member.IsActive && !n.IsMaxPeersFixed {
			memberCount++
		}
	}
	return max(n.MaxPeers, memberCount)
}

// dismissExcessPeer applies --max-peers to the member that has the most inbound peers, so that no member can fill the node (NET-PEERS-3).
func (n *Network) dismissExcessPeer(newcomerMember uint64) {
	byMember, inboundCount := map[uint64][]*remote{}, 0
	for _, current := range n.peers {
		if current.state == sessionAuthenticated && !current.isOutbound && !current.isDismissed {
			byMember[current.member] = append(byMember[current.member], current)
			inboundCount++
		}
	}
	limit := n.getInboundLimit()
	if inboundCount <= limit {
		return
	}
	largest := byMember[newcomerMember]
	for _, peers := range byMember {
		if len(peers) > len(largest) {
			largest = peers
		}
	}
	newest := slices.MaxFunc(largest, func(left, right *remote) int { return cmp.Compare(left.connectedAt, right.connectedAt) })
	newest.isDismissed = true
	// Dismissed peers share the limit of the unauthenticated connections (NET-TRANSPORT-3).
	for connection := range newest.sessions {
		n.unauthenticated.AddFromSource(connection.RemoteMultiaddr().String(), asyncCloser{connection}, newest.source)
	}
	time.AfterFunc(dismissalDelay, func() {
		defer n.lock()()
		n.closeWithGoodbye(newest, wire.NewGoodbye(types.GoodbyeTooManyPeers, fmt.Sprintf("max_peers=%d", limit)))
	})
}

// asyncCloser can be closed under the network's lock.
type asyncCloser struct{ io.Closer }

func (c asyncCloser) Close() error {
	go c.Closer.Close()
	return nil
}

// isAuthenticated reports whether a peer may take part in gossip (NET-SESSION-3).
func (n *Network) isAuthenticated(id peer.ID) bool {
	current, _ := n.findAuthenticated(id)
	return current != nil
}

// hasAuthenticated stays true while the peer is departing, or is being sent a goodbye. It includes the few peers of NET-SESSION-5, which send large responses.
func (n *Network) hasAuthenticated(id peer.ID) bool {
	defer n.lock()()
	current := n.peers[id]
	return current != nil && (current.member < types.MaxMembers || current.state == sessionProbed || current.isKeptByProbe())
}

// findAuthenticated returns nil unless the peer is authenticated.
func (n *Network) findAuthenticated(id peer.ID) (current *remote, member uint64) {
	defer n.lock()()
	current = n.peers[id]
	if current == nil || current.state != sessionAuthenticated {
		return nil, 0
	}
	return current, current.member
}

// CheckPeers checks the credentials again, and disconnects unverified peers unless the node is syncing, blocked keys and long silent peers.
func (n *Network) CheckPeers() {
	own := n.getSyncState()
	defer n.lock()()
	n.updateDepartures(own)
	if own.isReady {
		clear(n.refusingMembers)
	}
	for _, current := range n.peers {
		isSilent := current.state != sessionDeparting && n.getElapsed() > max(current.connectedAt, current.statusAt)+n.config.GetDuration(timing.SessionSilence)
		if n.Identity.IsBlocked(current.key) || isSilent {
			n.disconnectPeer(current)
		} else if current.hello != nil {
			n.checkCredential(current, own)
		}
	}
}
