package wire

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// Limits on a frame's length, which counts the kind and the payload.
const (
	DefaultFrameLimit  = 64 << 10
	ProofFrameLimit    = 16 << 20
	ChunkFrameLimit    = 294_913
	PartFrameLimit     = 131_200
	PeerListFrameLimit = 128 << 10
	BatchFrameLimit    = 524_352
	ProposalFrameLimit = 3 << 20
	// maxPreallocatedBytes of a payload are allocated from its unverified length.
	maxPreallocatedBytes = 2 << 20
	// MaxTextBytes limits the text of a Goodbye or an error response.
	MaxTextBytes = 256
	headerBytes  = 5
)

// ErrUnavailable is the answer of a server that lacks what was requested.
var ErrUnavailable = errors.New("unavailable")

// ErrServerError is the response server_error.
var ErrServerError = errors.New("the peer answered server_error")

// ErrDisconnected ends a request to a peer that has no open connection.
var ErrDisconnected = errors.New("the peer is disconnected")

// GetBlockFrameLimit returns the limit of frames that hold a requested block.
func GetBlockFrameLimit() int { return types.GetMaxBlockBytes(types.MaxTransfers) + 64 }

// GetRequestTimeout returns two slots, but at least 5 s so that short slots tolerate network latency (REQ-LIMIT-3).
func GetRequestTimeout(config *types.Config) time.Duration {
	return max(config.Slots(2), 5*time.Second)
}

// GetDefaultLimit is the argument of ReadFrame for streams that have only small frames.
func GetDefaultLimit(byte) int { return DefaultFrameLimit }

// GetPartsStreamLimit is the argument of ReadFrameHeader for a parts stream.
func GetPartsStreamLimit(kind byte) int {
	if kind == KindPart {
		return PartFrameLimit
	}
	return DefaultFrameLimit
}

// ReadFrame is ReadFrameHeader and ReadPayload into a new buffer.
func ReadFrame(reader io.Reader, getLimit func(kind byte) int) (kind byte, payload []byte, err error) {
	kind, payloadLength, err := ReadFrameHeader(reader, getLimit)
	if err == nil {
		payload, err = ReadNewPayload(reader, payloadLength)
	}
	if err != nil {
		return 0, nil, err
	}
	return kind, payload, nil
}

// ReadFrameHeader reads a frame's length and kind. It returns io.EOF only before the frame's
// first byte, and the code "malformed" for a length of 0 or above getLimit(kind).
func ReadFrameHeader(reader io.Reader, getLimit func(kind byte) int) (kind byte, payloadLength int, err error) {
	var header [headerBytes]byte
	if _, err := io.ReadFull(reader, header[:4]); err != nil {
		return 0, 0, err
	}
	length := int(binary.LittleEndian.Uint32(header[:]))
	if length == 0 {
		return 0, 0, rule.NewError("NET-SCORE-1", rule.CodeMalformed, "frame length=0, expected at least 1")
	}
	if err := ReadPayload(reader, header[4:]); err != nil {
		return 0, 0, err
	}
	kind = header[4]
	if length > getLimit(kind) {
		return 0, 0, rule.NewError("NET-SCORE-1", rule.CodeMalformed, "frame of kind=%d has length=%d, expected at most %d", kind, length, getLimit(kind))
	}
	return kind, length - 1, nil
}

// ReadNewPayload reads the rest of a frame into a buffer that grows as the bytes arrive.
func ReadNewPayload(reader io.Reader, length int) ([]byte, error) {
	var payload []byte
	for len(payload) < length {
		grown := make([]byte, min(length, max(maxPreallocatedBytes, 4*len(payload))))
		copy(grown, payload)
		if err := ReadPayload(reader, grown[len(payload):]); err != nil {
			return nil, err
		}
		payload = grown
	}
	return payload, nil
}

// ReadPayload fills payload from the rest of a frame. It never returns io.EOF.
func ReadPayload(reader io.Reader, payload []byte) error {
	_, err := io.ReadFull(reader, payload)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return fmt.Errorf("read %d bytes of a frame: %w", len(payload), err)
	}
	return nil
}

// WriteFrame writes one frame: a small one in one call, a large one without copying it.
func WriteFrame(writer io.Writer, kind byte, payload []byte) error {
	return writeSplitFrame(writer, kind, nil, payload)
}

// WritePart writes a part's frame without copying its transfers.
func WritePart(writer io.Writer, kind byte, part *BlockPart) error {
	return writeSplitFrame(writer, kind, ssz.Marshal(&BlockPart{BlockRoot: part.BlockRoot, Index: part.Index}), ssz.AsBytes(part.Transfers))
}

// WriteTransferBatch writes a batch's frame without copying its transfers.
func WriteTransferBatch(writer io.Writer, batch *TransferBatch) error {
	return writeSplitFrame(writer, KindTransferBatch, ssz.Marshal(&TransferBatch{Slot: batch.Slot}), ssz.AsBytes(batch.Transfers))
}

// writeSplitFrame writes the frame with the payload head ++ tail, and copies at most 4 KiB of tail.
func writeSplitFrame(writer io.Writer, kind byte, head, tail []byte) error {
	copiedLength := min(len(tail), 4096)
	prefix := binary.LittleEndian.AppendUint32(make([]byte, 0, headerBytes+len(head)+copiedLength), uint32(1+len(head)+len(tail)))
	_, err := writer.Write(append(append(append(prefix, kind), head...), tail[:copiedLength]...))
	if err == nil && copiedLength < len(tail) {
		_, err = writer.Write(tail[copiedLength:])
	}
	return err
}

// TruncateText cuts text to MaxTextBytes.
func TruncateText(text string) []byte { return []byte(text[:min(len(text), MaxTextBytes)]) }

// NewWrongKindError reports a known kind of frame from the wrong role or at the wrong time (DIRECT-2).
func NewWrongKindError(kind byte) error {
	return rule.NewError("DIRECT-2", rule.CodeMalformed, "frame kind=%d is not allowed here", kind)
}

// Frame is a frame to send. Several connections may share its payload.
type Frame struct {
	Kind    byte
	Payload []byte
}

// NewFrame encodes the value that message points to.
func NewFrame(kind byte, message any) Frame { return Frame{kind, ssz.Marshal(message)} }

// EncodeFrames returns the bytes of frames, for one write.
func EncodeFrames(frames ...Frame) (encoding []byte) {
	for _, frame := range frames {
		encoding = binary.LittleEndian.AppendUint32(slices.Grow(encoding, headerBytes+len(frame.Payload)), uint32(1+len(frame.Payload)))
		encoding = append(append(encoding, frame.Kind), frame.Payload...)
	}
	return encoding
}

// DecodeOrReject returns the error of handle, or one with rule.ErrReject if payload does not decode.
func DecodeOrReject[T any](payload []byte, handle func(*T) error) error {
	value, err := ssz.Decode[T](payload)
	if err != nil {
		return rule.Reject(err)
	}
	return handle(value)
}

// CopyFrame writes a frame whose payload of length bytes comes from a reader.
func CopyFrame(writer io.Writer, kind byte, length int, payload io.Reader) error {
	buffered := bufio.NewWriterSize(writer, min(headerBytes+length, 64<<10))
	_, _ = buffered.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(1+length)), kind)) // Flush reports any error.
	if _, err := io.Copy(buffered, payload); err != nil {
		return err
	}
	return buffered.Flush()
}
