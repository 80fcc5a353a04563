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

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

type settings struct {
	ClockOffsetMs int64        `json:"clock_offset_ms"`
	BlockedKeys   []types.Root `json:"blocked_keys"`
	Diverge       bool         `json:"diverge"`
	Aggregator    string       `json:"aggregator"`
	CensorMember  *uint64      `json:"censor_member"`
	LiesToPeers   bool         `json:"lie_to_peers"`
	LiesToSigners bool         `json:"lie_to_signers"`
	text          string
}

// Injector is safe for concurrent use.
type Injector struct {
	path    string
	current atomic.Pointer[settings]
	mutex   sync.Mutex
	// dishonestSums holds the sum of each round's first vote.
	dishonestSums *bounded.Map[types.VoteData, wire.Frame]
}

// Register defines --fault-file.
func Register(flags *pflag.FlagSet) *Injector {
	injector := &Injector{dishonestSums: bounded.NewMap[types.VoteData, wire.Frame](256)}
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
