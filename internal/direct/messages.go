package direct

import "puddlewick.example/puddlewick/protocol/types"

// Message is a pointer to the decoded payload of a frame. A message is immutable once it is sent or received.
type Message interface{ FrameKind() Kind }

// The frame kinds of the direct port.
const (
	KindHello           Kind = 0
	KindGoodbye         Kind = 2
	KindTransferBatch   Kind = 16
	KindAttach          Kind = 32
	KindNodeStatus      Kind = 33
	KindOffer           Kind = 34
	KindSubmitVote      Kind = 35
	KindSubmitRoute     Kind = 36
	KindBuildRequest    Kind = 37
	KindBuildResponse   Kind = 38
	KindConfirmRequest  Kind = 39
	KindConfirmResponse Kind = 40
	KindPublishHeader   Kind = 41
	KindObservedVote    Kind = 42
	KindPublishBlock    Kind = 43
	KindCertified       Kind = 44
	KindNodeClock       Kind = 45
	KindPeersAnswered   Kind = 46
	KindSegmentRequest  Kind = 47
	KindSegmentStatus   Kind = 48
	KindSignerStatus    Kind = 49
	KindSignerClock     Kind = 50
	KindClockSurvey     Kind = 51
	KindReachability    Kind = 52
)

// Hello is the first frame in each direction.
type Hello types.Hello

// Goodbye announces that the sender closes the connection.
type Goodbye types.Goodbye

// TransferBatch carries forwarded transfers (FORWARD-3).
type TransferBatch types.TransferBatch

// Attach names the signer's group.
type Attach types.Attach

// The values of NodeStatus.State.
const (
	StateSyncing uint8 = iota
	StateReady
	StateDiverged
	StateUpgradeRequired
)

// NodeStatus is a node's state as it reports it to a signer (SERVE-1).
type NodeStatus types.NodeStatus

// Offer is a block that the node has imported, for the signer to vote on (SERVE-2).
type Offer types.Offer

// SubmitVote is a vote for the node to pass to the grid (SERVE-3).
type SubmitVote types.SubmittedVote

// SubmitRoute is a route for the node to publish (SERVE-3).
type SubmitRoute types.SignedRoute

// BuildRequest asks for an unsigned block (SERVE-4).
type BuildRequest types.BuildRequest

// BuildResponse has an unsigned block, or none.
type BuildResponse types.BuildResponse

// ConfirmRequest asks the node to run the transition on an unsigned block (SERVE-5).
type ConfirmRequest types.ConfirmRequest

// The values of ConfirmResponse.Verdict.
const (
	VerdictConfirmed uint8 = iota
	VerdictMismatch
	VerdictCannotTell
)

// ConfirmResponse answers a ConfirmRequest.
type ConfirmResponse types.ConfirmResponse

// PublishHeader is the signed header of a block that the node built or confirmed (SERVE-6).
type PublishHeader types.SignedBlockHeader

// ObservedVote is an unverified vote by the signer's group that the node has from elsewhere (SERVE-7).
type ObservedVote types.PointVote

// PublishBlock is a complete block for the node to publish (SERVE-6).
type PublishBlock types.Proposal

// Certified reports the node's highest certificate, which it has on stable storage (SERVE-9).
type Certified types.Certified

// NodeClock precedes each NodeStatus with the node's own clock and the stake that confirms it (SERVE-1).
type NodeClock types.NodeClock

// PeersAnswered reports that members with over a third of the stake have confirmed the node's clock since Attach (SERVE-12).
type PeersAnswered struct{}

// SegmentRequest asks for a segment that is not initial (SEGMENT-BUILD-1).
type SegmentRequest types.SegmentRequest

// SegmentStatus times a signer's segments (SEGMENT-STATUS-1).
type SegmentStatus types.SegmentStatus

// SignerStatus tells a node what the signer knows of the chain (SIGNER-STATUS-1).
type SignerStatus types.SignerStatus

// SignerClock is the signer's clock slot, which nodes relay in a stall (GRID-CLOCK-1).
type SignerClock types.SignerClock

// ClockSurvey has the stakes of the groups whose clocks agree with the node's, and are far behind it (SERVE-13).
type ClockSurvey types.ClockSurvey

// Reachability reports whether other members can dial the node (SERVE-14).
type Reachability types.Reachability

// FrameKind implements Message.
func (*Hello) FrameKind() Kind { return KindHello }

// FrameKind implements Message.
func (*Goodbye) FrameKind() Kind { return KindGoodbye }

// FrameKind implements Message.
func (*TransferBatch) FrameKind() Kind { return KindTransferBatch }

// FrameKind implements Message.
func (*Attach) FrameKind() Kind { return KindAttach }

// FrameKind implements Message.
func (*NodeStatus) FrameKind() Kind { return KindNodeStatus }

// FrameKind implements Message.
func (*Offer) FrameKind() Kind { return KindOffer }

// FrameKind implements Message.
func (*SubmitVote) FrameKind() Kind { return KindSubmitVote }

// FrameKind implements Message.
func (*SubmitRoute) FrameKind() Kind { return KindSubmitRoute }

// FrameKind implements Message.
func (*BuildRequest) FrameKind() Kind { return KindBuildRequest }

// FrameKind implements Message.
func (*BuildResponse) FrameKind() Kind { return KindBuildResponse }

// FrameKind implements Message.
func (*ConfirmRequest) FrameKind() Kind { return KindConfirmRequest }

// FrameKind implements Message.
func (*ConfirmResponse) FrameKind() Kind { return KindConfirmResponse }

// FrameKind implements Message.
func (*PublishHeader) FrameKind() Kind { return KindPublishHeader }

// FrameKind implements Message.
func (*ObservedVote) FrameKind() Kind { return KindObservedVote }

// FrameKind implements Message.
func (*PublishBlock) FrameKind() Kind { return KindPublishBlock }

// FrameKind implements Message.
func (*Certified) FrameKind() Kind { return KindCertified }

// FrameKind implements Message.
func (*NodeClock) FrameKind() Kind { return KindNodeClock }

// FrameKind implements Message.
func (*PeersAnswered) FrameKind() Kind { return KindPeersAnswered }

// FrameKind implements Message.
func (*SignerStatus) FrameKind() Kind { return KindSignerStatus }

// FrameKind implements Message.
func (*SegmentRequest) FrameKind() Kind { return KindSegmentRequest }

// FrameKind implements Message.
func (*SegmentStatus) FrameKind() Kind { return KindSegmentStatus }

// FrameKind implements Message.
func (*SignerClock) FrameKind() Kind { return KindSignerClock }

// FrameKind implements Message.
func (*ClockSurvey) FrameKind() Kind { return KindClockSurvey }

// FrameKind implements Message.
func (*Reachability) FrameKind() Kind { return KindReachability }

// newMessage returns a zero message of the given kind, or nil for an unknown kind.
func newMessage(kind Kind) Message {
	switch kind {
	case KindHello:
		return new(Hello)
	case KindGoodbye:
		return new(Goodbye)
	case KindTransferBatch:
		return new(TransferBatch)
	case KindAttach:
		return new(Attach)
	case KindNodeStatus:
		return new(NodeStatus)
	case KindOffer:
		return new(Offer)
	case KindSubmitVote:
		return new(SubmitVote)
	case KindSubmitRoute:
		return new(SubmitRoute)
	case KindBuildRequest:
		return new(BuildRequest)
	case KindBuildResponse:
		return new(BuildResponse)
	case KindConfirmRequest:
		return new(ConfirmRequest)
	case KindConfirmResponse:
		return new(ConfirmResponse)
	case KindPublishHeader:
		return new(PublishHeader)
	case KindObservedVote:
		return new(ObservedVote)
	case KindPublishBlock:
		return new(PublishBlock)
	case KindCertified:
		return new(Certified)
	case KindNodeClock:
		return new(NodeClock)
	case KindPeersAnswered:
		return new(PeersAnswered)
	case KindSegmentRequest:
		return new(SegmentRequest)
	case KindSegmentStatus:
		return new(SegmentStatus)
	case KindSignerStatus:
		return new(SignerStatus)
	case KindSignerClock:
		return new(SignerClock)
	case KindClockSurvey:
		return new(ClockSurvey)
	case KindReachability:
		return new(Reachability)
	default:
		return newNodeMessage(kind)
	}
}
