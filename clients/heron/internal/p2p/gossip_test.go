package p2p

import (
	"encoding/hex"
	"testing"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pubsubpb "github.com/libp2p/go-libp2p-pubsub/pb"

	"puddlewick.example/puddlewick/clients/heron/internal/metrics"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

func TestMessageIDDelimitsTheTopic(t *testing.T) {
	const expected = "59b271ae1bbcb1d31d41929817f4b16fb439eb4f" // The first 20 bytes of sha256(61 00 62).
	if actual := hex.EncodeToString([]byte(formatMessageID(&pubsubpb.Message{Topic: new("a"), Data: []byte("b")}))); actual != expected {
		t.Errorf("id=%s for topic=a and data=b, expected %s", actual, expected)
	}
	if id := computeMessageID([]byte("vote_1"), []byte("0data")); id == computeMessageID([]byte("vote_10"), []byte("data")) {
		t.Errorf("id=%x for both topic=vote_1 and topic=vote_10, expected distinct ids", id)
	}
}

// GOSSIP-5: a message counts while it is in gossipsub's queue, before its validator starts.
func TestQueuedMessagesCountTowardTheMembersLimit(t *testing.T) {
	sessions := map[types.EdKey]*session{{}: {info: sessionInfo{trust: trustAuthenticated}}}
	g := &gossipRouter{Network: &Network{Options: Options{Metrics: metrics.New()}, sessions: sessions},
		quota: newValidationQuota(func() int64 { return 0 }), isJoined: map[string]bool{}}
	receiveMessage := func(expectedCount int) *pubsub.Message {
		t.Helper()
		message, rpc := &pubsubpb.Message{Topic: new("block"), Data: make([]byte, maxUnvalidatedBytes/2)}, new(pubsub.RPC)
		rpc.Publish = append(rpc.Publish, message)
		if err := g.filterMessages(ToPeerID(types.EdKey{}), rpc); err != nil || len(rpc.Publish) != expectedCount {
			t.Fatalf("%d messages passed with error=%v, expected %d", len(rpc.Publish), err, expectedCount)
		}
		return &pubsub.Message{Message: message}
	}
	tracer := gossipTracer{g}
	receiveMessage(0)
	tracer.Join("block")
	first, second := receiveMessage(1), receiveMessage(1)
	receiveMessage(0)
	tracer.DuplicateMessage(first)
	tracer.RejectMessage(first, pubsub.RejectValidationIgnored)
	receiveMessage(1)
	receiveMessage(0)
	tracer.RejectMessage(second, pubsub.RejectValidationQueueFull)
	receiveMessage(1)
}
