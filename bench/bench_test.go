package main

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"puddlewick.example/puddlewick/bench/internal/cores"
	"puddlewick.example/puddlewick/internal/testing/load"
)

func TestSearchBracketsTheSaturationRate(t *testing.T) {
	for _, c := range []struct {
		limit    float64
		expected saturationResult
	}{
		{20_000, saturationResult{18_750, 20_625}},
		{7_000, saturationResult{6_667, 7_501}},
		{1e6, saturationResult{33_750, 0}},
		{10, saturationResult{0, 1_317}},
	} {
		actual, err := (searchOptions{1.5, 10}).searchSaturation(10_000, 50_000, func(rate float64) (bool, error) { return rate <= c.limit, nil })
		if err != nil || actual != c.expected {
			t.Errorf("limit=%g: result=%+v and error=%v, expected %+v", c.limit, actual, err, c.expected)
		}
	}
	if actual, _ := (searchOptions{2, 2}).searchSaturation(10_000, 50_000, func(float64) (bool, error) { return true, nil }); actual.HighestSustained != 20_000 {
		t.Errorf("result=%+v, expected 20000 after two probes", actual)
	}
	expected := errors.New("wrong answer")
	if _, err := (searchOptions{1.5, 10}).searchSaturation(10_000, 50_000, func(float64) (bool, error) { return true, expected }); !errors.Is(err, expected) {
		t.Errorf("error=%v, expected %v", err, expected)
	}
}

// newSamples has 1,000 transfers due in each one-second slot, and two nodes that use 200 and 600 ms of it.
func newSamples(initialBacklog, includedPerSlot uint64) (samples []sample) {
	for slot := range uint64(9) {
		submitted, seconds := initialBacklog+1000*slot, time.Duration(slot)*time.Second
		samples = append(samples, sample{
			at: time.Unix(0, 0).Add(seconds), progress: load.Progress{Submitted: submitted, Acknowledged: submitted, Included: includedPerSlot * slot},
			nodes: []cores.Reading{{CPUTime: seconds / 5}, {CPUTime: seconds * 3 / 5}},
		})
	}
	return samples
}

func TestOnlyASmallAndFlatBacklogIsSustained(t *testing.T) {
	for _, c := range []struct {
		initialBacklog, includedPerSlot uint64
		isSustained                     bool
	}{{1000, 1000, true}, {1000, 950, false}, {5000, 1000, false}, {1000, 0, false}} {
		result := summarizeSamples(newSamples(c.initialBacklog, c.includedPerSlot), 1000, time.Second)
		if result.IsSustained != c.isSustained || result.GoodputPerSecond != float64(c.includedPerSlot) {
			t.Errorf("case %+v: %s", c, result)
		}
	}
}

func TestCostsArePerNode(t *testing.T) {
	result := summarizeSamples(newSamples(1000, 1000), 1000, time.Second)
	if expected := "node 400 ms CPU a slot (800.0 per 2,000 transfers, busiest core 60%)"; !strings.Contains(result.String(), expected) {
		t.Errorf("result=%q, expected %q", result, expected)
	}
}

func TestBadFlagsAreRefusedByName(t *testing.T) {
	for _, arguments := range [][]string{{"suites", "capacty"}, {"slots", "3"}, {"rate", "0"},
		{"cores", "0,1,2,3"}, {"cores", "0,1,2,3,3"}, {"repeat", "0"}, {"search-factor", "1"}} {
		command := newCommand()
		command.SilenceErrors = true
		command.SetArgs(slices.Concat([]string{"--output", t.TempDir(), "--" + arguments[0]}, arguments[1:]))
		if err := command.Execute(); err == nil || !strings.Contains(err.Error(), arguments[0]) {
			t.Errorf("arguments=%v: error=%v, expected one that names the flag", arguments, err)
		}
	}
}
