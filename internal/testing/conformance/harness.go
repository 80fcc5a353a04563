package conformance

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"puddlewick.example/puddlewick/internal/testing/testpeer"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/reference/builder"
	"puddlewick.example/puddlewick/sdk"
)

const (
	pollInterval    = 40 * time.Millisecond
	maxFailureCount = 20
)

// harness is the state of one running case. Only expectTrue and addFailure may be called from other goroutines.
type harness struct {
	ctx       context.Context
	options   Options
	schema    *schema
	name      string
	directory string
	cleanups  []func()

	*builder.Builder
	// chain is the correct chain, which servers announce.
	chain   *testpeer.Chain
	servers []*testpeer.Peer
	// isPlaying makes every wait extend chain in each slot.
	isPlaying bool
	// node and peer are the node under test and its boot node.
	node *node
	peer *testpeer.Peer
	// nodeMember is the member of each new node.
	nodeMember uint64
	// controlsVouchers is true in a case about the stake that vouches, and disables ensureVoucher and vouchForPlayingChain.
	controlsVouchers bool

	mutex  sync.Mutex // guards result
	result Result
}

// abort is the panic value that ends a case after a failure.
type abort struct{}

func runCase(ctx context.Context, options Options, schema *schema, c testCase, directory string) Result {
	ctx, cancel := context.WithCancel(ctx)
	h := &harness{ctx: ctx, options: options, schema: schema, name: c.name, directory: directory, result: Result{Name: c.name, Rules: map[string]Tally{}}}
	start := time.Now()
	h.runUntilAbort(func() {
		h.requireNoError(ctx.Err(), "start the case")
		h.requireNoError(os.MkdirAll(filepath.Join(directory, "logs"), 0o700), "create the directory")
		c.run(h)
	})
	for _, cleanup := range slices.Backward(h.cleanups) {
		cleanup()
	}
	cancel()
	if len(h.result.Failures) > 0 && h.node != nil {
		h.saveLogs()
	}
	h.result.countRules(strings.Fields(c.rules), len(h.result.Failures) == 0)
	h.result.ElapsedSeconds = time.Since(start).Seconds()
	return h.result
}

// runUntilAbort turns any other panic into a failure too, so that the case's processes are still stopped.
func (h *harness) runUntilAbort(run func()) {
	defer func() {
		if value := recover(); value != nil && value != (abort{}) {
			h.addFailure("the case panicked: %v", value)
		}
	}()
	run()
}

func (h *harness) saveLogs() {
	parent := filepath.Join(h.options.OutputDirectory, filepath.Base(h.options.Program))
	err := os.MkdirAll(parent, 0o755)
	if err == nil {
		h.result.LogDirectory, err = os.MkdirTemp(parent, strings.ReplaceAll(h.name, "/", "-")+"-")
	}
	if err == nil {
		err = os.CopyFS(h.result.LogDirectory, os.DirFS(filepath.Join(h.directory, "logs")))
	}
	h.expectTrue(err == nil, "save the logs: %v", err)
}

func (h *harness) addFailure(format string, arguments ...any) {
	failure := fmt.Sprintf("%.700s", strings.Join(strings.Fields(fmt.Sprintf(format, arguments...)), " "))
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.result.Failures) < maxFailureCount && !slices.Contains(h.result.Failures, failure) {
		h.result.Failures = append(h.result.Failures, failure)
	}
}

// expectTrue fails the case unless isMet, and continues.
func (h *harness) expectTrue(isMet bool, format string, arguments ...any) {
	if !isMet {
		h.addFailure(format, arguments...)
	}
}

// requireTrue is expectTrue that ends the case.
func (h *harness) requireTrue(isMet bool, format string, arguments ...any) {
	if !isMet {
		h.addFailure(format, arguments...)
		panic(abort{})
	}
}

func (h *harness) requireNoError(err error, operation string) {
	h.requireTrue(err == nil, "%s: %v", operation, err)
}

// requireValue returns value, or ends the case with err.
func requireValue[T any](value T, err error) func(*harness) T {
	return func(h *harness) T {
		h.requireTrue(err == nil, "unexpected error in place of a %T: %v", value, err)
		return value
	}
}

func compareValues[T any](name string, actual, expected T) error {
	if reflect.DeepEqual(actual, expected) {
		return nil
	}
	return fmt.Errorf("%s=%.300s, expected %.300s", name, fmt.Sprintf("%+v", actual), fmt.Sprintf("%+v", expected))
}

func expectEqual[T any](h *harness, name string, actual, expected T) {
	err := compareValues(name, actual, expected)
	h.expectTrue(err == nil, "%v", err)
}

// expectSameRoot compares two SSZ values.
func expectSameRoot[T any](h *harness, name string, actual, expected *T) {
	expectEqual(h, name+" root", ssz.HashTreeRoot(actual), ssz.HashTreeRoot(expected))
}

// waitUntilNoError polls check, and ends the case with its last error after the timeout.
func (h *harness) waitUntilNoError(description string, check func() error) {
	deadline := time.Now().Add(h.options.Timeout)
	for err := check(); err != nil; err = check() {
		h.requireTrue(time.Now().Before(deadline), "%s: not within %s: %v", description, h.options.Timeout, err)
		h.requireTrue(h.node == nil || !h.node.hasCrashed(), "%s: the node exited", description)
		h.waitOneInterval()
	}
}

func (h *harness) waitUntil(description string, isMet func() bool) {
	h.waitUntilNoError(description, func() error { return compareValues("condition", isMet(), true) })
}

// waitSlots lets count slots of the default duration pass, for a rule that is about time or about something that must not happen.
func (h *harness) waitSlots(count int) {
	for end := time.Now().Add(time.Duration(count) * slotDuration); time.Now().Before(end); {
		h.waitOneInterval()
	}
}

func (h *harness) waitOneInterval() {
	if slot := h.getClockSlot(); h.isPlaying && slot > h.getHeadSlot() {
		h.extendAt(slot)
		h.vouchForPlayingChain()
	}
	h.requireNoError(sdk.Sleep(h.ctx, pollInterval), "wait")
}

// newTimeoutContext bounds one exchange with the node. The case's end releases it.
func (h *harness) newTimeoutContext() context.Context {
	ctx, cancel := context.WithTimeout(h.ctx, h.options.Timeout)
	context.AfterFunc(ctx, cancel)
	return ctx
}
