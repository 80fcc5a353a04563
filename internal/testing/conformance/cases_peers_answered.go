package conformance

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/testing/testpeer"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// waitForPeersAnswered also expects the NodeClock and the NodeStatus on which the signer computes its fence.
func (h *harness) waitForPeersAnswered(description string, signer *directClient) {
	waitForFrame(h, "PeersAnswered "+description, signer, func(*direct.PeersAnswered) bool { return true })
	messages, _ := signer.getMessages()
	var kinds []direct.Kind
	for _, message := range messages {
		if kind := message.FrameKind(); kind == direct.KindNodeClock || kind == direct.KindNodeStatus || kind == direct.KindPeersAnswered {
			kinds = append(kinds, kind)
		}
	}
	index := slices.Index(kinds, direct.KindPeersAnswered)
	expectEqual(h, "the frames before PeersAnswered "+description, kinds[max(index-2, 0):index], []direct.Kind{direct.KindNodeClock, direct.KindNodeStatus})
}

func (h *harness) expectSignerWaits(description string, signer *directClient) {
	h.waitSlots(2)
	expectEqual(h, "count of PeersAnswered "+description, len(getMessages[*direct.PeersAnswered](signer)), 0)
}

// connectTimeServer connects a peer of member whose answers to time come from answer.
func (h *harness) connectTimeServer(member uint64, answer func(context.Context) []testpeer.Frame) *testpeer.Peer {
	options := h.newMemberOptions(member)
	options.Intercept = func(ctx context.Context, request testpeer.Frame, response []testpeer.Frame) []testpeer.Frame {
		if request.Kind != testpeer.RequestTime {
			return response
		}
		return answer(ctx)
	}
	return h.connectExistingPeer(h.startServer(options))
}

func newTimeResponse(moment time.Time) []testpeer.Frame {
	return []testpeer.Frame{testpeer.NewFrame(testpeer.ResponseData, &types.Time{TimeMs: uint64(moment.UnixMilli())})}
}

// checkPeersAnswered has one member hang, and the other answer only a request that preceded the second signer's Attach.
func checkPeersAnswered(h *harness) {
	h.startReadyNodeOn(networkOptions{clockSlot: 3, slotDuration: 2 * time.Second})
	first := h.attachSigner(0)
	h.expectSignerWaits("with only the own third of the stake", first)
	h.connectTimeServer(2, func(ctx context.Context) []testpeer.Frame {
		<-ctx.Done()
		return nil
	})
	releases := make(chan struct{}, 1)
	delayed := h.connectTimeServer(1, func(ctx context.Context) []testpeer.Frame {
		requestTime := time.Now()
		select {
		case <-releases:
		case <-ctx.Done():
		}
		return newTimeResponse(requestTime)
	})
	h.waitUntil("the node sends time to a peer that becomes live", func() bool { return countRequests(delayed, testpeer.RequestTime) > 0 })
	second := h.attachSigner(3)
	h.expectSignerWaits("before any answer", first)
	expectEqual(h, "count of open time requests", countRequests(delayed, testpeer.RequestTime), 1)
	releases <- struct{}{}
	h.waitForPeersAnswered("beside a peer that hangs", first)
	h.expectSignerWaits("after the answer to a request from before Attach", second)
	releases <- struct{}{}
	h.waitForPeersAnswered("after the answer to a later request", second)
}

// checkPeersAhead has the only foreign member answer with a time that the node's clock reaches later.
func checkPeersAhead(h *harness) {
	const lead = 4 * time.Second
	h.startReadyNodeOn(networkOptions{clockSlot: 3, slotDuration: 2 * time.Second})
	var firstAnswer atomic.Pointer[time.Time]
	h.connectTimeServer(1, func(context.Context) []testpeer.Frame {
		answer := time.Now().Add(lead).Truncate(time.Millisecond)
		firstAnswer.CompareAndSwap(nil, &answer)
		return newTimeResponse(answer)
	})
	h.waitForPeersAnswered("once the clock has reached the lowest answer", h.attachSigner(0))
	h.requireTrue(firstAnswer.Load() != nil, "the node sent PeersAnswered without a time request")
	h.expectTrue(!time.Now().Before(*firstAnswer.Load()), "the node sent PeersAnswered %s before its peer's time", time.Until(*firstAnswer.Load()))
}

func checkTimeRequest(h *harness) {
	h.startReadyNode(0)
	startMs := time.Now().UnixMilli()
	response := requireValue(h.peer.Request(h.newTimeoutContext(), testpeer.Frame{Kind: testpeer.RequestTime}))(h)
	h.requireTrue(len(response) == 1 && response[0].Kind == testpeer.ResponseData, "response=%v, expected one Time", describeFrames(response))
	var answer types.Time
	h.requireNoError(ssz.Unmarshal(response[0].Payload, &answer), "decode Time")
	endMs := time.Now().UnixMilli()
	h.expectTrue(startMs <= int64(answer.TimeMs) && int64(answer.TimeMs) <= endMs, "time_ms=%d, expected %d to %d", answer.TimeMs, startMs, endMs)
}
