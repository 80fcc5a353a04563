package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/protocol/types"
)

// injector is the faultDriver of a network that the runner started. Faults may overlap, so it never
// undoes one directly: it keeps the list of active faults, and reconcileProcesses makes the processes match it.
// One goroutine owns it; only recordExit and the operations run on others.
type injector struct {
	*recorder
	interference
	// networkContext outlasts the recorder, and ends after the nodes have stopped.
	networkContext    context.Context
	scenario          *Scenario
	network           *devnet.Network
	progress          io.Writer
	snapshotDirectory string
	genesisCore       types.StateCore

	active    []activeFault
	processes map[devnet.Target]*processState
	exits     chan exit

	// operations has the outcome of the consortium's latest operation, which waits for the one before.
	operations     chan error
	operationGroup sync.WaitGroup
}

// activeFault is a fault that has started and not ended. index is its position in the manifest.
type activeFault struct {
	Fault
	index int
}

func newInjector(s *Scenario, options Options) *injector {
	return &injector{
		scenario: s, progress: options.Progress, snapshotDirectory: filepath.Join(options.OutputDirectory, "snapshots"),
		processes: map[devnet.Target]*processState{}, exits: make(chan exit, maxQueuedExits),
	}
}

// startNetwork applies the faults of slot 0, starts every process and begins to observe the nodes.
func (j *injector) startNetwork(ctx context.Context) error {
	for _, fault := range j.scenario.Faults {
		if fault.Slot == 0 {
			j.activateFault(fault)
		}
	}
	if err := errors.Join(j.writeFaultFiles(), j.reconcileInterference()); err != nil {
		return err
	}
	for _, target := range j.listTargets(nil, recording.ProcessBoth) {
		if !j.hasActiveFault(target, recording.Kill) {
			j.recordStart(target)
		}
	}
	err := j.network.StartAll(ctx)
	// A node that diverges at genesis refuses to start (NODE-GENESIS-1).
	if failure, ok := errors.AsType[*devnet.StartError](err); ok &&
		!slices.ContainsFunc(failure.Targets, func(target devnet.Target) bool { return !j.hasActiveFault(target, recording.Diverge) }) {
		err = nil
	}
	if err != nil {
		return err
	}
	return errors.Join(j.addNodes(j.network.GetDirectory()), j.startSampling(j.network.GetDirectory()))
}

// stopNetwork stops every process and copies the signature logs.
func (j *injector) stopNetwork() error {
	j.stopObservation()
	j.operationGroup.Wait()
	errs := []error{j.stopInterference(), j.network.StopAll(), j.stopRelays()}
	directory := j.network.GetDirectory()
	for index := range j.manifest.Nodes {
		j.recordEvent(recording.Event{Kind: recording.KindDisk, Node: index, DiskBytes: measureDisk(directory.GetDataPath(index, devnetdir.NodeProcess))})
		if groupID := directory.Nodes[index].GroupID; groupID != nil {
			j.manifest.Nodes[index].GroupID = groupID
			errs = append(errs, j.writer.CopySignatureLog(index, directory.GetSignatureLogPath(index)))
		}
	}
	return errors.Join(errs...)
}

// removeData deletes the stores and the snapshots of a stopped network.
func (j *injector) removeData() error {
	errs := []error{os.RemoveAll(j.snapshotDirectory)}
	for _, target := range j.listTargets(nil, recording.ProcessBoth) {
		errs = append(errs, j.network.WipeData(target))
	}
	return errors.Join(errs...)
}

func (j *injector) runSlot(ctx context.Context, slot uint64) error {
	if used, err := readMachineCPUTime(); err == nil {
		j.manifest.MachineCPUMs = append(j.manifest.MachineCPUMs, used.Milliseconds())
	}
	if err := j.takeSnapshots(slot); err != nil {
		return fmt.Errorf("take the snapshots of slot=%d: %w", slot, err)
	}
	for _, afterMs := range j.scenario.listFaultTimes(slot) {
		if err := j.handleExitsUntil(ctx, j.getSlotStart(slot).Add(time.Duration(afterMs)*time.Millisecond)); err != nil {
			return err
		}
		if err := j.applyFaults(slot, afterMs); err != nil {
			return fmt.Errorf("apply the faults of slot=%d: %w", slot, err)
		}
	}
	return j.handleExitsUntil(ctx, j.getSlotStart(slot+1))
}

func (j *injector) handleExitsUntil(ctx context.Context, deadline time.Time) error {
	end := time.After(time.Until(deadline))
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-end:
			return nil
		case exited := <-j.exits:
			if err := j.handleExit(exited); err != nil {
				return err
			}
		}
	}
}

// isOutage reports whether the checker relies on the action being in effect throughout its recorded
// time. For any other action it relies on the opposite: that it has no effect outside that time.
func isOutage(action recording.Action) bool {
	return action == recording.Kill || action == recording.Pause || action == recording.Partition
}

// applyFaults starts the faults of one time within a slot, and ends those that are over.
func (j *injector) applyFaults(slot uint64, afterMs int64) error {
	firstNew, wasActive := len(j.manifest.Faults), slices.Clone(j.active)
	for _, fault := range j.scenario.Faults {
		if fault.Slot == slot && fault.AfterMs == afterMs && slot > 0 {
			if err := j.beginFault(fault); err != nil {
				return err
			}
		}
	}
	// The new faults take effect before the old ones end, so that there is no gap between them.
	if len(j.manifest.Faults) > firstNew {
		if err := j.reconcileProcesses(); err != nil {
			return err
		}
		for index := firstNew; index < len(j.manifest.Faults); index++ {
			if isOutage(j.manifest.Faults[index].Action) {
				j.manifest.Faults[index].StartMs = time.Now().UnixMilli()
			}
		}
		wasActive = slices.Clone(j.active)
	}
	hasEnded := func(fault activeFault) bool { return fault.hasEnded(slot, afterMs) }
	j.active = slices.DeleteFunc(j.active, hasEnded)
	ended := slices.DeleteFunc(wasActive, func(fault activeFault) bool { return !hasEnded(fault) })
	endMs := time.Now().UnixMilli()
	for _, fault := range ended {
		if err := j.endFault(fault.Fault); err != nil {
			return err
		}
	}
	// A set change adds a signer at a time of its own.
	err := j.reconcileProcesses()
	for _, fault := range ended {
		j.manifest.Faults[fault.index].EndMs = time.Now().UnixMilli()
		if isOutage(fault.Action) {
			j.manifest.Faults[fault.index].EndMs = endMs
		}
	}
	return err
}

func (j *injector) activateFault(fault Fault) {
	j.active = append(j.active, activeFault{fault, len(j.manifest.Faults)})
	j.manifest.Faults = append(j.manifest.Faults, fault.buildRecord(time.Now().UnixMilli()))
}

// beginFault activates a fault and carries out whatever reconcileProcesses does not derive from the active faults.
func (j *injector) beginFault(fault Fault) (err error) {
	if fault.SelectsProposer {
		fault.Nodes = j.findProposerNodes(fault.Slot, fault.View)
	}
	fmt.Fprintf(j.progress, "slot %d: %s\n", fault.Slot, fault)
	switch fault.Action {
	case recording.Join:
		fault.Nodes, err = j.addJoiners(fault)
	case recording.DuplicateSigner:
		fault.Nodes, err = j.addDuplicateSigner(fault)
	case recording.ChangeSet:
		err = j.startSetChange(fault)
	case recording.CPULoad:
		j.startCPULoad(fault)
	case recording.ScheduleUpgrade:
		j.startUpgrade(fault)
	case recording.Restart:
		err = j.terminateTargets(j.listFaultTargets(fault))
	}
	j.activateFault(fault)
	if slices.Contains(recording.GetDataLossActions(), fault.Action) {
		return j.replaceData(fault)
	}
	return err
}

// endFault does what an operator would do after a fault: it restarts the processes that the fault has stopped.
func (j *injector) endFault(fault Fault) error {
	targets := j.listFaultTargets(fault)
	for _, target := range targets {
		if state := j.getState(target); state.awaitedAction == fault.Action {
			state.awaitedAction = ""
		}
	}
	if fault.Action == recording.FullDisk {
		// A signer that has failed to write signs nothing until it is restarted (SIGNER-RECORD-1).
		return j.killTargets(targets)
	}
	return nil
}

func (j *injector) addJoiners(fault Fault) (nodes []int, err error) {
	targets, err := j.network.AddNodesWithBootLimit(j.ctx, fault.Count, cmp.Or(fault.BootNodeCount, math.MaxInt))
	for _, target := range targets {
		nodes = append(nodes, target.Index)
	}
	return nodes, err
}

// addDuplicateSigner adds a node whose signer has the key of its member's first group. It returns the nodes of both copies.
func (j *injector) addDuplicateSigner(fault Fault) ([]int, error) {
	nodes, err := j.addJoiners(fault)
	if err != nil {
		return nil, err
	}
	directory := j.network.GetDirectory()
	genesis, err := directory.Network.ReadGenesis()
	if err != nil {
		return nil, err
	}
	groupID := directory.Nodes[nodes[0]].Member // Genesis group i belongs to member i mod their count.
	if groupID >= uint64(len(genesis.Groups)) {
		return nil, fmt.Errorf("action=duplicate_signer: member=%d has no group, expected at most as many members as nodes", groupID)
	}
	group, err := directory.Seed.DeriveGroup(int(groupID), int(genesis.Groups[groupID].ValidatorCount))
	if err != nil {
		return nil, err
	}
	_, err = j.network.AddSigner(nodes[0], groupID, group.SigningKey)
	return []int{int(groupID), nodes[0]}, err
}

func (j *injector) isBusy(slot uint64) bool {
	isChangingSet := j.operations != nil && len(j.operations) == 0 && slot <= j.scenario.SlotCount+drainSlots
	return isChangingSet || j.scenario.hasFaultToEnd(slot)
}

func (j *injector) hasFailed(node int) bool {
	return j.getState(devnet.Target{Index: node, Process: devnetdir.NodeProcess}).awaitedAction != ""
}

// listTargets returns the selected processes of nodes, or of every node if nodes is nil.
func (j *injector) listTargets(nodes []int, process recording.Process) (targets []devnet.Target) {
	for _, node := range j.network.GetDirectory().Nodes {
		if nodes != nil && !slices.Contains(nodes, node.Index) {
			continue
		}
		if process.Includes(recording.ProcessNode) {
			targets = append(targets, devnet.Target{Index: node.Index, Process: devnetdir.NodeProcess})
		}
		if process.Includes(recording.ProcessSigner) && node.GroupID != nil {
			targets = append(targets, devnet.Target{Index: node.Index, Process: devnetdir.SignerProcess})
		}
	}
	return targets
}

func (j *injector) listFaultTargets(fault Fault) []devnet.Target {
	return j.listTargets(append([]int{}, fault.Nodes...), fault.Process)
}

func (f Fault) affectsTarget(target devnet.Target) bool {
	return f.Process.Includes(recording.Process(target.Process)) && slices.Contains(f.Nodes, target.Index)
}

// hasActiveFault reports whether an active fault with that action applies to a process.
func (j *injector) hasActiveFault(target devnet.Target, action recording.Action) bool {
	return slices.ContainsFunc(j.active, func(fault activeFault) bool { return fault.Action == action && fault.affectsTarget(target) })
}
