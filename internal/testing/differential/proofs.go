package differential

import (
	"slices"

	"puddlewick.example/puddlewick/protocol/proofs"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
	"puddlewick.example/puddlewick/reference/sample"
	"puddlewick.example/puddlewick/reference/vectors"
)

// buildHistory returns a chain of at least one block and the handoffs of its promotions. No verifier of
// proofs runs these blocks, so their signatures are not checked.
func (n *network) buildHistory() (tip snapshot, handoffs types.Handoffs) {
	n.missingCertificateRate, n.transferRate, n.operationRate = 20, 5, 10
	n.fillsWindow = false
	tip = n.Extend(n.Origin, n.chooseGap(), types.BlockBody{})
	for range n.IntN(14) {
		position := n.choosePosition(tip, n.chooseSlot(tip))
		child, err := n.TryExtendAt(tip, position, n.newBody(tip, position))
		if err != nil {
			continue
		}
		if sets := tip.State.Core.Sets; child.State.Core.Sets.SetNumber > sets.SetNumber {
			proof := child.Block.Body.Certificates[0].GetFinalityProof()
			handoffs.Records = append(handoffs.Records, proofs.BuildRecord(proof, requireValue(n.GetHeader(proof.Data.Source.Root)), sets))
		}
		tip = child
	}
	n.countIf(len(handoffs.Records) > 0, "proofs_with_handoffs")
	return tip, handoffs
}

func (g *generator) generateRecord() vectors.Case {
	n := g.newNetwork()
	target, handoffs := n.buildHistory()
	for target.Block.Header.Height > 1 && g.OneIn(3) {
		target = n.getParent(target)
	}
	sets := target.State.Core.Sets
	record := sample.Choose(g.Random, n.BuildRecord, n.BuildBlockRecord)(target, n.chooseSigners(sets))
	if g.OneIn(8) {
		handoffs.Records = append(handoffs.Records, *ssz.Clone(&record))
	}
	if g.OneIn(4) {
		entry := types.SetEntry{GroupID: uint64(len(target.State.Core.Groups)) - g.Uint64N(2), Stake: sample.Choose[uint64](g.Random, 0, 1, 1, 1<<50, 1<<50+1)}
		record.Delta.Added = append(record.Delta.Added, slices.Repeat([]types.SetEntry{entry}, 1+g.IntN(2))...)
		return g.newCase(vectors.Record{Genesis: n.encodeGenesis(), Handoffs: vectors.Encode(handoffs), Record: vectors.Encode(record)})
	}
	if len(handoffs.Records) > 0 && g.OneIn(2) {
		return g.newCase(vectors.Record{Genesis: n.encodeGenesis(), Handoffs: g.encodeNearly(&handoffs, 5), Record: vectors.Encode(record)})
	}
	return g.newCase(vectors.Record{Genesis: n.encodeGenesis(), Handoffs: vectors.Encode(handoffs), Record: g.encodeNearly(&record, 4)})
}

func (g *generator) generateBundle() vectors.Case {
	n := g.newNetwork()
	tip, handoffs := n.buildHistory()
	record := sample.Choose(g.Random, n.BuildRecord, n.BuildBlockRecord)(tip, builder.GetGroupIDs(tip.State.Core.Sets))
	bundle := ssz.Clone(requireValue(proofs.BuildCheckpoint(n.Config, handoffs, record, n.GetSnapshot)))
	if g.OneIn(3) {
		g.MutateValue(sample.Choose[any](g.Random, &bundle.Anchor, &bundle.Anchor.Manifest, &bundle.Anchor.Manifest.AccountCount, &bundle.Block.Signature))
		return g.newCase(vectors.Bundle{Genesis: n.encodeGenesis(), Bundle: vectors.Encode(bundle)})
	}
	return g.newCase(vectors.Bundle{Genesis: n.encodeGenesis(), Bundle: g.encodeNearly(bundle, 3)})
}

func (g *generator) generateCredential() vectors.Case {
	n := g.newNetwork()
	n.operationRate, n.missingCertificateRate, n.setChangeRate, n.transferRate = 1, 1, 100, 100
	n.fillsWindow = false
	input, tip := vectors.Credential{Genesis: n.encodeGenesis(), Blocks: []vectors.Bytes{}}, n.Origin
	for slot := range uint64(g.IntN(4)) {
		if tip.State.Core.GetVersion(slot+1) > types.LatestVersion {
			break
		}
		tip = n.extendValidly(tip, tip.State.Core.GetInitialPosition(slot+1))
		input.Blocks = append(input.Blocks, vectors.Encode(tip.Block))
	}
	core, nowMs := &tip.State.Core, uint64(n.Config.SlotStartMs(5))+g.Uint64N(1000)
	credential := types.Credential{
		Member: g.chooseIndex(len(core.Members)), Role: uint8(1 + g.IntN(3)), Subject: g.NewRoot(), Serial: g.Uint64N(3),
		ExpiryTime: sample.Choose(g.Random, nowMs/1000-1, nowMs/1000, nowMs, nowMs, g.NewEdgeUint()),
	}
	if len(core.Revocations) > 0 && g.OneIn(2) {
		credential.Member, credential.Serial = core.Revocations[0].Member, core.Revocations[0].Serial
	}
	signed := n.SignCredential(sample.Choose(g.Random, tip.State, tip.State, n.Origin.State), credential)
	input.Credential, input.Role, input.Subject, input.NowMs = g.encodeNearly(&signed, 2), vectors.Uint(credential.Role), credential.Subject, vectors.Uint(nowMs)
	return g.newCase(input)
}
