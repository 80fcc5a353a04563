package gateway

import (
	"container/heap"
	"sync"
	"time"
)

const (
	// responseConcurrency is enough to keep several cores writing, and small beside a block's answers.
	responseConcurrency = 128
	// maxResponseTurn keeps a caller that does not read from delaying the others.
	maxResponseTurn = 5 * time.Millisecond
)

// responseQueue answers the oldest requests first. A finalized block wakes a whole slot's requests
// at once, and in any other order those that have waited longest also wait for the rest (journal/gateway.md).
type responseQueue struct {
	mutex       sync.Mutex
	activeCount int
	waiters     waiterHeap
}

type waiter struct {
	receivedAt time.Time
	turn       chan struct{}
}

// runInOrder calls writeResponse once no older request is waiting.
func (q *responseQueue) runInOrder(receivedAt time.Time, writeResponse func()) {
	turn := make(chan struct{})
	q.mutex.Lock()
	heap.Push(&q.waiters, waiter{receivedAt, turn})
	q.startNextTurn()
	q.mutex.Unlock()
	<-turn
	timer := time.AfterFunc(maxResponseTurn, q.endTurn)
	writeResponse()
	isInTime := timer.Stop()
	if isInTime {
		q.endTurn()
	}
}

func (q *responseQueue) endTurn() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.activeCount--
	q.startNextTurn()
}

// startNextTurn needs the mutex.
func (q *responseQueue) startNextTurn() {
	if q.activeCount < responseConcurrency && len(q.waiters) > 0 {
		q.activeCount++
		close(heap.Pop(&q.waiters).(waiter).turn)
	}
}

// waiterHeap implements heap.Interface.
type waiterHeap []waiter

func (h waiterHeap) Len() int           { return len(h) }
func (h waiterHeap) Less(i, j int) bool { return h[i].receivedAt.Before(h[j].receivedAt) }
func (h waiterHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *waiterHeap) Push(value any)    { *h = append(*h, value.(waiter)) }

func (h *waiterHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
