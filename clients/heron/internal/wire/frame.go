package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// Limits on a frame's length, which counts the kind and the payload.
const (
	DefaultFrameLimit = 64 << 10
	ProofFrameLimit   = 16 << 20
	ChunkFrameLimit   = 294_913
	// MaxTextBytes limits the text of a Goodbye or an error response.
	MaxTextBytes = 256
	headerBytes  = 5
)

// ErrUnavailable is the answer of a server that lacks what was requested.
var ErrUnavailable = errors.New("unavailable")

// GetBlockFrameLimit returns the limit of frames that hold a block or transfers.
func GetBlockFrameLimit(config *types.Config) int { return config.MaxBlockBytes() + 64 }

// GetRequestTimeout implements REQ-LIMIT-3.
func GetRequestTimeout(config *types.Config) time.Duration {
	return max(config.Slots(2), 5*time.Second)
}

// GetDefaultLimit is the argument of ReadFrame for streams that have only small frames.
func GetDefaultLimit(byte) int { return DefaultFrameLimit }

// ReadFrame reads one frame. It returns io.EOF only before the frame's first byte, and the code
// "malformed" for a length of 0 or above getLimit(kind).
func ReadFrame(reader io.Reader, getLimit func(kind byte) int) (kind byte, payload []byte, err error) {
	var header [headerBytes]byte
	if _, err := io.ReadFull(reader, header[:4]); err != nil {
		return 0, nil, err
	}
	length := int(binary.LittleEndian.Uint32(header[:]))
	if length == 0 {
		return 0, nil, rule.NewError("NET-SCORE-1", "malformed", "frame length=0, expected at least 1")
	}
	if _, err = io.ReadFull(reader, header[4:]); err == nil {
		if kind = header[4]; length > getLimit(kind) {
			return 0, nil, rule.NewError("NET-SCORE-1", "malformed", "frame of kind=%d has length=%d, expected at most %d", kind, length, getLimit(kind))
		}
		payload = make([]byte, length-1)
		_, err = io.ReadFull(reader, payload)
	}
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return 0, nil, fmt.Errorf("read a frame of length=%d: %w", length, err)
	}
	return kind, payload, nil
}

// WriteFrame writes one frame: a small one in one call, a large one without copying it.
func WriteFrame(writer io.Writer, kind byte, payload []byte) error {
	prefixLength := min(len(payload), 4096)
	prefix := binary.LittleEndian.AppendUint32(make([]byte, 0, headerBytes+prefixLength), uint32(len(payload)+1))
	_, err := writer.Write(append(append(prefix, kind), payload[:prefixLength]...))
	if err == nil && prefixLength < len(payload) {
		_, err = writer.Write(payload[prefixLength:])
	}
	return err
}

// TruncateText cuts text to MaxTextBytes.
func TruncateText(text string) []byte { return []byte(text[:min(len(text), MaxTextBytes)]) }

// NewWrongKindError reports a known kind of frame from the wrong role or at the wrong time (DIRECT-2).
func NewWrongKindError(kind byte) error {
	return rule.NewError("DIRECT-2", "malformed", "frame kind=%d is not allowed here", kind)
}
