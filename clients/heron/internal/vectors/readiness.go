package vectors

import (
	"fmt"
	"math"

	"puddlewick.example/puddlewick/clients/heron/internal/readiness"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

type rankInput struct {
	JustifiedSlot number `json:"justified_slot"`
	Height, Slot  number
}

func (n number) toPosition() types.Position { return types.DecodePosition(uint64(n)) }

func (r rankInput) toRank() types.Rank {
	return types.Rank{JustifiedPosition: r.JustifiedSlot.toPosition(), Height: uint64(r.Height), Position: r.Slot.toPosition()}
}

type reportInput struct {
	ClockMs          number `json:"clock_ms"`
	Head             rankInput
	FinalizedHorizon number `json:"finalized_horizon"`
	IsReady          bool   `json:"is_ready"`
	HeadState        string `json:"head_state"`
}

func (r *reportInput) toReport() readiness.Report {
	headState := map[string]readiness.HeadState{"known": readiness.HeadKnown, "failed": readiness.HeadFailed}[r.HeadState]
	return readiness.Report{ClockMs: int64(r.ClockMs), Head: r.Head.toRank(), FinalizedHorizon: r.FinalizedHorizon.toPosition(), IsReady: r.IsReady,
		HeadState: headState}
}

type peerInput struct {
	Member        number
	Client        string
	IsLive        bool `json:"is_live"`
	IsEstablished bool `json:"is_established"`
	IsBacked      bool `json:"is_backed"`
	Latest        reportInput
	Pass          *reportInput
}

// readinessInput has the fields of the kind "readiness" that no other kind has.
type readinessInput struct {
	GenesisTime            number `json:"genesis_time"`
	SlotDurationMs         number `json:"slot_duration_ms"`
	IsReady                bool   `json:"is_ready"`
	Head                   rankInput
	FinalizedHorizon       number `json:"finalized_horizon"`
	WaitingHorizon         number `json:"waiting_horizon"`
	MissingCertificateSlot number `json:"missing_certificate_slot"`
	Stakes                 []number
	Peers                  []peerInput
	IsBacked               bool   `json:"is_backed"`
	ArePeersConfigured     bool   `json:"are_peers_configured"`
	IsPinEstablished       bool   `json:"is_pin_established"`
	HasMarker              bool   `json:"has_marker"`
	IsAssumedSynced        bool   `json:"is_assumed_synced"`
	IsSettled              bool   `json:"is_settled"`
	IsFetching             bool   `json:"is_fetching"`
	IsInterrupted          bool   `json:"is_interrupted"`
	BehindMs               number `json:"behind_ms"`
	FetchingMs             number `json:"fetching_ms"`
}

func runReadiness(in *input) (object, error) {
	if in.SlotDurationMs == 0 || in.SlotDurationMs > math.MaxInt32 {
		return nil, fmt.Errorf("slot_duration_ms=%d, expected 1..%d", in.SlotDurationMs, math.MaxInt32)
	}
	view := &readiness.View{
		Config: &types.Config{GenesisTime: uint64(in.GenesisTime), SlotDurationMs: uint64(in.SlotDurationMs)}, NowMs: int64(in.NowMs),
		IsReady: in.IsReady, Head: in.Head.toRank(), FinalizedHorizon: in.FinalizedHorizon.toPosition(), WaitingHorizon: in.WaitingHorizon.toPosition(),
		MissingCertificate: in.MissingCertificateSlot.toPosition(), Member: uint64(in.Member),
		IsBacked: in.IsBacked, ArePeersConfigured: in.ArePeersConfigured, IsPinEstablished: in.IsPinEstablished, HasMarker: in.HasMarker,
		IsAssumedSynced: in.IsAssumedSynced, IsSettled: in.IsSettled, IsFetching: in.IsFetching, IsInterrupted: in.IsInterrupted,
		BehindMs: int64(min(in.BehindMs, math.MaxInt64)), FetchingMs: int64(min(in.FetchingMs, math.MaxInt64)),
	}
	for _, stake := range in.Stakes {
		view.Stakes = append(view.Stakes, uint64(stake))
	}
	for _, p := range in.Peers {
		peer := readiness.Peer{Member: uint64(p.Member), Client: p.Client, IsLive: p.IsLive, IsEstablished: p.IsEstablished, IsBacked: p.IsBacked,
			Latest: p.Latest.toReport()}
		if p.Pass != nil {
			peer.Pass = new(p.Pass.toReport())
		}
		view.Peers = append(view.Peers, peer)
	}
	decision := readiness.Decide(view)
	return object{"is_ready": decision.Reason.IsReady(), "reason": decision.Reason, "is_behind": decision.IsBehind}, nil
}
