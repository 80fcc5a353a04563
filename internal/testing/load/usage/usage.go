// Package usage measures the CPU time and the memory of a network's processes, by client.
package usage

import (
	"bytes"
	"context"
	"fmt"
	"runtime"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/sdk"
)

const (
	bytesPerMiB       = 1 << 20
	sampleConcurrency = 16
	metricsTimeout    = 2 * time.Second
)

// Usage is the cost of one node with its signer: the mean of the CPU time, and the highest sampled memory.
// On other hosts it is the node's alone, from its /metrics, and PeakAnonymousMiB is zero.
type Usage struct {
	CPUMsPerSlot     float64 `json:"cpu_ms_per_slot"`
	PeakRSSMiB       float64 `json:"peak_rss_mib"`
	PeakAnonymousMiB float64 `json:"peak_anonymous_mib"`
}

// reading is one sample of one process. instance changes when the process is restarted.
type reading struct {
	instance                 string
	cpuSeconds               float64
	rssBytes, anonymousBytes float64
}

// Sampler accumulates samples. It is safe for concurrent use.
type Sampler struct {
	// OnReading, if set before the first Sample, receives each node's CPU time since
	// the previous sample (0 in the first) and its memory. Calls do not overlap.
	OnReading func(node int, cpuSeconds, rssBytes, anonymousBytes float64)

	path    string
	options sdk.Options

	mutex           sync.Mutex
	firstAt, lastAt time.Time
	cpuByInstance   map[string]float64
	clients         map[string]*clientTotals
	apiClients      map[string]*sdk.Client
}

type clientTotals struct {
	cpuSeconds float64
	nodes      map[int]bool
	peaks      Usage
}

// NewSampler returns a sampler of the network in directory. Measurement starts with the first Sample.
func NewSampler(directory *devnetdir.Directory) (*Sampler, error) {
	options, err := sdk.ReadOptions(directory.GetTokenPath(0), directory.GetAuthorityPath())
	options.Timeout = metricsTimeout
	return &Sampler{path: directory.Path, options: options, cpuByInstance: map[string]float64{},
		clients: map[string]*clientTotals{}, apiClients: map[string]*sdk.Client{}}, err
}

// Sample reads every process once, and skips those that are down. It reads the manifest
// again, so it follows restarts; what a process used after its last sample is not counted.
func (s *Sampler) Sample(ctx context.Context) error {
	directory, err := devnetdir.Open(s.path)
	if err != nil {
		return err
	}
	readings := make([][]reading, len(directory.Nodes))
	var group errgroup.Group
	if !directory.IsDeployment { // Requests to other hosts mostly wait for the network.
		group.SetLimit(sampleConcurrency)
	}
	for index, node := range directory.Nodes {
		group.Go(func() error {
			if directory.IsDeployment || runtime.GOOS != "linux" {
				readings[index] = s.readMetrics(ctx, node)
			} else {
				readings[index] = append(readProcess(node.PID), readProcess(node.SignerPID)...)
			}
			return nil
		})
	}
	_ = group.Wait() // No worker returns an error.

	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, node := range directory.Nodes {
		s.addReadings(node, readings[index])
	}
	s.lastAt = time.Now()
	if s.firstAt.IsZero() {
		s.firstAt = s.lastAt
	}
	return nil
}

func (s *Sampler) addReadings(node devnetdir.Node, readings []reading) {
	if len(readings) == 0 {
		return
	}
	if s.clients[node.Client] == nil {
		s.clients[node.Client] = &clientTotals{nodes: map[int]bool{}}
	}
	totals := s.clients[node.Client]
	totals.nodes[node.Index] = true
	var cpuSeconds, rssBytes, anonymousBytes float64
	for _, r := range readings {
		if !s.firstAt.IsZero() {
			cpuSeconds += r.cpuSeconds - s.cpuByInstance[r.instance]
		}
		s.cpuByInstance[r.instance] = r.cpuSeconds
		rssBytes, anonymousBytes = rssBytes+r.rssBytes, anonymousBytes+r.anonymousBytes
	}
	if s.OnReading != nil {
		s.OnReading(node.Index, cpuSeconds, rssBytes, anonymousBytes)
	}
	totals.cpuSeconds += cpuSeconds
	totals.peaks.PeakRSSMiB = max(totals.peaks.PeakRSSMiB, rssBytes/bytesPerMiB)
	totals.peaks.PeakAnonymousMiB = max(totals.peaks.PeakAnonymousMiB, anonymousBytes/bytesPerMiB)
}

// Summarize returns each client's usage between the first and the last sample.
func (s *Sampler) Summarize(slotDuration time.Duration) map[string]Usage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	summary := map[string]Usage{}
	for name, totals := range s.clients {
		usage := totals.peaks
		if slotCount := s.lastAt.Sub(s.firstAt).Seconds() / slotDuration.Seconds(); slotCount > 0 {
			usage.CPUMsPerSlot = 1000 * totals.cpuSeconds / slotCount / float64(len(totals.nodes))
		}
		summary[name] = usage
	}
	return summary
}

func readProcess(pid *int) []reading {
	if pid == nil {
		return nil
	}
	process, err := procfs.NewProc(*pid)
	if err != nil {
		return nil
	}
	stat, statError := process.Stat()
	status, statusError := process.NewStatus()
	if statError != nil || statusError != nil {
		return nil
	}
	return []reading{{fmt.Sprint(*pid, "/", stat.Starttime), stat.CPUTime(), float64(status.VmRSS), float64(status.RssAnon)}}
}

// getAPIClient reuses connections, so that a node's CPU time does not include a TLS handshake for each sample.
func (s *Sampler) getAPIClient(url string) (*sdk.Client, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.apiClients[url] == nil {
		client, err := sdk.NewClient(url, s.options)
		if err != nil {
			return nil, err
		}
		s.apiClients[url] = client
	}
	return s.apiClients[url], nil
}

func (s *Sampler) readMetrics(ctx context.Context, node devnetdir.Node) []reading {
	client, err := s.getAPIClient(node.APIURL)
	if err != nil {
		return nil
	}
	metrics, err := client.GetMetrics(ctx)
	if err != nil {
		return nil
	}
	instance := fmt.Sprint(node.Index, "/", FindMetric(metrics, "process_start_time_seconds"))
	return []reading{{instance, FindMetric(metrics, "process_cpu_seconds_total"), FindMetric(metrics, "process_resident_memory_bytes"), 0}}
}

// FindMetric returns the value of a metric without labels, or zero.
func FindMetric(metrics []byte, name string) float64 {
	_, remainder, _ := bytes.Cut(metrics, []byte("\n"+name+" "))
	text, _, _ := bytes.Cut(remainder, []byte("\n"))
	value, _ := strconv.ParseFloat(string(text), 64)
	return value
}
