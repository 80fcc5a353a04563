// Package direct implements a node's direct port (DIRECT-1): TLS with pinned Ed25519 keys, the
// Hello exchange, frames, and the messages between a signer and a node (spec/signer.md).
package direct

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"puddlewick.example/puddlewick/protocol/ssz"
)

const (
	lengthBytes = 4
	// DefaultFrameLimit bounds the length of a frame that has no block or transfers.
	DefaultFrameLimit = 64 << 10
	// proposalFrameLimit bounds a frame with a Proposal, and exceeds the largest TransferBatch, Part and LinkState.
	proposalFrameLimit = 3 << 20
)

// ErrMalformedFrame marks a frame that is empty, too long or undecodable.
var ErrMalformedFrame = errors.New("DIRECT-2: malformed frame")

// Kind is a frame's kind.
type Kind uint8

// EncodeFrame returns the bytes of a frame. It fails if a list in message is past its limit.
func EncodeFrame(message Message) ([]byte, error) {
	payload, err := encodePayload(message)
	if err != nil {
		return nil, fmt.Errorf("encode frame of kind %d: %w", message.FrameKind(), err)
	}
	frame := binary.LittleEndian.AppendUint32(make([]byte, 0, lengthBytes+1+len(payload)), uint32(1+len(payload)))
	return append(append(frame, byte(message.FrameKind())), payload...), nil
}

// hasEmptyPayload reports the kinds for which SSZ has no container.
func hasEmptyPayload(kind Kind) bool { return kind == KindPeersAnswered || kind == KindSumRefusal }

func encodePayload(message Message) ([]byte, error) {
	if hasEmptyPayload(message.FrameKind()) {
		return nil, nil
	}
	return ssz.Marshal(message)
}

func decodePayload(payload []byte, message Message) error {
	if !hasEmptyPayload(message.FrameKind()) {
		return ssz.UnmarshalAny(payload, message)
	}
	if len(payload) > 0 {
		return fmt.Errorf("payload length=%d, expected 0", len(payload))
	}
	return nil
}

// ReadFrame reads one frame. It checks the length against getLimit(kind) before it allocates.
func ReadFrame(reader io.Reader, getLimit func(Kind) uint64) (Kind, []byte, error) {
	var prefix [lengthBytes + 1]byte
	if _, err := io.ReadFull(reader, prefix[:lengthBytes]); err != nil {
		return 0, nil, err
	}
	length := uint64(binary.LittleEndian.Uint32(prefix[:]))
	if length == 0 {
		return 0, nil, fmt.Errorf("%w: length=0, expected at least 1", ErrMalformedFrame)
	}
	if _, err := io.ReadFull(reader, prefix[lengthBytes:]); err != nil {
		return 0, nil, err
	}
	kind := Kind(prefix[lengthBytes])
	if limit := getLimit(kind); length > limit {
		return 0, nil, fmt.Errorf("%w: kind=%d length=%d, expected at most %d", ErrMalformedFrame, kind, length, limit)
	}
	payload := make([]byte, length-1)
	_, err := io.ReadFull(reader, payload)
	return kind, payload, err
}

// ReadMessage reads frames until one has a known kind, and decodes that one.
func ReadMessage(reader io.Reader) (Message, error) {
	for {
		kind, payload, err := ReadFrame(reader, getFrameLimit)
		if err != nil {
			return nil, err
		}
		message := newMessage(kind)
		if message == nil {
			continue
		}
		if err := decodePayload(payload, message); err != nil {
			return nil, fmt.Errorf("%w: kind=%d: %w", ErrMalformedFrame, kind, err)
		}
		return message, nil
	}
}

func getFrameLimit(kind Kind) uint64 {
	switch kind {
	case KindTransferBatch, KindBuildResponse, KindConfirmRequest, KindPublishBlock, KindPart, KindLinkState, KindPushedBlock:
		return proposalFrameLimit
	default:
		return DefaultFrameLimit
	}
}
