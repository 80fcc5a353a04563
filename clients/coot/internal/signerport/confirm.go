package signerport

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/coot/internal/broadcast"
	"puddlewick.example/puddlewick/clients/coot/internal/direct"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/transition"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// The verdicts of a ConfirmResponse.
const (
	verdictConfirmed uint8 = iota
	verdictMismatch
	verdictCannotTell
)

var errCannotTell = errors.New("cannot tell")

// confirmation is a proposal whose parts are arriving from its builder.
type confirmation struct {
	blockRoot types.Root
	builder   types.EdKey
	progress  limits.Signal

	mutex sync.Mutex
	// draft is nil once the confirmation has stopped waiting.
	draft   *broadcast.Draft
	failure error
}

// confirmBlock answers a ConfirmRequest (SERVE-5).
func (s *Session) confirmBlock(request *types.ConfirmRequest) {
	header := &request.Proposal.Manifest.Block.Header
	response := &types.ConfirmResponse{BlockRoot: types.ComputeRoot(header), Verdict: verdictCannotTell}
	err := errCannotTell
	if header.Proposer == s.groupID && s.admitRequest(direct.KindConfirmRequest, header.GetSlot()) {
		err = s.executeProposal(request, response.BlockRoot)
	}
	if err == nil {
		response.Verdict = verdictConfirmed
	} else if !errors.Is(err, errCannotTell) && types.GetCode(err) != types.CodeUnknownParent {
		response.Verdict = verdictMismatch
		s.port.logger.Warn("a block to confirm fails the transition", "slot", header.GetSlot(), "error", err)
	}
	s.connection.Send(wire.NewFrame(direct.KindConfirmResponse, response))
}

func (s *Session) executeProposal(request *types.ConfirmRequest, blockRoot types.Root) error {
	p, header := s.port, &request.Proposal.Manifest.Block.Header
	p.node.WaitForParent(header.ParentRoot, p.chain.Network.GetSegmentDuration(timing.ConfirmParentTimeout))
	parent, schedule := p.chain.Tree.GetTreeEntry(header.ParentRoot), p.chain.States.GetSchedule(header.ParentRoot)
	if parent == nil || schedule == nil {
		return errCannotTell
	}
	// Only the slot's proposer may make the node allocate and fetch a block.
	if err := transition.CheckProposer(&parent.Header, schedule, header); err != nil {
		return err
	}
	if transferCount, limit := request.Proposal.Manifest.TransferCount, schedule.GetTransferLimit(header.Position); transferCount > uint64(max(0, limit)) {
		return fmt.Errorf("transfer_count=%d, expected at most %d", transferCount, limit)
	}
	draft, err := openProposal(&request.Proposal)
	if err == nil && !draft.IsComplete() {
		err = p.fetchParts(&confirmation{blockRoot: blockRoot, builder: request.Builder.PublicKey, progress: limits.NewSignal(), draft: draft}, request)
	}
	if err != nil {
		return err
	}
	block := draft.GetBlock()
	if err := p.chain.ConfirmBlock(block); err != nil {
		return err
	}
	p.keepBlock(keptBlock{block, s, false})
	return nil
}

// fetchParts returns nil once the draft is complete.
func (p *Port) fetchParts(current *confirmation, request *types.ConfirmRequest) error {
	unlock := p.lock()
	p.confirmations = append(p.confirmations, current)
	unlock()
	defer func() {
		defer p.lock()()
		p.confirmations = slices.DeleteFunc(p.confirmations, func(other *confirmation) bool { return other == current })
	}()

	current.mutex.Lock()
	defer current.mutex.Unlock()
	p.node.CompleteDraft(current.draft, request.Builder, request.Proposal.Manifest.Block.Header.GetSlot())
	for current.failure == nil && !current.draft.IsComplete() {
		current.mutex.Unlock()
		hasProgress := p.clock.Wait(current.progress, p.chain.Network.GetSegmentDuration(timing.ConfirmPartTimeout))
		current.mutex.Lock()
		if !hasProgress {
			current.failure = errCannotTell
		}
	}
	current.draft = nil
	return current.failure
}

// HandlePart takes a part that a builder has sent for a confirmation.
func (p *Port) HandlePart(builder types.EdKey, part *types.EncodedPart) {
	unlock := p.lock()
	confirmations := slices.Clone(p.confirmations)
	unlock()
	for _, current := range confirmations {
		if current.blockRoot != part.BlockRoot || current.builder != builder {
			continue
		}
		current.mutex.Lock()
		if current.draft != nil && current.failure == nil {
			current.failure = current.draft.AddPart(part)
		}
		current.mutex.Unlock()
		current.progress.Notify()
	}
}
