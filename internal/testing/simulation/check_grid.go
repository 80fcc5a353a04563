package simulation

import (
	"errors"
	"fmt"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/protocol/bls"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// checkLinkFrame checks that a frame decodes, and has only signatures that signers have released.
func (n *nodeProcess) checkLinkFrame(frame Frame) {
	h, key := &n.world.history, string(rune(frame.Kind))+string(frame.Payload)
	if h.isValidFrame[key] {
		return
	}
	err := h.checkLinkFrame(frame)
	if err != nil {
		n.world.reportViolation("GRID-VERIFY-1", "%s sent an invalid link frame of kind=%d: %v", n.name, frame.Kind, err)
	}
	h.isValidFrame[key] = err == nil
}

func (h *history) checkLinkFrame(frame Frame) error {
	switch frame.Kind {
	case kindLinkState:
		return ssz.Unmarshal(frame.Payload, new(types.LinkState))
	case kindCertificateRequest, kindSumRequest:
		return ssz.Unmarshal(frame.Payload, new(types.VoteData))
	case kindAttendance:
		return ssz.Unmarshal(frame.Payload, new(types.Attendance))
	case uint8(direct.KindGroupClocks):
		return ssz.Unmarshal(frame.Payload, new(direct.GroupClocks))
	case uint8(direct.KindPoll):
		return ssz.Unmarshal(frame.Payload, new(direct.Poll))
	case uint8(direct.KindAnswers):
		return ssz.Unmarshal(frame.Payload, new(direct.Answers))
	case kindVote:
		return checkPayload(frame.Payload, h.checkPointVote)
	case kindSum, kindUnverifiedSum: // No simulated origin forges an own vote, so an unverified sum is valid too.
		return checkPayload(frame.Payload, func(sum types.MemberSum) error {
			votes, err := sum.Votes.Compress()
			return errors.Join(err, h.checkSum(votes))
		})
	case kindCertificate:
		return checkPayload(frame.Payload, func(uncompressed types.PointCertificate) error {
			certificate, err := uncompressed.Compress()
			return errors.Join(err, h.checkCertificate(certificate))
		})
	case kindPushedBlock:
		return checkPayload(frame.Payload, h.checkPushedBlock)
	case kindPing, kindPingAnswer:
		return ssz.Unmarshal(frame.Payload, new(types.Ping))
	case kindSumRefusal:
		if len(frame.Payload) > 0 {
			return fmt.Errorf("payload length=%d, expected 0", len(frame.Payload))
		}
		return nil
	default:
		return fmt.Errorf("expected a kind in %d..%d, %d..%d or %d..%d",
			kindLinkState, kindAttendance, kindPushedBlock, direct.KindGroupClocks, direct.KindPoll, direct.KindAnswers)
	}
}

func checkPayload[T any](payload []byte, checkValue func(T) error) error {
	var value T
	if err := ssz.Unmarshal(payload, &value); err != nil {
		return err
	}
	return checkValue(value)
}

func (h *history) checkPushedBlock(block types.SignedBlock) error {
	if root := block.Header.Root(); h.blocks[root] == nil {
		return fmt.Errorf("block_root=%s, expected a signed block", root)
	}
	return nil
}

func (h *history) checkPointVote(uncompressed types.PointVote) error {
	vote, err := uncompressed.Compress()
	if err != nil || h.signedVotes[groupPosition{vote.GroupID, vote.Vote.Data.Position}] != vote {
		return fmt.Errorf("group=%d released no such vote: %+v", vote.GroupID, vote.Vote)
	}
	return nil
}

// checkSum compares each aggregate with the sum of the released votes, which needs no pairing.
func (h *history) checkSum(sum types.Certificate) error {
	target := h.blocks[sum.Data.BlockRoot]
	if target == nil {
		return fmt.Errorf("block_root=%s, expected a signed block", sum.Data.BlockRoot)
	}
	committee := consensus.GetCommittee(target.State.Core.Sets)
	return errors.Join(h.checkAggregate(committee, types.Vote{Data: sum.Data, Commit: true}, sum.Commit),
		h.checkAggregate(committee, types.Vote{Data: sum.Data}, sum.Plain))
}

func (h *history) checkAggregate(committee []types.SetEntry, vote types.Vote, aggregate types.Aggregate) error {
	if len(aggregate.Bits) != len(committee) {
		return fmt.Errorf("bit count=%d, expected %d", len(aggregate.Bits), len(committee))
	}
	signatures := []bls.Signature{bls.GetInfinitySignature()}
	for groupID := range consensus.GetSigners(committee, aggregate) {
		released := h.signedVotes[groupPosition{groupID, vote.Data.Position}]
		if released.Vote != vote {
			return fmt.Errorf("group=%d released no such vote: %+v", groupID, vote)
		}
		signatures = append(signatures, released.Signature)
	}
	if requireValue(bls.AggregateSignatures(signatures)) != aggregate.Signature {
		return fmt.Errorf("the signature for block slot=%d and commit=%t is not the sum of its bits' votes", vote.Data.GetBlockPosition().GetSlot(), vote.Commit)
	}
	return nil
}

func (h *history) checkCertificate(certificate types.Certificate) error {
	if err := h.checkSum(certificate); err != nil {
		return err
	}
	sets := h.blocks[certificate.Data.BlockRoot].State.Core.Sets
	if signers := consensus.GetSigners(consensus.GetCommittee(sets), certificate.Commit, certificate.Plain); !signers.AreQuorum(sets) {
		return fmt.Errorf("signers=%v, expected a quorum", signers)
	}
	return nil
}
