package p2p

import (
	"bytes"
	"fmt"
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

func TestDroppedMessageIsStillAcceptedFromAnotherMember(t *testing.T) {
	var runningCount atomic.Int64
	handler := &testHandler{validate: func() {
		runningCount.Add(1)
		<-t.Context().Done()
	}}
	receiver := startHost(t, time.Hour, handler)
	otherHandler := new(testHandler)
	otherHandler.hello.Credential.Credential.Member = 1
	publishers := []*Host{startHost(t, time.Hour, new(testHandler), receiver), startHost(t, time.Hour, otherHandler, receiver)}
	testchain.Check(t, receiver.SetSubscribed(true))
	const messageBytes = 1 << 20
	const admittedCount = maxUnvalidatedBytesPerMember/messageBytes - 1
	publish := func(publisher *Host, index int) {
		testchain.WaitUntil(t, "the subscription is known", func() bool {
			return len(publisher.gossip.router.ListPeers(publisher.gossip.prefix+gossip.TopicManifest)) > 0
		})
		testchain.Check(t, publisher.Publish(gossip.TopicManifest, bytes.Repeat([]byte{byte(index)}, messageBytes)))
	}
	for index := range admittedCount + 1 {
		publish(publishers[0], index)
	}
	testchain.WaitUntil(t, "the last message is dropped", func() bool { return handler.hasDropped.Load() && runningCount.Load() == admittedCount })
	publish(publishers[1], admittedCount)
	testchain.WaitUntil(t, "its copy is validated", func() bool { return runningCount.Load() == admittedCount+1 })
}

func TestPaddedMessageIsDroppedBeforeTheSeenCache(t *testing.T) {
	receiver := startHost(t, time.Hour, new(testHandler))
	publisher := startHost(t, time.Hour, new(testHandler), receiver)
	testchain.Check(t, receiver.SetSubscribed(true))
	topic := receiver.gossip.prefix + gossip.TopicRoute
	plain, padded := &pubsubpb.Message{Topic: &topic}, &pubsubpb.Message{Topic: &topic}
	padded.ProtoReflect().SetUnknown([]byte{15 << 3, 0})
	rpc := new(pubsub.RPC)
	rpc.Publish = []*pubsubpb.Message{padded, {Topic: &topic, Key: []byte{1}}, plain}
	testchain.Check(t, receiver.inspectRPC(publisher.host.ID(), rpc))
	if len(rpc.Publish) != 1 || rpc.Publish[0] != plain {
		t.Errorf("messages=%d after inspection, expected only the plain one", len(rpc.Publish))
	}
}
