package p2p

import (
	"slices"
	"strings"
	"time"

	pb "github.com/libp2p/go-libp2p-pubsub/pb"

	"puddlewick.example/puddlewick/clients/coot/internal/timing"
)

// The limits of GOSSIP-6 on control messages.
const (
	messageIDBytes = 20
	// maxControlIDs for each topic's IHAVE, an IWANT and the answers to one keep an own RPC within maxRPCFields.
	maxControlIDs = 1024
	// maxRequestedIDs of one member in a slot bound the IWANTs that are queued for its peers if those do not read.
	maxRequestedIDs = 4096
	// maxIDontWantRPCs of a peer are remembered in each heartbeat.
	maxIDontWantRPCs = 128
	maxBackoffSlots  = 8
)

func (r *router) isKnownTopic(topic string) bool {
	name, hasPrefix := strings.CutPrefix(topic, r.prefix)
	return hasPrefix && r.topics[name] != nil
}

// filterIDs returns the first maxCount well-formed ids.
func filterIDs(ids []string, maxCount int) []string {
	ids = slices.DeleteFunc(ids, func(id string) bool { return len(id) != messageIDBytes })
	return ids[:min(len(ids), maxCount)]
}

// filterControl removes what gossipsub would keep, dial or answer without a limit. control may be nil.
func (r *router) filterControl(control *pb.ControlMessage, member uint64) {
	if control == nil {
		return
	}
	if len(control.Ihave) > 0 && r.requestedIDs.addCount(member, r.network.getClockSlot(), 0) >= maxRequestedIDs {
		control.Ihave = nil
	}
	for _, have := range control.Ihave {
		have.MessageIDs = filterIDs(have.MessageIDs, maxControlIDs)
	}
	for _, unwanted := range control.Idontwant {
		unwanted.MessageIDs = filterIDs(unwanted.MessageIDs, maxControlIDs)
	}
	remainingCount := maxControlIDs
	for _, want := range control.Iwant {
		want.MessageIDs = filterIDs(want.MessageIDs, remainingCount)
		remainingCount -= len(want.MessageIDs)
	}
	// Each GRAFT may be answered with a PRUNE.
	isGrafted := map[string]bool{}
	control.Graft = slices.DeleteFunc(control.Graft, func(graft *pb.ControlGraft) bool {
		isRepeated := isGrafted[graft.GetTopicID()]
		isGrafted[graft.GetTopicID()] = true
		return isRepeated || !r.isKnownTopic(graft.GetTopicID())
	})
	maxBackoff := max(r.network.config.GetDuration(maxBackoffSlots*timing.Slot), time.Minute)
	for _, prune := range control.Prune {
		// WithPeerExchange(false) only keeps gossipsub from sending peers (GOSSIP-2).
		prune.Peers, prune.Backoff = nil, new(min(prune.GetBackoff(), uint64(maxBackoff/time.Second)))
	}
}
