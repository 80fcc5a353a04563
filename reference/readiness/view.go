// Package readiness implements spec/readiness.md: the pure function that decides whether a node is ready.
package readiness

import "puddlewick.example/puddlewick/protocol/types"

// HeadState says what a node knows of the block that a peer announces.
type HeadState string

// The values of HeadState.
const (
	HeadKnown   HeadState = "known"
	HeadUnknown HeadState = "unknown"
	HeadFailed  HeadState = "failed"
)

// Rank is types.Rank with the field names of the vectors.
type Rank struct {
	JustifiedPosition types.Position `json:"justified_slot"`
	Height            uint64         `json:"height,string"`
	Position          types.Position `json:"slot"`
}

// Report is what a peer's status says.
type Report struct {
	ClockMs          int64          `json:"clock_ms,string"`
	Head             Rank           `json:"head"`
	FinalizedHorizon types.Position `json:"finalized_horizon"`
	IsReady          bool           `json:"is_ready"`
	HeadState        HeadState      `json:"head_state"`
}

// Peer is an authenticated peer that has sent a status.
type Peer struct {
	Member        uint64 `json:"member,string"`
	Client        string `json:"client"`
	IsLive        bool   `json:"is_live"`
	IsEstablished bool   `json:"is_established"`
	IsBacked      bool   `json:"is_backed"`
	Latest        Report `json:"latest"`
	// Pass is nil unless the peer took part in the pass that has just ended.
	Pass *Report `json:"pass,omitempty"`
}

// View is everything that the decision reads. spec/readiness.md defines the fields.
type View struct {
	GenesisTime                uint64         `json:"genesis_time,string"`
	SlotDurationMs             uint64         `json:"slot_duration_ms,string"`
	NowMs                      int64          `json:"now_ms,string"`
	IsReady                    bool           `json:"is_ready"`
	Head                       Rank           `json:"head"`
	FinalizedHorizon           types.Position `json:"finalized_horizon"`
	WaitingHorizon             types.Position `json:"waiting_horizon"`
	MissingCertificatePosition types.Position `json:"missing_certificate_slot"`
	Member                     uint64         `json:"member,string"`
	// Stakes is encoded by the vector format, whose integers are strings.
	Stakes             []uint64 `json:"-"`
	Peers              []Peer   `json:"peers"`
	IsBacked           bool     `json:"is_backed"`
	ArePeersConfigured bool     `json:"are_peers_configured"`
	IsPinEstablished   bool     `json:"is_pin_established"`
	HasMarker          bool     `json:"has_marker"`
	IsAssumedSynced    bool     `json:"is_assumed_synced"`
	IsSettled          bool     `json:"is_settled"`
	IsFetching         bool     `json:"is_fetching"`
	IsInterrupted      bool     `json:"is_interrupted"`
	BehindMs           uint64   `json:"behind_ms,string"`
	FetchingMs         uint64   `json:"fetching_ms,string"`
}
