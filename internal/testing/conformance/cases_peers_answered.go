package conformance

import (
	"context"
	"slices"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/testing/testpeer"
)

// waitForPeersAnswered also expects a NodeStatus between the signer's first skippedCount frames and PeersAnswered.
func (h *harness) waitForPeersAnswered(description string, signer *directClient, skippedCount int) {
	waitForFrame(h, "PeersAnswered "+description, signer, func(*direct.PeersAnswered) bool { return true })
	messages, _ := signer.observe()
	findKind := func(kind direct.Kind) int {
		return slices.IndexFunc(messages[skippedCount:], func(message direct.Message) bool { return message.FrameKind() == kind })
	}
	statusIndex := findKind(direct.KindNodeStatus)
	h.expect(0 <= statusIndex && statusIndex < findKind(direct.KindPeersAnswered), "PeersAnswered %s has no new NodeStatus before it", description)
}

// checkPeersAnswered has one of two live peers hold each routes request, while a second signer attaches.
func checkPeersAnswered(h *harness) {
	h.startReadyNodeOn(networkOptions{clockSlot: 3, slotDuration: longSlotDuration})
	options, releases := h.newMemberOptions(1), make(chan struct{}, 1)
	options.Intercept = func(ctx context.Context, request testpeer.Frame, response []testpeer.Frame) []testpeer.Frame {
		if request.Kind != testpeer.RequestRoutes {
			return response
		}
		select {
		case <-releases:
		case <-ctx.Done():
			<-h.ctx.Done() // A peer that disconnects sends no answer.
		}
		return testpeer.Unavailable()
	}
	delayed := h.connect(h.startServer(options))
	h.waitSlots(1) // The node reads the status that makes the peer live.
	expectWaiting := func(description string, signer *directClient, requestCount int) (frameCount int) {
		h.waitUntilNoError(description, func() error {
			return compare("count of routes requests", countRequests(delayed, testpeer.RequestRoutes), requestCount)
		})
		h.waitSlots(1)
		expectEqual(h, description+": count of PeersAnswered before the last answer", len(getMessages[*direct.PeersAnswered](signer)), 0)
		expectEqual(h, description+": count of routes requests", countRequests(delayed, testpeer.RequestRoutes), requestCount)
		messages, _ := signer.observe()
		return len(messages)
	}
	first := h.attachSigner(0)
	h.waitUntil("the node sends routes to each live peer", func() bool {
		return countRequests(h.peer, testpeer.RequestRoutes) > 0 && countRequests(delayed, testpeer.RequestRoutes) > 0
	})
	second := h.attachSigner(3)
	frameCount := expectWaiting("the first signer", first, 1)
	releases <- struct{}{}
	h.waitForPeersAnswered("after the answer unavailable", first, frameCount)
	frameCount = expectWaiting("a signer that attached after the first requests", second, 2)
	delayed.Close()
	h.waitForPeersAnswered("after a disconnection", second, frameCount)

	h.node.stop()
	h.peer.Close()
	h.node.start()
	h.waitForPeersAnswered("from a syncing node without a peer", h.attachSigner(0), 0)
}
