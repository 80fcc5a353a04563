package p2p

import (
	"context"
	"net/netip"
	"time"

	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"puddlewick.example/puddlewick/clients/teal/internal/connlimit"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// The bounds of NET-SESSION-5.
const (
	maxProbes          = 2
	maxProbedKeys      = 256
	maxPeersFromProbes = 8
	probeIntervalSlots = 8
	probeStatusTimeout = time.Second
	probeTimeout       = 10 * time.Second
	// maxProbeBytes is read beyond maxUnauthenticatedBytes, for a record and its handoffs.
	maxProbeBytes = wire.ProofFrameLimit
)

func getSource(remote multiaddr.Multiaddr) netip.Prefix {
	_, address, _ := manet.DialArgs(remote) // It does not fail for a TCP connection.
	return connlimit.ParseSource(address)
}

// mayProbe reports whether a new peer, whose credential has failed with code, can be probed now.
func (h *Host) mayProbe(current *peer, code types.Code) bool {
	if current.state != peerPending || !h.Handler.ShouldProbe(&current.hello.Credential, code) {
		return false
	}
	isProbed := func(other *peer) bool { return other.state == peerProbed }
	probedAt, _ := h.probeTimes.Peek(current.key)
	return time.Since(probedAt) >= probeIntervalSlots*h.slotDuration && h.probeCount < maxProbes &&
		h.countPeers(func(other *peer) bool { return isProbed(other) && other.source == current.source }) == 0 &&
		h.countPeers(func(other *peer) bool {
			return isProbed(other) || other.hasPassedProbe && other.state == peerUnverified
		}) < maxPeersFromProbes
}

func (h *Host) startProbe(current *peer, rejection error) {
	h.setPeerState(current, peerProbed)
	h.probeTimes.Add(current.key, time.Now())
	h.probeCount++
	close(current.probeStarted)
	go func() {
		hasLaterRecord := h.runProbe(current)
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.probeCount--
		switch {
		case current.state != peerProbed:
		case !hasLaterRecord:
			h.refuseCredential(current, rejection)
		default:
			current.hasPassedProbe = true
			h.checkCredential(current)
			for connection := range current.writers {
				h.unauthenticated.Remove(connection.RemoteMultiaddr().String())
			}
			h.Handler.HandleStatus()
		}
	}()
}

// runProbe reports whether the peer has proved a later finality than the node's.
func (h *Host) runProbe(current *peer) bool {
	ctx, cancel := context.WithTimeout(h.ctx, probeTimeout)
	defer cancel()
	select {
	case status := <-current.probeStatuses:
		return h.Handler.ProbePeer(ctx, &wire.PeerStatus{Status: *status, Key: current.key})
	case <-time.After(probeStatusTimeout):
		return false
	case <-current.decided:
		return false
	}
}
