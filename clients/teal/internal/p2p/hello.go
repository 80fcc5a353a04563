package p2p

import (
	"fmt"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

func (h *Host) handleHello(current *peer, hello *wire.Hello) {
	if current.state == peerClosing {
		return
	}
	if goodbye := wire.CheckNetwork(h.Network, hello); goodbye != nil {
		h.Logger.Warn("peer is on another network (NET-SESSION-2)", "peer", formatKey(current.key), "difference", string(goodbye.Message))
		h.closeWithGoodbye(current, goodbye)
		return
	}
	isFirst := current.state == peerPending
	current.hello, current.status.Member = hello, hello.GetMember()
	current.status.Client = wire.GetClientName(hello.Client)
	h.checkCredential(current)
	if !current.isKept() || !isFirst {
		return
	}
	switch member := current.getMember(); {
	case member != h.Handler.GetHello().GetMember() && wire.IsPenaltyExtended(h.listBannedClients(member), maxBansPerMember, current.status.Client):
		h.closeWithGoodbye(current, wire.NewGoodbye(wire.ReasonProtocolViolation, "four keys of this member are banned (NET-SCORE-1)"))
	case current.isOutbound && len(current.dialedMembers) > 0 && !slices.Contains(current.dialedMembers, member) && h.findBootAddress(current.key) == "":
		h.closeWithGoodbye(current, wire.NewGoodbye(wire.ReasonNotNeeded, "this node was listed under another member (NET-PEERS-1)"))
	case current.isOutbound && current.state == peerDeparting:
	case current.isOutbound:
		go h.requestPeers(current.key, member)
	default:
		h.limitInbound(member)
	}
}

// limitInbound dismisses a peer of the member that has the most, if a newcomer exceeds the limit (NET-PEERS-3).
func (h *Host) limitInbound(newcomerMember uint64) {
	byMember, total := map[uint64][]*peer{}, 0
	for _, other := range h.peers {
		if other.isKept() && !other.isOutbound && !other.isDismissed {
			byMember[other.getMember()] = append(byMember[other.getMember()], other)
			total++
		}
	}
	maxPeers := h.GetMaxPeers()
	if total <= maxPeers {
		return
	}
	largest := byMember[newcomerMember]
	for _, peers := range byMember {
		if len(peers) > len(largest) {
			largest = peers
		}
	}
	dismissed := slices.MaxFunc(largest, compareAge)
	dismissed.isDismissed = true
	time.AfterFunc(dismissalDelay, func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.closeWithGoodbye(dismissed, wire.NewGoodbye(wire.ReasonTooManyPeers, fmt.Sprintf("inbound peers exceed max-peers=%d", maxPeers)))
	})
}

// checkCredential validates the credential against the head state for a peer with a Hello (NET-SESSION-2, NET-SESSION-4 and NET-SESSION-5).
func (h *Host) checkCredential(current *peer) {
	err := h.Handler.CheckCredential(&current.hello.Credential, wire.RoleNode, current.key)
	switch code := types.GetCode(err); {
	case err == nil:
		if current.state != peerAuthenticated {
			h.setPeerState(current, peerAuthenticated)
			current.wakeWriters()
		}
		h.buffers.assignMember(current.id, current.getMember())
		go h.startGossipWith(current.id)
		if replaced := h.Book.AddFromHello(current.hello.ToPeerEntry(current.key)); replaced != nil {
			for _, writer := range current.writers { // Two nodes with one key are one peer here, and only one of them acts on it.
				writer.replacedEntry = replaced
				signalChannel(writer.wake)
			}
		}
		h.Handler.HandleNewEntries()
	case code == types.CodeUnknownMember && h.Handler.IsDeparting(&current.hello.Credential, current.key):
		h.setPeerState(current, peerDeparting)
		current.wakeWriters()
	case (code == types.CodeUnknownMember || code == types.CodeBadCredentialSignature) &&
		(current.isOutbound || current.hasPassedProbe) && h.Handler.IsSyncing() &&
		!slices.Contains(h.DeniedMembers, current.getMember()):
		h.setPeerState(current, peerUnverified)
	case current.state == peerProbed: // A second connection's Hello.
	case h.mayProbe(current, code):
		h.startProbe(current, err)
	default:
		h.refuseCredential(current, err)
	}
}

func (h *Host) refuseCredential(current *peer, rejection error) {
	h.Logger.Warn("peer's credential is refused", "peer", formatKey(current.key), "error", rejection)
	h.closeWithGoodbye(current, wire.NewGoodbye(wire.ReasonBadCredential, string(types.GetCode(rejection))))
}

// CheckPeers closes the connections of blocked keys and checks the credentials that have expired,
// those of unverified peers, and all of them if hasRegistryChanged.
func (h *Host) CheckPeers(hasRegistryChanged bool, nowMs int64) {
	h.gossip.admission.expireReservations()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, current := range h.peers {
		if h.Handler.IsBlocked(current.key) {
			h.disconnectPeer(current)
		} else if current.isKept() && (hasRegistryChanged || current.state != peerAuthenticated || current.hello.Credential.Credential.IsExpired(nowMs)) {
			h.checkCredential(current)
		}
	}
}
