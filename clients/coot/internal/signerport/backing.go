package signerport

import (
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// maxBackingDistanceSlots bounds how far a SignerStatus may be ahead of the node (SYNC-BACKING-1).
const maxBackingDistanceSlots = 2

// receivedStatus is a signer's latest status, with the monotonic time of its arrival.
type receivedStatus struct {
	types.SignerStatus
	receivedAt time.Duration
}

func (s *Session) handleStatus(payload []byte) error {
	status, err := wire.Decode[types.SignerStatus](payload)
	if err != nil {
		return err
	}
	s.status.Store(&receivedStatus{*status, s.port.clock.Elapsed()})
	s.port.Signal.Notify()
	return nil
}

// IsBacked reports whether the node hears a signer that has seen nothing much later than the node has.
// Otherwise the member may be voting through other nodes, and this one cannot vouch for it.
func (p *Port) IsBacked() bool {
	view, oldest := p.chain.GetView(), p.clock.Elapsed()-p.chain.Network.GetDuration(timing.SignerStatusLifetime)
	return slices.ContainsFunc(p.listSessions(), func(current *Session) bool {
		status := current.status.Load()
		if status == nil {
			return true // A signer of an earlier release sends none.
		}
		return status.receivedAt >= oldest && status.Head.GetSlot() <= view.Head.Header.GetSlot()+maxBackingDistanceSlots &&
			status.Lock.GetSlot() <= view.GetCertifiedPosition().GetSlot()+maxBackingDistanceSlots
	})
}
