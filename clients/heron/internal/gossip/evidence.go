package gossip

import (
	"maps"
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// pooledEvidence has exactly one of its fields set.
type pooledEvidence struct {
	block *types.BlockEvidence
	vote  *types.VoteEvidence
}

// EvidencePool holds one item for each offender until the finalized state convicts it (FC-BUILD-3).
type EvidencePool struct {
	chain  *chain.Chain
	mutex  sync.Mutex
	pooled map[uint64]pooledEvidence
}

func (p *EvidencePool) pruneEvidence() {
	groups := p.chain.GetView().FinalizedState.Core.Groups
	maps.DeleteFunc(p.pooled, func(offender uint64, _ pooledEvidence) bool {
		return offender < uint64(len(groups)) && groups[offender].IsConvicted
	})
}

// addEvidence validates evidence against the head state and pools it (GOSSIP-EVIDENCE-1 to GOSSIP-EVIDENCE-4).
func (p *EvidencePool) addEvidence(conflict *transition.Conflict, evidence pooledEvidence) error {
	headState := p.chain.GetView().HeadState
	if err := conflict.Check(headState); rule.GetCode(err) == rule.CodeNotConflicting {
		return rule.Reject(err)
	} else if err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pruneEvidence()
	if _, isPooled := p.pooled[conflict.GetOffender()]; isPooled {
		return rule.NewError("GOSSIP-EVIDENCE-3", rule.CodeDuplicate, "evidence against group=%d is pooled", conflict.GetOffender())
	}
	if err := p.chain.Rules.VerifyConflict(headState, conflict); err != nil {
		return err
	}
	p.pooled[conflict.GetOffender()] = evidence
	return nil
}

// AddFromBlock pools the evidence in an imported block, which a reorg may remove (FC-BUILD-3).
func (p *EvidencePool) AddFromBlock(block *types.Block) {
	if len(block.Body.BlockEvidence)+len(block.Body.VoteEvidence) == 0 {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, evidence := range block.Body.BlockEvidence {
		p.pooled[p.chain.Rules.NewBlockConflict(&evidence).GetOffender()] = pooledEvidence{block: &evidence}
	}
	for _, evidence := range block.Body.VoteEvidence {
		p.pooled[p.chain.Rules.NewVoteConflict(&evidence).GetOffender()] = pooledEvidence{vote: &evidence}
	}
}

func countConvicted(s *state.State) (count int) {
	for index := range s.Core.Groups {
		if s.Core.Groups[index].IsConvicted {
			count++
		}
	}
	return count
}

// newEvidencePool reads the head's unfinalized blocks until it has the evidence of all their convictions.
func newEvidencePool(c *chain.Chain) *EvidencePool {
	p := &EvidencePool{chain: c, pooled: map[uint64]pooledEvidence{}}
	c.Read(func(view *chain.View) {
		expectedCount := countConvicted(view.HeadState) - countConvicted(view.FinalizedState)
		c.Store.ScanCanonical(view.Finalized.Header.Position.GetSuccessor(), func(entry *store.Entry) bool {
			if len(p.pooled) >= expectedCount {
				return false
			}
			if block, err := c.Store.ReadBlock(entry); err == nil {
				p.AddFromBlock(block)
			} else {
				c.Logger.Warn("cannot search a stored block for evidence", "error", err)
			}
			return true
		})
	})
	return p
}

// AddTo appends the pooled evidence to a proposal, in the order of the offenders.
func (p *EvidencePool) AddTo(proposal *transition.Proposal) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pruneEvidence()
	for _, offender := range slices.Sorted(maps.Keys(p.pooled)) {
		if evidence := p.pooled[offender]; evidence.block != nil {
			proposal.BlockEvidence = append(proposal.BlockEvidence, *evidence.block)
		} else {
			proposal.VoteEvidence = append(proposal.VoteEvidence, *evidence.vote)
		}
	}
}

func (p *EvidencePool) getUsage() bounded.Usage {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return bounded.NewUsage("evidence", len(p.pooled), len(p.chain.GetView().HeadState.Core.Groups), 640)
}
