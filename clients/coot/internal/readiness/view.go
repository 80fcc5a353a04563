// Package readiness is the pure function of readiness.md, which decides whether a node may vote and answer head queries.
package readiness

import (
	"cmp"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// Rank is the part of a header that orders heads.
type Rank struct {
	Justified types.Position
	Height    uint64
	Position  types.Position
}

// GetRank returns a header's rank.
func GetRank(header *types.BlockHeader) Rank {
	return Rank{header.JustifiedPosition, header.Height, header.Position}
}

func (r Rank) outranks(other Rank) bool {
	return cmp.Or(r.Justified.Compare(other.Justified), cmp.Compare(r.Height, other.Height), r.Position.Compare(other.Position)) > 0
}

// HeadState is what the node knows of a peer's head.
type HeadState uint8

// A failed descendant is HeadFailed too.
const (
	HeadUnknown HeadState = iota
	HeadKnown
	HeadFailed
)

// Report is a peer's status.
type Report struct {
	// ClockMs is below 2^62.
	ClockMs   int64
	Head      Rank
	Horizon   types.Position
	IsReady   bool
	HeadState HeadState
}

// Peer is an authenticated peer that has sent a status.
type Peer struct {
	Member                          uint64
	Client                          string
	IsLive, IsEstablished, IsBacked bool
	Latest                          Report
	// Pass is the status on which the pass that has just ended acted, or nil.
	Pass *Report
}

// View is everything that the decision depends on. readiness.md describes the fields.
type View struct {
	// Only the genesis time and the slot duration of Config are read.
	Config  *types.Config
	Now     time.Time
	IsReady bool
	Head    Rank
	// WaitingHorizon and MissingCertificate are zero if there is none.
	Horizon, WaitingHorizon, MissingCertificate types.Position
	Member                                      uint64
	Stakes                                      []uint64
	Peers                                       []*Peer

	IsBacked, ArePeersConfigured, IsPinEstablished, HasMarker bool
	IsAssumedSynced, IsSettled, IsFetching, IsInterrupted     bool
	BehindMs, FetchingMs                                      uint64
}
