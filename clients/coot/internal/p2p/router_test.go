package p2p

import (
	"encoding/hex"
	"testing"

	pb "github.com/libp2p/go-libp2p-pubsub/pb"
)

func TestMessageIDSeparatesTopicAndData(t *testing.T) {
	const expected = "59b271ae1bbcb1d31d41929817f4b16fb439eb4f"
	if actual := hex.EncodeToString([]byte(computeMessageID(&pb.Message{Topic: new("a"), Data: []byte("b")}))); actual != expected {
		t.Fatalf("GOSSIP-1: message_id=%s, expected %s", actual, expected)
	}
}
