package conformance

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"

	"puddlewick.example/puddlewick/internal/testing/testpeer"
	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

func (s *directServer) hasLink() bool {
	return slices.ContainsFunc(s.getClients(), (*directClient).isLinked)
}

// checkRouteLinks has routes name foreign nodes that are in no address book. Nobody dials the node's direct port.
func checkRouteLinks(h *harness) {
	h.startReadyNodeOn(networkOptions{clockSlot: 3, isProduction: true})
	h.isPlaying = true
	const nodeCount = 3 // One more than the node selects of a member by its address book.
	publisher := h.connectPeer("route")
	var lastSlot uint64
	for range nodeCount {
		server := h.startDirectServer(h.newMemberOptions(1))
		h.waitUntil("the node opens a link to a foreign node in a route", func() bool {
			for slot := max(lastSlot, h.getClockSlot()) + 1; slot <= h.getClockSlot()+4; slot++ {
				if h.getState().Core.Groups[h.getProposer(slot)].Member == 1 {
					h.publishValue(publisher, "route", h.buildRoute(slot, server.key, server.address))
					lastSlot = slot
				}
			}
			return server.hasLink()
		})
	}
}

// peersReport is a peers response from a node of member.
type peersReport struct {
	member  uint64
	entries []types.PeerEntry
}

// createPlayingNode writes the files of a node of a real network whose chain grows in each slot.
func (h *harness) createPlayingNode() {
	h.createNetwork(networkOptions{clockSlot: 3, isProduction: true})
	h.extendBy(3)
	h.isPlaying = true
	h.node = h.newNode()
}

// startNodeWithReports starts the node with one boot node for each report, and waits until it is ready.
// Each report is sent once, half a slot after the one before.
func (h *harness) startNodeWithReports(reports ...peersReport) {
	var bootNodes []string
	var sentCount atomic.Int64
	for index, report := range reports {
		options := h.newMemberOptions(report.member)
		options.Intercept = func(ctx context.Context, request testpeer.Frame, response []testpeer.Frame) []testpeer.Frame {
			if request.Kind != testpeer.RequestPeers {
				return response
			}
			for sentCount.Load() < int64(index) && sdk.Sleep(ctx, pollInterval) == nil {
			}
			if sdk.Sleep(ctx, slotDuration/2) != nil || !sentCount.CompareAndSwap(int64(index), int64(index)+1) {
				return response
			}
			return []testpeer.Frame{testpeer.NewFrame(testpeer.ResponseData, &types.PeerEntries{Entries: report.entries})}
		}
		bootNodes = append(bootNodes, h.startServer(options).Address.String())
	}
	h.node.startProcess("--boot-nodes", strings.Join(bootNodes, ","))
	h.waitUntil("NET-PEERS-2: the node sends peers to each boot node", func() bool { return sentCount.Load() == int64(len(bootNodes)) })
	h.waitUntilSynced()
}

func newPeerEntry(member uint64, key types.EdKey, address string) types.PeerEntry {
	return types.PeerEntry{PublicKey: key, Member: member, PeerAddress: []byte(address), DirectAddress: []byte(address)}
}

// checkFalseKeys has one member report false nodes of another. They all precede the real one by their hashes,
// and each dial to one lasts until its timeout.
func checkFalseKeys(h *harness) {
	const falseKeyCount = 256
	h.createPlayingNode()
	computeRank := func(key types.EdKey) []byte {
		hash := sha256.Sum256(slices.Concat(h.node.peerAddress.PublicKey[:], key[:]))
		return hash[:]
	}
	var keys []ed25519.PrivateKey
	for range falseKeyCount + 1 {
		keys = append(keys, h.newKey())
	}
	slices.SortFunc(keys, func(a, b ed25519.PrivateKey) int {
		return bytes.Compare(computeRank(ed25519.GetPublicKey(a)), computeRank(ed25519.GetPublicKey(b)))
	})
	silentAddress := h.openPort(func(socket net.Conn) {
		defer socket.Close()
		_, _ = io.Copy(io.Discard, socket) // It ends when the node gives up.
	})
	var entries []types.PeerEntry
	for _, key := range keys[:falseKeyCount] {
		entries = append(entries, newPeerEntry(1, ed25519.GetPublicKey(key), silentAddress))
	}
	server := h.startDirectServer(testpeer.Options{Key: keys[falseKeyCount], Hello: h.newMemberHello(1, types.RoleNode, keys[falseKeyCount])})
	realEntry := types.PeerEntry{PublicKey: server.key, Member: 1, PeerAddress: []byte(silentAddress), DirectAddress: []byte(server.address)}
	h.startNodeWithReports(peersReport{unstakedMember, entries}, peersReport{2, []types.PeerEntry{realEntry}})
	h.waitUntil("the node opens a link to the entry that another member reported", server.hasLink)
}

// checkFalseAddress has one member report a false address for a key, before and after another reports the real one.
// No dial succeeds, so the entry stays unconfirmed.
func checkFalseAddress(h *harness) {
	h.createPlayingNode()
	var dialCount atomic.Int64
	key, realAddress := h.Keys.NewEdKey(), h.openPort(func(socket net.Conn) {
		dialCount.Add(1)
		_ = socket.Close()
	})
	newReport := func(member uint64, address string) peersReport {
		return peersReport{member, []types.PeerEntry{newPeerEntry(1, key, address)}}
	}
	h.startNodeWithReports(newReport(unstakedMember, h.openRefusingPort()), newReport(2, realAddress), newReport(unstakedMember, h.openRefusingPort()))
	h.waitSlots(1) // The node reads the last report.
	earlierCount := dialCount.Load()
	h.waitUntil("the node dials the address that the other member reported", func() bool { return dialCount.Load() > earlierCount })
}
