package core

import (
	"context"
	"errors"
	"maps"
	"math"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// Fence tells each new signer once that the node's clock is not behind any slot in which an earlier
// process of that signer may have signed (SERVE-12). Members with over a third of the stake overlap the
// quorum that followed such a signature, so their word is enough, and no timeout replaces it.
type Fence struct {
	core *Core

	// mutex guards the fields below. No other lock is taken under it.
	mutex   sync.Mutex
	waiting map[*Signer]*fenceWait
	// attachCount numbers the attachments, which orders them against the starts of requests.
	attachCount uint64
	requests    map[types.EdKey]*timeRequest
}

// fenceWait belongs to a signer from its Attach until PeersAnswered.
type fenceWait struct {
	attachNumber uint64
	attachedAt   time.Duration
	// memberTimesMs holds each member's lowest answer to a request that began after the Attach.
	memberTimesMs map[uint64]int64
}

func (w *fenceWait) isCounted(member uint64, nowMs int64) bool {
	timeMs, hasAnswered := w.memberTimesMs[member]
	return hasAnswered && timeMs <= nowMs
}

// timeRequest is the latest request to one peer.
type timeRequest struct {
	isOpen      bool
	attachCount uint64
	clockSlot   int64
}

func newFence(c *Core) *Fence {
	return &Fence{core: c, waiting: map[*Signer]*fenceWait{}, requests: map[types.EdKey]*timeRequest{}}
}

// GetTimeMs implements REQ-TIME-1. A block of the tree shows that its slot has begun on some clock.
func (c *Core) GetTimeMs() int64 {
	if slot := c.Chain.GetView().HighestSlot; slot > 0 {
		return max(c.Chain.Clock.NowMs(), c.Config.SlotStartMs(int64(slot)))
	}
	return c.Chain.Clock.NowMs()
}

func (f *Fence) addSigner(signer *Signer) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.attachCount++
	f.waiting[signer] = &fenceWait{attachNumber: f.attachCount, attachedAt: f.core.Chain.Clock.Monotonic(), memberTimesMs: map[uint64]int64{}}
}

func (f *Fence) removeSigner(signer *Signer) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.waiting, signer)
}

// GetLongestWait returns the time since the earliest Attach of a waiting signer, if there is one (NET-PEERS-8).
func (f *Fence) GetLongestWait() (duration time.Duration, isWaiting bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, wait := range f.waiting {
		duration = max(duration, f.core.Chain.Clock.Monotonic()-wait.attachedAt)
	}
	return duration, len(f.waiting) > 0
}

// TakeDueRequests returns the time requests to start now. The owner runs them concurrently, so that a hung peer
// delays no other. It calls this on each tick, and after Signals.Signers and Signals.LivePeers.
func (f *Fence) TakeDueRequests() (requests []func(context.Context)) {
	var peers []syncer.Peer
	if _, isWaiting := f.GetLongestWait(); isWaiting {
		peers = f.core.Sync.ListLivePeers()
	}
	nowMs := f.core.Chain.Clock.NowMs()
	clockSlot := f.core.Config.SlotAt(nowMs)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	maps.DeleteFunc(f.requests, func(_ types.EdKey, request *timeRequest) bool {
		return !request.isOpen && (request.clockSlot != clockSlot || request.attachCount != f.attachCount)
	})
	for _, peer := range peers {
		if f.requests[peer.Key] == nil && f.needsAnswer(peer.Member, nowMs) {
			request := &timeRequest{isOpen: true, attachCount: f.attachCount, clockSlot: clockSlot}
			f.requests[peer.Key] = request
			requests = append(requests, func(ctx context.Context) { f.runRequest(ctx, peer, request) })
		}
	}
	return requests
}

func (f *Fence) needsAnswer(member uint64, nowMs int64) bool {
	for _, wait := range f.waiting {
		if member != f.core.Member && !wait.isCounted(member, nowMs) {
			return true
		}
	}
	return false
}

func (f *Fence) runRequest(ctx context.Context, peer syncer.Peer, request *timeRequest) {
	timeMs, hasAnswered := f.requestTime(ctx, peer.Key)
	f.mutex.Lock()
	request.isOpen = false
	for _, wait := range f.waiting {
		keptMs, isKept := wait.memberTimesMs[peer.Member]
		if hasAnswered && wait.attachNumber <= request.attachCount && (!isKept || timeMs < keptMs) {
			wait.memberTimesMs[peer.Member] = timeMs
		}
	}
	f.mutex.Unlock()
	f.core.Signals.Signers.Notify()
}

// errAnswered ends a response at its first frame.
var errAnswered = errors.New("the peer has answered")

func (f *Fence) requestTime(ctx context.Context, key types.EdKey) (timeMs int64, hasAnswered bool) {
	err := f.core.Environment.Request(ctx, key, wire.Frame{Kind: wire.RequestTime}, func(data []byte) error {
		return ssz.DecodeThen(data, func(answer *wire.Time) error {
			timeMs = int64(min(answer.TimeMs, math.MaxInt64))
			return errAnswered
		})
	})
	switch {
	case errors.Is(err, errAnswered):
		return timeMs, true
	case rule.GetCode(err) == rule.CodeInvalidRequest: // An earlier release has made the round trip, and its status has its clock.
		return f.core.Sync.GetPeerClockMs(key)
	}
	f.core.Chain.Logger.Debug("a peer did not answer", "rule", "SERVE-12", "peer", types.FormatHex(key[:]), "error", err)
	return 0, false
}

// isPassed reports whether a waiting signer gets PeersAnswered if the node is ready.
func (f *Fence) isPassed(signer *Signer) bool {
	ownTimeMs, nowMs := f.core.GetTimeMs(), f.core.Chain.Clock.NowMs()
	committee := f.core.Chain.GetView().HeadState.Committee
	f.mutex.Lock()
	defer f.mutex.Unlock()
	wait := f.waiting[signer]
	if wait == nil || ownTimeMs > nowMs {
		return false
	}
	stake := committee.GetMemberStake(f.core.Member)
	for member := range wait.memberTimesMs {
		if member != f.core.Member && wait.isCounted(member, nowMs) {
			stake += committee.GetMemberStake(member)
		}
	}
	return syncer.IsAboveOneThird(stake, committee.GetTotalStake())
}
