package p2p

import (
	"testing"

	pb "github.com/libp2p/go-libp2p-pubsub/pb"
	"google.golang.org/protobuf/proto"
)

// FuzzCountFields checks that no RPC decodes to more entries than were counted.
func FuzzCountFields(f *testing.F) {
	f.Add([]byte{0x12, 0, 0x12, 0})
	f.Add([]byte{0x1a, 6, 0x12, 4, 0x0a, 0, 0x0a, 0})
	f.Add([]byte{0x1a, 7})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		rpc := new(pb.RPC)
		fieldCount, err := countFields(encoded, rpc.ProtoReflect().Descriptor(), len(encoded))
		if err != nil || proto.Unmarshal(encoded, rpc) != nil {
			return
		}
		entryCount := len(rpc.Publish) + len(rpc.Subscriptions) + len(rpc.GetControl().GetGraft())
		for _, want := range rpc.GetControl().GetIwant() {
			entryCount += 1 + len(want.MessageIDs)
		}
		for _, prune := range rpc.GetControl().GetPrune() {
			entryCount += 1 + len(prune.Peers)
		}
		if fieldCount < entryCount || fieldCount > len(encoded)/2 {
			t.Errorf("field_count=%d, expected %d..%d", fieldCount, entryCount, len(encoded)/2)
		}
	})
}
