// Package signerport implements what a node does for signers (SERVE-1 to SERVE-14).
package signerport

import (
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/broadcast"
	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/direct"
	"puddlewick.example/puddlewick/clients/coot/internal/grid"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/syncer"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// Node is what the port needs from the rest of the node. It is called without the port's lock.
type Node interface {
	RefreshState() syncer.State
	GetPeerClockMs() uint64
	GetNodeClock() *types.NodeClock
	// HandleSignerClock and SurveyClocks are those of GRID-CLOCK-1, and IsDialable is that of SERVE-14.
	HandleSignerClock(key types.EdKey, reported types.GroupClock)
	SurveyClocks(committee *state.Committee) *types.ClockSurvey
	IsDialable() bool
	ListStatuses() []wire.PeerStatus
	// RequestTime asks a peer for its time, without blocking. Unless the request fails, finish gets an answer.
	RequestTime(peer types.EdKey, finish func(answer *types.Time))
	// HandleBackingChange is called when the result of Port.IsBacked has changed.
	HandleBackingChange()
	HandleSignerAttached(origin grid.Origin, groupID uint64)
	HandleSignerDetached(origin grid.Origin)
	// BuildBlock returns nil if the group has no proposal for slot.
	BuildBlock(slot, groupID uint64) *types.Block
	// IsBulk and HasIncludable are the pool's answers about a parent. BuildSegment gets a plan that has the parent's certificate.
	IsBulk(root types.Root) bool
	HasIncludable(parent *state.State) bool
	BuildSegment(plan *chain.BuildPlan) *types.Block
	// GetRoundTripMs is that of SEGMENT-PING-1.
	GetRoundTripMs() uint64
	// FindImportingPosition is that of SEGMENT-STATUS-1. mayChange says that it can rise without a notification of Signal.
	FindImportingPosition() (position types.Position, mayChange bool)
	// WaitForParent returns when the block is in the tree, or is not importing after the timeout.
	WaitForParent(root types.Root, timeout time.Duration)
	// CompleteDraft fills a draft from previews, and asks the builder for the rest.
	CompleteDraft(draft *broadcast.Draft, builder types.RouteNode, slot uint64)
	SubmitVote(origin grid.Origin, vote *types.SubmittedVote)
	// HandlePollFrame takes frame 53 or 54 from a signer of groupID, without blocking. An error is a violation.
	HandlePollFrame(origin grid.Origin, groupID uint64, kind uint8, payload []byte) error
	// SubmitRoute and SubmitBlock validate as gossip and publish. isSource is false for a block that the node has only confirmed.
	SubmitRoute(encoded []byte)
	SubmitBlock(block *types.Block, isSource bool)
	// DistortSignerFrames returns its argument, except under fault injection.
	DistortSignerFrames([]wire.Frame) []wire.Frame
}

// Connection leads to a signer. No method blocks.
type Connection interface {
	Send(frames ...wire.Frame)
	CloseWithGoodbye(goodbye *types.Goodbye)
}

// Port is safe for concurrent use, except that calls of Step must not overlap.
type Port struct {
	// Signal is notified when Step must run.
	Signal limits.Signal
	// BuildInputs is notified of each new certificate and of new transfers, for which builds may be waiting.
	BuildInputs limits.Broadcast

	chain     *chain.Chain
	clock     clock.Clock
	node      Node
	logger    *slog.Logger
	ownMember uint64
	// wasBacked belongs to Step.
	wasBacked bool
	// isStopping ends all builds. runningBuildCount has those that have not been answered.
	isStopping        atomic.Bool
	runningBuildCount atomic.Int32

	// mutex guards the fields below. Nothing is called under it.
	mutex         sync.Mutex
	sessions      []*Session
	sessionCount  uint64
	bannedUntil   map[types.EdKey]time.Duration
	offers        []pendingOffer
	kept          []keptBlock
	confirmations []*confirmation
	requestSlot   int64
	requestCounts map[requestKey]int
	timeRequests  map[types.EdKey]timeRequest
}

// New returns a port without signers.
func New(blockChain *chain.Chain, timeSource clock.Clock, node Node, ownMember uint64, logger *slog.Logger) *Port {
	return &Port{
		Signal: limits.NewSignal(), chain: blockChain, clock: timeSource, node: node, ownMember: ownMember, logger: logger,
		bannedUntil: map[types.EdKey]time.Duration{}, requestCounts: map[requestKey]int{}, timeRequests: map[types.EdKey]timeRequest{},
	}
}

func (p *Port) lock() (unlock func()) {
	p.mutex.Lock()
	return p.mutex.Unlock
}

func (p *Port) getClockSlot() int64 { return p.chain.Network.GetSlotAt(p.clock.Now()) }

func (p *Port) isReady() bool { return p.node.RefreshState() == syncer.Ready }

func (p *Port) listSessions() []*Session {
	defer p.lock()()
	return slices.Clone(p.sessions)
}

// CountSigners returns the number of attached signers.
func (p *Port) CountSigners() int { return len(p.listSessions()) }

// HasGroup reports whether a signer of that group is attached.
func (p *Port) HasGroup(groupID uint64) bool {
	return slices.ContainsFunc(p.listSessions(), func(current *Session) bool { return current.groupID == groupID })
}

// HasQuorum reports whether the attached signers' groups can certify a block by themselves.
func (p *Port) HasQuorum(committee *state.Committee) bool {
	signers := types.NewBits(len(committee.Entries))
	for _, current := range p.listSessions() {
		if index, isFound := state.FindEntry(committee.Entries, current.groupID); isFound {
			signers.Set(index)
		}
	}
	return committee.IsQuorum(signers)
}

// GetUsage reports the kept blocks.
func (p *Port) GetUsage() limits.Usage {
	const transferBytes = types.SignedTransferBytes + len(types.Root{}) + 2
	usage := limits.Usage{Name: "kept_blocks", LimitBytes: maxKeptBlocks * (types.MaxBlockBytes - 129*types.MaxTransfers + p.chain.GetBlockLimit()*transferBytes)}
	defer p.lock()()
	for _, kept := range p.kept {
		usage.Bytes += kept.CountBytes() + len(kept.TransferHashes)*len(types.Root{})
	}
	return usage
}

// ReportVote tells a signer of a vote by its group that it has not submitted (SERVE-7).
func (p *Port) ReportVote(origin grid.Origin, vote *types.PointVote) {
	p.SendFrame(origin, wire.NewFrame(direct.KindSeenVote, vote))
}

// SendFrame sends a frame to a signer, if it is still attached.
func (p *Port) SendFrame(origin grid.Origin, frame wire.Frame) {
	for _, current := range p.listSessions() {
		if current.origin == origin {
			current.connection.Send(frame)
		}
	}
}

// SendToAll sends a frame to every attached signer.
func (p *Port) SendToAll(frame wire.Frame) {
	for _, current := range p.listSessions() {
		current.connection.Send(frame)
	}
}

// BanSigner closes a signer's connections and refuses its key.
func (p *Port) BanSigner(origin grid.Origin, cause error) {
	p.logger.Warn("banning a signer (GRID-BAN-1)", "key", origin.Key, "error", cause)
	unlock := p.lock()
	p.bannedUntil[origin.Key] = p.clock.Elapsed() + p.chain.Network.GetDuration(timing.SignerBan)
	unlock()
	for _, current := range p.listSessions() {
		if current.origin.Key == origin.Key {
			current.connection.CloseWithGoodbye(wire.NewGoodbye(types.GoodbyeProtocolViolation, cause.Error()))
		}
	}
}

func (p *Port) removeExpired() {
	now, elapsed := p.clock.Now(), p.clock.Elapsed()
	defer p.lock()()
	clockSlot := p.chain.Network.GetSlotAt(now)
	maps.DeleteFunc(p.timeRequests, func(_ types.EdKey, latest timeRequest) bool { return !latest.isOpen && latest.clockSlot != clockSlot })
	maps.DeleteFunc(p.bannedUntil, func(_ types.EdKey, until time.Duration) bool { return until <= elapsed })
	p.kept = slices.DeleteFunc(p.kept, func(kept keptBlock) bool {
		// Without finality, imported blocks would otherwise stay for keptBlockSlots.
		isImported := p.chain.Network.IsOlderThan(kept.Header.GetSlot(), 0, now) && p.chain.Tree.GetEntry(kept.Root) != nil
		return isImported || p.chain.Network.IsOlderThan(kept.Header.GetSlot(), keptBlockSlots, now) ||
			!kept.Header.Position.IsAfter(p.chain.GetView().Finalized.Header.Position)
	})
}
