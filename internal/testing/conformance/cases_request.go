package conformance

import (
	"crypto/sha256"
	"fmt"
	"sync"

	"puddlewick.example/puddlewick/internal/testing/testpeer"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

func getRequestCases() []testCase {
	return []testCase{
		{"request/responses", "REQ-BLOCKS-1 REQ-BLOCKS-2 REQ-RECORD-1 REQ-HANDOFFS-1 REQ-ANCHOR-1 REQ-CHUNKS-1 REQ-CHUNKS-2 PROOF-HANDOFF-2", checkResponses},
		{"request/invalid", "REQ-LIMIT-1", checkInvalidRequests},
		{"request/fifty_joiners", "REQ-LIMIT-2 NET-SCORE-1", checkThrottling},
	}
}

func newBlocksAfterRequest(count uint64, locator ...types.Root) testpeer.Frame {
	return testpeer.NewFrame(testpeer.RequestBlocksAfter, &types.BlocksAfterRequest{Count: count, Locator: locator})
}

func newAncestorsRequest(count uint64, root types.Root) testpeer.Frame {
	return testpeer.NewFrame(testpeer.RequestAncestors, &types.AncestorsRequest{Root: root, Count: count})
}

func (h *harness) newChunksRequest(epoch uint64, indices ...uint64) testpeer.Frame {
	return testpeer.NewFrame(testpeer.RequestChunks, &types.ChunksRequest{StateRoot: h.chain.GetCheckpoint(epoch).Block.Header.StateRoot, Indices: indices})
}

// requestValue sends a request whose response is one data frame.
func requestValue[T any](h *harness, peer *testpeer.Peer, request testpeer.Frame) (*T, error) {
	response, err := peer.Request(h.newTimeoutContext(), request)
	if err != nil || len(response) != 1 || response[0].Kind != testpeer.ResponseData {
		return nil, fmt.Errorf("request of kind=%d: response=%v error=%v, expected one data frame", request.Kind, describeFrames(response), fmt.Sprint(err))
	}
	value := new(T)
	return value, ssz.Unmarshal(response[0].Payload, value)
}

// describeFrames gives the kind of each frame and, for data, its length and a digest.
func describeFrames(frames []testpeer.Frame) (descriptions []string) {
	for _, frame := range frames {
		description := fmt.Sprintf("kind %d", frame.Kind)
		if frame.Kind == testpeer.ResponseData {
			description = fmt.Sprintf("%d bytes %.4x", len(frame.Payload), sha256.Sum256(frame.Payload))
		}
		descriptions = append(descriptions, description)
	}
	return descriptions
}

// checkResponse compares the node's response with expected. It may be called from any goroutine.
func (h *harness) checkResponse(peer *testpeer.Peer, request testpeer.Frame, expected []testpeer.Frame) error {
	response, err := peer.Request(h.newTimeoutContext(), request)
	if err != nil {
		return fmt.Errorf("request of kind=%d: %w", request.Kind, err)
	}
	return compareValues(fmt.Sprintf("response to kind=%d payload=%.48x", request.Kind, request.Payload), describeFrames(response), describeFrames(expected))
}

// expectCorrectResponses compares the node's responses with those of a correct server of h.chain.
func (h *harness) expectCorrectResponses(peer *testpeer.Peer, requests ...testpeer.Frame) {
	for _, request := range requests {
		err := h.checkResponse(peer, request, requireValue(h.chain.BuildResponse(request))(h))
		h.expectTrue(err == nil, "%v", err)
	}
}

func (h *harness) waitForAnchor() {
	h.waitUntilNoError("REQ-ANCHOR-1", func() error {
		return h.checkAnchor(requestValue[types.CheckpointAnchor](h, h.peer, testpeer.Frame{Kind: testpeer.RequestAnchor}))
	})
}

func checkResponses(h *harness) {
	h.createNetwork(networkOptions{clockSlot: 80, accountCount: threeChunkAccountCount})
	h.joinNetwork("--assume-synced")
	h.waitUntilSynced()
	record, anchor := testpeer.Frame{Kind: testpeer.RequestRecord}, testpeer.Frame{Kind: testpeer.RequestAnchor}
	getHandoffs := func(first uint64) testpeer.Frame {
		return testpeer.NewFrame(testpeer.RequestHandoffs, &types.HandoffsRequest{FirstSetNumber: first})
	}
	h.expectCorrectResponses(h.peer, record, anchor, getHandoffs(0), newBlocksAfterRequest(1, h.GenesisRoot), testpeer.Frame{Kind: testpeer.RequestRoutes})

	h.extendBy(3)
	h.changeValidatorSet()
	h.changeValidatorSet()
	h.extendBy(68 - int(h.getHeadSlot()))
	h.waitUntilSynced()
	h.waitForAnchor()
	head, middle, unknown := h.chain.GetHead().Block.Root(), h.chain.Blocks[60].Block.Root(), types.Root{1}
	h.expectCorrectResponses(h.peer, record, getHandoffs(0), getHandoffs(1), getHandoffs(2), getHandoffs(1<<63),
		newBlocksAfterRequest(64, h.GenesisRoot), newBlocksAfterRequest(2, unknown, middle, h.GenesisRoot), newBlocksAfterRequest(64, middle),
		newBlocksAfterRequest(64, head), newBlocksAfterRequest(64, unknown), newBlocksAfterRequest(64),
		newAncestorsRequest(64, head), newAncestorsRequest(64, middle), newAncestorsRequest(1, middle),
		newAncestorsRequest(1, unknown), newAncestorsRequest(1, h.GenesisRoot),
		h.newChunksRequest(8, 2, 0, 1), h.newChunksRequest(7, 1),
		testpeer.NewFrame(testpeer.RequestChunks, &types.ChunksRequest{StateRoot: unknown, Indices: []uint64{0}}))
}

func checkInvalidRequests(h *harness) {
	h.startReadyNode(10)
	h.extendBy(8)
	h.waitUntilSynced()
	h.waitForAnchor()
	for _, request := range []testpeer.Frame{
		{Kind: 0}, {Kind: 99}, {Kind: testpeer.RequestAncestors, Payload: []byte{1}}, {Kind: testpeer.RequestRecord, Payload: []byte{1}},
		newBlocksAfterRequest(0, h.GenesisRoot), newBlocksAfterRequest(65, h.GenesisRoot), newBlocksAfterRequest(1, make([]types.Root, 65)...),
		newAncestorsRequest(0, h.chain.GetHead().Block.Root()), newAncestorsRequest(1<<63, h.chain.GetHead().Block.Root()),
		h.newChunksRequest(1, h.countChunks()), h.newChunksRequest(1, 1<<63), h.newChunksRequest(1, make([]uint64, 17)...),
	} {
		// A new peer each time, because an undecodable frame may be penalized.
		err := h.checkResponse(h.connectPeer(), request, []testpeer.Frame{{Kind: testpeer.ResponseInvalidRequest}})
		h.expectTrue(err == nil, "%v", err)
	}
}

// startCheckpointServer starts a ready node that serves the three chunks of epoch 1.
func (h *harness) startCheckpointServer(flags ...string) {
	h.createNetwork(networkOptions{clockSlot: 10, accountCount: threeChunkAccountCount})
	h.extendBy(10)
	h.joinNetwork(append(flags, "--assume-synced")...)
	h.waitUntilSynced()
	h.waitForAnchor()
}

// checkThrottling has fifty peers download a state at once, which takes 3 s at the node's --serve-rate.
func checkThrottling(h *harness) {
	h.startCheckpointServer("--max-peers", "64", "--serve-rate", "4000000")
	request := h.newChunksRequest(1, 0, 1, 2)
	expected := requireValue(h.chain.BuildResponse(request))(h)
	peers := make([]*testpeer.Peer, 50)
	for index := range peers {
		peers[index] = h.connectPeer()
	}
	var downloads sync.WaitGroup
	for _, peer := range peers {
		downloads.Go(func() {
			err := h.checkResponse(peer, request, expected)
			h.expectTrue(err == nil, "%v", err)
			h.expectNotPenalized("a throttled peer", peer)
		})
	}
	downloads.Wait()
}
