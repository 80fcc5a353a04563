package p2p

import (
	"sync"

	libp2ppeer "github.com/libp2p/go-libp2p/core/peer"

	"puddlewick.example/puddlewick/clients/teal/internal/gossip"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const maxFailedOperationsPerSlot = 4

// operationQuota counts the operations from one member's peers that failed in a clock slot. Its mutex is held
// during a validation, so that a burst does not pass the count.
type operationQuota struct {
	mutex        sync.Mutex
	clockSlot    int64
	failureCount int
}

// validateOperation is Handler.ValidateGossip with the limit of GOSSIP-OPERATION-6.
func (h *Host) validateOperation(from libp2ppeer.ID, data []byte) error {
	member, isAuthenticated := h.findMember(from)
	quota := &h.gossip.operationQuotas[member]
	quota.mutex.Lock()
	defer quota.mutex.Unlock()
	if clockSlot := h.getClockSlot(); clockSlot != quota.clockSlot {
		quota.clockSlot, quota.failureCount = clockSlot, 0
	}
	if !isAuthenticated || quota.failureCount == maxFailedOperationsPerSlot {
		h.Handler.CountGossip(gossip.TopicOperation, "dropped", len(data))
		return gossip.Ignore("GOSSIP-OPERATION-6", types.CodeRateLimited, "the peer has left, or %d operations from its member failed in this slot",
			maxFailedOperationsPerSlot)
	}
	err := h.Handler.ValidateGossip(gossip.TopicOperation, data)
	if code := types.GetCode(err); gossip.IsIgnored(err) && code != types.CodeDuplicate && code != types.CodeRateLimited {
		quota.failureCount++
	}
	return err
}
