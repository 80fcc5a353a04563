package direct

import (
	"puddlewick.example/puddlewick/clients/coot/internal/grid"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// The kinds of frames on a forwarding connection.
const (
	KindTransferBatch uint8 = 16
	KindPartRequest   uint8 = 24
	KindPart          uint8 = 25
)

// The kinds of frames on a link, besides the grid's.
const (
	KindPushedBlock uint8 = iota + 26
	KindPing
	KindPingAnswer
	KindGroupClocks uint8 = 31
)

// The kinds of frames on a signer's connection.
const (
	KindAttach uint8 = iota + 32
	KindNodeStatus
	KindOffer
	KindVote
	KindRoute
	KindBuildRequest
	KindBuildResponse
	KindConfirmRequest
	KindConfirmResponse
	KindPublishHeader
	KindSeenVote
	KindPublishBlock
	KindCertified
	KindNodeClock
	KindPeersAnswered
	KindSegmentRequest
	KindSegmentStatus
	KindSignerStatus
	KindSignerClock
	KindClockSurvey
	KindReachability
)

// The kinds of frames of polls.md. The first two are for links and signers, and the last goes only to a signer.
const (
	KindPoll uint8 = iota + 53
	KindAnswers
	KindTally
)

// IsPollKind reports whether a node reads frames of kind as a part of a poll.
func IsPollKind(kind uint8) bool { return kind == KindPoll || kind == KindAnswers }

func isKnownKind(kind uint8) bool {
	return kind == wire.KindHello || kind >= KindTransferBatch && kind <= KindTally
}

// getFrameLimit returns the limit of a frame that the connection expects.
func getFrameLimit(kind uint8) int {
	switch kind {
	case KindTransferBatch:
		return 524_352
	case grid.KindLinkState:
		return 128 << 10
	case KindPart:
		return wire.PartFrameLimit
	case KindPushedBlock:
		return 2 << 20
	case KindConfirmRequest, KindPublishBlock:
		return 3 << 20
	}
	return wire.DefaultFrameLimit
}

// FitsFrame reports whether a receiver accepts a frame of kind with a payload of payloadLength bytes.
func FitsFrame(kind uint8, payloadLength int) bool { return 1+payloadLength <= getFrameLimit(kind) }
