package simulation

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"strconv"
	"testing"
)

// The environment variables that Test reads.
const (
	// SeedVariable is the first seed. If it is set alone, only that seed runs.
	SeedVariable = "PUDDLEWICK_SIMULATION_SEED"
	// SeedCountVariable is the number of consecutive seeds. The default is one for each profile.
	// Without SeedVariable, one seed of the profile "backups" follows for every 11.
	SeedCountVariable = "PUDDLEWICK_SIMULATION_SEEDS"
	// TraceVariable, if not empty, prints every fault, message and state change.
	TraceVariable = "PUDDLEWICK_SIMULATION_TRACE"
)

// Options configure a run. Only NewNode is required.
type Options struct {
	// NewNode starts a process. It returns after it has recovered everything on the disk.
	NewNode func(Environment) (Node, error)
	// NewDisk returns an empty disk. The default returns a *MemoryDisk. scratchDirectory is removed after the seed.
	NewDisk func(scratchDirectory string) (Disk, error)
	// StallSlots is the length of a stall in the memory check. Memory must stop growing in its first half.
	// The default is 256.
	StallSlots int
	// Trace, if not nil, receives a line for each fault, message and state change.
	Trace io.Writer
}

// Result describes a run that had no violation.
type Result struct {
	// Profile names the family of fault schedules, which is chosen by the seed modulo 11, or is "backups".
	Profile string
	// SlotCount is the length of the run, and RecoverySlots the time from the last fault to new finality.
	SlotCount, RecoverySlots  int
	BlockCount, TransferCount int
	// LaterSegmentCount counts the finalized segments that are not initial, and ViewChangeCount the view changes among them.
	LaterSegmentCount, ViewChangeCount int
	// CutPushCount counts the pushes during which the builder was cut off.
	CutPushCount int
	// SetNumber and Version are those of the last finalized block.
	SetNumber, Version uint64
	// Digest covers the whole trace without the nodes' logs. A deterministic node gives the same one for a seed.
	Digest uint64
}

// Violation is a failed check.
type Violation struct {
	Seed uint64
	// Check is a promise such as "P4", a rule id, "LIVENESS" or "FATAL".
	Check string
	// Detail has the time, the values and the fault schedule.
	Detail string
}

// Error implements error.
func (v *Violation) Error() string {
	return fmt.Sprintf("%s violated at %s\nreproduce with %s=%d %s=1", v.Check, v.Detail, SeedVariable, v.Seed, TraceVariable)
}

// Test runs each seed as a parallel subtest, so instances must share no mutable state.
func Test(t *testing.T, options Options) {
	t.Helper()
	seedCount := uint64(len(profiles))
	if os.Getenv(SeedVariable) != "" {
		seedCount = 1
	}
	firstSeed, seedCount := readVariable(t, SeedVariable, 0), readVariable(t, SeedCountVariable, seedCount)
	seeds := listSeeds(firstSeed, seedCount)
	if os.Getenv(SeedVariable) == "" {
		seeds = append(seeds, listSeeds(firstBackupsSeed, max(seedCount/uint64(len(profiles)), 1))...)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			options := options
			if os.Getenv(TraceVariable) != "" {
				options.Trace = t.Output()
			}
			result, err := Run(seed, options)
			if err != nil {
				t.Fatal(err)
			}
			t.Logf("%+v", result)
		})
	}
}

func listSeeds(firstSeed, seedCount uint64) (seeds []uint64) {
	for offset := range seedCount {
		seeds = append(seeds, firstSeed+offset)
	}
	return seeds
}

func readVariable(t *testing.T, name string, defaultValue uint64) uint64 {
	t.Helper()
	value, err := strconv.ParseUint(cmp.Or(os.Getenv(name), strconv.FormatUint(defaultValue, 10)), 10, 63)
	if err != nil {
		t.Fatalf("%s=%q, expected a non-negative integer", name, os.Getenv(name))
	}
	return value
}

// Run simulates one seed on the calling goroutine. The first failed check or panic is returned as a *Violation.
func Run(seed uint64, options Options) (Result, error) {
	options.StallSlots = cmp.Or(options.StallSlots, 256)
	if options.NewDisk == nil {
		options.NewDisk = func(string) (Disk, error) { return &MemoryDisk{}, nil }
	}
	scratchDirectory, err := os.MkdirTemp("", "simulation")
	if err != nil {
		return Result{}, err
	}
	defer os.RemoveAll(scratchDirectory)
	w := newWorld(seed, options, scratchDirectory)
	w.catchPanic(w.runEvents)
	for _, node := range w.nodes {
		if node.current != nil {
			w.catchPanic(node.current.adapter.Close)
		}
	}
	if w.violation != nil {
		return Result{}, w.violation
	}
	w.result.SlotCount, w.result.BlockCount, w.result.Digest = int(w.getSlot()), len(w.history.blocks)-1, w.digest.Sum64()
	w.result.SetNumber = w.history.finalized.State.Core.Sets.SetNumber
	w.result.Profile, w.result.Version = w.profile.name, w.history.finalized.getVersion()
	w.countSegments()
	return w.result, nil
}

func (w *world) countSegments() {
	for b := w.history.finalized; b != nil; b = b.parent {
		position := b.header.Position
		if !position.IsInitial() {
			w.result.LaterSegmentCount++
		}
		if position.GetView() > 0 && position.GetNumber() == 1 {
			w.result.ViewChangeCount++
		}
	}
}

func (w *world) catchPanic(function func()) {
	defer func() {
		if cause := recover(); cause != nil {
			w.reportViolation("FATAL", "panic: %v\n%s", cause, debug.Stack())
		}
	}()
	function()
}
