// Package wire has what the peer port and the direct port share: frames, the handshake and the request vocabulary.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// The limits on a frame's length.
const (
	DefaultFrameLimit = 64 << 10
	LargeFrameLimit   = 16 << 20
	BlockFrameLimit   = types.MaxBlockBytes + 64
	PartFrameLimit    = 131_200
	// maxEagerBytes of a payload are allocated before they arrive.
	maxEagerBytes = 2 << 20
)

// The kinds of frames on the session and parts streams.
const (
	KindHello uint8 = iota
	KindStatus
	KindGoodbye
	KindPartHave
	KindPartRequest
	KindPart
	KindCertificate
	KindSynced
	KindBacking
	KindReplacedEntry
)

// Prefix starts every protocol id, topic and ALPN name. It has the wire version.
const Prefix = "puddlewick/2/"

// Frame is a kind with its payload.
type Frame struct {
	Kind    uint8
	Payload []byte
}

// NewFrame encodes a message.
func NewFrame(kind uint8, message any) Frame { return Frame{kind, types.Encode(message)} }

// EncodeFrames returns consecutive frames, for one write.
func EncodeFrames(frames ...Frame) (encoded []byte) {
	for _, frame := range frames {
		encoded = append(AppendFramePrefix(slices.Grow(encoded, 5+len(frame.Payload)), frame.Kind, len(frame.Payload)), frame.Payload...)
	}

	return encoded
}

// ErrInvalid marks data that costs its sender 100 points (NET-SCORE-1).
var ErrInvalid = errors.New("invalid data")

// MarkInvalid wraps err, if it is not nil, in ErrInvalid.
func MarkInvalid(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrInvalid, err)
}

// Decode is types.Decode for a payload from a peer.
func Decode[T any](payload []byte) (*T, error) {
	value, err := types.Decode[T](payload)
	return value, MarkInvalid(err)
}

// GetDefaultLimit is the limit function of a stream without large frames.
func GetDefaultLimit(uint8) int { return DefaultFrameLimit }

// ReadFramePrefix reads a frame up to its payload. It returns io.EOF only at a frame boundary.
func ReadFramePrefix(reader io.Reader, getLimit func(kind uint8) int) (kind uint8, payloadLength int, err error) {
	var prefix [5]byte
	if _, err := io.ReadFull(reader, prefix[:4]); err != nil {
		return 0, 0, err
	}
	length := int(binary.LittleEndian.Uint32(prefix[:]))
	if length == 0 {
		return 0, 0, fmt.Errorf("%w: frame length=0, expected at least 1", ErrInvalid)
	}
	if err := readWithinFrame(reader, prefix[4:]); err != nil {
		return 0, 0, err
	}
	kind = prefix[4]
	if length > getLimit(kind) {
		return 0, 0, fmt.Errorf("%w: frame of kind=%d has length=%d, expected at most %d", ErrInvalid, kind, length, getLimit(kind))
	}
	return kind, length - 1, nil
}

func readWithinFrame(reader io.Reader, buffer []byte) error {
	_, err := io.ReadFull(reader, buffer)
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// ReadFrame reads one frame. It returns io.EOF only at a frame boundary.
func ReadFrame(reader io.Reader, getLimit func(kind uint8) int) (kind uint8, payload []byte, err error) {
	kind, payloadLength, err := ReadFramePrefix(reader, getLimit)
	if err == nil {
		payload, err = ReadPayload(reader, payloadLength)
	}
	return kind, payload, err
}

// ReadPayload reads the rest of a frame after ReadFramePrefix. A large buffer grows with the bytes that have arrived, not with the claimed length.
func ReadPayload(reader io.Reader, payloadLength int) ([]byte, error) {
	payload := make([]byte, min(payloadLength, maxEagerBytes))
	err := readWithinFrame(reader, payload)
	for err == nil && len(payload) < payloadLength {
		grown := make([]byte, min(payloadLength, 4*len(payload)))
		err = readWithinFrame(reader, grown[copy(grown, payload):])
		payload = grown
	}
	return payload, err
}

// AppendFramePrefix appends the bytes of a frame that precede its payload.
func AppendFramePrefix(output []byte, kind uint8, payloadLength int) []byte {
	return append(binary.LittleEndian.AppendUint32(output, uint32(1+payloadLength)), kind)
}

// WriteFrame writes the concatenated parts as one frame. A small frame takes one write, and a large part is not copied.
func WriteFrame(writer io.Writer, kind uint8, parts ...[]byte) error {
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	pending := AppendFramePrefix(make([]byte, 0, 5+min(length, 4096)), kind, length)
	for _, part := range parts {
		if len(part) < DefaultFrameLimit {
			pending = append(pending, part...)
			continue
		}
		for _, data := range [][]byte{pending, part} {
			if _, err := writer.Write(data); err != nil {
				return err
			}
		}
		pending = nil
	}
	if len(pending) == 0 {
		return nil
	}
	_, err := writer.Write(pending)
	return err
}

// LimitText cuts a message to the 256 bytes that the wire allows.
func LimitText(text string) []byte {
	return []byte(strings.ToValidUTF8(text[:min(len(text), 256)], ""))
}
