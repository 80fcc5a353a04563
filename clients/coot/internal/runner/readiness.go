package runner

import (
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/readiness"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// The input of the kind readiness.
type (
	rankInput struct {
		JustifiedSlot number `json:"justified_slot"`
		Height, Slot  number
	}
	reportInput struct {
		ClockMs   number `json:"clock_ms"`
		Head      rankInput
		Horizon   number `json:"finalized_horizon"`
		IsReady   bool   `json:"is_ready"`
		HeadState string `json:"head_state"`
	}
	readinessInput struct {
		GenesisTime        number `json:"genesis_time"`
		SlotDurationMs     number `json:"slot_duration_ms"`
		IsReady            bool   `json:"is_ready"`
		Head               rankInput
		Horizon            number `json:"finalized_horizon"`
		WaitingHorizon     number `json:"waiting_horizon"`
		MissingCertificate number `json:"missing_certificate_slot"`
		Stakes             []number
		Peers              []struct {
			Member        number
			Client        string
			IsLive        bool `json:"is_live"`
			IsEstablished bool `json:"is_established"`
			IsBacked      bool `json:"is_backed"`
			Latest, Pass  *reportInput
		}
		IsBacked           bool   `json:"is_backed"`
		ArePeersConfigured bool   `json:"are_peers_configured"`
		IsPinEstablished   bool   `json:"is_pin_established"`
		HasMarker          bool   `json:"has_marker"`
		IsAssumedSynced    bool   `json:"is_assumed_synced"`
		IsSettled          bool   `json:"is_settled"`
		IsFetching         bool   `json:"is_fetching"`
		IsInterrupted      bool   `json:"is_interrupted"`
		BehindMs           number `json:"behind_ms"`
		FetchingMs         number `json:"fetching_ms"`
	}
)

func (n number) toPosition() types.Position { return types.Position{Encoded: uint64(n)} }

func (r rankInput) toRank() readiness.Rank {
	return readiness.Rank{Justified: r.JustifiedSlot.toPosition(), Height: uint64(r.Height), Position: r.Slot.toPosition()}
}

func (r *reportInput) toReport() *readiness.Report {
	if r == nil {
		return nil
	}
	headState := map[string]readiness.HeadState{"known": readiness.HeadKnown, "failed": readiness.HeadFailed}[r.HeadState]
	return &readiness.Report{ClockMs: int64(r.ClockMs), Head: r.Head.toRank(), Horizon: r.Horizon.toPosition(), IsReady: r.IsReady, HeadState: headState}
}

func runReadiness(in *input) (object, error) {
	view := &readiness.View{
		Config: &types.Config{GenesisTime: uint64(in.GenesisTime), SlotDurationMs: uint64(in.SlotDurationMs)}, Now: time.UnixMilli(int64(in.NowMs)),
		IsReady: in.IsReady, Head: in.Head.toRank(), Member: uint64(in.Member), BehindMs: uint64(in.BehindMs), FetchingMs: uint64(in.FetchingMs),
		Horizon: in.Horizon.toPosition(), WaitingHorizon: in.WaitingHorizon.toPosition(), MissingCertificate: in.MissingCertificate.toPosition(),
		IsBacked: in.IsBacked, ArePeersConfigured: in.ArePeersConfigured, IsPinEstablished: in.IsPinEstablished, HasMarker: in.HasMarker,
		IsAssumedSynced: in.IsAssumedSynced, IsSettled: in.IsSettled, IsFetching: in.IsFetching, IsInterrupted: in.IsInterrupted,
	}
	for _, stake := range in.Stakes {
		view.Stakes = append(view.Stakes, uint64(stake))
	}
	for _, peer := range in.Peers {
		view.Peers = append(view.Peers, &readiness.Peer{
			Member: uint64(peer.Member), Client: peer.Client, IsLive: peer.IsLive, IsEstablished: peer.IsEstablished, IsBacked: peer.IsBacked,
			Latest: *peer.Latest.toReport(), Pass: peer.Pass.toReport(),
		})
	}
	decision := readiness.DecideReadiness(view)
	return object{"is_ready": decision.IsReady, "reason": decision.Reason, "is_behind": decision.IsBehind}, nil
}
