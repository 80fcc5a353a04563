package testpeer

import (
	"encoding/binary"
	"io"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// The frame kinds of a session (NET-SESSION-1) and of block parts (PART-STREAM-1).
const (
	KindHello uint8 = iota
	KindStatus
	KindGoodbye
	KindHave
	KindPartRequest
	KindPart
	KindCertificate
	KindSynced
	KindBacking
	KindReplacedEntry
)

// The frame kinds of a request.
const (
	RequestPeers uint8 = iota + 1
	RequestBlocksAfter
	RequestAncestors
	RequestRecord
	RequestHandoffs
	RequestAnchor
	RequestChunks
	RequestRoutes
	RequestCertifiedBlocksAfter
	RequestRecordAt
	RequestTime
)

// The frame kinds of a response.
const (
	ResponseData uint8 = iota
	ResponseInvalidRequest
	ResponseUnavailable
)

// largestFrameBytes bounds what the peer reads.
const largestFrameBytes = types.MaxBlockBytes + 64

// Frame is a kind and a payload, which need not be valid.
type Frame struct {
	Kind    uint8
	Payload []byte
}

// NewFrame returns the frame with the SSZ encoding of value, even if a list is past its limit.
func NewFrame(kind uint8, value any) Frame { return Frame{kind, ssz.MarshalUnchecked(value)} }

// Encode returns the frame's bytes.
func (f Frame) Encode() []byte {
	return append(EncodePrefix(f.Kind, uint32(1+len(f.Payload))), f.Payload...)
}

// EncodePrefix returns the first five bytes of a frame that declares length.
func EncodePrefix(kind uint8, length uint32) []byte {
	return append(binary.LittleEndian.AppendUint32(nil, length), kind)
}

func readFrame(reader io.Reader) (Frame, error) {
	kind, payload, err := direct.ReadFrame(reader, func(direct.Kind) uint64 { return largestFrameBytes })
	return Frame{uint8(kind), payload}, err
}
