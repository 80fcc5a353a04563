package vectors

import (
	"puddlewick.example/puddlewick/clients/teal/internal/jsontext"
	"puddlewick.example/puddlewick/clients/teal/internal/readiness"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

type rankInput struct {
	JustifiedSlot jsontext.Uint `json:"justified_slot"`
	Height, Slot  jsontext.Uint
}

type reportInput struct {
	ClockMs          jsontext.Uint `json:"clock_ms"`
	Head             rankInput
	FinalizedHorizon jsontext.Uint       `json:"finalized_horizon"`
	IsReady          bool                `json:"is_ready"`
	HeadState        readiness.HeadState `json:"head_state"`
}

// readinessInput has the fields of a View that no other kind has.
type readinessInput struct {
	GenesisTime            jsontext.Uint `json:"genesis_time"`
	SlotDurationMs         jsontext.Uint `json:"slot_duration_ms"`
	IsReady                bool          `json:"is_ready"`
	Head                   rankInput
	FinalizedHorizon       jsontext.Uint `json:"finalized_horizon"`
	WaitingHorizon         jsontext.Uint `json:"waiting_horizon"`
	MissingCertificateSlot jsontext.Uint `json:"missing_certificate_slot"`
	Stakes                 []jsontext.Uint
	Peers                  []struct {
		Member        jsontext.Uint
		Client        string
		IsLive        bool `json:"is_live"`
		IsEstablished bool `json:"is_established"`
		IsBacked      bool `json:"is_backed"`
		Latest        reportInput
		Pass          *reportInput
	}
	IsBacked           bool          `json:"is_backed"`
	ArePeersConfigured bool          `json:"are_peers_configured"`
	IsPinEstablished   bool          `json:"is_pin_established"`
	HasMarker          bool          `json:"has_marker"`
	IsAssumedSynced    bool          `json:"is_assumed_synced"`
	IsSettled          bool          `json:"is_settled"`
	IsFetching         bool          `json:"is_fetching"`
	IsInterrupted      bool          `json:"is_interrupted"`
	BehindMs           jsontext.Uint `json:"behind_ms"`
	FetchingMs         jsontext.Uint `json:"fetching_ms"`
}

func toPosition(encoded jsontext.Uint) types.Position {
	return types.Position{Encoded: uint64(encoded)}
}

func (r *rankInput) toHeader() types.BlockHeader {
	return types.BlockHeader{Position: toPosition(r.Slot), Height: uint64(r.Height), JustifiedPosition: toPosition(r.JustifiedSlot)}
}

// toReport returns nil for an absent report.
func (r *reportInput) toReport() *readiness.Report {
	if r == nil {
		return nil
	}
	return &readiness.Report{
		ClockMs: uint64(r.ClockMs), Head: r.Head.toHeader(), FinalizedHorizon: toPosition(r.FinalizedHorizon), IsReady: r.IsReady, HeadState: r.HeadState,
	}
}

func runReadiness(in *input) (object, error) {
	view := &readiness.View{
		Config: &types.Config{GenesisTime: uint64(in.GenesisTime), SlotDurationMs: uint64(in.SlotDurationMs)}, NowMs: int64(in.NowMs), IsReady: in.IsReady,
		Head: in.Head.toHeader(), FinalizedHorizon: toPosition(in.FinalizedHorizon), WaitingHorizon: toPosition(in.WaitingHorizon),
		MissingCertificate: toPosition(in.MissingCertificateSlot), Member: uint64(in.Member),
		IsBacked: in.IsBacked, ArePeersConfigured: in.ArePeersConfigured, IsPinEstablished: in.IsPinEstablished, HasMarker: in.HasMarker,
		IsAssumedSynced: in.IsAssumedSynced, IsSettled: in.IsSettled, IsFetching: in.IsFetching, IsInterrupted: in.IsInterrupted, BehindMs: uint64(in.BehindMs),
		FetchingMs: uint64(in.FetchingMs),
	}
	for _, stake := range in.Stakes {
		view.Stakes = append(view.Stakes, uint64(stake))
	}
	for _, peer := range in.Peers {
		view.Peers = append(view.Peers, readiness.Peer{
			Member: uint64(peer.Member), Client: peer.Client, IsLive: peer.IsLive, IsEstablished: peer.IsEstablished, IsBacked: peer.IsBacked,
			Latest: *peer.Latest.toReport(), Pass: peer.Pass.toReport(),
		})
	}
	decision := readiness.Decide(view)
	return object{"is_ready": decision.IsReady, "reason": decision.Reason, "is_behind": decision.IsBehind}, nil
}
