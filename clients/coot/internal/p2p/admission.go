package p2p

import (
	"sync"
	"time"

	pb "github.com/libp2p/go-libp2p-pubsub/pb"

	"puddlewick.example/puddlewick/clients/coot/internal/limits"
)

const (
	// The limits on messages that have arrived and are not validated yet (GOSSIP-5). The total leaves room beside 15 members at their limit.
	maxMemberUnvalidatedBytes = 6 << 20
	maxUnvalidatedBytes       = 96 << 20
	// messageOverheadBytes is charged for each message's goroutine.
	messageOverheadBytes   = 4 << 10
	maxUnvalidatedMessages = maxUnvalidatedBytes / messageOverheadBytes
)

// admission limits unvalidated gossip for each member. It runs before gossipsub's seen cache, so a dropped message can still come from another peer.
type admission struct {
	budget *limits.Budget[uint64]

	mutex        sync.Mutex
	reservations map[*pb.Message]reservation
}

type reservation struct {
	sender     *remote
	member     uint64
	byteCount  int
	admittedAt time.Duration
}

func newAdmission() *admission {
	return &admission{budget: limits.NewBudget[uint64](maxUnvalidatedBytes, maxMemberUnvalidatedBytes), reservations: map[*pb.Message]reservation{}}
}

// hasOnlyDataAndTopic reports whether the message's id covers all that gossipsub would relay.
func hasOnlyDataAndTopic(message *pb.Message) bool {
	return message.From == nil && message.Seqno == nil && message.Signature == nil && message.Key == nil && len(message.ProtoReflect().GetUnknown()) == 0
}

func (a *admission) admitMessage(message *pb.Message, sender *remote, member uint64, now time.Duration) bool {
	reserved := reservation{sender, member, len(message.Data) + messageOverheadBytes, now}
	if !hasOnlyDataAndTopic(message) || !a.budget.TryAcquire(member, reserved.byteCount) {
		return false
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.reservations[message] = reserved
	return true
}

// takeReservation returns the zero value if the message has none. The caller must release it.
func (a *admission) takeReservation(message *pb.Message) reservation {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	defer delete(a.reservations, message)
	return a.reservations[message]
}

func (a *admission) releaseReservation(reserved reservation) {
	a.budget.Release(reserved.member, reserved.byteCount)
}

// releaseAbandoned frees what gossipsub has discarded without telling its tracer, as it does around a change of subscriptions.
func (a *admission) releaseAbandoned(admittedBefore time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for message, reserved := range a.reservations {
		if reserved.admittedAt < admittedBefore {
			delete(a.reservations, message)
			a.releaseReservation(reserved)
		}
	}
}
