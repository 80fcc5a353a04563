package usage

import (
	"os"
	"runtime"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
)

func TestSummaryFollowsRestarts(t *testing.T) {
	sampler := &Sampler{cpuByInstance: map[string]float64{}, clients: map[string]*clientTotals{}}
	first, second := devnetdir.Node{Client: "a"}, devnetdir.Node{Index: 1, Client: "a"}
	sampler.addReadings(first, []reading{{"node", 100, 3 << 20, 1 << 20}, {"signer", 50, 2 << 20, 1 << 20}})
	sampler.addReadings(second, []reading{{"other", 7, 1 << 20, 1 << 20}})
	sampler.firstAt = time.Now()
	sampler.addReadings(first, []reading{{"restarted node", 1, 1 << 20, 1 << 20}, {"signer", 51, 2 << 20, 2 << 20}})
	sampler.addReadings(second, []reading{{"other", 9, 1 << 20, 1 << 20}})
	sampler.lastAt = sampler.firstAt.Add(10 * time.Second)
	if actual, expected := sampler.Summarize(time.Second)["a"], (Usage{200, 5, 3}); actual != expected {
		t.Fatalf("usage=%+v, expected %+v", actual, expected)
	}
}

func TestReadProcess(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs /proc")
	}
	if readings := readProcess(new(os.Getpid())); len(readings) != 1 || readings[0].anonymousBytes < 1<<19 || readings[0].rssBytes < readings[0].anonymousBytes {
		t.Fatalf("readings=%+v, expected this process's memory", readings)
	}
}

func FuzzFindMetric(f *testing.F) {
	f.Add("# HELP m\nmm 3\n")
	f.Fuzz(func(t *testing.T, suffix string) {
		if value := FindMetric([]byte("# TYPE m gauge\nm 1.5e+01\n"+suffix), "m"); value != 15 {
			t.Fatalf("value=%g, expected 15", value)
		}
	})
}
