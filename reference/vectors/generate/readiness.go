package generate

import (
	"fmt"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/readiness"
	"puddlewick.example/puddlewick/reference/sample"
	"puddlewick.example/puddlewick/reference/vectors"
)

const (
	readinessClockSlot = 100
	// Of the sampled views, the file keeps the first of each decision, so that rare ones are as well covered as common ones.
	sampledViewCount = 20000
	viewsPerDecision = 40
)

func newInitialRank(justifiedSlot, height, slot uint64) readiness.Rank {
	return readiness.Rank{JustifiedPosition: types.NewSegmentPosition(justifiedSlot, 0, 1), Height: height, Position: types.NewSegmentPosition(slot, 0, 1)}
}

// newAgreeingView returns the view of a syncing node of member 0 whose peers, one of each of members 1 to 5 and of
// three clients in turn, all have its head. The six members have equal stakes.
func newAgreeingView(justifiedSlot, headSlot uint64) readiness.View {
	view := readiness.View{
		GenesisTime: 1000, SlotDurationMs: 1000, NowMs: (1000 + readinessClockSlot) * 1000, Head: newInitialRank(justifiedSlot, 50, headSlot),
		Stakes: []uint64{10, 10, 10, 10, 10, 10}, IsBacked: true, ArePeersConfigured: true, IsPinEstablished: true, HasMarker: true, IsSettled: true,
	}
	view.FinalizedHorizon = view.Head.JustifiedPosition
	report := readiness.Report{ClockMs: view.NowMs, Head: view.Head, FinalizedHorizon: view.FinalizedHorizon, IsReady: true, HeadState: readiness.HeadKnown}
	for member := uint64(1); member <= 5; member++ {
		view.Peers = append(view.Peers, readiness.Peer{
			Member: member, Client: string(rune('a' + member%3)), IsLive: true, IsEstablished: true, IsBacked: true, Latest: report, Pass: new(report),
		})
	}
	return view
}

func editPeers(edit func(*readiness.Peer)) func(*readiness.View) {
	return func(view *readiness.View) {
		for index := range view.Peers {
			edit(&view.Peers[index])
		}
	}
}

func announceHead(head readiness.Rank) func(*readiness.View) {
	return editPeers(func(peer *readiness.Peer) { peer.Latest.Head, peer.Latest.HeadState = head, readiness.HeadUnknown })
}

func addReadinessCases(s *suite) {
	type view = readiness.View
	add := func(name, expectedReason string, v view, edits ...func(*view)) {
		for _, edit := range edits {
			edit(&v)
		}
		s.requireEqual(name, readiness.Decide(v).Reason, expectedReason)
		s.appendCase(vectors.NewCase(s.name+"/"+name, vectors.NewReadiness(v)), "SYNC-READY-1")
	}
	newLive := func() view { return newAgreeingView(99, 100) }
	newStalled := func() view { return newAgreeingView(50, 98) }
	newOutage := func() view { return newAgreeingView(79, 80) }
	keepPeers := func(count int) func(*view) { return func(v *view) { v.Peers = v.Peers[:count] } }
	setReady := func(v *view) { v.IsReady, v.BehindMs = true, 2000 }
	removeBacking := editPeers(func(peer *readiness.Peer) { peer.IsBacked = false })
	delayStatuses := func(delayMs int64) func(*view) {
		return editPeers(func(peer *readiness.Peer) {
			peer.Latest.ClockMs -= delayMs
			peer.Pass.ClockMs -= delayMs
		})
	}

	add("live_chain", "certified_head", newLive(), keepPeers(1), removeBacking)
	keepOwnMember := editPeers(func(peer *readiness.Peer) { peer.Member = 0 })
	add("restarted_site_first_slot", "settling", newAgreeingView(98, 98), keepOwnMember, func(v *view) { v.IsSettled = false })
	add("restarted_site", "too_few_vouch", newAgreeingView(98, 98), keepOwnMember)
	add("first_finality_after_outage", "certified_head", newAgreeingView(79, 99), keepPeers(1), func(v *view) { v.FinalizedHorizon = v.Head.Position })
	setGenesisHead := func(clockSlot int64) func(*view) {
		return func(v *view) {
			v.GenesisTime += uint64(readinessClockSlot - clockSlot)
			v.Head, v.FinalizedHorizon, v.HasMarker = readiness.Rank{}, types.Position{}, false
			editPeers(func(peer *readiness.Peer) {
				peer.Latest.Head, peer.Latest.FinalizedHorizon, peer.IsEstablished = v.Head, v.FinalizedHorizon, false
				peer.Pass = new(peer.Latest)
			})(v)
		}
	}
	add("genesis_in_slot_2", "certified_head", newLive(), setGenesisHead(2))
	add("genesis_in_slot_3", "too_few_vouch", newLive(), setGenesisHead(3))
	add("pause", "interrupted", newLive(), func(v *view) { v.IsInterrupted = true })
	add("waiting_proof", "waiting_proof", newAgreeingView(98, 99), func(v *view) { v.WaitingHorizon = types.NewSegmentPosition(100, 0, 1) })
	add("waiting_proof_in_head_slot", "certified_head", newLive(), func(v *view) { v.WaitingHorizon = types.NewSegmentPosition(100, 0, 5) })
	add("pin", "pin", newLive(), func(v *view) { v.IsPinEstablished = false })
	add("no_peer", "no_peer", newLive(), keepPeers(0))
	add("only_node", "old_head", newOutage(), keepPeers(0), func(v *view) { v.ArePeersConfigured = false })
	add("old_statuses", "isolated", newLive(), delayStatuses(5001))
	add("later_segments_of_head_slot", "certified_head", newLive(), announceHead(readiness.Rank{
		JustifiedPosition: types.NewSegmentPosition(100, 0, 9), Height: 59, Position: types.NewSegmentPosition(100, 0, 10),
	}))
	add("three_slots_behind", "behind", newAgreeingView(96, 97), announceHead(newInitialRank(99, 53, 100)))
	add("failed_heads", "unusable_heads", newLive(), editPeers(func(peer *readiness.Peer) { peer.Latest.HeadState = readiness.HeadFailed }))
	add("higher_horizons", "low_horizon", newLive(), editPeers(func(peer *readiness.Peer) { peer.Latest.FinalizedHorizon = peer.Latest.Head.Position }))
	add("stall", "recent_head", newStalled(), keepPeers(2))
	add("stall_first_slot", "settling", newStalled(), func(v *view) { v.IsSettled = false })
	add("stall_assumed_synced", "recent_head", newStalled(), func(v *view) { v.IsSettled, v.IsAssumedSynced = false, true })
	add("outage_assumed_synced_first_slot", "settling", newOutage(), func(v *view) { v.IsSettled, v.IsAssumedSynced = false, true })
	add("stall_exactly_a_third", "too_few_vouch", newStalled(), keepPeers(1))
	add("outage", "old_head", newOutage(), keepPeers(2))
	add("outage_peers_without_signers", "too_few_vouch", newOutage(), removeBacking)
	add("outage_node_without_signer", "too_few_vouch", newOutage(), keepPeers(2), func(v *view) { v.IsBacked = false })
	add("outage_assumed_synced", "old_head", newOutage(), removeBacking, func(v *view) { v.IsAssumedSynced = true })
	add("outage_delayed_statuses", "too_few_vouch", newOutage(), delayStatuses(2001))
	add("outage_missing_block", "missing_certified_block", newOutage(), func(v *view) { v.MissingCertificatePosition = types.NewSegmentPosition(81, 0, 1) })
	add("outage_better_head", "disputed_vouchers", newOutage(), announceHead(newInitialRank(80, 51, 81)), func(v *view) {
		for _, peer := range v.Peers {
			peer.Client = "d"
			v.Peers = append(v.Peers, peer)
		}
	})
	add("outage_new_node", "never_synced", newOutage(), func(v *view) { v.HasMarker = false })
	add("outage_open_fetch", "fetching", newOutage(), func(v *view) { v.IsFetching, v.FetchingMs = true, 1999 })
	add("outage_endless_fetch", "old_head", newOutage(), func(v *view) { v.IsFetching, v.FetchingMs = true, 2000 })
	add("outage_assumed_synced_better_head", "disputed", newOutage(), announceHead(newInitialRank(80, 51, 81)), func(v *view) { v.IsAssumedSynced = true })

	add("ready/old_head", "ready", newOutage(), setReady, removeBacking)
	add("ready/pause", "interrupted", newLive(), setReady, func(v *view) { v.IsInterrupted = true })
	add("ready/old_statuses", "isolated", newLive(), setReady, delayStatuses(5001))
	add("ready/behind", "behind", newOutage(), setReady, announceHead(newInitialRank(79, 53, 100)))
	add("ready/briefly_behind", "ready", newOutage(), setReady, announceHead(newInitialRank(79, 53, 100)), func(v *view) { v.BehindMs-- })
	add("ready/one_block_in_transit", "ready", newOutage(), setReady, announceHead(newInitialRank(80, 51, 100)))
	add("ready/slow_clock", "behind", newStalled(), setReady, announceHead(newInitialRank(50, 51, 103)))
	add("ready/one_client_lies", "ready", newOutage(), setReady, func(v *view) {
		for _, peer := range v.Peers {
			peer.Client = "d"
			peer.Latest.FinalizedHorizon = types.NewPlainPosition(1000)
			v.Peers = append(v.Peers, peer)
		}
	})
	// As integers, the version 3 branch of a postponed upgrade would outrank every later version 2 block.
	add("ready/version_2_branch_is_later", "behind", newOutage(), setReady, announceHead(readiness.Rank{
		JustifiedPosition: types.NewPlainPosition(99), Height: 60, Position: types.NewPlainPosition(100),
	}))

	viewCounts := map[readiness.Decision]int{}
	for index := range uint64(sampledViewCount) {
		sampled := sample.NewRandom(1, index).NewReadinessView()
		decision := readiness.Decide(sampled)
		viewCounts[decision]++
		if viewCounts[decision] <= viewsPerDecision {
			add(fmt.Sprintf("random/%d", index), decision.Reason, sampled)
		}
	}
}
