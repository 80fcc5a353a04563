//go:build faults

// Package faults implements faults.md. This file is compiled only into the test build.
package faults

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/bits"
	"os"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spf13/pflag"

	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/direct"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

const pollInterval = 100 * time.Millisecond

type faultFile struct {
	ClockOffsetMs int64        `json:"clock_offset_ms"`
	BlockedKeys   []types.Root `json:"blocked_keys"`
	Diverge       bool         `json:"diverge"`
	Aggregator    string       `json:"aggregator"`
	LieToPeers    bool         `json:"lie_to_peers"`
	LieToSigners  bool         `json:"lie_to_signers"`
	CensorMember  *uint64      `json:"censor_member"`
}

// Injector applies the faults of --fault-file. LoadFile must succeed before the other methods are used.
type Injector struct {
	path    string
	current atomic.Pointer[faultFile]
}

// AddFlags adds --fault-file.
func (i *Injector) AddFlags(flags *pflag.FlagSet) {
	flags.StringVar(&i.path, "fault-file", "", "JSON `file` of faults to inject")
}

// LoadFile reads the fault file. A missing file means no fault.
func (i *Injector) LoadFile() error {
	var loaded faultFile
	content, err := os.ReadFile(i.path)
	if err == nil {
		err = json.Unmarshal(content, &loaded)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("read fault-file=%s: %w", i.path, err)
	}
	i.current.Store(&loaded)
	return nil
}

// CheckNetwork refuses a production network.
func (*Injector) CheckNetwork(config *types.Config) error {
	if !config.IsDevelopment {
		return errors.New("this build injects faults, and the network has is_development=false")
	}
	return nil
}

// WatchFile reads the file until ctx ends, and calls handleChange after each change. An unreadable file keeps the previous faults.
func (i *Injector) WatchFile(ctx context.Context, handleChange func()) {
	for ctx.Err() == nil {
		time.Sleep(pollInterval)
		if previous := i.current.Load(); i.LoadFile() == nil && !reflect.DeepEqual(previous, i.current.Load()) {
			handleChange()
		}
	}
}

type skewedClock struct {
	clock.Clock
	injector *Injector
}

func (c skewedClock) Now() time.Time {
	return c.Clock.Now().Add(time.Duration(c.injector.current.Load().ClockOffsetMs) * time.Millisecond)
}

// WrapClock applies clock_offset_ms.
func (i *Injector) WrapClock(system clock.Clock) clock.Clock { return skewedClock{system, i} }

// IsBlocked applies blocked_keys.
func (i *Injector) IsBlocked(key types.EdKey) bool {
	return slices.Contains(i.current.Load().BlockedKeys, types.Root(key))
}

// ComputeStateRoot applies diverge.
func (i *Injector) ComputeStateRoot(post *state.State) types.Root {
	changed := *post
	if i.current.Load().Diverge {
		changed.TotalSupply = bits.ReverseBytes64(post.TotalSupply)
	}
	return changed.ComputeRoot()
}

// IsCensored applies censor_member.
func (i *Injector) IsCensored(member uint64) bool {
	censored := i.current.Load().CensorMember
	return censored != nil && *censored == member
}

// GetAggregatorFault returns the value of aggregator, which the grid applies.
func (i *Injector) GetAggregatorFault() string { return i.current.Load().Aggregator }

// IsLyingToPeers reports whether requests stay unanswered.
func (i *Injector) IsLyingToPeers() bool { return i.current.Load().LieToPeers }

// falseLead is what a lying node adds to slots and heights.
const falseLead = 1000

func addFalseLead(position types.Position) types.Position {
	if position.IsSegment() {
		return types.NewSegmentPosition(position.GetSlot()+falseLead, position.GetView(), position.GetNumber())
	}
	return types.NewSlotPosition(position.GetSlot() + falseLead)
}

// DistortStatus applies lie_to_peers.
func (i *Injector) DistortStatus(status *types.Status) {
	if i.IsLyingToPeers() {
		status.ClockMs += uint64(time.Hour.Milliseconds())
		status.Head.JustifiedPosition = addFalseLead(status.Head.JustifiedPosition)
		status.Head.Height += falseLead
		status.FinalizedHorizon = addFalseLead(status.FinalizedHorizon)
	}
}

func distortHeader(header *types.BlockHeader) {
	header.StateRoot = types.Root(bytes.Repeat([]byte{0xee}, len(header.StateRoot)))
	header.Height += falseLead
}

// DistortSignerFrames applies lie_to_signers to frames that this node has encoded.
func (i *Injector) DistortSignerFrames(frames []wire.Frame) (distorted []wire.Frame) {
	if !i.current.Load().LieToSigners {
		return frames
	}
	for _, frame := range frames {
		switch frame.Kind {
		case direct.KindNodeStatus:
			status, _ := types.Decode[types.NodeStatus](frame.Payload)
			distortHeader(&status.Head)
			distorted = append(distorted, wire.NewFrame(frame.Kind, status))
		case direct.KindOffer:
			offer, _ := types.Decode[types.Offer](frame.Payload)
			distortHeader(&offer.Header)
			offer.Data.BlockRoot = types.ComputeRoot(&offer.Header)
			certified := &types.Certified{Position: offer.Data.GetPosition(), BlockRoot: offer.Data.BlockRoot}
			distorted = append(distorted, wire.NewFrame(frame.Kind, offer), wire.NewFrame(direct.KindCertified, certified))
		default:
			distorted = append(distorted, frame)
		}
	}
	return distorted
}
