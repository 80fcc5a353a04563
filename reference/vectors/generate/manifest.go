package generate

import (
	"fmt"
	"math"

	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
)

type manifest = types.BlockManifest

// buildManifest returns the manifest of a correctly signed copy of block with transferCount distinct
// transfers. They are unsigned, since no vector delivers them. The body root comes from the whole block.
func (n network) buildManifest(block *signedBlock, transferCount int) *manifest {
	result, _ := types.SplitBlock(n.Alter(block, func(b *signedBlock) {
		b.Body.Transfers, b.Body.Results = make([]types.SignedTransfer, transferCount), make([]uint8, transferCount)
		for index := range b.Body.Transfers {
			b.Body.Transfers[index].Transfer.Nonce = uint64(index)
		}
	}))
	return result
}

func (s script) publishEditedManifest(original *manifest, edit func(*manifest), result string) {
	edited := ssz.Clone(original)
	edit(edited)
	s.publishMessage("manifest", edited, result)
}

func addManifestTopicCases(s *suite) {
	const transferLimit = 5 * types.TransfersPerPart
	const rules = "GOSSIP-MANIFEST-1 GOSSIP-MANIFEST-2 GOSSIP-MANIFEST-3 GOSSIP-4 PART-ROOT-1"
	n := s.newNetwork(func(layout *builder.Layout) { layout.Config.MaxTransfersPerBlock = transferLimit })
	first := n.extendThrough(n.Origin, 1)
	second := n.extendThrough(first, 2)
	valid := n.buildManifest(second.Block, 2049)

	for _, transferCount := range []int{1, 1023, 1024, 1025, 2048, 2049, transferLimit} {
		n.addScript(fmt.Sprintf("manifest/%d_transfers", transferCount), 1, rules, func(s script) {
			s.publishMessage("manifest", n.buildManifest(first.Block, transferCount), "accept")
			s.expectHead(n.Origin)
		})
	}
	// The slot is in the future, which shows the precedence of GOSSIP-MANIFEST-1.
	n.addScript("manifest/malformed", 1, rules, func(s script) {
		s.publishMalformed("manifest", valid)
		s.publishMessage("manifest", n.buildManifest(second.Block, 0), "reject:malformed_manifest")
		for _, edit := range []func(*manifest){
			func(m *manifest) { m.Block.Body.Transfers = make([]types.SignedTransfer, 1) },
			func(m *manifest) { m.Block.Body.Results = m.Block.Body.Results[1:] },
			func(m *manifest) { m.Block.Body.Results = append(m.Block.Body.Results, 0) },
			func(m *manifest) { m.PartRoots = m.PartRoots[:2] },
			// This root is the padding, so the body root still matches.
			func(m *manifest) { m.PartRoots = append(m.PartRoots, ssz.Merkleize(nil, 10)) },
			func(m *manifest) { m.TransferCount += 1 << 32 },
			func(m *manifest) { m.TransferCount, m.PartRoots = math.MaxUint64, nil },
		} {
			s.publishEditedManifest(valid, edit, "reject:malformed_manifest")
		}
	})
	n.addScript("manifest/checks", 1, rules, func(s script) {
		s.citeFailure("GOSSIP-MANIFEST-2")
		s.publishMessage("manifest", valid, "ignore:future_slot")
		s.run.SetClock(n.Config.SlotStartMs(2) - types.ClockToleranceMs)
		s.publishMessage("manifest", valid, "ignore:unknown_parent")
		s.importChain(first)
		s.publishEditedManifest(valid, func(m *manifest) { m.Block.Header.Position = types.NewPlainPosition(0) }, "ignore:old_slot")
		s.publishEditedManifest(valid, func(m *manifest) { m.Block.Header.Position = types.NewPlainPosition(1) }, "reject:wrong_slot")
		s.publishEditedManifest(valid, func(m *manifest) { m.Block.Header.Proposer ^= 1 }, "reject:wrong_proposer")
		s.publishEditedManifest(valid, func(m *manifest) { m.Block.Header.BodyRoot[0] ^= 1 }, "reject:bad_block_signature")
		for _, edit := range []func(*manifest){
			func(m *manifest) { m.PartRoots[0], m.PartRoots[1] = m.PartRoots[1], m.PartRoots[0] },
			func(m *manifest) { m.PartRoots[2][0] ^= 1 },
			func(m *manifest) { m.Block.Body.Results[2048] = 1 },
			func(m *manifest) { m.Block.Body.Certificates = nil },
			func(m *manifest) { m.TransferCount, m.Block.Body.Results = 2050, make([]uint8, 2050) },
		} {
			s.publishEditedManifest(valid, edit, "reject:wrong_body_root")
		}
		s.publishMessage("manifest", valid, "accept")
		s.publishEditedManifest(valid, func(m *manifest) { m.PartRoots[0][0] ^= 1 }, "ignore:duplicate")
		s.publishMessage("manifest", n.buildManifest(second.Block, 1), "accept")
		s.publishMessage("manifest", n.buildManifest(second.Block, 2), "ignore:duplicate")
		s.setSlot(35)
		s.publishMessage("manifest", valid, "ignore:old_slot")
	})
	n.addScript("manifest/past_the_block_limit", 1, rules, func(s script) {
		s.publishMessage("manifest", n.buildManifest(second.Block, transferLimit+1), "ignore:future_slot")
		for excess := range 3 {
			s.publishMessage("manifest", n.buildManifest(first.Block, transferLimit+1+excess), "reject:too_many_transfers")
		}
		s.publishMessage("manifest", n.buildManifest(first.Block, transferLimit), "accept")
	})
	n.addScript("manifest/topics_count_separately", 1, rules+" GOSSIP-BLOCK-3", func(s script) {
		for amount, topics := range [][]string{{"manifest", "block"}, {"block", "manifest"}} {
			block := n.Extend(n.Origin, 1, n.withPayment(n.Origin, uint64(1+amount))).Block
			blockManifest, _ := types.SplitBlock(block)
			for _, topic := range topics {
				s.publishMessage(topic, map[string]any{"block": block, "manifest": blockManifest}[topic], "accept")
			}
		}
	})
	n.addScript("manifest/accepted_without_an_assembly", 6, rules, func(s script) {
		for slot := uint64(6); slot > 0; slot-- {
			s.publishMessage("manifest", n.buildManifest(n.extendThrough(n.Origin, slot).Block, 1), "accept")
		}
	})
	n.addScript("manifest/certificate_in_a_descendant", 2, rules+" FC-DIVERGE-1 FC-DIVERGE-2", func(s script) {
		failed := n.buildFailed(n.Origin, 1)
		s.importBlock(failed.Block, rule.WrongStateRoot)
		s.publishMessage("manifest", n.buildManifest(n.extendPlain(failed, 2).Block, 1025), "ignore:unknown_parent")
		s.expectDiverged(true)
	})
}

func addPreviewTopicCases(s *suite) {
	n := s.newNetwork(func(layout *builder.Layout) { layout.Config.MaxTransfersPerBlock = 6*types.TransfersPerPart - 1 })
	first, second := n.Keys.NewEdKey(), n.Keys.NewEdKey()
	buildRoute := func(slot, sequence uint64, keys ...types.EdKey) types.SignedRoute {
		route := types.Route{GroupID: n.GetProposer(&n.Origin.State.Core, slot), Slot: slot, Sequence: sequence}
		for _, key := range keys {
			route.Nodes = append(route.Nodes, types.RouteNode{PublicKey: key, DirectAddress: []byte("127.0.0.1:9001")})
		}
		return n.SignRoute(n.Origin.State, route)
	}
	build := func(key types.EdKey, slot, sequence uint64, partCount int) types.SignedPreview {
		return n.SignPreview(key, types.Preview{Slot: slot, Sequence: sequence, PartRoots: make([]types.Root, partCount)})
	}
	n.addScript("preview/checks", 5, listRules("GOSSIP-PREVIEW", 1, 5), func(s script) {
		s.publishMalformed("preview", build(first, 6, 0, 1))
		s.publishMessage("preview", build(first, 9, 16, 1), "reject:malformed")
		s.publishMessage("preview", build(first, 9, 0, 0), "reject:malformed")
		s.publishMessage("preview", build(first, 4, 0, 1), "ignore:wrong_route_slot")
		s.publishMessage("preview", build(first, 7, 0, 1), "ignore:wrong_route_slot")
		s.publishMessage("preview", build(first, 6, 0, 1), "ignore:wrong_proposer")
		s.publishMessage("route", buildRoute(6, 1, first, second), "accept")
		forged := build(first, 6, 15, 2)
		forged.PublicKey = second
		s.publishMessage("preview", forged, "reject:bad_preview")
		s.publishMessage("preview", build(second, 6, 15, 2), "accept")
		s.publishMessage("preview", forged, "ignore:duplicate")
		s.publishMessage("preview", build(first, 6, 0, 4), "ignore:duplicate")
		s.publishMessage("preview", build(first, 6, 0, 1), "accept")
		s.publishMessage("route", buildRoute(6, 2, second), "accept")
		s.publishMessage("preview", build(first, 6, 1, 1), "ignore:wrong_proposer")
		s.setSlot(6)
		s.publishMessage("preview", build(second, 6, 1, 2), "accept")
		s.publishMessage("preview", build(second, 6, 2, 1), "ignore:duplicate")
		s.importChain(n.Extend(n.Origin, 6, body{}))
		s.publishMessage("preview", build(second, 6, 2, 1), "ignore:wrong_route_slot")
	})
}
