package scenario

import (
	"context"
	"runtime"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"puddlewick.example/puddlewick/sdk"
)

const (
	dutyPeriod = 50 * time.Millisecond
	// dutyGain is the part of one slot's error that the next slot corrects. Less than 1 damps the noise of single slots.
	dutyGain = 0.7
)

// cpuLoad keeps a share of each core busy. It adjusts that share for some slots, until the machine's
// use is at a target, and then holds it: a load that went on yielding would hide an overload.
type cpuLoad struct {
	targetShare  float64
	slotDuration time.Duration
	adjustUntil  time.Time
}

// readMachineCPUTime returns the time for which the cores in this process's affinity have been busy.
func readMachineCPUTime() (time.Duration, error) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	process, err := fileSystem.Self()
	if err != nil {
		return 0, err
	}
	status, err := process.NewStatus()
	if err != nil {
		return 0, err
	}
	stat, err := fileSystem.Stat()
	var seconds float64
	for _, core := range status.CpusAllowedList {
		used := stat.CPU[int64(core)]
		seconds += used.User + used.Nice + used.System + used.IRQ + used.SoftIRQ + used.Steal
	}
	return time.Duration(seconds * float64(time.Second)), err
}

// runLoad returns nil when ctx ends.
func (l cpuLoad) runLoad(ctx context.Context) error {
	// The runner's priority makes these yield less when many nodes are runnable.
	processes := &busyProcesses{}
	defer processes.reduceCount(0)
	if err := processes.setCount(runtime.NumCPU(), 0); err != nil {
		return err
	}
	for dutyShare := 0.0; ctx.Err() == nil; {
		startTime := time.Now()
		usedBefore, _ := readMachineCPUTime() // The reading below fails too.
		for time.Since(startTime) < l.slotDuration && ctx.Err() == nil {
			busyTime := time.Duration(dutyShare * float64(dutyPeriod))
			processes.sendSignal(syscall.SIGCONT)
			_ = sdk.Sleep(ctx, busyTime) // The loop tests ctx.
			processes.sendSignal(syscall.SIGSTOP)
			_ = sdk.Sleep(ctx, dutyPeriod-busyTime)
		}
		usedAfter, err := readMachineCPUTime()
		if err != nil {
			return err
		}
		if time.Now().Before(l.adjustUntil) {
			useShare := float64(usedAfter-usedBefore) / float64(time.Since(startTime)) / float64(runtime.NumCPU())
			dutyShare = min(max(dutyShare+dutyGain*(l.targetShare-useShare), 0), 1)
		}
	}
	return nil
}
