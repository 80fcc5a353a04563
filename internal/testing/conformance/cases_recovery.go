package conformance

import (
	"bufio"
	"bytes"
	"fmt"
	"net/http"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/nodeconfig"
	"puddlewick.example/puddlewick/internal/testing/testpeer"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/types"
)

func getRecoveryCases() []testCase {
	return []testCase{
		{"grid/group_clocks", "GRID-CLOCK-1 SERVE-13", checkGroupClocks},
		{"grid/reachability", "SERVE-14", checkReachability},
		{"segments/reordered_push", "SEGMENT-PUSH-1", checkReorderedPush},
		{"session/duplicate_key", "NET-KEY-1", checkDuplicateKey},
		{"api/head_v2", "API-JSON-1", checkHeadV2Event},
	}
}

// waitForLastFrame calls repeat until the latest frame of type T on c is expected.
func waitForLastFrame[T direct.Message](h *harness, description string, c *directClient, expected T, repeat func()) {
	h.waitUntilNoError(description, func() error {
		repeat()
		messages := getMessages[T](c)
		if len(messages) == 0 {
			return fmt.Errorf("no frame of kind=%d, expected %+v", expected.FrameKind(), expected)
		}
		return compareValues("the latest frame", fmt.Sprintf("%+v", messages[len(messages)-1]), fmt.Sprintf("%+v", expected))
	})
}

// checkGroupClocks has six groups with a stake of 10. Member m has the groups m and m + 3.
func checkGroupClocks(h *harness) {
	const lateSlot = 7
	h.startReadyNodeOn(networkOptions{clockSlot: 50, isProduction: true})
	signer, own, foreign := h.attachSigner(0), h.dialLink(0), h.dialLink(1)
	newClocks := func(clocks ...types.GroupClock) *direct.GroupClocks { return &direct.GroupClocks{Clocks: clocks} }
	signerClock, ownClock := types.GroupClock{GroupID: 0, Slot: lateSlot}, types.GroupClock{GroupID: 3, Slot: lateSlot + 1}
	sendClocks := func() {
		h.waitForNewSlot()
		h.sendFrame(signer, &direct.SignerClock{Slot: signerClock.Slot})
		h.sendFrame(own, newClocks(types.GroupClock{GroupID: 0, Slot: lateSlot - 1}, ownClock))
		// Group 2 is another member's, and group 4 is neither current nor late.
		slot := h.getClockSlot()
		h.sendFrame(foreign, newClocks(types.GroupClock{GroupID: 1, Slot: slot},
			types.GroupClock{GroupID: 2, Slot: slot}, types.GroupClock{GroupID: 4, Slot: slot + 20}))
	}
	waitForLastFrame(h, "an own link gets the attached signers' clocks", own, newClocks(signerClock), sendClocks)
	waitForLastFrame(h, "a foreign link gets the member's highest clocks", foreign, newClocks(signerClock, ownClock), sendClocks)
	waitForLastFrame(h, "the survey counts the relayed clocks", signer, &direct.ClockSurvey{CurrentStake: 10, LateStake: 20, TotalStake: 60}, sendClocks)
	waitForLastFrame(h, "the clocks expire", signer, &direct.ClockSurvey{TotalStake: 60}, func() {})
}

func checkReachability(h *harness) {
	h.startReadyNodeOn(networkOptions{clockSlot: 3, isProduction: true})
	h.isPlaying = true
	signer, options := h.attachSigner(0), h.newMemberOptions(1)
	h.startDirectServer(options)
	h.connectExistingPeer(h.startServer(options))
	waitForLastFrame(h, "a node with only outbound links is not dialable", signer, &direct.Reachability{}, func() {})
	h.dialLink(2)
	waitForLastFrame(h, "an inbound foreign link makes it dialable", signer, &direct.Reachability{IsDialable: true}, func() {})
}

// checkReorderedPush has no peer that serves the two segments, so the node must keep the one that arrives early.
func checkReorderedPush(h *harness) {
	h.startStreamingNode()
	link, parent := h.dialLink(1), (*direct.PushedBlock)(h.buildNextSegment().Block)
	h.sendFrame(link, (*direct.PushedBlock)(h.buildNextSegment().Block))
	h.waitForPong(link)
	h.sendFrame(link, parent)
	h.waitUntilSynced()
}

func checkDuplicateKey(h *harness) {
	const warning = "another node uses this node key"
	h.startReadyNode(20)
	waitForDuplicate := func(description, expected string) {
		h.waitUntilNoError(description, func() error {
			return compareValues("duplicate_address", requireValue(h.node.GetIdentity(h.ctx))(h).DuplicateAddress, expected)
		})
	}

	options := h.newMemberOptions(1)
	previous := h.startDirectServer(options)
	h.connectExistingPeer(h.startServer(options)).Close()
	options.Hello = h.newMemberHello(1, types.RoleNode, options.Key)
	h.startDirectServer(options)
	moved := h.connectExistingPeer(h.startServer(options))
	h.waitUntil("a peer with a new address gets its replaced entry", func() bool {
		entries := moved.Observe().ReplacedEntries
		return len(entries) > 0 && string(entries[0].DirectAddress) == previous.address
	})

	reportAddress := func(address string) {
		entry := newPeerEntry(h.nodeMember, h.node.peerAddress.PublicKey, address)
		h.requireNoError(moved.WriteSession(testpeer.NewFrame(testpeer.KindReplacedEntry, &entry).Encode()), "send a replaced entry")
	}
	reportAddress(previous.address) // That server has another key.
	h.waitSlots(2)
	h.expectTrue(!bytes.Contains(h.node.readLog(), []byte(warning)), "the log has %q on a peer's word alone", warning)
	waitForDuplicate("a false report", "")

	key := requireValue(keys.ReadEd25519File(h.node.getPath(nodeconfig.NodeKeyFileName)))(h)
	duplicate := h.startDirectServer(testpeer.Options{Key: key, Hello: h.newMemberHello(h.nodeMember, types.RoleNode, key)})
	reportAddress(duplicate.address)
	waitForDuplicate("the node dials its duplicate", duplicate.address)
	h.node.waitForLogText("NET-KEY-1", warning)

	hello := h.newMemberHello(h.nodeMember, types.RoleNode, key)
	hello.DirectAddress = []byte(h.openRefusingPort())
	hello.PeerAddress = hello.DirectAddress
	requireValue(h.dialDirect(key, hello))(h)
	waitForDuplicate("a duplicate dials the node", string(hello.DirectAddress))
}

func checkHeadV2Event(h *harness) {
	h.startReadyNode(20)
	request := h.node.newRequest(http.MethodGet, eventsPath+"?topics=head_v2", nil)
	response := requireValue(h.node.transport.RoundTrip(request))(h) //nolint:bodyclose // Closed below.
	defer response.Body.Close()
	h.readEvents(bufio.NewScanner(response.Body), "head_v2 "+h.extendAt(4).Block.Root().String())
}
