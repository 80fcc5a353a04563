package node

import (
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/direct"
	"puddlewick.example/puddlewick/clients/coot/internal/gossip"
	"puddlewick.example/puddlewick/clients/coot/internal/grid"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// voteService runs the vote pool on the goroutine of each event, and carries out its actions after releasing its lock.
type voteService struct {
	node *core
	// signal is notified when the pool's deadline has moved before scheduledAt.
	signal limits.Signal

	mutex             sync.Mutex
	pool              *grid.Pool
	scheduledAt       time.Duration
	verificationCount uint64
}

// gridChain implements grid.Chain.
type gridChain struct {
	*chain.Tree
	*chain.States
}

func newVoteService(n *core, random *rand.Rand) *voteService {
	return &voteService{node: n, signal: limits.NewSignal(), pool: grid.New(grid.Options{
		Chain: gridChain{n.chain.Tree, n.chain.States}, Verifier: n.chain.Processor.Verifier, Clock: n.clock, Random: random,
		Key: n.getPublicKey(), Member: n.member, GetFault: n.faults.GetAggregatorFault,
	})}
}

func (s *voteService) applyEvent(event func(*grid.Pool)) {
	s.mutex.Lock()
	event(s.pool)
	actions := s.pool.TakeActions()
	if deadline := s.pool.GetDeadline(); deadline < s.scheduledAt {
		s.scheduledAt = deadline
		s.signal.Notify()
	}
	s.node.metrics.GridVerifications.Add(float64(s.pool.CountVerifications() - s.verificationCount))
	s.verificationCount = s.pool.CountVerifications()
	s.mutex.Unlock()
	for _, action := range actions {
		s.runAction(action)
	}
}

// runAction never waits for I/O or for the chain.
func (s *voteService) runAction(action grid.Action) {
	n := s.node
	switch action := action.(type) {
	case grid.SendFrame:
		frame := wire.Frame{Kind: action.Kind}
		if action.Message != nil {
			frame.Payload = types.Encode(action.Message)
		}
		for _, key := range action.Links {
			n.SendLinkFrame(key, frame)
		}
		if action.Kind != grid.KindAttendance {
			n.metrics.SentGridFrames.Add(float64(len(action.Links)))
		}
	case grid.DeliverCertificate:
		if action.Latency > 0 {
			n.metrics.ObserveCertificate(action.Certificate.Data.IsFinalize(), action.Latency)
		}
		n.StartJob(func() {
			n.chain.HandleCertificate(action.Certificate, action.Committee)
			if data := action.Certificate.Data; !data.IsFinalize() {
				n.pushes.noteCertificate(data.BlockRoot, n.clock.Elapsed())
				n.signers.BuildInputs.Notify()
				n.proposer.signal.Notify()
				runtime.Gosched() // The signers are told first.
				n.chain.Processor.PrepareVote(data.GetFinalizeData())
			}
		})
	case grid.BanOrigin:
		if action.Origin.IsSigner() {
			n.signers.BanSigner(action.Origin, action.Cause)
		} else {
			n.BanLink(action.Origin, action.Cause)
		}
	case grid.PublishEvidence:
		n.StartJob(func() { n.SubmitMessage(gossip.TopicVoteEvidence, types.Encode(action.Evidence)) })
	case grid.ReportVote:
		n.signers.ReportVote(action.Signer, action.Vote)
	case grid.ReportInvalidVote:
		n.logger.Warn("an own node has relayed an invalid vote", "key", action.Link, "error", action.Cause)
	case grid.ReportSilentLink:
		n.ReportSilentLink(action.Link)
	}
}

func (s *voteService) runTimers() (wait time.Duration) {
	s.applyEvent(func(votes *grid.Pool) {
		votes.HandleTimer()
		s.scheduledAt = votes.GetDeadline()
		wait = s.scheduledAt - s.node.clock.Elapsed()
	})
	return wait
}

func (s *voteService) listAbsentGroups() []types.SetEntry {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.pool.ListAbsentGroups()
}

func (s *voteService) getUsage() limits.Usage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.pool.GetUsage()
}

// The methods below pass the events of links and signers to the pool.

func (n *core) HandleLinkState(origin grid.Origin, collectorPeriod uint64) {
	n.roundTrips.AddLink(origin.Key, origin.Member)
	n.votes.applyEvent(func(votes *grid.Pool) { votes.HandleLinkState(origin, collectorPeriod) })
	n.completePush(origin)
}

func (n *core) HandleLinkFrame(origin grid.Origin, kind uint8, payload []byte) {
	if kind >= direct.KindPushedBlock && kind <= direct.KindPingAnswer {
		n.handleSegmentFrame(origin, kind, payload)
		return
	}
	if direct.IsPollKind(kind) {
		if err := n.HandlePollFrame(origin, 0, kind, payload); err != nil {
			n.BanLink(origin, err)
		}
		return
	}
	if kind == direct.KindGroupClocks {
		n.handleGroupClocks(origin, payload)
		return
	}
	if kind != grid.KindAttendance {
		n.metrics.ReceivedGridFrames.Inc()
	}
	// A dropped frame needs nothing, and a violation becomes an action.
	n.votes.applyEvent(func(votes *grid.Pool) { _ = votes.HandleFrame(origin.Key, kind, payload) })
}

func (n *core) HandleLinkClosed(origin grid.Origin) {
	n.roundTrips.RemoveLink(origin.Key, origin.Member)
	n.prober.RemoveLink(origin.Key)
	n.votes.applyEvent(func(votes *grid.Pool) { votes.HandleOriginClosed(origin) })
}

func (n *core) HandleCollectorPeriod(period uint64) {
	n.votes.applyEvent(func(votes *grid.Pool) { votes.SetCollectorPeriod(period) })
}

func (n *core) HandleSignerAttached(origin grid.Origin, groupID uint64) {
	n.votes.applyEvent(func(votes *grid.Pool) { votes.HandleSignerAttached(origin, groupID) })
	n.proposer.signal.Notify()
	n.stateSignal.Notify() // It wakes the syncer, and dials the members that the signer waits for.
}

func (n *core) HandleSignerDetached(origin grid.Origin) { n.HandleLinkClosed(origin) }

func (n *core) SubmitVote(origin grid.Origin, vote *types.SubmittedVote) {
	n.votes.applyEvent(func(votes *grid.Pool) { _ = votes.HandleSubmittedVote(origin, vote) })
}
