//go:build faults

// Package faults implements faults.md. This file is compiled only into the test build.
package faults

import (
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
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const pollInterval = 100 * time.Millisecond

type faultFile struct {
	ClockOffsetMs int64        `json:"clock_offset_ms"`
	BlockedKeys   []types.Root `json:"blocked_keys"`
	Diverge       bool         `json:"diverge"`
	Aggregator    string       `json:"aggregator"`
	CensorMember  *uint64      `json:"censor_member"`
}

// Injector applies the faults of --fault-file. Load must succeed before the other methods are used.
type Injector struct {
	path    string
	current atomic.Pointer[faultFile]
}

// AddFlags adds --fault-file.
func (i *Injector) AddFlags(flags *pflag.FlagSet) {
	flags.StringVar(&i.path, "fault-file", "", "JSON `file` of faults to inject")
}

// Load reads the fault file. A missing file means no fault.
func (i *Injector) Load() error {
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

// Watch reads the file until ctx ends, and calls handleChange after each change. An unreadable file keeps the previous faults.
func (i *Injector) Watch(ctx context.Context, handleChange func()) {
	for ctx.Err() == nil {
		time.Sleep(pollInterval)
		if previous := i.current.Load(); i.Load() == nil && !reflect.DeepEqual(previous, i.current.Load()) {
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

// SuppressesAggregates reports whether the node withholds its candidates.
func (i *Injector) SuppressesAggregates() bool { return i.current.Load().Aggregator != "" }

// MakeExtraCertificate returns what a dishonest aggregator publishes for the first vote that it counts, or nil.
func (i *Injector) MakeExtraCertificate(vote *types.SignedVote, committee *state.Committee) *types.Certificate {
	if i.current.Load().Aggregator != "dishonest" || committee == nil {
		return nil
	}
	certificate := &types.Certificate{Data: vote.Vote.Data, Commit: committee.NewEmptyAggregate(), Plain: committee.NewEmptyAggregate()}
	part := &certificate.Plain
	if vote.Vote.Commit {
		part = &certificate.Commit
	}
	index, _ := state.FindEntry(committee.Entries, vote.GroupID)
	part.Bits.Set(index)
	part.Signature = vote.Signature
	return certificate
}
