package direct

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"log/slog"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// acceptingHandler accepts every credential, and leaves its inbound connections to the test.
type acceptingHandler struct {
	hello    wire.Hello
	accepted chan *Connection
	done     <-chan struct{}
}

func (h *acceptingHandler) GetHello() *wire.Hello                                       { return &h.hello }
func (*acceptingHandler) GetSegmentLimit() int                                          { return types.MaxSegments }
func (*acceptingHandler) IsBlocked(types.EdKey) bool                                    { return false }
func (*acceptingHandler) HandleDuplicate([]byte)                                        {}
func (*acceptingHandler) CheckCredential(*wire.SignedCredential, uint8, [32]byte) error { return nil }

func (h *acceptingHandler) ServeDirect(connection *Connection) error {
	h.accepted <- connection
	<-h.done
	return nil
}

func startPort(t *testing.T) (*Port, *acceptingHandler) {
	_, key, err := ed25519.GenerateKey(nil)
	testchain.Check(t, err)
	config := types.Config{SlotDurationMs: 60_000, SlotsPerEpoch: 32}
	handler := &acceptingHandler{wire.Hello{Config: config, DirectAddress: []byte("127.0.0.1:1")}, make(chan *Connection), t.Context().Done()}
	port, err := Listen("127.0.0.1:0", key, types.NewNetwork(config, types.Root{}), handler, slog.New(slog.DiscardHandler))
	testchain.Check(t, err)
	t.Cleanup(func() { _ = port.Close() })
	go port.Serve()
	return port, handler
}

func newNumberedPayload(number int) []byte {
	return binary.LittleEndian.AppendUint64(make([]byte, number%3*maxSharedFrameBytes*2/5), uint64(number))
}

func TestPeerThatDoesNotReadDelaysNoOtherAndLosesNoFrame(t *testing.T) {
	const frameCount = 1500 // About 20 MB, which no socket buffers.
	client, _ := startPort(t)
	server, handler := startPort(t)
	connect := func() (sender, receiver *Connection) {
		sender, err := client.Dial(t.Context(), wire.RouteNode{PublicKey: server.key, DirectAddress: []byte(server.GetAddress())})
		testchain.Check(t, err)
		return sender, <-handler.accepted
	}
	expectFrame := func(receiver *Connection, number int) {
		t.Helper()
		if _, payload, err := receiver.ReadFrame(); err != nil || !bytes.Equal(payload, newNumberedPayload(number)) {
			t.Fatalf("error=%v and size=%d, expected frame number=%d", err, len(payload), number)
		}
	}
	stalledSender, stalledReceiver := connect()
	sender, receiver := connect()
	// The shared goroutine must not wait behind another goroutine's write either.
	writingSender, _ := connect()
	go func() { _, _ = writingSender.Write(make([]byte, 20<<20)) }()
	for number := range frameCount {
		for _, connection := range []*Connection{stalledSender, writingSender, sender} {
			connection.SendFrame(wire.NewFrame(wire.KindPing, newNumberedPayload(number)))
		}
		expectFrame(receiver, number)
	}
	for number := range frameCount {
		expectFrame(stalledReceiver, number)
	}
}
