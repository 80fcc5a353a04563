package p2p

import (
	"slices"
	"testing"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pubsubpb "github.com/libp2p/go-libp2p-pubsub/pb"
)

func TestSmallMessageImpliesIDontWant(t *testing.T) {
	rpc := new(pubsub.RPC)
	rpc.Publish = []*pubsubpb.Message{{Data: make([]byte, 1023)}, {Data: make([]byte, 1024)}}
	rpc.Control = &pubsubpb.ControlMessage{Graft: []*pubsubpb.ControlGraft{{}}}
	addImpliedIDontWant(rpc, 1024)
	if entries := rpc.Control.Idontwant; len(rpc.Control.Graft) != 1 || len(entries) != 1 || !slices.Equal(entries[0].MessageIDs, []string{computeMessageID(rpc.Publish[0])}) {
		t.Errorf("control=%v, expected the graft and an IDONTWANT for the first message only", rpc.Control)
	}
}
