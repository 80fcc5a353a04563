package differential

import (
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/gossip"
	"puddlewick.example/puddlewick/reference/sample"
	"puddlewick.example/puddlewick/reference/vectors"
)

// message is a gossip step with the root of the sets that it names, if any.
type message struct {
	step     vectors.Step
	setsRoot types.Root
}

// publish sends *pointer, or now and then a mutant of it.
func (h *history) publish(topic string, pointer any, setsRoot types.Root) {
	h.published = append(h.published, message{vectors.Step{Topic: topic, Data: new(h.encodeMostlyValid(pointer))}, setsRoot})
	h.sendMessage(h.published[len(h.published)-1])
}

func (h *history) sendMessage(m message) {
	if !h.isUnspecified(m.setsRoot) {
		h.applyStep(m.step)
	}
}

func (h *history) publishAgain() {
	if len(h.published) > 0 {
		h.sendMessage(sample.Choose(h.Random, h.published...))
	}
}

// publishManifest publishes the manifest of block, now and then after a mutant of it.
func (h *history) publishManifest(block *types.SignedBlock) {
	manifest, _ := types.SplitBlock(block)
	if h.OneIn(3) {
		mutant := ssz.Clone(manifest)
		h.MutateValue(mutant)
		// deliverBlock has checked that the sets of the original certificates are specified.
		mutant.Block.Body.Certificates = manifest.Block.Body.Certificates
		h.applyStep(vectors.Step{Topic: "manifest", Data: new(vectors.Encode(mutant))})
	}
	h.applyStep(vectors.Step{Topic: "manifest", Data: new(vectors.Encode(manifest))})
}

// publishAggregate publishes the votes of most groups of a subnet, or of half of them.
func (h *history) publishAggregate(target snapshot, data types.VoteData, subnet uint64, absenceRate int) {
	sets := target.State.Core.Sets
	var groupIDs []uint64
	for _, entry := range consensus.GetCommittee(sets) {
		if gossip.GetSubnet(h.Config, entry) == subnet && !h.OneIn(absenceRate) {
			groupIDs = append(groupIDs, entry.GroupID)
		}
	}
	if len(groupIDs) > 0 || h.OneIn(10) {
		commitIDs, plainIDs := h.splitVotes(target, groupIDs)
		h.publish("aggregate", &types.SubnetAggregate{Subnet: subnet, Certificate: h.CertifyData(sets, data, commitIDs, plainIDs)}, data.SetsRoot)
	}
}

func (h *history) publishAggregates() {
	target := h.chooseBlock()
	for range 1 + h.IntN(2) {
		absenceRate := sample.Choose(h.Random, 2, 5, 100)
		for subnet := range h.Config.VoteSubnetCount {
			h.publishAggregate(target, target.GetVoteData(), subnet, absenceRate)
		}
	}
	if h.OneIn(2) {
		h.applyStep(vectors.Step{Propose: new(vectors.Uint(target.Block.Header.Slot + 1 + h.Uint64N(2)))})
	}
}

// publishUnattachedAggregates exceeds the limit of GOSSIP-AGGREGATE-5 in one subnet.
func (h *history) publishUnattachedAggregates() {
	target := h.chooseBlock()
	for range 4 + h.IntN(6) {
		data := target.GetVoteData()
		data.BlockRoot[0] ^= byte(h.IntN(7))
		h.publishAggregate(target, data, 0, 2)
	}
}

func (h *history) publishVotes() {
	target := h.chooseBlock()
	entry := sample.Choose(h.Random, consensus.GetCommittee(target.State.Core.Sets)...)
	for range 1 + h.IntN(4) {
		vote, subnet := types.Vote{Data: target.GetVoteData(), Commit: h.OneIn(2)}, gossip.GetSubnet(h.Config, entry)
		if h.OneIn(3) {
			h.MutateValue(&vote)
		}
		if h.OneIn(10) {
			subnet = h.Uint64N(h.Config.VoteSubnetCount)
		}
		h.publish(fmt.Sprintf("vote_%d", subnet), new(h.SignVote(target.State, entry.GroupID, vote)), vote.Data.SetsRoot)
	}
}

func (h *history) publishRoutes() {
	state := sample.Choose(h.Random, h.store.GetHead(), h.chooseBlock()).State
	slot := h.store.GetClockSlot() + sample.Choose[uint64](h.Random, 0, 1, 2, 2, 9, 10) - 1
	route := types.Route{GroupID: h.GetProposer(&state.Core, slot), Slot: slot}
	for range sample.Choose(h.Random, 1, 2, 3, 12) {
		route.Sequence += sample.Choose[uint64](h.Random, 0, 1, 1, 1, 1<<62)
		route.Nodes = slices.Repeat([]types.RouteNode{{DirectAddress: []byte("127.0.0.1:1")}}, sample.Choose(h.Random, 0, 1, 1, 2, 2, 3, 3))
		h.publish("route", new(h.SignRoute(state, route)), types.Root{})
	}
}

func (h *history) publishOperations() {
	state := sample.Choose(h.Random, h.store.GetHead(), h.store.GetHead(), h.chooseBlock()).State
	for range sample.Choose(h.Random, 1, 2, 10) {
		h.publish("operation", new(h.newOperation(state, h.store.GetClockSlot()+1, h.OneIn(6))), types.Root{})
		if h.OneIn(3) {
			h.sendMessage(h.published[max(0, len(h.published)-1-h.IntN(8))])
		}
	}
}

// overfillOperationPool publishes valid operations of one authority, may use up their nonce, and publishes them again.
func (h *history) overfillOperationPool() {
	head, first := h.store.GetHead(), len(h.published)
	isConsortium := h.OneIn(2)
	var signed types.SignedOperation
	for range 2 + h.IntN(5) {
		var payload types.Payload = types.RevokeCredential{Serial: h.Uint64()}
		if isConsortium {
			payload = types.AdmitMember{PublicKey: h.Keys.NewEdKey()}
		}
		signed = h.BuildOperation(head.State, 0, payload)
		h.publish("operation", ssz.Clone(&signed), types.Root{})
	}
	slot := max(head.Block.Header.Slot+1, h.store.GetClockSlot())
	if child, err := h.TryExtend(head, slot, types.BlockBody{Operations: []types.SignedOperation{signed}}); err == nil && h.OneIn(2) {
		h.built = append(h.built, child)
		h.setClock(h.Config.SlotStartMs(slot))
		h.deliverBlock(child)
	}
	for range 3 {
		h.sendMessage(sample.Choose(h.Random, h.published[first:]...))
	}
}

func (h *history) publishEvidence() {
	var body types.BlockBody
	h.addEvidence(&body, h.chooseBlock().State)
	for _, evidence := range body.BlockEvidence {
		h.publish("block_evidence", &evidence, types.Root{})
	}
	for _, evidence := range body.VoteEvidence {
		h.publish("vote_evidence", &evidence, types.Root{})
	}
}
