package core

import (
	"math/rand/v2"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/gossip"
	"puddlewick.example/puddlewick/clients/heron/internal/grid"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// maxQueuedImports bounds the imports that the grid has yet to hear of; only recent ones matter to it.
const maxQueuedImports = 32

// VoteService runs the grid's pool under a lock of its own and performs its actions. Whatever takes
// one of the chain's locks goes through a queue to ApplyResults, so a vote never waits for an import
// or an fsync, and an import never waits for a pairing (GRID-ROUND-1).
type VoteService struct {
	core *Core

	// mutex guards pool and timerDeadline.
	mutex         sync.Mutex
	pool          *grid.Pool
	timerDeadline time.Duration

	// queueMutex guards queued. No other lock is taken under it.
	queueMutex sync.Mutex
	queued     voteQueue
}

type voteQueue struct {
	results       []grid.Result
	voteEvidence  []*types.VoteEvidence
	blockEvidence []*types.BlockEvidence
	imports       []importNotice
}

// importNotice is what the grid needs of an imported block.
type importNotice struct {
	data types.VoteData
	// signers, if set, are those of a new head that is its slot's first block, as bits of committee.
	signers       ssz.Bitlist
	committee     *state.Committee
	certifiedSlot uint64
}

// gridChain implements grid.Chain.
type gridChain struct{ chain *chain.Chain }

func (g gridChain) FindCommittee(data *types.VoteData) *state.Committee {
	return g.chain.States.FindVotingCommittee(data)
}

func (g gridChain) HasBlock(root types.Root) bool { return g.chain.FindInTree(root) != nil }

func (g gridChain) GetHead() grid.Head {
	view := g.chain.GetView()
	return grid.Head{Root: view.Head.Root, State: view.HeadState, FinalizedHorizon: view.Horizon, Finalized: view.Finalized.Header.Position}
}

func newVoteService(c *Core) *VoteService {
	return &VoteService{core: c, pool: grid.NewPool(grid.Options{
		Rules: c.Chain.Rules, Clock: c.Chain.Clock, Chain: gridChain{c.Chain},
		Self: grid.Origin{Key: c.PublicKey, Member: c.Member}, Random: rand.New(rand.NewPCG(c.Seed, 1)),
	})}
}

// AccessPool passes events to the pool, or reads it, and then performs the resulting actions.
func (v *VoteService) AccessPool(use func(*grid.Pool)) {
	environment := v.core.Environment
	v.mutex.Lock()
	use(v.pool)
	actions := v.pool.TakeActions()
	v.updateTimer()
	v.mutex.Unlock()

	for _, result := range actions.Results { // ApplyResults may be waiting for the disk.
		v.core.Chain.ReportCertificate(result.Certificate, result.Committee)
	}
	if len(actions.Results)+len(actions.Evidence) > 0 {
		v.editQueue(func(queued *voteQueue) {
			queued.results, queued.voteEvidence = append(queued.results, actions.Results...), append(queued.voteEvidence, actions.Evidence...)
		})
	}
	for _, message := range actions.Messages {
		if message.To.IsSigner() {
			v.core.Signers.sendIfReady(message.To, message.Frame)
		} else {
			environment.SendOnLink(message.To.Key, message.Frame)
		}
	}
	for _, ban := range actions.Bans {
		environment.BanOrigin(ban.Origin, ban.Cause)
	}
	for _, vote := range actions.InvalidVotes {
		v.core.Chain.Logger.Warn("a node of this member has forwarded an invalid vote", "rule",
			"GRID-BAN-1", "group", vote.GroupID, "slot", vote.Vote.Data.GetBlockSlot())
	}
	if actions.PairingCount > 0 || len(actions.Results) > 0 {
		environment.OnVoteActions(new(actions))
	}
}

// updateTimer also stops the timer when the last deadline goes, which saves a wake-up.
func (v *VoteService) updateTimer() {
	deadline, isRunning := v.pool.GetDeadline()
	if deadline == v.timerDeadline {
		return
	}
	v.timerDeadline = deadline
	if isRunning {
		v.core.Environment.SetVoteTimer(max(deadline-v.core.Chain.Clock.Monotonic(), 0))
	} else {
		v.core.Environment.SetVoteTimer(-1)
	}
}

// RunTimers is the callback of Environment.SetVoteTimer.
func (v *VoteService) RunTimers() {
	v.AccessPool(func(pool *grid.Pool) {
		v.timerDeadline = 0
		pool.RunTimers()
	})
}

// RunDuties runs the pool's duties on each tick.
func (v *VoteService) RunDuties() {
	isReady := v.core.IsReady()
	v.AccessPool(func(pool *grid.Pool) {
		pool.RunDuties()
		pool.UpdateAttendance(isReady)
	})
}

func (v *VoteService) editQueue(edit func(*voteQueue)) {
	v.queueMutex.Lock()
	edit(&v.queued)
	v.queueMutex.Unlock()
	v.core.Signals.Results.Notify()
}

func (v *VoteService) queueImport(imported *chain.Import, previous, current *chain.View) {
	block := imported.Block
	notice := importNotice{data: imported.PostState.GetVoteData(block.Root)}
	isNewHead, isFirstInSlot := current.Head.Root == block.Root && previous.Head.Root != block.Root, imported.PostState.Core.SlotSegmentCount <= 1
	if certificate := block.Body.GetCertificate(); certificate != nil && isNewHead && isFirstInSlot {
		notice.signers, notice.committee = block.Body.GetSigners(), v.core.Chain.States.FindCommittee(certificate.Data.SetsRoot)
		notice.certifiedSlot = certificate.Data.GetBlockSlot()
	}
	v.editQueue(func(queued *voteQueue) {
		queued.imports = append(queued.imports[max(0, len(queued.imports)+1-maxQueuedImports):], notice)
		if imported.Evidence != nil {
			queued.blockEvidence = append(queued.blockEvidence, imported.Evidence)
		}
	})
}

// ApplyResults passes the grid's certificates to the chain, and the chain's imports to the grid. One goroutine calls it.
func (v *VoteService) ApplyResults() {
	v.queueMutex.Lock()
	queued := v.queued
	v.queued = voteQueue{}
	v.queueMutex.Unlock()

	for _, result := range queued.results {
		v.core.Chain.AddCertificate(result.Certificate, result.Committee)
		v.core.Signals.Jobs.Notify()
	}
	for _, notice := range queued.imports {
		v.AccessPool(func(pool *grid.Pool) {
			pool.HandleImport(&notice.data)
			pool.RunDuties()
			if notice.committee != nil {
				pool.ObserveSigners(notice.committee, notice.signers, notice.certifiedSlot)
			}
		})
	}
	v.prepareVoteMessages(&queued)
	for _, evidence := range queued.voteEvidence {
		v.core.publishEvidence(gossip.TopicVoteEvidence, evidence)
	}
	for _, evidence := range queued.blockEvidence {
		v.core.publishEvidence(gossip.TopicBlockEvidence, evidence)
	}
}

// prepareVoteMessages hashes the next round's message while the signers sign it, which takes that
// work out of the time between the last vote and the member's sum.
func (v *VoteService) prepareVoteMessages(queued *voteQueue) {
	rules, clockSlot := v.core.Chain.Rules, v.core.Chain.GetClockSlot()
	prepareMessage := func(data types.VoteData) {
		if !types.IsOlder(data.GetBlockSlot(), clockSlot, 0) {
			rules.BLS.PrepareMessage(rules.ComputeVoteMessage(&data, true))
		}
	}
	for _, notice := range queued.imports {
		prepareMessage(notice.data)
	}
	for _, result := range queued.results {
		if data := &result.Certificate.Data; !data.IsFinalize() {
			prepareMessage(types.NewFinalizeData(data.Position, data.BlockRoot, data.SetsRoot))
		}
	}
}

func (v *VoteService) getUsage() (usage bounded.Usage) {
	v.AccessPool(func(pool *grid.Pool) { usage = pool.GetUsage() })
	return usage
}
