// Package conformance tests a node program as a black box: through its vector runner, its command
// line, its API and its two wire protocols. Every case starts its own nodes on loopback, on a
// chain that the case builds, and talks to nothing else.
package conformance

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// The defaults of Options.
const (
	DefaultTimeout     = time.Minute
	DefaultWorkerCount = 8
)

// Options selects what to test.
type Options struct {
	// Program is the node executable.
	Program string
	// Selectors are case names, or prefixes of them that end before a slash. Empty selects all.
	Selectors []string
	// Timeout bounds each wait for the node, beyond the delays that the specification prescribes.
	Timeout time.Duration
	// WorkerCount is the number of cases that run at once.
	WorkerCount int
	// OutputDirectory receives the node logs of failed cases.
	OutputDirectory string
	// OnResult, if not nil, is called for each finished case, never concurrently.
	OnResult func(Result)
}

// testCase is one black-box test, or one file of vectors.
type testCase struct {
	name string
	// rules has the ids of the rules that the case checks, separated by spaces.
	rules string
	run   func(*harness)
}

// getCases lists the longest cases first, so that the workers finish together.
func getCases() []testCase {
	return slices.Concat(getHostileCases(), getLibraryCases(), getMemberCases(), getVersionCases(), getGridCases(), getSegmentCases(), getPollCases(),
		getLedgerCases(), getJoinCases(), getSyncCases(), getReadinessCases(), getRecoveryCases(), getStoreCases(), getCredentialCases(),
		getBroadcastCases(), getSessionCases(), getRequestCases(), getGossipCases(),
		getForwardingCases(), getDirectCases(), getAPICases(), getTransferCases(), getProgramCases(), getVectorCases())
}

// GetCaseNames returns the names of all cases, sorted.
func GetCaseNames() (names []string) {
	for _, c := range getCases() {
		names = append(names, c.name)
	}
	slices.Sort(names)
	return names
}

func selectCases(selectors []string) ([]testCase, error) {
	cases := getCases()
	matches := func(c testCase, selector string) bool { return strings.HasPrefix(c.name+"/", selector+"/") }
	for _, selector := range selectors {
		if !slices.ContainsFunc(cases, func(c testCase) bool { return matches(c, selector) }) {
			return nil, fmt.Errorf("case=%q is unknown, expected a name or a group that --list prints", selector)
		}
	}
	return slices.DeleteFunc(cases, func(c testCase) bool {
		return len(selectors) > 0 && !slices.ContainsFunc(selectors, func(selector string) bool { return matches(c, selector) })
	}), nil
}

// Run runs the selected cases. A case that ctx interrupts or prevents fails. The error is only for bad options.
func Run(ctx context.Context, options Options) (report Report, err error) {
	if options.WorkerCount < 1 || options.Timeout <= 0 {
		return report, fmt.Errorf("workers=%d and timeout=%s, expected both above 0", options.WorkerCount, options.Timeout)
	}
	options.Program, err = exec.LookPath(options.Program)
	if err != nil {
		return report, err
	}
	cases, err := selectCases(options.Selectors)
	if err != nil {
		return report, err
	}
	schema, err := loadSchema()
	if err != nil {
		return report, err
	}
	directory, err := os.MkdirTemp("", "puddlewick-conformance-")
	if err != nil {
		return report, err
	}
	defer os.RemoveAll(directory)

	var mutex sync.Mutex
	var workers errgroup.Group
	workers.SetLimit(options.WorkerCount)
	for _, c := range cases {
		workers.Go(func() error {
			result := runCase(ctx, options, schema, c, filepath.Join(directory, c.name))
			mutex.Lock()
			defer mutex.Unlock()
			report.Results = append(report.Results, result)
			if options.OnResult != nil {
				options.OnResult(result)
			}
			return nil
		})
	}
	err = workers.Wait()
	slices.SortFunc(report.Results, func(a, b Result) int { return strings.Compare(a.Name, b.Name) })
	return report, err
}
