package p2p

import (
	"slices"
	"sync"

	pubsubpb "github.com/libp2p/go-libp2p-pubsub/pb"
	libp2ppeer "github.com/libp2p/go-libp2p/core/peer"
)

const (
	messageIDSize = 20
	// maxRequestedIDs bounds the IWANT to one peer in a heartbeat, and the answer to one RPC, which must stay within maxRPCFields.
	maxRequestedIDs = 1024
	// maxBacklogForRequests is the number of unsent RPCs past which a peer's IHAVE is ignored.
	maxBacklogForRequests = 16
)

// sendBacklogs counts the RPCs in gossipsub's queue for each peer. It is safe for concurrent use.
type sendBacklogs struct {
	mutex  sync.Mutex
	counts map[libp2ppeer.ID]int
}

// addCount stops at zero: a stream's first RPC is not queued, and a write can end after removePeer.
func (b *sendBacklogs) addCount(id libp2ppeer.ID, change int) int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.counts[id] += change
	if b.counts[id] <= 0 {
		delete(b.counts, id)
	}
	return b.counts[id]
}

func (b *sendBacklogs) getCount(id libp2ppeer.ID) int { return b.addCount(id, 0) }

func (b *sendBacklogs) removePeer(id libp2ppeer.ID) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delete(b.counts, id)
}

// filterControl removes what would make gossipsub dial, or keep memory of the peer's choosing. control may be nil.
func (h *Host) filterControl(id libp2ppeer.ID, control *pubsubpb.ControlMessage) {
	for _, prune := range control.GetPrune() {
		// WithPeerExchange affects only sending. Without a backoff, gossipsub uses its own, which is that of GOSSIP-2.
		prune.Peers, prune.Backoff = nil, nil
	}
	// Gossipsub repeats the ids of an IHAVE in an IWANT, which stays queued while the peer does not read.
	if len(control.GetIhave()) > 0 && h.gossip.backlogs.getCount(id) > maxBacklogForRequests {
		control.Ihave = nil
	}
	for _, offer := range control.GetIhave() {
		offer.MessageIDs = slices.DeleteFunc(offer.MessageIDs, isMalformedID)
	}
	for _, refusal := range control.GetIdontwant() {
		refusal.MessageIDs = slices.DeleteFunc(refusal.MessageIDs, isMalformedID)
	}
	remainingCount := maxRequestedIDs
	for _, request := range control.GetIwant() {
		request.MessageIDs = request.MessageIDs[:min(len(request.MessageIDs), remainingCount)]
		remainingCount -= len(request.MessageIDs)
	}
}

func isMalformedID(messageID string) bool { return len(messageID) != messageIDSize }
