package p2p

import (
	"slices"
	"time"

	pubsubpb "github.com/libp2p/go-libp2p-pubsub/pb"
)

// These limits keep the node's own RPCs within maxRPCFields: three fields for each answer to an IWANT id, and
// maxAnnouncedIDs for its IWANT and for each of the seven topics' IHAVE.
const (
	maxAnsweredIDs  = 1024
	maxAnnouncedIDs = 512
)

const messageIDBytes = 20

func selectValidIDs(ids []string, maxCount int) []string {
	ids = slices.DeleteFunc(ids, func(id string) bool { return len(id) != messageIDBytes })
	return ids[:min(len(ids), maxCount)]
}

// filterControl removes from control what gossipsub must not keep, dial or echo (GOSSIP-2, GOSSIP-6).
func filterControl(control *pubsubpb.ControlMessage, topicCount int, maxBackoff time.Duration) {
	for _, announcement := range control.GetIhave() {
		announcement.MessageIDs = selectValidIDs(announcement.MessageIDs, maxRPCFields)
	}
	for _, refusal := range control.GetIdontwant() {
		refusal.MessageIDs = selectValidIDs(refusal.MessageIDs, maxRPCFields)
	}
	remainingCount := maxAnsweredIDs
	for _, request := range control.GetIwant() {
		request.MessageIDs = selectValidIDs(request.MessageIDs, remainingCount)
		remainingCount -= len(request.MessageIDs)
	}
	for _, prune := range control.GetPrune() {
		prune.Peers, prune.Backoff = nil, new(min(prune.GetBackoff(), uint64(maxBackoff/time.Second)))
	}
	// Each GRAFT may be answered with a PRUNE. A correct peer may add one that it has to retry.
	if maxGraftCount := 2 * topicCount; len(control.GetGraft()) > maxGraftCount {
		control.Graft = control.Graft[:maxGraftCount]
	}
}
