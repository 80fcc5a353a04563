// Package cores divides the machine's cores between the measured nodes and the benchmark itself.
package cores

import (
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/prometheus/procfs"
)

// NodeCount is the size of every measured network.
const NodeCount = 4

// Layout gives node i the core Nodes[i]. The benchmark, its load generator and the signers share Driver.
type Layout struct {
	Nodes  []int `json:"nodes"`
	Driver []int `json:"driver"`
}

// NewLayout takes the first NodeCount cores for the nodes and the rest for the driver.
func NewLayout(list []int) (Layout, error) {
	isListed := map[int]bool{}
	for _, core := range list {
		if core < 0 || isListed[core] {
			return Layout{}, fmt.Errorf("cores has core=%d, expected distinct numbers of at least 0", core)
		}
		isListed[core] = true
	}
	if len(list) <= NodeCount {
		return Layout{}, fmt.Errorf("cores has %d entries, expected more than %d", len(list), NodeCount)
	}
	return Layout{Nodes: list[:NodeCount], Driver: list[NodeCount:]}, nil
}

// PinDriver moves this process, and so those that it starts later, to the driver's cores.
func (l Layout) PinDriver(pid int) error {
	runtime.GOMAXPROCS(len(l.Driver))
	return Pin(pid, l.Driver...)
}

// Pin restricts every thread of a process to list. A new thread inherits its creator's
// affinity, so Pin repeats until a pass finds no new thread.
func Pin(pid int, list ...int) error {
	isPinned := map[int]bool{}
	for {
		threads, err := procfs.AllThreads(pid)
		if err != nil {
			return err
		}
		previousCount := len(isPinned)
		for _, thread := range threads {
			if isPinned[thread.PID] {
				continue
			}
			if err := setAffinity(thread.PID, list); err != nil {
				return fmt.Errorf("pin pid=%d to cores=%v: %w", pid, list, err)
			}
			isPinned[thread.PID] = true
		}
		if len(isPinned) == previousCount {
			return nil
		}
	}
}

// Reading is a process's user and system time since it started, and its memory now.
type Reading struct {
	CPUTime              time.Duration
	RSSMiB, AnonymousMiB float64
}

// ReadProcess has a resolution of 10 ms.
func ReadProcess(pid int) (Reading, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return Reading{}, fmt.Errorf("process with pid=%d has exited: %w", pid, err)
	}
	stat, statError := process.Stat()
	status, statusError := process.NewStatus()
	return Reading{time.Duration(stat.CPUTime() * float64(time.Second)), float64(status.VmRSS) / (1 << 20), float64(status.RssAnon) / (1 << 20)},
		errors.Join(statError, statusError)
}
