package direct

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"net"
	"reflect"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/protocol/types"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newTestIdentity(seedByte byte, hello Hello) (*Identity, types.EdKey) {
	key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seedByte}, ed25519.SeedSize))
	return must(NewIdentity(key, hello)), types.EdKey(key.Public().(ed25519.PublicKey))
}

func listenOnLoopback(t *testing.T) net.Listener {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	return listener
}

// connectPair dials a server with identity seed 1. A nil server means that it refused the connection.
func connectPair(t *testing.T, serverHello Hello, pinnedSeedByte byte) (client, server *Conn, err error) {
	serverIdentity, _ := newTestIdentity(1, serverHello)
	_, pinnedKey := newTestIdentity(pinnedSeedByte, Hello{})
	clientIdentity, _ := newTestIdentity(2, Hello{})
	listener, accepted := listenOnLoopback(t), make(chan *Conn)
	go func() {
		conn, _ := serverIdentity.Accept(t.Context(), must(listener.Accept()))
		accepted <- conn
	}()
	client, err = clientIdentity.Dial(t.Context(), listener.Addr().String(), pinnedKey)
	return client, <-accepted, err
}

func TestHandshakeAuthenticatesBothSides(t *testing.T) {
	client, server, err := connectPair(t, Hello{Client: []byte("heron/1")}, 1)
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	defer server.Close()
	if _, clientKey := newTestIdentity(2, Hello{}); server.RemoteKey != clientKey || string(client.RemoteHello.Client) != "heron/1" {
		t.Fatalf("RemoteKey=%s Client=%q, expected %s and heron/1", server.RemoteKey, client.RemoteHello.Client, clientKey)
	}
	if err := server.Send(&Goodbye{Reason: types.ReasonBadCredential, Message: []byte("credential_expired")}); err != nil {
		t.Fatal(err)
	}
	_, err = client.Receive()
	if goodbye, isGoodbye := errors.AsType[*GoodbyeError](err); !isGoodbye || goodbye.Reason != types.ReasonBadCredential {
		t.Fatalf("err=%v, expected a GoodbyeError with reason 3", err)
	}
}

func TestHandshakeNamesTheDifference(t *testing.T) {
	for expectedText, test := range map[string]struct {
		hello          Hello
		pinnedSeedByte byte
	}{
		"DIRECT-1: server key":               {Hello{}, 3},
		"genesis_root=0x07":                  {Hello{GenesisRoot: types.Root{7}}, 1},
		"slots_per_checkpoint=4, expected 0": {Hello{GenesisRoot: types.Root{7}, Config: types.Config{SlotsPerCheckpoint: 4, VoteSubnetCount: 2}}, 1},
	} {
		if _, server, err := connectPair(t, test.hello, test.pinnedSeedByte); server != nil || err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("server=%v err=%v, expected both sides to fail and the error to contain %q", server, err, expectedText)
		}
	}
}

func TestCancellationInterruptsHandshake(t *testing.T) {
	identity, key := newTestIdentity(1, Hello{})
	listener := listenOnLoopback(t)
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		socket := must(listener.Accept())
		defer socket.Close()
		must(socket.Read(make([]byte, 1)))
		cancel()
		<-t.Context().Done()
	}()
	_, dialErr := identity.Dial(ctx, listener.Addr().String(), key)
	if !errors.Is(dialErr, context.Canceled) {
		t.Fatalf("err=%v, expected context.Canceled", dialErr)
	}
}

func newRawFrame(length uint32, content ...byte) []byte {
	return append(binary.LittleEndian.AppendUint32(nil, length), content...)
}

func TestFrames(t *testing.T) {
	attach := newRawFrame(9, 32, 7, 0, 0, 0, 0, 0, 0, 0)
	if frame := must(EncodeFrame(&Attach{GroupID: 7})); !bytes.Equal(frame, attach) {
		t.Fatalf("frame=%x, expected %x", frame, attach)
	}
	unknown := newRawFrame(DefaultFrameLimit, append([]byte{200}, make([]byte, DefaultFrameLimit-1)...)...)
	if message, err := ReadMessage(bytes.NewReader(append(unknown, attach...))); err != nil || !reflect.DeepEqual(message, &Attach{GroupID: 7}) {
		t.Fatalf("message=%+v err=%v, expected the Attach after a skipped frame", message, err)
	}
	for name, test := range map[string]struct {
		frame       []byte
		isMalformed bool // otherwise the reader waits for the payload
	}{
		"empty":              {newRawFrame(0), true},
		"undecodable":        {newRawFrame(2, 32, 7), true},
		"past_limit":         {newRawFrame(DefaultFrameLimit+1, 33), true},
		"block_at_limit":     {newRawFrame(3<<20, 38), false},
		"block_past_limit":   {newRawFrame(3<<20+1, 38), true},
		"unknown_past_limit": {newRawFrame(1<<32-1, 200), true},
	} {
		if _, err := ReadMessage(bytes.NewReader(test.frame)); err == nil || errors.Is(err, ErrMalformedFrame) != test.isMalformed {
			t.Errorf("%s: err=%v, expected ErrMalformedFrame: %v", name, err, test.isMalformed)
		}
	}
}

func FuzzReadMessage(f *testing.F) {
	for kind := range Kind(64) {
		if message := newMessage(kind); message != nil {
			if message.FrameKind() != kind {
				f.Fatalf("%T has kind %d, expected %d", message, message.FrameKind(), kind)
			}
			f.Add(must(EncodeFrame(message)))
		}
	}
	f.Fuzz(func(t *testing.T, stream []byte) {
		if message, err := ReadMessage(bytes.NewReader(stream)); err == nil && !bytes.Contains(stream, must(EncodeFrame(message))) {
			t.Fatalf("%T does not encode to the bytes that it was decoded from", message)
		}
	})
}
