package p2p

import (
	"encoding/hex"
	"testing"

	pubsubpb "github.com/libp2p/go-libp2p-pubsub/pb"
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
