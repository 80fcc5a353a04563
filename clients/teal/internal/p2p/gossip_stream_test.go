package p2p

import (
	"testing"

	pubsubpb "github.com/libp2p/go-libp2p-pubsub/pb"
	"google.golang.org/protobuf/proto"
)

func FuzzCountFields(f *testing.F) {
	f.Add([]byte{0x12, 0, 0x12, 2, 0x12, 0}, uint8(2))
	f.Add([]byte{0x1a, 6, 0x0a, 4, 0x12, 0, 0x12, 0}, uint8(200))
	f.Fuzz(func(t *testing.T, encoded []byte, limit uint8) {
		rpc := new(pubsubpb.RPC)
		count := countFields(encoded, rpc.ProtoReflect().Descriptor(), int(limit))
		_ = proto.Unmarshal(encoded, rpc) // What it decodes before an error takes memory too.
		decodedCount := len(rpc.GetPublish()) + len(rpc.GetSubscriptions())
		for _, offer := range rpc.GetControl().GetIhave() {
			decodedCount += 1 + len(offer.GetMessageIDs())
		}
		if count > int(limit)+1 || count < min(decodedCount, int(limit)+1) {
			t.Errorf("count=%d with limit=%d, expected at least decoded_count=%d up to limit+1", count, limit, decodedCount)
		}
	})
}
