package instant

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const (
	// offerInterval passes before an item without an answer is offered again: the poll's response may have been lost.
	offerInterval = time.Second
	// maxPollPause without a poll, the bank's system counts as down, and requests fail at once.
	maxPollPause = 2 * time.Second
)

var errOtherContent = errors.New("the member has sent the UETR with other content")

// inbox has other members' requests, in memory only. It holds a message only while a request for it is open, so the quotas of package peer bound it.
type inbox struct {
	mutex sync.Mutex
	items map[types.Root]*inboxEntry
	// idByPayment keeps a member from collecting the codes of several contents for one UETR.
	idByPayment map[paymentKey]types.Root
	// offers has, by sending member, the items that may need an answer. nextMember is served first by the next poll.
	offers     [types.MaxMembers][]*inboxEntry
	nextMember int
	polls      [types.MaxMembers]pollState // By own member.
	// arrival, unless nil, is closed when an item is added to offers.
	arrival chan struct{}
}

type pollState struct {
	openCount int
	endedAt   time.Time
}

type inboxEntry struct {
	item         gatewayapi.InboxItem
	requestCount int
	isInOffers   bool
	offerAt      time.Time
	// removalTime is the latest of those of the requests that have waited for the decision.
	removalTime time.Time
	// decision is set once, before decided is closed.
	decision *gatewayapi.InboxDecision
	decided  chan struct{}
}

func newInbox() *inbox {
	return &inbox{items: map[types.Root]*inboxEntry{}, idByPayment: map[paymentKey]types.Root{}}
}

// waitForDecision offers item to the bank until deadline. Until removalTime, a repeated request gets the same decision.
func (b *inbox) waitForDecision(ctx context.Context, item gatewayapi.InboxItem, deadline, removalTime time.Time) (gatewayapi.InboxDecision, error) {
	entry, err := b.openRequest(item, removalTime)
	if err != nil {
		return gatewayapi.InboxDecision{}, err
	}
	defer b.closeRequest(entry)
	select {
	case <-entry.decided:
		return *entry.decision, nil
	case <-time.After(time.Until(deadline)):
	case <-ctx.Done():
	}
	return gatewayapi.InboxDecision{}, gatewayapi.NewError(gatewayapi.ErrUnavailable, "the system of member=%d has not answered the item", item.ToMember)
}

func (b *inbox) openRequest(item gatewayapi.InboxItem, removalTime time.Time) (*inboxEntry, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	entry := b.items[item.ID]
	if poll := b.polls[item.ToMember]; entry == nil && poll.openCount == 0 && time.Since(poll.endedAt) > maxPollPause {
		return nil, gatewayapi.NewError(gatewayapi.ErrUnavailable, "the system of member=%d has not polled this gateway's inbox for %s", item.ToMember, maxPollPause)
	}
	if entry == nil {
		entry = &inboxEntry{decided: make(chan struct{}), removalTime: removalTime}
		if err := b.addEntry(item, entry); err != nil {
			return nil, err
		}
	}
	if entry.decision == nil && removalTime.After(entry.removalTime) {
		entry.removalTime = removalTime
	}
	entry.item, entry.requestCount = item, entry.requestCount+1
	if !entry.isInOffers && entry.decision == nil {
		entry.isInOffers, b.offers[item.Member] = true, append(b.offers[item.Member], entry)
		if b.arrival != nil {
			close(b.arrival)
			b.arrival = nil
		}
	}
	return entry, nil
}

// addEntry needs the mutex.
func (b *inbox) addEntry(item gatewayapi.InboxItem, entry *inboxEntry) error {
	id, key := item.ID, paymentKey{member: item.Member}
	if item.Terms != nil {
		key.uetr = sdk.UETR(item.UETR)
		if _, exists := b.idByPayment[key]; exists {
			return errOtherContent
		}
		b.idByPayment[key] = id
	}
	b.items[id] = entry
	b.scheduleRemoval(id, key, entry)
	return nil
}

// scheduleRemoval needs the mutex.
func (b *inbox) scheduleRemoval(id types.Root, key paymentKey, entry *inboxEntry) {
	scheduledTime := entry.removalTime
	time.AfterFunc(time.Until(scheduledTime), func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if entry.removalTime.After(scheduledTime) {
			b.scheduleRemoval(id, key, entry)
			return
		}
		delete(b.items, id)
		delete(b.idByPayment, key)
	})
}

func (b *inbox) closeRequest(entry *inboxEntry) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	entry.requestCount--
	if entry.requestCount == 0 {
		entry.item.Message = ""
	}
}

// PollInbox returns at most limit items for members, or none when ctx ends.
func (s *Service) PollInbox(ctx context.Context, members []uint64, limit int) []gatewayapi.InboxItem {
	s.inbox.countPoll(members, 1)
	defer s.inbox.countPoll(members, -1)
	for {
		items, nextOfferAt, arrival := s.inbox.takeItems(members, limit)
		if len(items) > 0 {
			return items
		}
		select {
		case <-arrival:
		case <-time.After(time.Until(nextOfferAt)):
		case <-ctx.Done():
			return []gatewayapi.InboxItem{}
		}
	}
}

func (b *inbox) countPoll(members []uint64, change int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	for _, member := range members {
		b.polls[member] = pollState{b.polls[member].openCount + change, now}
	}
}

// takeItems takes one item of each sending member in turn, so that none can delay another's.
func (b *inbox) takeItems(members []uint64, limit int) (items []gatewayapi.InboxItem, nextOfferAt time.Time, arrival <-chan struct{}) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	queues, nextOfferAt := b.listDueEntries(members, now)
	for len(queues) > 0 && len(items) < limit {
		entry, rest := queues[0][0], queues[0][1:]
		queues = queues[1:]
		if len(rest) > 0 {
			queues = append(queues, rest)
		}
		entry.offerAt, b.nextMember = now.Add(offerInterval), int(entry.item.Member)+1
		items = append(items, entry.item)
	}
	if b.arrival == nil {
		b.arrival = make(chan struct{})
	}
	return items, nextOfferAt, b.arrival
}

// listDueEntries returns a queue for each sending member that has one, from nextMember on. It needs the mutex.
func (b *inbox) listDueEntries(members []uint64, now time.Time) (queues [][]*inboxEntry, nextOfferAt time.Time) {
	nextOfferAt = now.Add(offerInterval)
	for offset := range b.offers {
		offers := &b.offers[(b.nextMember+offset)%len(b.offers)]
		*offers = slices.DeleteFunc(*offers, func(entry *inboxEntry) bool {
			entry.isInOffers = entry.decision == nil && entry.requestCount > 0
			return !entry.isInOffers
		})
		var due []*inboxEntry
		for _, entry := range *offers {
			switch {
			case !slices.Contains(members, entry.item.ToMember):
			case !entry.offerAt.After(now):
				due = append(due, entry)
			case entry.offerAt.Before(nextOfferAt):
				nextOfferAt = entry.offerAt
			}
		}
		if len(due) > 0 {
			queues = append(queues, due)
		}
	}
	return queues, nextOfferAt
}

// Decide records the bank's answer to an item, unless it has one.
func (s *Service) Decide(id types.Root, decision gatewayapi.InboxDecision) error {
	s.inbox.mutex.Lock()
	defer s.inbox.mutex.Unlock()
	entry := s.inbox.items[id]
	if entry == nil {
		return gatewayapi.NewError(gatewayapi.ErrNotFound,
			"this gateway has no item with id=%s; another may have offered it, so a stored payment can still settle", id)
	}
	if entry.decision == nil {
		entry.decision = &decision
		close(entry.decided)
	}
	return nil
}
