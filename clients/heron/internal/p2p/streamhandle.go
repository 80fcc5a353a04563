package p2p

import (
	"time"

	"github.com/libp2p/go-libp2p/core/network"
)

// streamHandle is the network.MuxedStream that libp2p gets. The yamux stream belongs to its entry in the
// transportBudget, and the handle borrows it for each call. yamux keeps the unread bytes of a closed stream, so a
// handler that held the stream itself could keep them alive after their charge has ended (NET-TRANSPORT-3).
type streamHandle struct {
	connection *connectionUsage
	entry      *streamUsage
}

// borrowStream calls use, or returns network.ErrReset if the stream or its connection is released.
func (h streamHandle) borrowStream(use func(network.MuxedStream) error) error {
	stream := h.connection.findStream(h.entry)
	if stream == nil {
		return network.ErrReset
	}
	return use(stream)
}

// endStream releases the charge after end, since yamux refers to the stream until then. A further call does nothing.
func (h streamHandle) endStream(end func(network.MuxedStream) error) error {
	stream := h.connection.findStream(h.entry)
	if stream == nil {
		return nil
	}
	defer h.connection.releaseStream(h.entry)
	return end(stream)
}

func (h streamHandle) Read(output []byte) (readCount int, err error) {
	err = h.borrowStream(func(stream network.MuxedStream) (err error) {
		readCount, err = stream.Read(output)
		return err
	})
	h.connection.releaseBytes(h.entry, int64(readCount))
	return readCount, err
}

func (h streamHandle) Write(data []byte) (writtenCount int, err error) {
	err = h.borrowStream(func(stream network.MuxedStream) (err error) {
		writtenCount, err = stream.Write(data)
		return err
	})
	return writtenCount, err
}

func (h streamHandle) Close() error { return h.endStream(network.MuxedStream.Close) }

func (h streamHandle) Reset() error { return h.endStream(network.MuxedStream.Reset) }

func (h streamHandle) ResetWithError(code network.StreamErrorCode) error {
	return h.endStream(func(stream network.MuxedStream) error { return stream.ResetWithError(code) })
}

func (h streamHandle) CloseRead() error { return h.borrowStream(network.MuxedStream.CloseRead) }

func (h streamHandle) CloseWrite() error { return h.borrowStream(network.MuxedStream.CloseWrite) }

func (h streamHandle) SetDeadline(deadline time.Time) error {
	return h.borrowStream(func(stream network.MuxedStream) error { return stream.SetDeadline(deadline) })
}

func (h streamHandle) SetReadDeadline(deadline time.Time) error {
	return h.borrowStream(func(stream network.MuxedStream) error { return stream.SetReadDeadline(deadline) })
}

func (h streamHandle) SetWriteDeadline(deadline time.Time) error {
	return h.borrowStream(func(stream network.MuxedStream) error { return stream.SetWriteDeadline(deadline) })
}
