package p2p

import (
	"sync"

	pubsubpb "github.com/libp2p/go-libp2p-pubsub/pb"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// Limits for each member (GOSSIP-5, GOSSIP-6).
const (
	maxUnvalidatedBytes    = 4 << 20
	maxUnvalidatedMessages = 1024
	maxIgnoredPerSlot      = 1024
)

// validationQuota counts each member's messages from their arrival until they are validated or dropped.
type validationQuota struct {
	mutex                     sync.Mutex
	members                   map[*pubsubpb.Message]uint64
	byteCounts, messageCounts [types.MaxMembers]int
	ignored                   [types.MaxMembers]bounded.SlotCounter
	getClockSlot              func() int64
}

func newValidationQuota(getClockSlot func() int64) *validationQuota {
	return &validationQuota{members: map[*pubsubpb.Message]uint64{}, getClockSlot: getClockSlot}
}

// reserveBytes charges member for message, unless that would exceed a limit.
func (q *validationQuota) reserveBytes(member uint64, message *pubsubpb.Message) (isReserved bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.byteCounts[member]+len(message.Data) > maxUnvalidatedBytes || q.messageCounts[member] == maxUnvalidatedMessages ||
		q.ignored[member].GetCount(q.getClockSlot()) >= maxIgnoredPerSlot {
		return false
	}
	q.byteCounts[member] += len(message.Data)
	q.messageCounts[member]++
	q.members[message] = member
	return true
}

// countIgnored takes a reserved message that costs no score, but stays in the seen cache.
func (q *validationQuota) countIgnored(message *pubsubpb.Message) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.ignored[q.members[message]].Increment(q.getClockSlot())
}

// releaseBytes ignores a message that has no reservation, such as a published or an already released one.
func (q *validationQuota) releaseBytes(message *pubsubpb.Message) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if member, isReserved := q.members[message]; isReserved {
		q.byteCounts[member] -= len(message.Data)
		q.messageCounts[member]--
		delete(q.members, message)
	}
}

func (q *validationQuota) getUsage(memberCount int) bounded.Usage {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	usage := bounded.Usage{Name: "gossip_validation", LimitBytes: maxUnvalidatedBytes * memberCount}
	for _, byteCount := range q.byteCounts {
		usage.Bytes += byteCount
	}
	return usage
}
