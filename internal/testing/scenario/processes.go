package scenario

import (
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/internal/testing/recording"
)

const (
	// maxQueuedExits is above the number of processes, so that reporting an exit does not block.
	maxQueuedExits = 1 << 14
	// fileConcurrency is the number of processes whose files are written at once.
	fileConcurrency = 16
	// duplicateSignerExitCode is that of SIGNER-DUPLICATE-1.
	duplicateSignerExitCode = 3
	// terminationTimeout is how long a process may take to exit after SIGTERM. Then it is killed, which fails the run.
	terminationTimeout = 10 * time.Second
	// maxSignerHandover is added to that for a signer (SIGNER-STOP-1).
	maxSignerHandover = time.Minute
)

// processState is what the injector knows about one process.
type processState struct {
	isRunning, isPaused, isDiskFull bool
	// killedPIDs are the instances that the injector has killed and whose exit it has not seen yet.
	killedPIDs []int
	// terminatedPID is the instance that last got SIGTERM. terminationDeadline is zero unless it is still running.
	terminatedPID       int
	terminationDeadline time.Time
	// outageIndex is the manifest's open record of the time from that instance's exit to the next start, or 0.
	outageIndex int
	// awaitedAction is set after an exit of its own. The process stays down until a fault with that action ends.
	awaitedAction recording.Action
	// isDamaged is true from the corruption of the store until it is replaced.
	isDamaged bool
	// hasStore is true once the node has started without a diverge fault, and so has passed the genesis check.
	hasStore bool
	faults   devnet.Faults
}

type exit struct {
	target devnet.Target
	state  *os.ProcessState
	timeMs int64
}

func (j *injector) getState(target devnet.Target) *processState {
	if j.processes[target] == nil {
		j.processes[target] = &processState{}
	}
	return j.processes[target]
}

func (j *injector) recordStart(target devnet.Target) {
	state := j.getState(target)
	state.isRunning, state.hasStore = true, state.hasStore || !j.hasActiveFault(target, recording.Diverge)
	if state.outageIndex != 0 {
		j.manifest.Faults[state.outageIndex].EndMs, state.outageIndex = time.Now().UnixMilli(), 0
	}
	j.recordEvent(recording.Event{Kind: recording.KindStart, Node: target.Index, Process: recording.Process(target.Process)})
}

func (j *injector) recordExit(target devnet.Target, state *os.ProcessState) {
	j.exits <- exit{target, state, time.Now().UnixMilli()}
}

func (s *processState) markStopped() {
	s.isRunning, s.isPaused, s.isDiskFull, s.terminationDeadline = false, false, false, time.Time{}
}

// terminateTargets sends SIGTERM and does not wait. handleExit sees the exit, and reconcileProcesses enforces terminationTimeout.
func (j *injector) terminateTargets(targets []devnet.Target) error {
	targets = j.filterTargets(targets, func(_ devnet.Target, state *processState) bool {
		return state.isRunning && state.terminationDeadline.IsZero()
	})
	for _, target := range targets {
		pid, err := j.network.GetPID(target)
		if err != nil {
			return err
		}
		state := j.getState(target)
		state.terminatedPID, state.terminationDeadline = pid, time.Now().Add(terminationTimeout)
		if target.Process == devnetdir.SignerProcess {
			state.terminationDeadline = state.terminationDeadline.Add(maxSignerHandover)
		}
	}
	return j.network.Signal(targets, syscall.SIGTERM)
}

// wasTerminatedBeforeMain reports whether SIGTERM ended a process before it can have installed a handler.
// That is judged by CPU time, because a fault may have paused the process as it started.
func wasTerminatedBeforeMain(state *os.ProcessState) bool {
	const maxInitializationTime = 100 * time.Millisecond
	status, ok := state.Sys().(syscall.WaitStatus)
	return ok && status.Signal() == syscall.SIGTERM && state.UserTime()+state.SystemTime() < maxInitializationTime
}

// handleTermination handles the exit with status 0 that terminate asked for. The checker sees the time until the next start as a kill.
func (j *injector) handleTermination(exited exit) error {
	state := j.getState(exited.target)
	if state.terminationDeadline.IsZero() {
		return nil // A fault has killed the process since, and perhaps restarted it.
	}
	state.markStopped()
	state.outageIndex = len(j.manifest.Faults)
	outage := Fault{Action: recording.Kill, Nodes: []int{exited.target.Index}, Process: recording.Process(exited.target.Process)}
	j.manifest.Faults = append(j.manifest.Faults, outage.buildRecord(exited.timeMs))
	return j.reconcileProcesses()
}

func (j *injector) killTargets(targets []devnet.Target) error {
	targets = j.filterTargets(targets, func(_ devnet.Target, state *processState) bool { return state.isRunning })
	if len(targets) == 0 {
		return nil
	}
	for _, target := range targets {
		pid, err := j.network.GetPID(target)
		if err != nil {
			return err
		}
		state := j.getState(target)
		state.killedPIDs = append(state.killedPIDs, pid)
		state.markStopped()
	}
	return j.network.Kill(targets)
}

func (j *injector) filterTargets(targets []devnet.Target, isSelected func(devnet.Target, *processState) bool) []devnet.Target {
	return slices.DeleteFunc(slices.Clone(targets), func(target devnet.Target) bool { return !isSelected(target, j.getState(target)) })
}

// reconcileProcesses makes every process match the active faults.
func (j *injector) reconcileProcesses() error {
	targets := j.listTargets(nil, recording.ProcessBoth)
	killed := j.filterTargets(targets, func(target devnet.Target, _ *processState) bool { return j.hasActiveFault(target, recording.Kill) })
	if err := errors.Join(j.killTargets(killed), j.writeFaultFiles(), j.reconcileInterference(), j.addNodes(j.network.GetDirectory())); err != nil {
		return err
	}
	started := j.filterTargets(targets, func(target devnet.Target, state *processState) bool {
		return !state.isRunning && state.awaitedAction == "" && !j.hasActiveFault(target, recording.Kill) && !j.hasActiveFault(target, recording.Restart)
	})
	for _, target := range started {
		j.recordStart(target)
	}
	var errs []error
	if len(started) > 0 {
		errs = append(errs, j.network.Start(started))
	}
	for _, target := range targets {
		state := j.getState(target)
		isTerminating := !state.terminationDeadline.IsZero()
		if isTerminating && time.Now().After(state.terminationDeadline) {
			errs = append(errs, j.network.Signal([]devnet.Target{target}, syscall.SIGKILL))
		}
		if isPaused := state.isRunning && !isTerminating && j.hasActiveFault(target, recording.Pause); isPaused != state.isPaused {
			state.isPaused = isPaused
			errs = append(errs, j.setPaused(target, isPaused))
		}
		if state.isRunning && !state.isDiskFull && j.hasActiveFault(target, recording.FullDisk) {
			state.isDiskFull = true
			errs = append(errs, j.fillDisk(target))
		}
	}
	return errors.Join(errs...)
}

func (j *injector) setPaused(target devnet.Target, isPaused bool) error {
	signal := syscall.SIGCONT
	if isPaused {
		signal = syscall.SIGSTOP
	}
	return j.network.Signal([]devnet.Target{target}, signal)
}

func (j *injector) fillDisk(target devnet.Target) error {
	pid, err := j.network.GetPID(target)
	if err != nil || pid == 0 {
		return err
	}
	return failFileWrites(pid)
}

// writeFaultFiles replaces the fault files that differ from the active faults.
func (j *injector) writeFaultFiles() error {
	var writers errgroup.Group
	writers.SetLimit(fileConcurrency)
	for _, target := range j.listTargets(nil, recording.ProcessBoth) {
		if state, faults := j.getState(target), j.getFaults(target); !reflect.DeepEqual(faults, state.faults) {
			state.faults = faults
			writers.Go(func() error { return j.network.SetFaults(target, faults) })
		}
	}
	return writers.Wait()
}

// getFaults returns the content of a process's fault file. Overlapping clock skews and delays add up.
func (j *injector) getFaults(target devnet.Target) (faults devnet.Faults) {
	for _, fault := range j.active {
		if fault.Action == recording.Partition {
			// Signers only dial nodes, so it is enough that each process blocks the nodes of the other side.
			for _, node := range j.network.GetDirectory().Nodes {
				if _, isListed := slices.BinarySearch(fault.Nodes, node.Index); isListed != fault.affectsTarget(target) {
					faults.BlockedKeys = append(faults.BlockedKeys, node.PublicKey)
				}
			}
		}
		if !fault.affectsTarget(target) {
			continue
		}
		switch fault.Action {
		case recording.ClockSkew:
			faults.ClockOffsetMs += fault.OffsetMs
		case recording.Diverge:
			faults.Diverge = true
		case recording.SilentAggregator:
			faults.Aggregator = "silent"
		case recording.DishonestAggregator:
			faults.Aggregator = "dishonest"
		case recording.ForgingAggregator:
			faults.Aggregator = "forging"
		case recording.LieToPeers:
			faults.LieToPeers = true
		case recording.LieToSigners:
			faults.LieToSigners = true
		case recording.CrashAfterLock:
			faults.CrashAfterLock = true
		case recording.DelayVotes:
			faults.VoteDelayMs += fault.DelayMs
		case recording.Censor:
			faults.CensorMember = &fault.Member
		case recording.Equivocate:
			faults.Equivocate = true
		case recording.WithholdBlocks:
			faults.WithholdBlocks = true
		case recording.CrashAfterRecord:
			faults.CrashAfterRecord = true
		}
	}
	return faults
}

// handleExit records an exit that the injector did not cause, and reacts as an operator would.
// Only a clear fatal error (status 1) is an expected answer to a full disk or to damage.
func (j *injector) handleExit(exited exit) error {
	target, pid, code := exited.target, exited.state.Pid(), exited.state.ExitCode()
	state := j.getState(target)
	wasKilled := slices.Contains(state.killedPIDs, pid)
	state.killedPIDs = slices.DeleteFunc(state.killedPIDs, func(killed int) bool { return killed == pid })
	if wasKilled && code == -1 {
		return nil
	}
	if pid == state.terminatedPID && (code == 0 || wasTerminatedBeforeMain(exited.state)) {
		return j.handleTermination(exited)
	}
	wasUnder := func(action recording.Action) bool {
		return slices.ContainsFunc(j.manifest.Faults, func(fault recording.Fault) bool {
			return fault.Action == action && fault.Affects(target.Index, recording.Process(target.Process)) &&
				fault.Overlaps(exited.timeMs-j.slotDuration.Milliseconds(), exited.timeMs)
		})
	}
	event := recording.Event{
		Kind: recording.KindExit, Node: target.Index, TimeMs: exited.timeMs, Process: recording.Process(target.Process), ExitCode: code, IsExpected: true,
		Message: "see " + j.network.GetDirectory().GetLogPath(target.Index, target.Process),
	}
	var awaitedAction recording.Action
	isRepaired := false
	switch {
	case code == -1 && (wasUnder(recording.CrashAfterRecord) || wasUnder(recording.CrashAfterLock)):
	case code == 1 && wasUnder(recording.FullDisk):
		awaitedAction = recording.FullDisk
	case code == 1 && target.Process == devnetdir.NodeProcess && !state.hasStore && wasUnder(recording.Diverge):
		awaitedAction = recording.Diverge
	case code == duplicateSignerExitCode && wasUnder(recording.DuplicateSigner):
		awaitedAction = recording.DuplicateSigner
	case code == 1 && state.isDamaged:
		isRepaired = true
	default:
		event.IsExpected, awaitedAction = false, recording.Kill
		fmt.Fprintf(j.progress, "%s exited unexpectedly (%s): %s\n", target, exited.state, event.Message)
	}
	j.recordEvent(event)
	// A fault may have restarted the process since.
	if current, err := j.network.GetPID(target); err != nil || current != 0 {
		return err
	}
	state.markStopped()
	if !event.IsExpected || j.hasActiveFault(target, awaitedAction) {
		state.awaitedAction = awaitedAction
	}
	if isRepaired {
		repair := Fault{Action: recording.Wipe, Nodes: []int{target.Index}, Process: event.Process}
		record := repair.buildRecord(time.Now().UnixMilli())
		record.EndMs = record.StartMs
		j.manifest.Faults = append(j.manifest.Faults, record)
		if err := j.replaceData(repair); err != nil {
			return err
		}
	}
	return j.reconcileProcesses()
}
