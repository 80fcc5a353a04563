package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/internal/testing/load"
	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// externalLeadTime lets the load generator download the state before slot 1.
const externalLeadTime = 3 * time.Second

// GetOverrides returns the overrides that fit a scenario to a network that is already running.
func GetOverrides(directory *devnetdir.Directory) Overrides {
	return Overrides{
		NodeCount: len(directory.Nodes), SlotDuration: time.Duration(directory.Network.Config.SlotDurationMs) * time.Millisecond,
		Clients: directory.Clients, AccountCount: directory.AccountCount, MemberCount: directory.MemberCount,
	}
}

// Record puts the scenario's load on a running network and records it. It injects nothing: the scenario's
// faults declare what others do. Check can judge the history once the signature logs have been copied into it.
func Record(ctx context.Context, s *Scenario, directory *devnetdir.Directory, options Options) error {
	if slices.ContainsFunc(s.Faults, func(fault Fault) bool { return fault.SelectsProposer }) {
		return errors.New("a declared fault has nodes=proposer or a backup, expected the nodes that you will act on")
	}
	loadOptions, err := load.NewOptions(directory)
	if err != nil {
		return err
	}
	if err := load.WaitForEarlierTransfers(ctx, loadOptions); err != nil {
		return err
	}
	source, rowCount, err := prepareOutput(s, options)
	if err != nil {
		return err
	}
	r, err := newRecorder(ctx, s, directory, options.OutputDirectory)
	if err != nil {
		return err
	}
	r.isExternal = true
	r.manifest.IsExternal, r.manifest.RowCount, r.manifest.ClockToleranceMs = true, rowCount, types.ClockToleranceMs
	r.manifest.BaseSlot = uint64(max(r.config.SlotAt(time.Now().Add(externalLeadTime).UnixMilli()), 0))
	declared := declaredFaults{r, s}
	declared.addToManifest()
	if err := errors.Join(r.addNodes(directory), r.startSampling(directory)); err != nil {
		return r.closeHistory(err)
	}
	fmt.Fprintf(options.Progress, "slot 1 of the scenario is slot %d of the chain, and starts at Unix time %.3f\n",
		r.manifest.BaseSlot+1, float64(r.getSlotStart(1).UnixMilli())/1000)
	d := &driver{recorder: r, scenario: s, faults: declared, progress: options.Progress}
	return r.closeHistory(d.runScenario(ctx, source, loadOptions))
}

// declaredFaults is the faultDriver of a network whose faults others inject.
type declaredFaults struct {
	*recorder
	scenario *Scenario
}

func (d declaredFaults) addToManifest() {
	for _, fault := range d.scenario.Faults {
		endSlot := fault.Slot + fault.DurationSlots
		if slices.Contains(recording.GetDataLossActions(), fault.Action) {
			endSlot = d.scenario.SlotCount // The loss may happen at any time from its slot on.
		}
		d.manifest.Faults = append(d.manifest.Faults, fault.buildRecord(d.getSlotStart(fault.Slot).UnixMilli()+fault.AfterMs))
		if !d.scenario.isPermanent(fault) {
			d.manifest.Faults[len(d.manifest.Faults)-1].EndMs = d.getSlotStart(endSlot).UnixMilli() + fault.EndAfterMs
		}
	}
}

func (d declaredFaults) runSlot(ctx context.Context, slot uint64) error {
	return sdk.Sleep(ctx, time.Until(d.getSlotStart(slot+1)))
}

func (d declaredFaults) isBusy(slot uint64) bool { return d.scenario.hasFaultToEnd(slot) }
func (d declaredFaults) hasFailed(int) bool      { return false }
