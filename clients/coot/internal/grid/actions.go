package grid

import (
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// The kinds of a link's frames.
const (
	KindLinkState uint8 = iota + 17
	KindVote
	KindSum
	KindCertificate
	KindCertificateRequest
	KindSumRequest
	KindAttendance
	KindUnverifiedSum uint8 = 29
	KindSumRefusal    uint8 = 30
)

// Origin is a link or an attached signer.
type Origin struct {
	Key    types.EdKey
	Member uint64
	// Connection is positive and unique for a signer, and zero for a link.
	Connection uint64
}

// IsSigner reports whether the origin is not a link.
func (o Origin) IsSigner() bool { return o.Connection != 0 }

// Action is something that the pool's owner must do.
type Action interface{ isAction() }

type (
	// SendFrame asks for one frame on each of some links. A nil Message is an empty payload.
	SendFrame struct {
		Links   []types.EdKey
		Kind    uint8
		Message any

		isAnswer bool
	}
	// BanOrigin reports a violation or an invalid signature (GRID-BAN-1). The pool has already removed the origin.
	BanOrigin struct {
		Origin Origin
		Cause  error
	}
	// DeliverCertificate has a verified certificate or block proof for the chain.
	DeliverCertificate struct {
		Certificate *types.Certificate
		Committee   *state.Committee
		// Latency is the time since the round's first own vote. It is zero without one, and for a round's second certificate.
		Latency time.Duration
	}
	// PublishEvidence has two verified votes that conflict.
	PublishEvidence struct{ Evidence *types.VoteEvidence }
	// ReportVote has a vote by a signer's group that this signer has not submitted (SERVE-7).
	ReportVote struct {
		Signer Origin
		Vote   *types.PointVote
	}
	// ReportInvalidVote names an own link that has relayed a vote with an invalid signature.
	ReportInvalidVote struct {
		Link  types.EdKey
		Cause error
	}
	// ReportSilentLink names a foreign link that sends no sums (GRID-LINK-2).
	ReportSilentLink struct{ Link types.EdKey }
)

func (SendFrame) isAction() {}

func (BanOrigin) isAction() {}

func (DeliverCertificate) isAction() {}

func (PublishEvidence) isAction() {}

func (ReportVote) isAction() {}

func (ReportInvalidVote) isAction() {}

func (ReportSilentLink) isAction() {}
