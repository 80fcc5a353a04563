package p2p

import (
	"sync"
	"time"

	pubsubpb "github.com/libp2p/go-libp2p-pubsub/pb"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const (
	maxUnvalidatedBytesPerMember = 6 << 20
	// messageOverheadBytes is charged besides a message's data, for the goroutine that validates it.
	messageOverheadBytes = 4 << 10
	// maxUnvalidatedMessages is never reached, so gossipsub's throttles drop nothing: they act after
	// the seen cache, and every other peer's copy of the message would be refused.
	maxUnvalidatedMessages = types.MaxMembers * maxUnvalidatedBytesPerMember / messageOverheadBytes
	// validationQueueMessages holds the bursts of several members. It overflows before the seen cache.
	validationQueueMessages = 8 * maxUnvalidatedBytesPerMember / messageOverheadBytes
	// maxUnacceptedPerSlot bounds the seen cache. Gossipsub keeps about 400 bytes of each new message for a minute or more.
	maxUnacceptedPerSlot = 1024
	// reservationTimeout frees a message that gossipsub discards without a trace, as its topic is left.
	reservationTimeout = time.Minute
)

type reservation struct {
	member     uint64
	size       int
	reservedAt time.Time
}

// slotCount is a count within one clock slot.
type slotCount struct {
	clockSlot int64
	count     int
}

func (c slotCount) getCount(clockSlot int64) int {
	if c.clockSlot != clockSlot {
		return 0
	}
	return c.count
}

// admission bounds each member's gossip messages that wait for validation (GOSSIP-5), and those that were ignored or
// rejected (GOSSIP-6). It is safe for concurrent use.
type admission struct {
	mutex        sync.Mutex
	reservations map[*pubsubpb.Message]reservation
	memberBytes  [types.MaxMembers]int
	unaccepted   [types.MaxMembers]slotCount
}

// hasExtraFields reports a field that gossipsub would relay although the message id does not cover it.
func hasExtraFields(message *pubsubpb.Message) bool {
	return message.From != nil || message.Seqno != nil || message.Signature != nil || message.Key != nil || len(message.ProtoReflect().GetUnknown()) > 0
}

// reserveMessage reports whether a message fits its member's limit, and if so counts it until releaseMessage.
func (a *admission) reserveMessage(member uint64, message *pubsubpb.Message, clockSlot int64) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	size := len(message.GetData()) + len(message.GetTopic()) + messageOverheadBytes
	if a.memberBytes[member]+size > maxUnvalidatedBytesPerMember || a.unaccepted[member].getCount(clockSlot) >= maxUnacceptedPerSlot {
		return false
	}
	a.memberBytes[member] += size
	a.reservations[message] = reservation{member, size, time.Now()}
	return true
}

// countUnaccepted charges a message that has a reservation to its member.
func (a *admission) countUnaccepted(message *pubsubpb.Message, clockSlot int64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if reserved, isReserved := a.reservations[message]; isReserved {
		a.unaccepted[reserved.member] = slotCount{clockSlot, a.unaccepted[reserved.member].getCount(clockSlot) + 1}
	}
}

// releaseMessage does nothing for a message without a reservation.
func (a *admission) releaseMessage(message *pubsubpb.Message) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.releaseLocked(message)
}

func (a *admission) releaseLocked(message *pubsubpb.Message) {
	reserved := a.reservations[message]
	a.memberBytes[reserved.member] -= reserved.size
	delete(a.reservations, message)
}

func (a *admission) expireReservations() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for message, reserved := range a.reservations {
		if time.Since(reserved.reservedAt) > reservationTimeout {
			a.releaseLocked(message)
		}
	}
}
