package differential

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"

	"puddlewick.example/puddlewick/reference/vectors"
)

// batchSize is how many cases a worker sends to a client at once.
const batchSize = 100

// Options configures a campaign. It ends at the first limit that is reached.
type Options struct {
	// Clients are the programs under test.
	Clients []string
	Seed    uint64
	// Kinds restricts the cases to these kinds. Empty means all.
	Kinds []string
	// CaseCount is the number of cases, or 0 for no limit.
	CaseCount uint64
	// Duration is the time after which no batch is started, or 0 for no limit.
	Duration time.Duration
	// MaxDivergences is the number of divergences after which no batch is started.
	MaxDivergences int
	// WorkerCount is the number of generators; each has its own process of every client.
	WorkerCount int
	// Timeout bounds a client's time for one case.
	Timeout time.Duration
	// OutputDirectory receives one vector file for each divergence. It is created at the first.
	OutputDirectory string
}

// Divergence is a case on which a client disagrees with the executable spec.
type Divergence struct {
	Client string `json:"client"`
	Case   string `json:"case"`
	vectors.Mismatch
	// Rule is the rule by which the executable spec rejects the differing input, if it does.
	Rule string `json:"rule,omitempty"`
	// File is the saved vector, which ends at the differing block or step.
	File string `json:"file"`
}

// Report is the result of a campaign. Every client has answered every counted case.
type Report struct {
	Seed           uint64            `json:"seed"`
	ElapsedSeconds float64           `json:"elapsed_seconds"`
	CaseCount      uint64            `json:"case_count"`
	CasesByKind    map[string]uint64 `json:"cases_by_kind"`
	// CasesByFailedRule counts the cases in which each rule rejected something.
	CasesByFailedRule map[string]uint64 `json:"cases_by_failed_rule"`
	// Events counts the blocks, the steps and the rare situations inside the cases.
	Events      map[string]uint64 `json:"events"`
	Divergences []Divergence      `json:"divergences"`
}

type campaign struct {
	Options
	kinds []kind
	start time.Time

	mutex     sync.Mutex // guards the fields below
	nextIndex uint64
	report    Report
}

// Run compares the clients with the executable spec. A divergence is reported, and is not an error.
// If ctx ends, Run returns the report so far with the error.
func Run(ctx context.Context, options Options) (Report, error) {
	kinds, err := selectKinds(options.Kinds)
	if err != nil {
		return Report{}, err
	}
	if len(options.Clients) == 0 || options.WorkerCount < 1 || options.MaxDivergences < 1 || options.Timeout <= 0 || options.Duration < 0 {
		return Report{}, fmt.Errorf("client count=%d, workers=%d, max divergences=%d, timeout=%s, duration=%s; "+
			"expected the first four to be positive and the duration not negative",
			len(options.Clients), options.WorkerCount, options.MaxDivergences, options.Timeout, options.Duration)
	}
	if options.CaseCount == 0 && options.Duration == 0 {
		return Report{}, errors.New("case count=0 and duration=0, expected at least one limit")
	}
	c := &campaign{Options: options, kinds: kinds, start: time.Now(), report: Report{
		Seed: options.Seed, CasesByKind: map[string]uint64{}, CasesByFailedRule: map[string]uint64{}, Events: map[string]uint64{}, Divergences: []Divergence{},
	}}
	workers, ctx := errgroup.WithContext(ctx)
	for range options.WorkerCount {
		workers.Go(func() error { return c.runWorker(ctx) })
	}
	err = workers.Wait()
	c.report.ElapsedSeconds = time.Since(c.start).Seconds()
	slices.SortFunc(c.report.Divergences, func(a, b Divergence) int { return cmp.Compare(a.File, b.File) })
	return c.report, err
}

// claimBatch returns the range of case indices that the caller runs next, which is empty at the end of the campaign.
func (c *campaign) claimBatch() (first, end uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.report.Divergences) >= c.MaxDivergences || c.Duration > 0 && c.nextIndex > 0 && time.Since(c.start) >= c.Duration {
		return 0, 0
	}
	// Without the cheap kinds, a full batch would overrun the duration by many seconds.
	size := uint64(batchSize)
	if len(c.kinds) < len(allKinds) {
		size /= 10
	}
	first, c.nextIndex = c.nextIndex, c.nextIndex+size
	if c.CaseCount > 0 {
		c.nextIndex = min(c.nextIndex, c.CaseCount)
	}
	return first, c.nextIndex
}

func (c *campaign) runWorker(ctx context.Context) error {
	runners := make([]*vectors.Runner, len(c.Clients))
	for index, client := range c.Clients {
		runners[index] = vectors.NewRunner(client, c.Timeout)
		defer runners[index].Close()
	}
	for first, end := c.claimBatch(); first < end; first, end = c.claimBatch() {
		var cases []vectors.Case
		var events []map[string]uint64
		for index := first; index < end; index++ {
			generated, caseEvents := generateCase(c.kinds, c.Seed, index)
			cases, events = append(cases, generated), append(events, caseEvents)
		}
		for index, runner := range runners {
			answers, err := runner.Run(ctx, cases)
			if err != nil {
				return err
			}
			for position, answer := range answers {
				if err := c.checkAnswer(index, cases[position], answer); err != nil {
					return err
				}
			}
		}
		c.countCases(cases, events)
	}
	return nil
}

func (c *campaign) countCases(cases []vectors.Case, events []map[string]uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, counted := range cases {
		c.report.CaseCount++
		c.report.CasesByKind[counted.Kind]++
		for _, id := range counted.Fails {
			c.report.CasesByFailedRule[id]++
		}
		for event, count := range events[index] {
			c.report.Events[event] += count
		}
	}
}

// checkAnswer saves and records a divergence if answer is not the expected one.
func (c *campaign) checkAnswer(clientIndex int, tested vectors.Case, answer vectors.Answer) error {
	mismatch := tested.FindMismatch(answer)
	if mismatch == nil {
		return nil
	}
	client := c.Clients[clientIndex]
	shortened, rule := shortenCase(tested, mismatch.Index)
	fileName := fmt.Sprintf("%s-%d-%s.jsonl.gz", filepath.Base(client), clientIndex, strings.ReplaceAll(strings.TrimPrefix(tested.Name, "fuzz/"), "/", "-"))
	divergence := Divergence{Client: client, Case: tested.Name, Mismatch: *mismatch, Rule: rule, File: filepath.Join(c.OutputDirectory, fileName)}
	if err := os.MkdirAll(c.OutputDirectory, 0o755); err != nil {
		return err
	}
	if err := renameio.WriteFile(divergence.File, vectors.EncodeFile([]vectors.Case{shortened}), 0o644); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.report.Divergences = append(c.report.Divergences, divergence)
	return nil
}

// shortenCase cuts a sequence of blocks or steps after lastIndex, and returns the rule that rejects its last input, if any.
func shortenCase(original vectors.Case, lastIndex int) (shortened vectors.Case, rule string) {
	switch input := requireValue(original.DecodeInput()).(type) {
	case *vectors.Transition:
		if lastIndex >= 0 {
			run := vectors.StartTransition(input.Genesis)
			run.Input.IncludeState = true
			for _, block := range input.Blocks[:lastIndex+1] {
				run.Failures = nil
				run.ApplyBlock(block)
			}
			return vectors.NewCase(original.Name, run.Input), strings.Join(run.Failures, " ")
		}
	case *vectors.ForkChoice:
		if lastIndex >= 0 {
			run := vectors.StartForkChoice(input.Genesis)
			for _, step := range input.Steps[:lastIndex+1] {
				run.Failures = nil
				run.ApplyStep(step)
			}
			return vectors.NewCase(original.Name, run.Input), strings.Join(run.Failures, " ")
		}
	default:
		return original, strings.Join(original.Fails, " ")
	}
	return original, ""
}
