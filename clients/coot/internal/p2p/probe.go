package p2p

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	manet "github.com/multiformats/go-multiaddr/net"

	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// The limits of NET-SESSION-5.
const (
	maxProbes          = 2
	maxProbedKeys      = 256
	maxKeptProbedPeers = 8
	probeStatusTimeout = time.Second
	probeTimeout       = 10 * time.Second
)

func getSource(connection network.ConnMultiaddrs) netip.Prefix {
	_, address, _ := manet.DialArgs(connection.RemoteMultiaddr())
	return limits.ParseSource(address)
}

// mayPassInLaterState reports whether a credential that fails with code may be of a new member or a rotated key.
func (n *Network) mayPassInLaterState(credential *types.Credential, code types.Code) bool {
	head := n.Identity.Chain.GetView().HeadState
	if n.Identity.IsDenied(credential.Member) || slices.Contains(head.Revocations, types.Revocation{Member: credential.Member, Serial: credential.Serial}) {
		return false
	}
	return code == types.CodeBadCredentialSignature || code == types.CodeUnknownMember && credential.Member >= uint64(len(head.Members))
}

// probeOrKeepPeer applies NET-SESSION-5 to a peer whose credential fails with cause. It returns false if the peer must be refused.
func (n *Network) probeOrKeepPeer(current *remote, own syncState, cause error) bool {
	switch {
	case !n.mayPassInLaterState(&current.hello.Credential.Credential, types.GetCode(cause)):
		return false
	case current.state == sessionProbed:
		return true
	case current.isKeptByProbe():
		// own may have been read before the probe returned the node to syncing.
		return own.isSyncing || own.readAt < *current.probePassedAt
	}
	isStalled := own.isReady && n.config.IsOlderThan(n.Identity.Chain.GetView().Head.Header.JustifiedPosition.GetSlot(), wire.StallSlots, n.Identity.Clock.Now())
	if !own.isSyncing && !isStalled || !n.hasProbeCapacity(current) {
		return false
	}
	n.probedSources[current.source] = true
	n.nextProbeAt.Add(current.key, n.getElapsed()+n.config.GetDuration(timing.ProbeInterval))
	current.member, current.probePassedAt = wire.GetUnverifiedMember(current.key), nil
	n.setSessionState(current, sessionProbed)
	n.cancelAuthenticationTimeouts(current)
	go func() { n.finishProbe(current, n.runProbe(current), cause) }()
	return true
}

func (r *remote) isKeptByProbe() bool { return r.state == sessionUnverified && r.probePassedAt != nil }

func (n *Network) hasProbeCapacity(candidate *remote) bool {
	keptCount := 0
	for _, current := range n.peers {
		if current.isKeptByProbe() {
			keptCount++
		}
	}
	retryAt, _ := n.nextProbeAt.Peek(candidate.key)
	probeCount := len(n.probedSources)
	return n.getElapsed() >= retryAt && !n.probedSources[candidate.source] && probeCount < maxProbes && keptCount+probeCount < maxKeptProbedPeers
}

func (n *Network) runProbe(current *remote) (hasLaterRecord bool) {
	ctx, cancel := context.WithTimeout(n.ctx, probeTimeout)
	defer cancel()
	select {
	case <-current.statusSignal:
	case <-current.closing:
		return false
	case <-time.After(probeStatusTimeout):
		return false
	}
	unlock := n.lock()
	status := current.getStatus()
	unlock()
	return n.Node.ProbePeer(ctx, status)
}

func (n *Network) finishProbe(current *remote, hasLaterRecord bool, cause error) {
	unlock := n.lock()
	delete(n.probedSources, current.source)
	if current.state == sessionProbed && hasLaterRecord {
		current.probePassedAt = new(n.getElapsed())
		n.setSessionState(current, sessionUnverified)
		go n.requestPeers(current.key, current.member)
	} else if current.state == sessionProbed {
		n.refuseCredential(current, cause)
	}
	status := current.status
	unlock()
	if hasLaterRecord {
		n.Node.HandleStatus(status)
	}
}
