package direct

import (
	"context"
	"errors"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	// A duplicate is reported for duplicateLifetime after its latest Hello, and dialled every duplicateDialInterval meanwhile.
	duplicateLifetime     timing.SlotTimer = 16
	duplicateDialInterval timing.SlotTimer = 8
)

var errDuplicate = errors.New("NET-KEY-1: the other side has this node's key")

// duplicateState describes another process with this node's key. Its times are monotonic.
type duplicateState struct {
	mutex                                          sync.Mutex
	address                                        string
	expiresAt, nextWarningAt, nextDialAt, redialAt time.Duration
}

// checkDuplicate returns an error for a node that has proved this node's key and has another address (NET-KEY-1).
func (e *Endpoint) checkDuplicate(connection *Conn) error {
	hello := connection.Hello
	if connection.Key != e.identity.GetPublicKey() || hello.Credential.Credential.Role != types.RoleNode ||
		string(hello.DirectAddress) == e.identity.DirectAddress {
		return nil
	}
	known, now, config := &e.duplicate, e.identity.Clock.Elapsed(), e.identity.Chain.Network
	known.mutex.Lock()
	defer known.mutex.Unlock()
	if now >= known.expiresAt {
		known.redialAt = now + config.GetDuration(duplicateDialInterval)
	}
	known.address, known.expiresAt = string(hello.DirectAddress), now+config.GetDuration(duplicateLifetime)
	if now >= known.nextWarningAt {
		known.nextWarningAt = now + config.GetEpochDuration()
		e.identity.Logger.Warn("another node uses this node key", "direct_address", known.address)
	}
	return errDuplicate
}

// GetDuplicateAddress returns the direct address of another process with this node's key, or an empty string.
func (e *Endpoint) GetDuplicateAddress() string {
	e.duplicate.mutex.Lock()
	defer e.duplicate.mutex.Unlock()
	if e.identity.Clock.Elapsed() >= e.duplicate.expiresAt {
		return ""
	}
	return e.duplicate.address
}

// ProbeDuplicate starts a dial of an address at which a peer has seen this node's key, at most once a slot.
func (e *Endpoint) ProbeDuplicate(ctx context.Context, entry *types.PeerEntry) {
	known, now, config := &e.duplicate, e.identity.Clock.Elapsed(), e.identity.Chain.Network
	known.mutex.Lock()
	defer known.mutex.Unlock()
	if entry.PublicKey != e.identity.GetPublicKey() || string(entry.DirectAddress) == e.identity.DirectAddress || now < known.nextDialAt {
		return
	}
	known.nextDialAt = now + config.GetDuration(timing.Slot)
	if string(entry.DirectAddress) == known.address {
		known.redialAt = now + config.GetDuration(duplicateDialInterval)
	}
	go func() {
		connection, err := e.Dial(ctx, &types.RouteNode{PublicKey: entry.PublicKey, DirectAddress: entry.DirectAddress})
		if err == nil {
			connection.Close() // It is this node, at a second address.
		}
		e.identity.Logger.Debug("dialled another address of this node's key", "address", string(entry.DirectAddress), "error", err)
	}()
}

// RenewDuplicate dials a known duplicate again when that is due. Call it in each slot.
func (e *Endpoint) RenewDuplicate(ctx context.Context) {
	address := e.GetDuplicateAddress()
	e.duplicate.mutex.Lock()
	isDue := address != "" && e.identity.Clock.Elapsed() >= e.duplicate.redialAt
	e.duplicate.mutex.Unlock()
	if isDue {
		e.ProbeDuplicate(ctx, &types.PeerEntry{PublicKey: e.identity.GetPublicKey(), DirectAddress: []byte(address)})
	}
}
