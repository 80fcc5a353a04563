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

	"puddlewick.example/puddlewick/clients/teal/internal/gossip"
	"puddlewick.example/puddlewick/clients/teal/internal/jsontext"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// IsEnabled reports whether this is the test build.
const IsEnabled = true

const pollInterval = 100 * time.Millisecond

type settings struct {
	ClockOffsetMs int64            `json:"clock_offset_ms"`
	BlockedKeys   []jsontext.Bytes `json:"blocked_keys"`
	Diverge       bool             `json:"diverge"`
	Aggregator    string           `json:"aggregator"`
	CensorMember  *uint64          `json:"censor_member"`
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
	_, err := i.reload()
	return err
}

func (i *Injector) reload() (hasChanged bool, err error) {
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
		if hasChanged, err := i.reload(); hasChanged || err != nil {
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

// GetAggregatorMode implements aggregator.
func (i *Injector) GetAggregatorMode() gossip.Mode {
	switch i.getSettings().Aggregator {
	case "silent":
		return gossip.ModeSilent
	case "dishonest":
		return gossip.ModeDishonest
	}
	return gossip.ModeHonest
}

// IsCensored implements censor_member.
func (i *Injector) IsCensored(member uint64) bool {
	censored := i.getSettings().CensorMember
	return censored != nil && *censored == member
}
