package p2p

import (
	"bytes"
	"io"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/timing"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// handleHello checks a peer's Hello, and refuses a peer of another network (NET-SESSION-2).
func (n *Network) handleHello(s *session, hello *wire.Hello) {
	if err := n.Identity.BuildHello().CheckSameNetwork(hello); err != nil {
		n.refuseSession(s, err)
		return
	}
	s.mutex.Lock()
	if s.credential == nil {
		defer close(s.hasHello)
	} else if s.info.member != hello.Credential.Credential.Member {
		s.mutex.Unlock()
		n.refuseSession(s, rule.NewError("CRED-1", rule.CodeWrongSubject, "the key already has a session for another member than %d",
			hello.Credential.Credential.Member))
		return
	}
	s.credential = &wire.CredentialChecker{Signed: hello.Credential, Role: wire.RoleNode, Subject: s.key}
	s.entry = hello.ToEntry(s.key)
	s.info.clientName = string(s.entry.Client)
	s.info.member, s.info.client, s.info.highestVersion = s.entry.Member, string(hello.Client), hello.HighestVersion
	entry, wasAuthenticated := s.entry, s.info.trust == trustAuthenticated
	s.mutex.Unlock()
	n.checkCredential(s)
	if wasAuthenticated && s.getInfo().trust == trustAuthenticated { // A further connection may come from another process.
		n.recordEntry(s, entry)
		n.host.startGossip(ToPeerID(s.key))
	}
}

func (n *Network) refuseSession(s *session, cause error) {
	n.Logger.Warn("refusing a peer", "peer", types.FormatHex(s.key[:]), "error", cause)
	n.dialer.delayDial(s.key, false)
	go n.sendGoodbye(s, wire.NewGoodbye(cause))
}

// checkCredential sets a peer's trust from its credential and the head state.
func (n *Network) checkCredential(s *session) {
	defer n.updateTransportAccount(s)
	s.mutex.Lock()
	isSyncing := n.Core.Sync.RefreshState().RunsPasses() // A probe changes the state before it takes s.mutex to keep its peer.
	if s.credential == nil || s.info.trust == trustClosing {
		s.mutex.Unlock()
		return
	}
	err := n.Identity.CheckCredential(s.credential)
	code, wasAuthenticated := rule.GetCode(err), s.info.trust == trustAuthenticated
	if err == nil && !wasAuthenticated && s.info.member != n.Identity.Member && n.scores.isMemberRefused(s.info.member, s.info.clientName, time.Now()) {
		s.mutex.Unlock()
		go n.sendGoodbye(s, &wire.Goodbye{Reason: wire.ReasonViolation, Message: []byte("four keys of this member are banned")})
		return
	}
	if code == rule.CodeUnknownMember && n.isDeparting(*s.credential) {
		isNew := n.markDeparting(s)
		s.mutex.Unlock()
		if isNew {
			n.resetGossipStreams(s)
			n.dismissExcessPeer(s.getInfo().member)
			s.requestStatus()
		}
		return
	}
	if s.info.trust == trustDeparting && err == nil { // A reorg has undone the removal, and gossipsub needs a new connection.
		s.mutex.Unlock()
		go n.sendGoodbye(s, &wire.Goodbye{Reason: wire.ReasonNotNeeded})
		return
	}
	isUnverified := isSyncing && (s.info.isOutbound || n.probes.isKept(s)) && !s.credential.IsDenied &&
		!s.info.trust.isServed() && (code == rule.CodeUnknownMember || code == rule.CodeBadCredentialSignature)
	if err == nil && !wasAuthenticated {
		s.info.trust = trustAuthenticated
		n.probes.releasePeer(s)
		n.Core.Parts.AddPeer(s.key, s.info.member)
		close(s.isAuthenticated)
	} else if isUnverified {
		s.info.trust = trustUnverified
	}
	isProbed := !isUnverified && n.mayBeNewerCredential(s.credential, code) && n.ensureProbe(s, isSyncing)
	entry := s.entry
	s.mutex.Unlock()
	switch {
	case err != nil && !isUnverified && !isProbed:
		n.refuseSession(s, err)
	case err == nil && !wasAuthenticated:
		n.admitPeer(s, entry)
	}
}

func (n *Network) updateTransportAccount(s *session) {
	if info := s.getInfo(); info.trust.isServed() {
		n.transportBudget.setAccount(s.key, info.member)
	} else if info.trust == trustUnverified {
		n.transportBudget.setAccount(s.key, unverifiedAccount)
	}
}

// admitPeer starts to serve a newly authenticated peer.
func (n *Network) admitPeer(s *session, entry wire.PeerEntry) {
	n.dismissExcessPeer(entry.Member)
	n.recordEntry(s, entry)
	n.host.startGossip(ToPeerID(s.key))
	s.requestStatus()
	n.peersChanged.Notify()
}

// recordEntry stores the entry of an authenticated Hello, and implements step 1 of NET-KEY-1.
func (n *Network) recordEntry(s *session, entry wire.PeerEntry) {
	replaced := n.Book.FindConfirmed(s.key)
	n.Book.AddFromHello(entry)
	if replaced != nil && !bytes.Equal(replaced.DirectAddress, entry.DirectAddress) {
		s.replacedEntry.Store(replaced)
		s.requestStatus()
	}
}

// handleReplacedEntry implements step 2 of NET-KEY-1.
func (n *Network) handleReplacedEntry(s *session, entry *wire.PeerEntry) error {
	if peerTrust := s.getInfo().trust; entry.PublicKey == n.Identity.PublicKey && (peerTrust == trustAuthenticated || peerTrust == trustUnverified) {
		n.OnDuplicateHint(string(entry.DirectAddress))
	}
	return nil
}

func (n *Network) dismissExcessPeer(newMember uint64) {
	n.admissionMutex.Lock()
	defer n.admissionMutex.Unlock()
	if dismissed := n.chooseDismissal(newMember); dismissed != nil {
		dismissed.mutex.Lock()
		dismissed.info.isDismissed = true
		dismissed.mutex.Unlock()
		for _, connection := range n.host.Network().ConnsToPeer(ToPeerID(dismissed.key)) { // They count toward that limit (NET-TRANSPORT-3).
			n.pending.Add(connection.RemoteMultiaddr().String(), getSource(connection), backgroundCloser{connection})
		}
		time.AfterFunc(dismissalDelay, func() { n.sendGoodbye(dismissed, &wire.Goodbye{Reason: wire.ReasonTooManyPeers}) })
	}
}

// backgroundCloser keeps a connection whose Close first writes to its peer from blocking the accept loop.
type backgroundCloser struct{ connection io.Closer }

func (c backgroundCloser) Close() error {
	go c.connection.Close()
	return nil
}

func (n *Network) getInboundLimit() int {
	memberCount := 0
	for _, member := range n.Core.Chain.GetView().HeadState.Core.Members {
		if member.IsActive && n.IsMaxPeersDefault {
			memberCount++
		}
	}
	return max(n.MaxPeers, memberCount)
}

// chooseDismissal returns, past --max-peers, the newest inbound peer of the member that has the most (NET-PEERS-3).
func (n *Network) chooseDismissal(newMember uint64) *session {
	inbound, inboundCount, largestMember := map[uint64][]*session{}, 0, newMember
	for _, s := range n.listSessions() {
		if info := s.getInfo(); info.trust.isServed() && !info.isOutbound && !info.isDismissed {
			inbound[info.member] = append(inbound[info.member], s)
			inboundCount++
		}
	}
	if inboundCount <= n.getInboundLimit() {
		return nil
	}
	for member, sessions := range inbound {
		if len(sessions) > len(inbound[largestMember]) {
			largestMember = member
		}
	}
	return slices.MaxFunc(inbound[largestMember], func(a, b *session) int { return a.startedAt.Compare(b.startedAt) })
}

// checkSessions checks every peer's credential again, and drops the peers that a fault blocks.
func (n *Network) checkSessions() time.Duration {
	n.recordActiveMembers()
	for _, s := range n.listSessions() {
		if n.Faults.IsBlocked(s.key) {
			n.disconnectSession(s)
		} else {
			n.checkCredential(s)
		}
	}
	return 0
}

// handleRefusal follows a Goodbye for a bad credential. The node may have missed a rotation of its member's key, so it tries the next one.
func (n *Network) handleRefusal(s *session) {
	if n.Core.Sync.RefreshState().RunsPasses() {
		n.Identity.RotateCredential(s.startedAt)
	}
	refused := s.presented.Swap(nil)
	if refused == nil {
		return
	}
	hasUntried := n.Identity.RecordRefusal(s.key, *refused)
	// A stranger's address is never dialled: the book has that of an authenticated peer.
	entry := wire.PeerEntry{PublicKey: s.key}
	s.mutex.Lock()
	if s.info.isOutbound && s.credential != nil {
		entry = s.entry
	}
	s.mutex.Unlock()
	if hasUntried {
		time.AfterFunc(timing.CredentialRedial.Get(n.Core.Config), func() {
			if n.dialer.canDial(s.key, true) {
				n.dialer.startDial(n.gossip.ctx, dialRequest{entry: entry})
			}
		})
	}
}
