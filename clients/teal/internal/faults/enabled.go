//go:build faults

package faults

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/bits"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spf13/pflag"

	"puddlewick.example/puddlewick/clients/teal/internal/bls"
	"puddlewick.example/puddlewick/clients/teal/internal/jsontext"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// IsEnabled reports whether this is the test build.
const IsEnabled = true

const (
	pollInterval = 100 * time.Millisecond
	// exaggeration is what a lying node adds to slots and heights.
	exaggeration = 1000
)

type settings struct {
	ClockOffsetMs int64            `json:"clock_offset_ms"`
	BlockedKeys   []jsontext.Bytes `json:"blocked_keys"`
	Diverge       bool             `json:"diverge"`
	Aggregator    string           `json:"aggregator"`
	CensorMember  *uint64          `json:"censor_member"`
	LieToPeers    bool             `json:"lie_to_peers"`
	LieToSigners  bool             `json:"lie_to_signers"`
}

// Injector applies the faults in a JSON file.
type Injector struct {
	path     string
	contents []byte
	settings atomic.Pointer[settings]
}

// AddFlags adds --fault-file.
func (i *Injector) AddFlags(flags *pflag.FlagSet) {
	flags.StringVar(&i.path, "fault-file", "", "JSON file with the faults to inject")
}

func (i *Injector) getSettings() *settings {
	if current := i.settings.Load(); current != nil {
		return current
	}
	return &settings{}
}

// Load reads the file. A missing file means no fault.
func (i *Injector) Load() error {
	_, err := i.reloadFile()
	return err
}

func (i *Injector) reloadFile() (hasChanged bool, err error) {
	contents, err := os.ReadFile(i.path)
	if errors.Is(err, fs.ErrNotExist) {
		contents = []byte("{}")
	} else if err != nil {
		return false, err
	}
	if bytes.Equal(contents, i.contents) {
		return false, nil
	}
	i.contents = contents
	loaded := new(settings)
	if err := json.Unmarshal(contents, loaded); err != nil {
		return false, fmt.Errorf("parse fault-file=%s: %w", i.path, err)
	}
	i.settings.Store(loaded)
	return true, nil
}

// Watch reads the file until ctx ends, and calls notify after each change or error.
func (i *Injector) Watch(ctx context.Context, notify func(error)) {
	for ticks := time.Tick(pollInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if hasChanged, err := i.reloadFile(); hasChanged || err != nil {
			notify(err)
		}
	}
}

// GetTimeMs returns the system clock plus clock_offset_ms.
func (i *Injector) GetTimeMs() int64 { return time.Now().UnixMilli() + i.getSettings().ClockOffsetMs }

// IsBlocked implements blocked_keys.
func (i *Injector) IsBlocked(key types.EdKey) bool {
	return slices.ContainsFunc(i.getSettings().BlockedKeys, func(blocked jsontext.Bytes) bool { return bytes.Equal(blocked, key[:]) })
}

// ComputeRoot implements diverge.
func (i *Injector) ComputeRoot(current *state.State) types.Root {
	core := current.Core
	if i.getSettings().Diverge {
		core.TotalSupply = bits.ReverseBytes64(core.TotalSupply)
	}
	return current.ComputeRootWithCore(&core)
}

// GetVoteLimit makes a dishonest aggregator count only the first vote.
func (i *Injector) GetVoteLimit() int {
	if i.getSettings().Aggregator == "dishonest" {
		return 1
	}
	return types.MaxGroups
}

// FilterGridFrame implements aggregator for a frame to a node of targetMember. It returns nil to drop it.
func (i *Injector) FilterGridFrame(frame []byte, ownMember, targetMember uint64) []byte {
	mode, kind := i.getSettings().Aggregator, frame[wire.FrameHeaderSize-1]
	if mode == "" || kind != wire.KindMemberSum && kind != wire.KindUnverifiedSum && kind != wire.KindCertificate {
		return frame
	}
	var sum wire.MemberSum
	var payload any = &sum
	if kind == wire.KindCertificate {
		payload = &sum.Votes
	}
	_ = ssz.Decode(frame[wire.FrameHeaderSize:], payload) // This node has encoded it.
	switch {
	case mode == "silent", mode == "dishonest" && (kind == wire.KindCertificate || sum.Member != ownMember):
		return nil
	case mode == "forging" && targetMember != ownMember:
		for _, signature := range []*wire.BLSPoint{&sum.Votes.Commit.Signature, &sum.Votes.Plain.Signature} {
			point := *bls.ParsePoint(signature)
			*signature = wire.BLSPoint(bls.SumSignatures([]bls.Signature{point, point}).Serialize())
		}
	}
	return wire.EncodeFrame(kind, payload)
}

// FilterStatus implements the statuses of lie_to_peers.
func (i *Injector) FilterStatus(status *wire.Status) *wire.Status {
	if i.getSettings().LieToPeers {
		status.ClockMs += uint64(time.Hour.Milliseconds())
		status.Head.JustifiedPosition = exaggeratePosition(status.Head.JustifiedPosition)
		status.Head.Height += exaggeration
		status.FinalizedHorizon = exaggeratePosition(status.FinalizedHorizon)
	}
	return status
}

func exaggeratePosition(position types.Position) types.Position {
	if position.IsSegment() {
		return types.NewSegmentPosition(position.GetSlot()+exaggeration, position.GetView(), position.GetNumber())
	}
	return types.NewPlainPosition(position.GetSlot() + exaggeration)
}

// IsUnresponsive implements the unanswered requests of lie_to_peers.
func (i *Injector) IsUnresponsive() bool { return i.getSettings().LieToPeers }

// FilterSignerHeader implements the headers of lie_to_signers.
func (i *Injector) FilterSignerHeader(header types.BlockHeader) types.BlockHeader {
	if i.getSettings().LieToSigners {
		header.StateRoot = types.Root(bytes.Repeat([]byte{0xee}, len(header.StateRoot)))
		header.Height += exaggeration
	}
	return header
}

// EncodeOffer returns the frame of offer or, with lie_to_signers, a false offer and its Certified.
func (i *Injector) EncodeOffer(offer wire.Offer) []byte {
	if !i.getSettings().LieToSigners {
		return wire.EncodeFrame(wire.KindOffer, &offer)
	}
	offer.Header = i.FilterSignerHeader(offer.Header)
	offer.Data.BlockRoot = offer.Header.ComputeRoot()
	return append(wire.EncodeFrame(wire.KindOffer, &offer),
		wire.EncodeFrame(wire.KindCertified, &wire.Certified{Position: offer.Data.Position, BlockRoot: offer.Data.BlockRoot})...)
}

// IsCensored implements censor_member.
func (i *Injector) IsCensored(member uint64) bool {
	censored := i.getSettings().CensorMember
	return censored != nil && *censored == member
}
