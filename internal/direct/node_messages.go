package direct

import "puddlewick.example/puddlewick/protocol/types"

// The frames between two nodes, besides TransferBatch (spec/grid.md, spec/broadcast.md, spec/segments.md).
const (
	KindLinkState          Kind = 17
	KindLinkVote           Kind = 18
	KindMemberSum          Kind = 19
	KindLinkCertificate    Kind = 20
	KindCertificateRequest Kind = 21
	KindSumRequest         Kind = 22
	KindAttendance         Kind = 23
	KindPartRequest        Kind = 24
	KindPart               Kind = 25
	KindPushedBlock        Kind = 26
	KindPing               Kind = 27
	KindPong               Kind = 28
	KindUnverifiedSum      Kind = 29
	KindSumRefusal         Kind = 30
	KindGroupClocks        Kind = 31
)

// LinkState opens a link.
type LinkState types.LinkState

// LinkVote is one group's vote.
type LinkVote types.PointVote

// MemberSum is a sum of one member's votes.
type MemberSum types.MemberSum

// LinkCertificate is a quorum of either round.
type LinkCertificate types.PointCertificate

// CertificateRequest asks for a LinkCertificate, now or later.
type CertificateRequest types.VoteData

// SumRequest asks for a MemberSum now.
type SumRequest types.VoteData

// Attendance reports which of a member's groups have a signer.
type Attendance types.Attendance

// PartRequest asks a builder for parts of its proposal (PART-CONFIRM-1).
type PartRequest types.PartSet

// Part answers a PartRequest.
type Part types.BlockPart

// PushedBlock is a small segment that is sent without a request (SEGMENT-PUSH-1).
type PushedBlock types.SignedBlock

// Ping measures a round trip (SEGMENT-PING-1).
type Ping struct{ Sequence uint64 }

// Pong answers a Ping.
type Pong Ping

// UnverifiedSum is a MemberSum that its sender has not verified (SEGMENT-SUM-1).
type UnverifiedSum types.MemberSum

// SumRefusal asks for verified sums only (SEGMENT-SUM-2).
type SumRefusal struct{}

// GroupClocks relays signers' clocks in a stall (GRID-CLOCK-1).
type GroupClocks types.GroupClocks

// FrameKind implements Message.
func (*LinkState) FrameKind() Kind { return KindLinkState }

// FrameKind implements Message.
func (*LinkVote) FrameKind() Kind { return KindLinkVote }

// FrameKind implements Message.
func (*MemberSum) FrameKind() Kind { return KindMemberSum }

// FrameKind implements Message.
func (*LinkCertificate) FrameKind() Kind { return KindLinkCertificate }

// FrameKind implements Message.
func (*CertificateRequest) FrameKind() Kind { return KindCertificateRequest }

// FrameKind implements Message.
func (*SumRequest) FrameKind() Kind { return KindSumRequest }

// FrameKind implements Message.
func (*Attendance) FrameKind() Kind { return KindAttendance }

// FrameKind implements Message.
func (*PartRequest) FrameKind() Kind { return KindPartRequest }

// FrameKind implements Message.
func (*Part) FrameKind() Kind { return KindPart }

// FrameKind implements Message.
func (*PushedBlock) FrameKind() Kind { return KindPushedBlock }

// FrameKind implements Message.
func (*Ping) FrameKind() Kind { return KindPing }

// FrameKind implements Message.
func (*Pong) FrameKind() Kind { return KindPong }

// FrameKind implements Message.
func (*UnverifiedSum) FrameKind() Kind { return KindUnverifiedSum }

// FrameKind implements Message.
func (*SumRefusal) FrameKind() Kind { return KindSumRefusal }

// FrameKind implements Message.
func (*GroupClocks) FrameKind() Kind { return KindGroupClocks }

func newNodeMessage(kind Kind) Message {
	switch kind {
	case KindLinkState:
		return new(LinkState)
	case KindLinkVote:
		return new(LinkVote)
	case KindMemberSum:
		return new(MemberSum)
	case KindLinkCertificate:
		return new(LinkCertificate)
	case KindCertificateRequest:
		return new(CertificateRequest)
	case KindSumRequest:
		return new(SumRequest)
	case KindAttendance:
		return new(Attendance)
	case KindPartRequest:
		return new(PartRequest)
	case KindPart:
		return new(Part)
	case KindPushedBlock:
		return new(PushedBlock)
	case KindPing:
		return new(Ping)
	case KindPong:
		return new(Pong)
	case KindUnverifiedSum:
		return new(UnverifiedSum)
	case KindSumRefusal:
		return new(SumRefusal)
	case KindGroupClocks:
		return new(GroupClocks)
	case KindPoll:
		return new(Poll)
	case KindAnswers:
		return new(Answers)
	case KindTally:
		return new(Tally)
	default:
		return nil
	}
}
