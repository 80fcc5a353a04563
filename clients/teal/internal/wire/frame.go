// Package wire defines the frames and messages of the peer port and the direct port, and the
// checks on credentials and Hello.
package wire

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// Limits on the length field of a frame.
const (
	DefaultFrameLimit  = 64 << 10
	ProofFrameLimit    = 16 << 20
	ChunkFrameLimit    = 294_913
	PartFrameLimit     = 131_200
	EntriesFrameLimit  = 128 << 10
	BatchFrameLimit    = 524_352
	ProposalFrameLimit = 3 << 20
	PushFrameLimit     = 2 << 20
)

const (
	// FrameHeaderSize is the size of a frame's length and kind.
	FrameHeaderSize = 5
	// maxEagerBytes is how much a reader allocates for an unverified length field.
	maxEagerBytes = 2 << 20
)

// GetBlockFrameLimit returns the limit of a frame that has a requested block.
func GetBlockFrameLimit() int { return types.GetMaxBlockBytes(types.MaxTransfers) + 64 }

// GetDirectLimit is the limit function of an authenticated connection on the direct port.
func GetDirectLimit(kind uint8) int {
	switch kind {
	case KindTransferBatch:
		return BatchFrameLimit
	case KindLinkState:
		return EntriesFrameLimit
	case KindProposalPart:
		return PartFrameLimit
	case KindPushedSegment:
		return PushFrameLimit
	case KindConfirmRequest, KindPublishBlock:
		return ProposalFrameLimit
	}
	return DefaultFrameLimit
}

// CheckUnknownKind returns nil for a kind that DIRECT-2 skips, and a rejection for one that belongs to
// another kind of direct connection.
func CheckUnknownKind(kind uint8) error {
	isKnown := kind == KindHello || kind >= KindTransferBatch && kind <= KindTally
	if isKnown {
		return types.Reject("DIRECT-2", types.CodeMalformed, "frame kind=%d is not allowed on this connection", kind)
	}
	return nil
}

// GetDefaultLimit is the limit function of a stream whose frames are all small.
func GetDefaultLimit(uint8) int { return DefaultFrameLimit }

// GetPartStreamLimit is the limit function of a part stream (PART-STREAM-1).
func GetPartStreamLimit(kind uint8) int {
	if kind == KindBlockPart {
		return PartFrameLimit
	}
	return DefaultFrameLimit
}

// NewFrame returns the bytes of a frame with an encoded payload.
func NewFrame(kind uint8, payload []byte) []byte { return NewFrameHead(kind, payload, 0) }

// NewFrameHead returns the start of a frame whose payload is prefix and tailSize further bytes, which
// the caller writes without copying them.
func NewFrameHead(kind uint8, prefix []byte, tailSize int) []byte {
	head := binary.LittleEndian.AppendUint32(make([]byte, 0, FrameHeaderSize+len(prefix)), uint32(1+len(prefix)+tailSize))
	return append(append(head, kind), prefix...)
}

// EncodeFrame returns the bytes of a frame whose payload is *pointer.
func EncodeFrame(kind uint8, pointer any) []byte {
	size := ssz.Measure(pointer)
	return ssz.Append(slices.Grow(NewFrameHead(kind, nil, size), size), pointer)
}

// ReadFrame reads one frame. It returns io.EOF at the end of the stream, and a RuleError, before
// it allocates, if the length is zero or above getLimit(kind).
func ReadFrame(reader io.Reader, getLimit func(kind uint8) int) (kind uint8, payload []byte, err error) {
	kind, size, err := ReadFrameHeader(reader, getLimit)
	if err != nil {
		return 0, nil, err
	}
	payload, err = ReadNewPayload(reader, size)
	return kind, payload, err
}

// ReadNewPayload reads size bytes into a buffer that grows only as they arrive.
func ReadNewPayload(reader io.Reader, size int) (payload []byte, err error) {
	for err == nil && len(payload) < size {
		grown := make([]byte, min(size, max(maxEagerBytes, 4*len(payload))))
		err = ReadPayload(reader, grown[copy(grown, payload):])
		payload = grown
	}
	return payload, err
}

// ReadFrameHeader is ReadFrame up to the payload, for a caller that has its own buffer.
func ReadFrameHeader(reader io.Reader, getLimit func(kind uint8) int) (kind uint8, payloadSize int, err error) {
	var header [FrameHeaderSize]byte
	if _, err := io.ReadFull(reader, header[:4]); err != nil {
		return 0, 0, err
	}
	length := int(binary.LittleEndian.Uint32(header[:]))
	if length == 0 {
		return 0, 0, types.Reject("NET-SCORE-1", types.CodeMalformed, "frame length=0, expected at least 1")
	}
	if err := ReadPayload(reader, header[4:]); err != nil {
		return 0, 0, err
	}
	kind = header[4]
	if limit := getLimit(kind); length > limit {
		return 0, 0, types.Reject("NET-SCORE-1", types.CodeMalformed, "frame kind=%d has length=%d, expected at most %d", kind, length, limit)
	}
	return kind, length - 1, nil
}

// ReadPayload fills buffer from within a frame, where the end of the stream is unexpected.
func ReadPayload(reader io.Reader, buffer []byte) error {
	_, err := io.ReadFull(reader, buffer)
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// IsLinkKind reports whether a link carries frames of kind.
func IsLinkKind(kind uint8) bool {
	return kind >= KindLinkState && kind <= KindAttendance || kind >= KindPushedSegment && kind <= KindGroupClocks || IsPollKind(kind)
}

// IsPollKind reports whether kind is one of the frames of polls.md that a node receives.
func IsPollKind(kind uint8) bool { return kind == KindPoll || kind == KindAnswers }
