package p2p

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peerstore"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const (
	dialTimeout = 5 * time.Second
	// dismissalSlots is how long a node that has dismissed this one is left alone (NET-PEERS-3).
	dismissalSlots = 32
	// maxDialDelays bounds the entries that strangers with ever new keys can cause.
	maxDialDelays = 8192
)

type dialRequest struct {
	entry wire.PeerEntry
	// isExtra keeps the peer beyond --target-peers, as a sample of its member (NET-PEERS-6).
	isExtra bool
}

type dialDelay struct{ retryAt, dismissedUntil time.Time }

// dialer makes the dials of the peer port. It is safe for concurrent use.
type dialer struct {
	*Network
	dialMutex sync.Mutex
	dialing   map[types.EdKey]dialRequest
	delays    map[types.EdKey]dialDelay
	// nextWarningAt limits the warnings about boot nodes.
	nextWarningAt time.Time
}

func (n *Network) findBootNode(key types.EdKey) *wire.PeerEntry {
	if index := slices.IndexFunc(n.BootNodes, func(entry wire.PeerEntry) bool { return entry.PublicKey == key }); index >= 0 {
		return &n.BootNodes[index]
	}
	return nil
}

// delayDial keeps the node from dialling key for a slot, or for longer if that node has dismissed it.
func (d *dialer) delayDial(key types.EdKey, isDismissed bool) {
	now := time.Now()
	d.dialMutex.Lock()
	defer d.dialMutex.Unlock()
	maps.DeleteFunc(d.delays, func(_ types.EdKey, delay dialDelay) bool {
		return now.After(delay.retryAt) && now.After(delay.dismissedUntil)
	})
	delay := d.delays[key]
	delay.retryAt = now.Add(d.Core.Config.Slots(1))
	if isDismissed {
		delay.dismissedUntil = now.Add(d.Core.Config.Slots(dismissalSlots))
	}
	if _, isPresent := d.delays[key]; isPresent || len(d.delays) < maxDialDelays {
		d.delays[key] = delay
	}
}

// canDial reports whether key is neither connected, nor being dialled, nor delayed. isUrgent overrides a dismissal.
func (d *dialer) canDial(key types.EdKey, isUrgent bool) bool {
	now, isConnected := time.Now(), d.findSession(key) != nil
	d.dialMutex.Lock()
	defer d.dialMutex.Unlock()
	_, isDialing := d.dialing[key]
	return !isConnected && !isDialing && now.After(d.delays[key].retryAt) && (isUrgent || now.After(d.delays[key].dismissedUntil))
}

func (d *dialer) getUsage() bounded.Usage {
	d.dialMutex.Lock()
	defer d.dialMutex.Unlock()
	return bounded.NewUsage("dial_delays", len(d.delays), maxDialDelays, 128)
}

func (d *dialer) listDials() map[types.EdKey]dialRequest {
	d.dialMutex.Lock()
	defer d.dialMutex.Unlock()
	return maps.Clone(d.dialing)
}

func (d *dialer) startDial(ctx context.Context, request dialRequest) {
	key := request.entry.PublicKey
	d.dialMutex.Lock()
	d.dialing[key] = request
	d.dialMutex.Unlock()
	go func() {
		s, err := d.connectPeer(ctx, &request.entry)
		if err == nil {
			s.isExtra.Store(request.isExtra)
		} else {
			d.Book.RecordFailedDial(&request.entry)
		}
		// The delay also follows a success, which paces a peer that closes the connection at once.
		d.delayDial(key, false)
		d.dialMutex.Lock()
		delete(d.dialing, key)
		d.dialMutex.Unlock()
		if err != nil {
			d.reportFailure(&request.entry, err)
			d.peersChanged.Notify()
		} else if peerTrust := s.getInfo().trust; peerTrust != trustProbed && peerTrust != trustProbeFailed {
			d.requestPeers(ctx, s)
		}
	}()
}

func (d *dialer) connectPeer(ctx context.Context, entry *wire.PeerEntry) (*session, error) {
	id := ToPeerID(entry.PublicKey)
	var addresses []string
	for _, known := range []*wire.PeerEntry{entry, d.Book.FindConfirmed(entry.PublicKey)} {
		if known != nil && d.Identity.CheckDialTarget(string(known.PeerAddress)) == nil {
			addresses = append(addresses, string(known.PeerAddress))
		}
	}
	if bootNode := d.findBootNode(entry.PublicKey); bootNode != nil {
		addresses = append(addresses, string(bootNode.PeerAddress))
	}
	defer d.host.Peerstore().ClearAddrs(id)
	for _, text := range addresses {
		if address, err := ToMultiaddr(text); err == nil { // Without any address, the dial reports that.
			d.host.Peerstore().AddAddr(id, address, peerstore.TempAddrTTL)
		}
	}
	ctx, cancel := context.WithTimeout(network.WithForceDirectDial(ctx, "NET-PEERS-2 replaces the dial backoff"), dialTimeout)
	defer cancel()
	connection, err := d.host.Network().DialPeer(ctx, id)
	if err != nil {
		return nil, err
	}
	s := d.getSession(connection)
	return s, d.checkMember(s, entry)
}

// checkMember waits for the peer's Hello, and disconnects it unless it has the entry's member
// (NET-PEERS-1). The entry of a boot node or of a recovered link names no member.
func (d *dialer) checkMember(s *session, entry *wire.PeerEntry) error {
	if len(entry.PeerAddress) == 0 || d.findBootNode(entry.PublicKey) != nil {
		return nil
	}
	select {
	case <-s.hasHello:
	case <-s.ctx.Done():
		return s.ctx.Err()
	}
	if member := s.getInfo().member; member != entry.Member {
		d.sendGoodbye(s, &wire.Goodbye{Reason: wire.ReasonNotNeeded})
		return fmt.Errorf("NET-PEERS-1: the node has member=%d, expected %d", member, entry.Member)
	}
	return nil
}

// reportFailure warns if a node without peers cannot reach a boot node, which may be down or have another key.
func (d *dialer) reportFailure(entry *wire.PeerEntry, cause error) {
	const warningInterval = 30 * time.Second
	isIsolated := d.findBootNode(entry.PublicKey) != nil && len(d.ListPeers()) == 0
	d.dialMutex.Lock()
	defer d.dialMutex.Unlock()
	if isIsolated && time.Now().After(d.nextWarningAt) {
		d.nextWarningAt = time.Now().Add(warningInterval)
		d.Logger.Warn("cannot reach a boot node", "address", string(entry.PeerAddress), "public_key", types.FormatHex(entry.PublicKey[:]), "error", cause)
	} else {
		d.Logger.Debug("cannot dial a peer", "address", string(entry.PeerAddress), "error", cause)
	}
}
