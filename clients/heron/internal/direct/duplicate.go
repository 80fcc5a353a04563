package direct

import (
	"context"
	"fmt"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// Limits of NET-KEY-1.
const (
	duplicateLifetimeSlots = 16
	duplicateRedialSlots   = 8
)

// DuplicateDetector finds another running node with this node's key (NET-KEY-1). It is safe for concurrent use.
type DuplicateDetector struct {
	server *Server

	// mutex guards the fields below.
	mutex sync.Mutex
	dials bounded.SlotCounter
	// address is the duplicate's direct address by the proof at provedAt. Each time is zero before its first event.
	address                      string
	provedAt, dialedAt, warnedAt time.Time
}

// ProbeAddress starts a handshake with a direct address, unless one has started in this slot.
func (d *DuplicateDetector) ProbeAddress(address string) {
	s := d.server
	if address == s.Identity.DirectAddress {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	dialCount := d.dials.Increment(s.Core.Chain.GetClockSlot())
	if dialCount > 1 {
		return
	}
	d.dialedAt = time.Now()
	go func() {
		c, err := s.dialNode(context.Background(), s.Identity.PublicKey, address, handshakeTimeout)
		if err == nil { // The address is an alias of this node's.
			c.close()
		}
		s.Logger.Debug("dialled a possible duplicate", "rule", "NET-KEY-1", "address", address, "error", err)
	}()
}

// checkHello returns an error if a completed handshake proves a duplicate.
func (d *DuplicateDetector) checkHello(c *connection) error {
	s, address := d.server, string(c.hello.ToEntry(c.key).DirectAddress)
	if c.key != s.Identity.PublicKey || c.hello.Credential.Credential.Role != wire.RoleNode || address == s.Identity.DirectAddress {
		return nil
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.address, d.provedAt = address, time.Now()
	if d.warnedAt.IsZero() || time.Since(d.warnedAt) >= time.Duration(s.Core.Config.SlotsPerEpoch)*s.Core.Config.Slots(1) {
		d.warnedAt = time.Now()
		s.Logger.Warn("another node uses this node key", "rule", "NET-KEY-1", "address", address)
	}
	return fmt.Errorf("NET-KEY-1: the node with direct_address=%q has this node's key", address)
}

// GetAddress returns the direct address of a recently proved duplicate, or the empty string.
func (d *DuplicateDetector) GetAddress() string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if time.Since(d.provedAt) > d.server.Core.Config.Slots(duplicateLifetimeSlots) {
		return ""
	}
	return d.address
}

// renewProof follows the start of each slot.
func (d *DuplicateDetector) renewProof() {
	d.mutex.Lock()
	// The start of a slot follows the last dial by up to a slot less than a whole number of slots.
	isDue := min(time.Since(d.dialedAt), time.Since(d.provedAt)) > d.server.Core.Config.Slots(duplicateRedialSlots-1)
	d.mutex.Unlock()
	if address := d.GetAddress(); address != "" && isDue {
		d.ProbeAddress(address)
	}
}
