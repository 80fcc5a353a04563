package testpeer

import (
	"encoding/hex"
	"testing"
)

func TestMessageIDMatchesTheSpecificationExample(t *testing.T) {
	const expected = "59b271ae1bbcb1d31d41929817f4b16fb439eb4f" // the example in GOSSIP-1
	if actual := hex.EncodeToString([]byte(computeMessageID("a", []byte("b")))); actual != expected {
		t.Errorf("message_id=%s, expected %s", actual, expected)
	}
}
