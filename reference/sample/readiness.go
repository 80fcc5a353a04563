package sample

import (
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/readiness"
)

const viewSlotDurationMs = 1000

// viewSampler draws values near the thresholds of spec/readiness.md.
type viewSampler struct {
	Random
	hasSegments bool
	// noisePercent is the chance of each departure from a healthy network. Low values reach the tables' last rows.
	noisePercent int
}

// NewReadinessView returns a random input of the readiness function.
func (r Random) NewReadinessView() readiness.View {
	s := viewSampler{r, r.IntN(2) == 0, []int{3, 10, 30}[r.IntN(3)]}
	const clockSlot = 100
	view := readiness.View{
		GenesisTime: 1000, SlotDurationMs: viewSlotDurationMs, NowMs: (1000+clockSlot)*viewSlotDurationMs + r.Int64N(4)*250,
		IsReady: r.IntN(4) == 0, Member: r.Uint64N(6), Peers: []readiness.Peer{},
		IsBacked: !s.isNoisy(), ArePeersConfigured: !s.isNoisy(), IsPinEstablished: r.IntN(40) != 0, HasMarker: !s.isNoisy(),
		IsAssumedSynced: s.isNoisy(), IsSettled: !s.isNoisy(), IsFetching: s.isNoisy(), IsInterrupted: r.IntN(40) == 0,
		BehindMs: []uint64{0, 1999, 2000}[r.IntN(3)], FetchingMs: []uint64{0, 1999, 2000}[r.IntN(3)],
	}
	headSlot := clockSlot - []uint64{0, 1, 2, 3, 4, 5, 7, 20, 40}[r.IntN(9)]
	justifiedSlot := headSlot - []uint64{1, 2, 3, 8, 9}[r.IntN(5)]
	view.Head = readiness.Rank{JustifiedPosition: s.drawPosition(justifiedSlot), Height: 50, Position: s.drawPosition(headSlot)}
	view.FinalizedHorizon = s.drawPosition([]uint64{headSlot, justifiedSlot, justifiedSlot - 1}[r.IntN(3)])
	if r.IntN(12) == 0 {
		view.WaitingHorizon = s.drawPosition(headSlot + r.Uint64N(2))
	}
	if s.isNoisy() {
		view.MissingCertificatePosition = s.drawPosition([]uint64{headSlot, headSlot + 1, clockSlot - 32, clockSlot - 33}[r.IntN(4)])
	}
	for range 5 {
		view.Stakes = append(view.Stakes, []uint64{0, 10, 10, 20}[r.IntN(4)])
	}
	view.Stakes[r.IntN(5)] += 10
	for range r.IntN(9) {
		view.Peers = append(view.Peers, s.drawPeer(view))
	}
	return view
}

func (s viewSampler) isNoisy() bool { return s.IntN(100) < s.noisePercent }

func (s viewSampler) drawPosition(slot uint64) types.Position {
	if !s.hasSegments {
		return types.NewPlainPosition(slot)
	}
	return types.NewSegmentPosition(slot, s.Uint64N(2), 1+s.Uint64N(3))
}

func (s viewSampler) drawPeer(view readiness.View) readiness.Peer {
	peer := readiness.Peer{
		Member: s.Uint64N(6), Client: []string{"a", "b", "c"}[s.IntN(3)],
		IsLive: !s.isNoisy(), IsEstablished: !s.isNoisy(), IsBacked: !s.isNoisy(), Latest: s.drawReport(view),
	}
	if !s.isNoisy() {
		peer.Pass = new(s.drawReport(view))
	}
	return peer
}

func (s viewSampler) drawReport(view readiness.View) readiness.Report {
	report := readiness.Report{ClockMs: view.NowMs, Head: view.Head, FinalizedHorizon: view.FinalizedHorizon,
		IsReady: s.IntN(3) != 0, HeadState: readiness.HeadKnown}
	headSlot := view.Head.Position.GetSlot()
	if s.isNoisy() {
		report.ClockMs -= []int64{-2001, 2000, 2001, 5000, 5001, 16000}[s.IntN(6)]
	}
	if s.IntN(100) < 2*s.noisePercent {
		report.Head.Position = s.drawPosition(headSlot + []uint64{0, 1, 2, 3, 6, 50}[s.IntN(6)])
		report.Head.JustifiedPosition = s.drawPosition(view.Head.JustifiedPosition.GetSlot() + s.Uint64N(5) - 1)
		report.Head.Height += s.Uint64N(5)
		report.HeadState = []readiness.HeadState{readiness.HeadUnknown, readiness.HeadUnknown, readiness.HeadUnknown, readiness.HeadFailed}[s.IntN(4)]
	}
	if s.isNoisy() {
		report.FinalizedHorizon = s.drawPosition([]uint64{view.FinalizedHorizon.GetSlot(), headSlot, headSlot + 2, headSlot + 3}[s.IntN(4)])
	}
	return report
}
