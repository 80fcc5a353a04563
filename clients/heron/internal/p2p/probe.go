package p2p

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/socket"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// Limits of NET-SESSION-5.
const (
	maxProbes            = 2
	maxProbedKeys        = 256
	maxPeersKeptByProbes = 8
	probeIntervalSlots   = 8
	probeStatusTimeout   = time.Second
	probeTimeout         = 10 * time.Second
)

// probeTable bounds the work for peers whose credentials do not verify. It is safe for concurrent
// use, and takes no other lock under its own.
type probeTable struct {
	statusTimeout time.Duration
	mutex         sync.Mutex
	// sources lists those of the running probes.
	sources []socket.Source
	// retryTimes holds the monotonic time from which each key may be probed again.
	retryTimes *bounded.Map[types.EdKey, time.Duration]
	// kept lists the unverified peers whose probes succeeded.
	kept []*session
}

func newProbeTable() *probeTable {
	return &probeTable{statusTimeout: probeStatusTimeout, retryTimes: bounded.NewMap[types.EdKey, time.Duration](maxProbedKeys)}
}

// startProbe reports whether the limits allow a probe, and then counts it until endProbe.
func (t *probeTable) startProbe(key types.EdKey, source socket.Source, now, interval time.Duration) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	retryAt, _ := t.retryTimes.Get(key)
	if now < retryAt || len(t.sources) == maxProbes || slices.Contains(t.sources, source) || len(t.kept) == maxPeersKeptByProbes {
		return false
	}
	t.sources = append(t.sources, source)
	t.retryTimes.Put(key, now+interval)
	return true
}

func (t *probeTable) endProbe(source socket.Source) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sources = slices.DeleteFunc(t.sources, func(other socket.Source) bool { return other == source })
}

// keepPeer reports false if there is no room.
func (t *probeTable) keepPeer(s *session) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.kept) == maxPeersKeptByProbes {
		return false
	}
	t.kept = append(t.kept, s)
	return true
}

func (t *probeTable) isKept(s *session) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Contains(t.kept, s)
}

// releasePeer follows a peer's authentication or disconnection.
func (t *probeTable) releasePeer(s *session) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.kept = slices.DeleteFunc(t.kept, func(other *session) bool { return other == s })
}

// mayBeNewerCredential reports whether an admission or a key rotation after the head state would explain the failure with code.
func (n *Network) mayBeNewerCredential(checker *wire.CredentialChecker, code rule.Code) bool {
	head, credential := &n.Core.Chain.GetView().HeadState.Core, &checker.Signed.Credential
	if checker.IsDenied || credential.CheckRevocation(n.Core.Chain.Rules.GenesisRoot, head.Revocations) != nil {
		return false
	}
	return code == rule.CodeBadCredentialSignature || code == rule.CodeUnknownMember && credential.Member >= uint64(len(head.Members))
}

// ensureProbe reports whether the peer is being probed, after starting a probe of a new one if it may. The caller holds s.mutex.
func (n *Network) ensureProbe(s *session, isSyncing bool) bool {
	if s.info.trust != 0 || !isSyncing && !n.Core.Sync.IsStalled() {
		return s.info.trust == trustProbed
	}
	isStarted := n.probes.startProbe(s.key, s.info.source, n.Core.Chain.Clock.Monotonic(), n.Core.Config.Slots(probeIntervalSlots))
	if isStarted {
		s.info.trust, s.probedStatuses = trustProbed, make(chan *wire.Status, 1)
		go n.runProbe(s, s.info.source)
	}
	return isStarted
}

// runProbe keeps the peer as an unverified one if it proves later finality, and otherwise refuses it.
func (n *Network) runProbe(s *session, source socket.Source) {
	status, err := n.fetchProbedRecord(s)
	n.probes.endProbe(source)
	n.Logger.Debug("probed a peer", "rule", "NET-SESSION-5", "peer", types.FormatHex(s.key[:]), "error", err)
	s.mutex.Lock()
	if s.info.trust == trustProbed {
		s.info.trust = trustProbeFailed
		isKept := err == nil && n.probes.keepPeer(s)
		if isKept {
			s.info.trust = trustUnverified
			n.recordStatus(s, status)
		}
	}
	s.mutex.Unlock()
	n.checkCredential(s)
	s.mutex.Lock()
	isRetained, hasSynced := s.info.trust == trustUnverified || s.info.trust.isServed(), s.hasSyncedFrame
	if isRetained && s.isUnbacked {
		n.Core.Sync.RecordBacking(s.key, false)
	}
	s.mutex.Unlock()
	if !isRetained {
		return
	}
	for _, connection := range n.host.Network().ConnsToPeer(ToPeerID(s.key)) {
		n.pending.Remove(connection.RemoteMultiaddr().String())
	}
	if hasSynced {
		n.handleSynced(s)
	}
}

func (n *Network) fetchProbedRecord(s *session) (*wire.Status, error) {
	ctx, cancel := context.WithTimeout(s.ctx, probeTimeout)
	defer cancel()
	select {
	case status := <-s.probedStatuses:
		return status, n.Core.Fetcher.ProbeRecord(ctx, s.key, status)
	case <-time.After(n.probes.statusTimeout):
		return nil, errors.New("the peer sent no status")
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
