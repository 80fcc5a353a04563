package node

import (
	"bytes"
	"context"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// The times of NET-KEY-1.
const (
	duplicateLifetimeSlots = 16
	duplicateProbeSlots    = 8
)

// duplicateDetector finds another running node with this node's key (NET-KEY-1). Only a handshake proves one, so a
// peer cannot cause a false report.
type duplicateDetector struct {
	node *Node

	mutex                        sync.Mutex // Guards the fields below.
	address                      []byte
	provedAt, dialedAt, warnedAt time.Time
}

// HandleReplacedEntry implements p2p.Handler.
func (d *duplicateDetector) HandleReplacedEntry(entry *wire.PeerEntry) {
	if n := d.node; entry.PublicKey == n.Key && !bytes.Equal(entry.DirectAddress, n.GetHello().DirectAddress) {
		d.startProbe(entry.DirectAddress, 1)
	}
}

// repeatProbe keeps the report of a duplicate current.
func (d *duplicateDetector) repeatProbe() {
	if address := d.node.GetDuplicateAddress(); address != "" {
		d.startProbe([]byte(address), duplicateProbeSlots)
	}
}

// startProbe dials address, unless a probe has started within intervalSlots. The direct port reports a duplicate.
func (d *duplicateDetector) startProbe(address []byte, intervalSlots int64) {
	n := d.node
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if time.Since(d.dialedAt) < n.Network.GetDuration(intervalSlots) {
		return
	}
	d.dialedAt = time.Now()
	go func() {
		connection, err := n.Direct.Dial(context.Background(), wire.RouteNode{PublicKey: n.Key, DirectAddress: address})
		if err == nil {
			connection.CloseWithError(wire.NewGoodbye(wire.ReasonNotNeeded, "this node has dialled itself"))
		}
		n.Logger.Debug("a probe for this node's key ended", "address", string(address), "error", err)
	}()
}

// HandleDuplicate implements direct.Handler.
func (d *duplicateDetector) HandleDuplicate(address []byte) {
	n := d.node
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.address, d.provedAt = address, time.Now()
	if time.Since(d.warnedAt) >= n.Network.GetDuration(int64(n.Network.SlotsPerEpoch)) {
		d.warnedAt = time.Now()
		n.Logger.Warn("another node uses this node key", "address", string(address))
	}
}

// GetDuplicateAddress returns the direct address of a node that has recently proved to have this node's key, or "".
func (n *Node) GetDuplicateAddress() string {
	d := n.duplicates
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if time.Since(d.provedAt) > n.Network.GetDuration(duplicateLifetimeSlots) {
		return ""
	}
	return string(d.address)
}
