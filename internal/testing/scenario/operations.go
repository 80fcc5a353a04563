package scenario

import (
	"fmt"

	"puddlewick.example/puddlewick/protocol/types"
)

// startSetChange removes the groups of the fault's nodes and then adds its count of groups, each with a new node.
func (j *injector) startSetChange(fault Fault) (err error) {
	var removed []uint64
	for _, node := range fault.Nodes {
		if groupID := j.manifest.Nodes[node].GroupID; groupID != nil {
			removed = append(removed, *groupID)
		}
	}
	var added []int
	if fault.Count > 0 {
		added, err = j.addJoiners(fault)
		if err != nil {
			return err
		}
	}
	j.queueOperation(fault, func() error { return j.changeSet(removed, added) })
	return nil
}

func (j *injector) changeSet(removedGroupIDs []uint64, addedNodes []int) error {
	if len(removedGroupIDs) > 0 {
		if err := j.network.RemoveGroups(j.ctx, removedGroupIDs); err != nil {
			return err
		}
	}
	for _, node := range addedNodes {
		if _, err := j.network.AddGroup(j.ctx, node); err != nil {
			return err
		}
	}
	return nil
}

func (j *injector) startUpgrade(fault Fault) {
	j.queueOperation(fault, func() error {
		_, err := j.network.SubmitOperation(j.ctx, types.ScheduleUpgrade{Version: j.scenario.Network.ProtocolVersion + 1, Epoch: fault.Epoch}, 0)
		return err
	})
}

// queueOperation calls execute in the background, after the earlier operations and unless one of them has failed.
func (j *injector) queueOperation(fault Fault, execute func() error) {
	previous, outcome := j.operations, make(chan error, 1)
	j.operations = outcome
	j.operationGroup.Go(func() {
		if previous != nil {
			if err := <-previous; err != nil {
				outcome <- err
				return
			}
		}
		err := execute()
		if err != nil {
			err = fmt.Errorf("action=%s did not complete: %w", fault.Action, err)
		}
		outcome <- err
	})
}

// getOperationError returns the outcome of the operations once the run has ended.
func (j *injector) getOperationError() error {
	if j.operations == nil {
		return nil
	}
	return <-j.operations
}
