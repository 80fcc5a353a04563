//go:build faults

package signer

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/signer/core"
	"puddlewick.example/puddlewick/protocol/types"
)

const faultPollInterval = 100 * time.Millisecond

var errBlocked = errors.New("the node's key is in blocked_keys")

// FaultOptions are the options of the test build (spec/faults.md).
type FaultOptions struct{ File string }

// AddFlags adds --fault-file.
func (o *FaultOptions) AddFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.File, "fault-file", "", "JSON file that selects faults, read every 100 ms")
}

// faultFile has the signer's keys of the fault file. The node's keys are ignored.
type faultFile struct {
	core.Faults
	ClockOffsetMs    float64       `json:"clock_offset_ms"`
	BlockedKeys      []types.EdKey `json:"blocked_keys"`
	CrashAfterRecord bool          `json:"crash_after_record"`
	CrashAfterLock   bool          `json:"crash_after_lock"`
	VoteDelayMs      int64         `json:"vote_delay_ms"`
}

type faultInjector struct {
	path    string
	ticker  *time.Ticker
	content []byte // as last read; empty for a missing file
	faults  faultFile
	// voteDelayMs is faults.VoteDelayMs for the goroutines of the links.
	voteDelayMs atomic.Int64
}

func newFaultInjector(options FaultOptions, chain types.Config) (*faultInjector, error) {
	if !chain.IsDevelopment {
		return nil, errors.New("is_development=false, expected true: this is the fault-injection build")
	}
	injector := &faultInjector{path: options.File}
	if _, err := injector.readFile(); err != nil {
		return nil, err
	}
	injector.ticker = time.NewTicker(faultPollInterval)
	return injector, nil
}

// readFile keeps the previous faults if it fails.
func (f *faultInjector) readFile() (isChanged bool, err error) {
	content, err := os.ReadFile(f.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, fmt.Errorf("read fault-file: %w", err)
	}
	if bytes.Equal(content, f.content) {
		return false, nil
	}
	f.content = content
	var faults faultFile
	if len(content) > 0 {
		if err := json.Unmarshal(content, &faults); err != nil {
			return false, fmt.Errorf("read fault-file %s: %w", f.path, err)
		}
	}
	f.faults = faults
	f.voteDelayMs.Store(faults.VoteDelayMs)
	return true, nil
}

func (f *faultInjector) stop()                      { f.ticker.Stop() }
func (f *faultInjector) getClockOffsetMs() int64    { return int64(f.faults.ClockOffsetMs) }
func (f *faultInjector) getTicks() <-chan time.Time { return f.ticker.C }

func (f *faultInjector) applyFaults(p *process) {
	p.core.SetFaults(f.faults.Faults)
	for node, l := range p.links {
		f.failIfBlocked(l, p.config.Nodes[node].PublicKey)
	}
}

// reloadFile reads the file again and reports whether it has changed.
func (f *faultInjector) reloadFile(p *process) bool {
	isChanged, err := f.readFile()
	if err != nil {
		p.logger.Error("keeping the previous faults", "error", err)
	}
	if isChanged {
		f.applyFaults(p)
	}
	return isChanged
}

func (f *faultInjector) failIfBlocked(l *link, key types.EdKey) {
	if slices.Contains(f.faults.BlockedKeys, key) {
		l.fail(errBlocked)
	}
}

// deliverMessage calls deliver at once, or from another goroutine if vote_delay_ms applies to message.
func (f *faultInjector) deliverMessage(message direct.Message, deliver func()) {
	switch message.(type) {
	case *direct.Offer, *direct.Certified, *direct.SubmitVote, *direct.Poll, *direct.Answers:
		if delayMs := f.voteDelayMs.Load(); delayMs > 0 {
			time.AfterFunc(time.Duration(delayMs)*time.Millisecond, deliver)
			return
		}
	}
	deliver()
}

func (f *faultInjector) crashAfterRecord(persisted core.Persist) {
	if f.faults.CrashAfterRecord && persisted.IsForSignature || f.faults.CrashAfterLock && persisted.IsEarlyLock {
		_ = syscall.Kill(os.Getpid(), syscall.SIGKILL) // A process may always signal itself.
		select {}                                      // Delivery is asynchronous, and no action may follow.
	}
}
