package api

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/socket"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wake"
)

// Limits of API-LIMIT-2.
const (
	// maxBodyBudgetBytes bounds the bodies of one member's requests in progress. Large bodies leave a
	// fifth of it to those of up to smallBodyBytes.
	maxBodyBudgetBytes   = 5 * maxBodyBytes
	largeBodyBudgetBytes = 4 * maxBodyBytes
	smallBodyBytes       = 64 << 10

	// maxResponseBytes bounds the responses in progress, and one member has at most half of it. A
	// response of up to smallResponseBytes fits the socket's buffer and does not count.
	maxResponseBytes   = 24 << 20
	smallResponseBytes = 16 << 10
	// responseWaitTimeout is how long a request waits for room before it gets 429.
	responseWaitTimeout = 15 * time.Second

	// overallBudgetFactor times one source's limit bounds the bodies of all requests without tokens.
	overallBudgetFactor = 4

	maxBlockReads = 2
)

// byteBudget counts bytes in use.
type byteBudget struct {
	usedBytes atomic.Int64
	// overall, if set, also counts them, against overallBudgetFactor times the limit.
	overall *byteBudget
}

// reserveBytes reports whether byteCount more bytes stay within limitBytes, and then counts them.
func (b *byteBudget) reserveBytes(byteCount, limitBytes int) bool {
	for used := b.usedBytes.Load(); used+int64(byteCount) <= int64(limitBytes); used = b.usedBytes.Load() {
		if b.usedBytes.CompareAndSwap(used, used+int64(byteCount)) {
			hasRoom := b.overall == nil || b.overall.reserveBytes(byteCount, overallBudgetFactor*limitBytes)
			if !hasRoom {
				b.usedBytes.Add(-int64(byteCount))
			}
			return hasRoom
		}
	}
	return false
}

func (b *byteBudget) releaseBytes(byteCount int) {
	b.usedBytes.Add(-int64(byteCount))
	if b.overall != nil {
		b.overall.releaseBytes(byteCount)
	}
}

// sourceBudget is the budgets that one source's requests without tokens share. The embedded one counts bodies.
type sourceBudget struct {
	byteBudget
	responses byteBudget
	counts    requestCounts
	// requestCount also counts the requests that counts has not admitted.
	requestCount int
}

// budgets bounds the memory of the requests in progress. Without tokens, a source counts like a member.
type budgets struct {
	bodies, memberResponses [types.MaxMembers]byteBudget
	memberCounts            [types.MaxMembers]requestCounts
	responses               byteBudget
	released                wake.Signal
	allSources              byteBudget

	mutex sync.Mutex
	// sources has an entry for each source with a request in progress.
	sources map[socket.Source]*sourceBudget
}

// acquireSourceBudget returns the budget of source, and a function to call when the request has released its bytes.
func (b *budgets) acquireSourceBudget(source socket.Source) (_ *sourceBudget, release func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.sources == nil {
		b.sources = map[socket.Source]*sourceBudget{}
	}
	budget := b.sources[source]
	if budget == nil {
		budget = &sourceBudget{byteBudget: byteBudget{overall: &b.allSources}}
		b.sources[source] = budget
	}
	budget.requestCount++
	return budget, func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		budget.requestCount--
		if budget.requestCount == 0 {
			delete(b.sources, source)
		}
	}
}

func (b *budgets) getUsage(budgetCount int) []bounded.Usage {
	bodies := bounded.Usage{Name: "request_bodies", Bytes: int(b.allSources.usedBytes.Load()), LimitBytes: budgetCount * maxBodyBudgetBytes}
	for member := range b.bodies {
		bodies.Bytes += int(b.bodies[member].usedBytes.Load())
	}
	return []bounded.Usage{bodies, {Name: "api_responses", Bytes: int(b.responses.usedBytes.Load()), LimitBytes: maxResponseBytes}}
}

func (r *request) getMember() uint64 { return *cmp.Or(r.member, new(uint64)) }

func (r *request) getBodyBudget() *byteBudget {
	if r.sourceBudget != nil {
		return &r.sourceBudget.byteBudget
	}
	return &r.budgets.bodies[r.getMember()]
}

func (r *request) getCounts() *requestCounts {
	if r.sourceBudget != nil {
		return &r.sourceBudget.counts
	}
	return &r.budgets.memberCounts[r.getMember()]
}

func (r *request) getResponseBudget() *byteBudget {
	if r.sourceBudget != nil {
		return &r.sourceBudget.responses
	}
	return &r.budgets.memberResponses[r.getMember()]
}

// responseBudgetError is the size of a response for which there is no room.
type responseBudgetError int

func (e responseBudgetError) Error() string {
	return fmt.Sprintf("the responses in progress leave no room for %d bytes", int(e))
}

// reserveResponseBytes is called by a handler without side effects, before it writes.
func (r *request) reserveResponseBytes(byteCount int) error {
	const memberLimitBytes = maxResponseBytes / 2
	addedBytes, memberBudget := min(byteCount, memberLimitBytes)-r.reservedBytes, r.getResponseBudget()
	if byteCount <= smallResponseBytes || addedBytes <= 0 {
		return nil
	}
	hasMemberRoom := memberBudget.reserveBytes(addedBytes, memberLimitBytes)
	if !hasMemberRoom {
		return responseBudgetError(byteCount)
	}
	hasRoom := r.budgets.responses.reserveBytes(addedBytes, maxResponseBytes)
	if !hasRoom {
		memberBudget.releaseBytes(addedBytes)
		return responseBudgetError(byteCount)
	}
	r.reservedBytes += addedBytes
	return nil
}

func (r *request) releaseResponseBytes() {
	if r.reservedBytes > 0 {
		r.getResponseBudget().releaseBytes(r.reservedBytes)
		r.budgets.responses.releaseBytes(r.reservedBytes)
		r.budgets.released.Notify()
	}
}

// handleWithinBudget discards a response that finds no room, waits for room and builds it again,
// so that a waiting request holds no memory.
func (r *request) handleWithinBudget(handle handler) error {
	err := handle(r)
	if byteCount, isFull := errors.AsType[responseBudgetError](err); isFull {
		hasRoom := wake.WaitUntil(&r.budgets.released, responseWaitTimeout, func() bool { return r.reserveResponseBytes(int(byteCount)) == nil })
		r.extendWriteDeadline()
		if hasRoom && r.Context().Err() == nil {
			err = handle(r)
		}
	}
	if _, isFull := errors.AsType[responseBudgetError](err); isFull {
		return newError(rule.CodeRateLimited, "%v", err)
	}
	return err
}
