package p2p

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pubsubpb "github.com/libp2p/go-libp2p-pubsub/pb"

	"puddlewick.example/puddlewick/clients/teal/internal/gossip"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
)

func TestMessageIDSeparatesTopicAndData(t *testing.T) {
	const expected = "0x59b271ae1bbcb1d31d41929817f4b16fb439eb4f"
	if actual := fmt.Sprintf("%#x", computeMessageID(&pubsubpb.Message{Topic: new("a"), Data: []byte("b")})); actual != expected {
		t.Errorf("id=%s, expected %s (GOSSIP-1)", actual, expected)
	}
}

func TestSmallMessageImpliesIDontWant(t *testing.T) {
	rpc := new(pubsub.RPC)
	rpc.Publish = []*pubsubpb.Message{{Data: make([]byte, 1023)}, {Data: make([]byte, 1024)}}
	rpc.Control = &pubsubpb.ControlMessage{Graft: []*pubsubpb.ControlGraft{{}}}
	addImpliedIDontWant(rpc, 1024)
	if entries := rpc.Control.Idontwant; len(rpc.Control.Graft) != 1 || len(entries) != 1 || !slices.Equal(entries[0].MessageIDs, []string{computeMessageID(rpc.Publish[0])}) {
		t.Errorf("control=%v, expected the graft and an IDONTWANT for the first message only", rpc.Control)
	}
}

func TestManifestsInValidationAreBounded(t *testing.T) {
	var runningCount atomic.Int64
	handler := &testHandler{validate: func() {
		runningCount.Add(1)
		<-t.Context().Done()
	}}
	receiver := startHost(t, time.Hour, handler)
	publisher := startHost(t, time.Hour, &testHandler{}, receiver)
	testchain.Check(t, receiver.SetTopics([]string{gossip.TopicManifest}))
	for index, start := 0, time.Now(); !handler.hasDropped.Load(); index++ {
		if count := runningCount.Load(); count > maxLargeValidations || time.Since(start) > testTimeout {
			t.Fatalf("running validations=%d and no drop, expected a drop above %d", count, maxLargeValidations)
		}
		testchain.Check(t, publisher.Publish(gossip.TopicManifest, fmt.Append(nil, index)))
		time.Sleep(time.Millisecond)
	}
}
