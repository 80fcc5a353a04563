//go:build faults

// Package faults makes a node misbehave as a fault file says (faults.md).
package faults

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/bits"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/pflag"

	"puddlewick.example/puddlewick/clients/heron/internal/bls"
	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/core"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/votes"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

type settings struct {
	ClockOffsetMs int64        `json:"clock_offset_ms"`
	BlockedKeys   []types.Root `json:"blocked_keys"`
	Diverge       bool         `json:"diverge"`
	Aggregator    string       `json:"aggregator"`
	CensorMember  *uint64      `json:"censor_member"`
	text          string
}

// Injector is safe for concurrent use.
type Injector struct {
	path    string
	current atomic.Pointer[settings]
	mutex   sync.Mutex
	// aggregated holds the vote data for which a dishonest aggregate was published.
	aggregated *bounded.Map[types.VoteData, bool]
}

// Register defines --fault-file.
func Register(flags *pflag.FlagSet) *Injector {
	injector := &Injector{aggregated: bounded.NewMap[types.VoteData, bool](256)}
	injector.current.Store(new(settings))
	flags.StringVar(&injector.path, "fault-file", "", "JSON file with the faults to inject")
	return injector
}

// Load reads the fault file. A missing file means no fault.
func (i *Injector) Load() error {
	data, err := os.ReadFile(i.path)
	if errors.Is(err, fs.ErrNotExist) {
		data, err = []byte("{}"), nil
	}
	if err == nil && string(data) != i.current.Load().text {
		loaded := &settings{text: string(data)}
		err = json.Unmarshal(data, loaded)
		if err == nil {
			i.current.Store(loaded)
		}
	}
	if err != nil {
		return fmt.Errorf("--fault-file %s: %w", i.path, err)
	}
	return nil
}

// CheckNetwork refuses a production network.
func (*Injector) CheckNetwork(config *types.Config) error {
	if !config.IsDevelopment {
		return errors.New("this build injects faults and needs a network with is_development=true")
	}
	return nil
}

// Watch reads the file every 100 ms and calls onChange after each change.
func (i *Injector) Watch(ctx context.Context, onChange func()) {
	for ctx.Err() == nil && i.path != "" {
		time.Sleep(100 * time.Millisecond)
		previous := i.current.Load()
		if err := i.Load(); err != nil {
			slog.Warn("keeping the previous faults", "error", err)
		} else if i.current.Load() != previous {
			onChange()
		}
	}
}

// GetClockOffsetMs returns clock_offset_ms.
func (i *Injector) GetClockOffsetMs() int64 { return i.current.Load().ClockOffsetMs }

// IsBlocked implements blocked_keys.
func (i *Injector) IsBlocked(key types.EdKey) bool {
	return slices.Contains(i.current.Load().BlockedKeys, key)
}

// IsCensored implements censor_member.
func (i *Injector) IsCensored(member uint64) bool {
	censored := i.current.Load().CensorMember
	return censored != nil && *censored == member
}

// DistortStateRoot implements diverge.
func (i *Injector) DistortStateRoot(postState *state.State, stateRoot types.Root) types.Root {
	if !i.current.Load().Diverge {
		return stateRoot
	}
	distorted := postState.Clone()
	distorted.Core.TotalSupply = bits.ReverseBytes64(distorted.Core.TotalSupply)
	return distorted.Commit()
}

// IsAggregationSuppressed reports whether the node withholds its candidates.
func (i *Injector) IsAggregationSuppressed() bool {
	return slices.Contains([]string{"silent", "dishonest"}, i.current.Load().Aggregator)
}

// OnVote implements the dishonest aggregator for an accepted vote.
func (i *Injector) OnVote(c *core.Core, vote *types.SignedVote) {
	committee := c.Chain.States.FindCommittee(vote.Vote.Data.SetsRoot)
	if i.current.Load().Aggregator != "dishonest" || committee == nil {
		return
	}
	i.mutex.Lock()
	isFirst := !i.aggregated.Has(vote.Vote.Data)
	i.aggregated.Put(vote.Vote.Data, true)
	i.mutex.Unlock()
	if !isFirst {
		return
	}
	index, _ := committee.FindGroup(vote.GroupID)
	single := types.Aggregate{Bits: ssz.NewBitlist(len(committee.Entries)), Signature: vote.Signature}
	single.Bits.Set(index)
	empty := types.Aggregate{Bits: ssz.NewBitlist(len(committee.Entries)), Signature: bls.InfinitySignature()}
	certificate := types.Certificate{Data: vote.Vote.Data, Commit: single, Plain: empty}
	if !vote.Vote.Commit {
		certificate.Commit, certificate.Plain = empty, single
	}
	c.PublishAggregate(&wire.SubnetAggregate{Subnet: votes.GetSubnet(c.Config, committee.Entries[index].Member), Certificate: certificate})
}
