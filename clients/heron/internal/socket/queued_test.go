package socket

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
)

func TestQueuedWritesReturnAtOnceAndArriveInOrder(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialed, dialErr := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	reader, err := listener.Accept()
	if err := errors.Join(dialErr, err); err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	writer, expected := NewQueuedConn(dialed), make([]byte, 32<<20)
	defer writer.Close()
	writer.EnableQueue()
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	for chunk := range slices.Chunk(expected, 100_003) { // Nobody reads yet, so a blocking write would never return.
		if count, err := writer.Write(chunk); count != len(chunk) || err != nil {
			t.Fatalf("count=%d with error=%v, expected %d", count, err, len(chunk))
		}
	}
	hadBacklog, actual := writer.HasBacklog(), make([]byte, len(expected))
	if _, err := io.ReadFull(UseRawCalls(reader), actual); err != nil || !hadBacklog || !bytes.Equal(actual, expected) {
		t.Fatalf("error=%v and had_backlog=%t, expected the same bytes after a backlog", err, hadBacklog)
	}
	_ = reader.Close()
	if _, err := writer.Read(actual); !errors.Is(err, io.EOF) {
		t.Fatalf("error=%v after the other side closed, expected io.EOF", err)
	}
	_ = writer.SetReadDeadline(time.Unix(1, 0))
	if _, err := writer.Read(actual); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("error=%v after the deadline, expected a timeout", err)
	}
}

func TestFullPendingTableClosesTheOldestUnauthenticatedConnection(t *testing.T) {
	table := &PendingTable{connections: bounded.NewMap[string, *pendingConnection](2)}
	var remotes []net.Conn
	for index := range 4 {
		local, remote := net.Pipe()
		remotes = append(remotes, remote)
		table.Add(strconv.Itoa(index), Source{}, local)
		table.Remove("0")
	}
	if _, err := remotes[1].Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Fatalf("error=%v, expected the end of connection 1", err)
	}
	for _, index := range []int{0, 2, 3} {
		if err := remotes[index].SetDeadline(time.Time{}); err != nil {
			t.Errorf("connection %d has error=%v, expected it to be open", index, err)
		}
	}
}
