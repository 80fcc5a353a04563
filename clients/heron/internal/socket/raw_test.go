package socket

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
)

func TestWrappedSocketKeepsDeadlinesPartialWritesAndEOF(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	fixture.Check(t, err)
	defer listener.Close()
	dialled, err := net.Dial("tcp", listener.Addr().String())
	fixture.Check(t, err)
	accepted, err := listener.Accept()
	fixture.Check(t, err)
	writer, reader := Wrap(dialled), Wrap(accepted)
	defer reader.Close()

	fixture.Check(t, reader.SetReadDeadline(time.Now().Add(time.Millisecond)))
	if _, err := reader.Read(make([]byte, 1)); !os.IsTimeout(err) {
		t.Fatalf("error=%v, expected a timeout", err)
	}
	fixture.Check(t, reader.SetReadDeadline(time.Time{}))
	sent, written := make([]byte, 16<<20), make(chan error, 1) // The size exceeds the socket buffers.
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	go func() {
		_, err := writer.Write(sent)
		written <- errors.Join(err, writer.Close())
	}()
	received, err := io.ReadAll(reader)
	err = errors.Join(err, <-written)
	if err != nil || !bytes.Equal(received, sent) {
		t.Fatalf("received %d bytes with error=%v, expected the %d that were sent", len(received), err, len(sent))
	}
	if _, err := writer.Write(sent); !errors.Is(err, net.ErrClosed) {
		t.Fatalf("error=%v, expected net.ErrClosed", err)
	}
}
