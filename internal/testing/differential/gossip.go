package differential

import (
	"slices"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/sample"
	"puddlewick.example/puddlewick/reference/vectors"
)

// publishValue sends *pointer, or now and then a mutant of it.
func (h *history) publishValue(topic string, pointer any) {
	h.published = append(h.published, vectors.Step{Topic: topic, Data: new(h.encodeMostlyValid(pointer))})
	h.applyStep(h.published[len(h.published)-1])
}

func (h *history) publishAgain() {
	if len(h.published) > 0 {
		h.applyStep(sample.Choose(h.Random, h.published...))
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

// publishPreviews publishes a route, and previews by its node and by another.
func (h *history) publishPreviews() {
	state, slot := h.store.GetHead().State, h.store.GetClockSlot()+sample.Choose[uint64](h.Random, 0, 1, 1, 1, 2)
	key, otherKey := h.Keys.NewEdKey(), h.Keys.NewEdKey()
	route := types.Route{GroupID: h.GetProposer(&state.Core, slot), Slot: slot, Sequence: h.Uint64N(5),
		Nodes: []types.RouteNode{{PublicKey: key, DirectAddress: []byte("127.0.0.1:1")}}}
	h.publishValue("route", new(h.SignRoute(state, route)))
	for range 1 + h.IntN(5) {
		preview := types.Preview{Slot: slot, Sequence: sample.Choose(h.Random, h.Uint64N(4), h.Uint64N(17)), PartRoots: make([]types.Root, h.IntN(6))}
		h.publishValue("preview", new(h.SignPreview(sample.Choose(h.Random, key, key, key, otherKey), preview)))
	}
}

func (h *history) publishRoutes() {
	state := sample.Choose(h.Random, h.store.GetHead(), h.chooseBlock()).State
	slot := h.store.GetClockSlot() + sample.Choose[uint64](h.Random, 0, 1, 2, 2, 9, 10) - 1
	route := types.Route{GroupID: sample.Choose(h.Random, h.GetPossibleProposers(&state.Core, slot)...), Slot: slot}
	for range sample.Choose(h.Random, 1, 2, 3, 12) {
		route.Sequence += sample.Choose[uint64](h.Random, 0, 1, 1, 1, 1<<62)
		route.Nodes = slices.Repeat([]types.RouteNode{{DirectAddress: []byte("127.0.0.1:1")}}, sample.Choose(h.Random, 0, 1, 1, 2, 2, 3, 3))
		h.publishValue("route", new(h.SignRoute(state, route)))
	}
}

func (h *history) publishOperations() {
	state := sample.Choose(h.Random, h.store.GetHead(), h.store.GetHead(), h.chooseBlock()).State
	for range sample.Choose(h.Random, 1, 2, 10) {
		h.publishValue("operation", new(h.newOperation(state, h.store.GetClockSlot()+1, h.OneIn(6))))
		if len(state.Core.Sets.Pending) > 0 && h.OneIn(2) {
			change := h.newSetChange(state)
			change.SetNumber++
			h.publishValue("operation", new(h.BuildOperation(state, 0, change)))
		}
		if h.OneIn(3) {
			h.applyStep(h.published[max(0, len(h.published)-1-h.IntN(8))])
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
		h.publishValue("operation", ssz.Clone(&signed))
		h.setClock(h.Config.SlotStartMs(h.store.GetClockSlot() + h.Uint64N(2)))
	}
	slot := max(head.Block.Header.Position.GetSlot()+1, h.store.GetClockSlot())
	if child, err := h.TryExtend(head, slot, types.BlockBody{Operations: []types.SignedOperation{signed}}); err == nil && h.OneIn(2) {
		h.built = append(h.built, child)
		h.setClock(h.Config.SlotStartMs(slot))
		h.deliverBlock(child)
	}
	for range 3 {
		h.applyStep(sample.Choose(h.Random, h.published[first:]...))
	}
}

func (h *history) publishEvidence() {
	var body types.BlockBody
	h.addEvidence(&body, h.chooseBlock().State)
	for _, evidence := range body.BlockEvidence {
		h.publishValue("block_evidence", &evidence)
	}
	for _, evidence := range body.VoteEvidence {
		h.publishValue("vote_evidence", &evidence)
	}
}
