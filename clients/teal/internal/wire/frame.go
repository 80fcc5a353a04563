// Package wire defines the frames and messages of the peer port and the direct port, and the
// checks on credentials and Hello.
package wire

import (
	"encoding/binary"
	"errors"
	"io"

	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// Limits on the length field of a frame.
const (
	DefaultFrameLimit = 64 << 10
	ProofFrameLimit   = 16 << 20
	ChunkFrameLimit   = 294_913
)

const frameHeaderSize = 5

// GetBlockFrameLimit returns the limit of a frame that has a block or transfers.
func GetBlockFrameLimit(config *types.Config) int { return config.GetMaxBlockBytes() + 64 }

// GetDefaultLimit is the limit function of a stream whose frames are all small.
func GetDefaultLimit(uint8) int { return DefaultFrameLimit }

// NewFrame returns the bytes of a frame with an encoded payload.
func NewFrame(kind uint8, payload []byte) []byte {
	frame := binary.LittleEndian.AppendUint32(make([]byte, 0, frameHeaderSize+len(payload)), uint32(1+len(payload)))
	return append(append(frame, kind), payload...)
}

// EncodeFrame returns the bytes of a frame whose payload is *pointer.
func EncodeFrame(kind uint8, pointer any) []byte { return NewFrame(kind, ssz.Encode(pointer)) }

// ReadFrame reads one frame. It returns io.EOF at the end of the stream, and a RuleError, before
// it allocates, if the length is zero or above getLimit(kind).
func ReadFrame(reader io.Reader, getLimit func(kind uint8) int) (kind uint8, payload []byte, err error) {
	var header [frameHeaderSize]byte
	if _, err := io.ReadFull(reader, header[:4]); err != nil {
		return 0, nil, err
	}
	length := int(binary.LittleEndian.Uint32(header[:]))
	if length == 0 {
		return 0, nil, types.Reject("NET-SCORE-1", "malformed", "frame length=0, expected at least 1")
	}
	if err := readRest(reader, header[4:]); err != nil {
		return 0, nil, err
	}
	kind = header[4]
	if limit := getLimit(kind); length > limit {
		return 0, nil, types.Reject("NET-SCORE-1", "malformed", "frame kind=%d has length=%d, expected at most %d", kind, length, limit)
	}
	payload = make([]byte, length-1)
	return kind, payload, readRest(reader, payload)
}

func readRest(reader io.Reader, buffer []byte) error {
	_, err := io.ReadFull(reader, buffer)
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
