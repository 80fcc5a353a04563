package simulation

import (
	"maps"
	"slices"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/forkchoice"
)

const (
	// modelRoundTripMs stands in for SEGMENT-PING-1. Messages take 5 to 200 ms.
	modelRoundTripMs = 250
	// parentWaitMs is that of SEGMENT-PARENT-1.
	parentWaitMs = 500
	// emptySegmentPercent of the requests are answered as if a transfer waited. The banks send about one
	// transfer a slot, which alone would give few segments and hardly a race between a proposer and a backup.
	emptySegmentPercent = 35
)

// modelSegmentRequest is a connection's open SegmentRequest. Its times are monotonic.
type modelSegmentRequest struct {
	*types.SegmentRequest
	deadlineMs int64
	// dueMs is wait_ms after a transfer became includable, or 0 before that.
	dueMs        int64
	isBuiltEmpty bool
}

// sendSegmentStatus reports no importing_position, since an import takes no time.
func (m *model) sendSegmentStatus(connection int) {
	limit := m.store.GetHead().State.Core.GetSegmentLimit(m.store.Config)
	if m.state == Ready && limit > 1 {
		m.sendMessage(connection, &direct.SegmentStatus{
			SegmentLimit: limit, RoundTripMs: modelRoundTripMs, FinalizedPosition: m.store.GetFinalized().Block.Header.Position,
		})
	}
}

func (m *model) openSegmentRequest(signer *modelSigner, request *types.SegmentRequest) {
	// The model forwards nothing, so the later nodes never have the transfer that a backup waits for.
	lacksTransfers := m.environment.Index >= groupCount && request.Position.GetView() > 0
	signer.segmentRequest = &modelSegmentRequest{
		SegmentRequest: request, deadlineMs: m.getMonotonicMs() + int64(request.TimeoutMs), isBuiltEmpty: m.random.IntN(100) < emptySegmentPercent || lacksTransfers,
	}
}

// answerBuildRequests answers the open requests of both kinds that are due.
func (m *model) answerBuildRequests() {
	for _, connection := range slices.Sorted(maps.Keys(m.signers)) {
		signer := m.signers[connection]
		if signer.buildSlot != 0 && !m.awaitsParentCertificate(signer.buildSlot) {
			response := &direct.BuildResponse{Slot: signer.buildSlot}
			if proposal, exists := m.store.ChooseProposal(response.Slot); exists && m.state == Ready {
				response.Proposals = m.buildProposal(signer, proposal, proposal.Parent.State.Core.GetInitialPosition(response.Slot))
			}
			signer.buildSlot = 0
			m.sendMessage(connection, response)
		}
		if request := signer.segmentRequest; request != nil {
			if proposals, isAnswered := m.buildSegment(signer, request); isAnswered {
				signer.segmentRequest = nil
				m.sendMessage(connection, &direct.BuildResponse{Slot: request.Position.Encode(), Proposals: proposals})
			}
		}
	}
}

// awaitsParentCertificate is SEGMENT-PARENT-1.
func (m *model) awaitsParentCertificate(slot uint64) bool {
	parent := m.store.GetBuildParent(slot)
	position := parent.Block.Header.Position
	_, isCertified := m.findCertificate(parent)
	return !position.IsInitial() && position.GetSlot()+1 == slot && !isCertified && m.host.GetUnixMs() < m.store.Config.SlotStartMs(slot)+parentWaitMs
}

func (m *model) findCertificate(certified consensus.Snapshot) (types.Certificate, bool) {
	if round := m.rounds[certified.GetVoteData()]; round != nil && round.hasCertificate {
		return round.certificate, true
	}
	return types.Certificate{}, false
}

// buildSegment is SEGMENT-BUILD-1.
func (m *model) buildSegment(signer *modelSigner, request *modelSegmentRequest) (proposals []types.Proposal, isAnswered bool) {
	parent, hasParent := m.store.FindBlock(request.ParentRoot)
	if m.state != Ready || !hasParent || m.getMonotonicMs() >= request.deadlineMs {
		return nil, true
	}
	core, slot := &parent.State.Core, request.Position.GetSlot()
	if core.Position.GetSlot() == slot && core.SlotSegmentCount >= core.GetSegmentLimit(m.store.Config) {
		return nil, true
	}
	if request.dueMs == 0 && (request.isBuiltEmpty || len(m.selectTransfers(parent, slot)) > 0) {
		request.dueMs = m.getMonotonicMs() + int64(request.WaitMs)
	}
	certificate, isCertified := m.findCertificate(parent)
	if request.dueMs == 0 || m.getMonotonicMs() < request.dueMs || !isCertified {
		return nil, false
	}
	return m.buildProposal(signer, forkchoice.Proposal{Parent: parent, Certificates: []types.Certificate{certificate}}, request.Position), true
}

// buildProposal returns none if the attached group is not the proposer at position.
func (m *model) buildProposal(signer *modelSigner, proposal forkchoice.Proposal, position types.Position) []types.Proposal {
	if m.store.GetExpectedProposer(&proposal.Parent.State.Core, proposal.Parent.Block.Header.Proposer, position) != signer.groupID {
		return nil
	}
	built := m.buildBlock(proposal, position)
	signer.keepBlock(built)
	return []types.Proposal{types.NewProposal(&built)}
}

// keepBlock is SERVE-6.
func (s *modelSigner) keepBlock(kept types.SignedBlock) {
	maps.DeleteFunc(s.blocks, func(_ types.Root, other types.SignedBlock) bool {
		return other.Header.Position.GetSlot() != kept.Header.Position.GetSlot()
	})
	s.blocks[kept.Root()] = kept
}
