//go:build !faults

package signer

import (
	"time"

	"github.com/spf13/pflag"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/signer/core"
	"puddlewick.example/puddlewick/protocol/types"
)

// FaultOptions is empty: the production build has no misbehaviour (spec/faults.md).
type FaultOptions struct{}

// AddFlags adds nothing.
func (*FaultOptions) AddFlags(*pflag.FlagSet) {}

type faultInjector struct{}

func newFaultInjector(FaultOptions, types.Config) (*faultInjector, error) {
	return &faultInjector{}, nil
}

func (*faultInjector) stop()                            {}
func (*faultInjector) getClockOffsetMs() int64          { return 0 }
func (*faultInjector) getTicks() <-chan time.Time       { return nil }
func (*faultInjector) applyFaults(*process)             {}
func (*faultInjector) reloadFile(*process) bool         { return false }
func (*faultInjector) failIfBlocked(*link, types.EdKey) {}
func (*faultInjector) crashAfterRecord(core.Persist)    {}

func (*faultInjector) deliverMessage(_ direct.Message, deliver func()) { deliver() }
