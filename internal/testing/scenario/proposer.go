package scenario

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/sdk"
)

// proposerQueryTimeout bounds how much one slow node postpones a fault.
const proposerQueryTimeout = time.Second

// findProposerNodes returns the nodes beside the signers of the group that is proposing in slot, which is the current one.
// A view above 0 selects that view's backup instead.
func (j *injector) findProposerNodes(slot, view uint64) (nodes []int) {
	directory := j.network.GetDirectory()
	groupID := j.findProposer(directory.Network.GetChain(), slot, view)
	for _, node := range directory.Nodes {
		if node.GroupID != nil && *node.GroupID == groupID {
			nodes = append(nodes, node.Index)
		}
	}
	return nodes
}

// findProposer asks the running nodes, starting with the one whose last probe had the latest head.
func (j *injector) findProposer(chain consensus.Chain, slot, view uint64) uint64 {
	var probes []recording.Event
	observers := j.getObservers()
	for node, o := range observers {
		state := j.getState(devnet.Target{Index: node, Process: devnetdir.NodeProcess})
		if probe := o.lastProbe.Load(); probe != nil && state.isRunning && !state.isPaused {
			probes = append(probes, recording.Event{Node: node, Slot: probe.Slot})
		}
	}
	slices.SortStableFunc(probes, func(x, y recording.Event) int { return cmp.Compare(y.Slot, x.Slot) })
	// In a long stall no node may serve its head.
	for _, block := range []sdk.ID{sdk.Head, sdk.Finalized} {
		for _, probe := range probes {
			if groupID, err := queryProposer(j.ctx, observers[probe.Node].client, chain, block, slot, view); err == nil {
				return groupID
			}
		}
	}
	fmt.Fprintf(j.progress, "slot %d: no node serves a state, so the proposer is drawn from the genesis\n", slot)
	return chain.GetViewProposer(&j.genesisCore, slot, view)
}

// queryProposer returns the signer of block if that is a segment of slot, perhaps a backup, and otherwise the scheduled group (SET-3).
// For a view above 0 it returns the group that may continue block in that view (SET-7).
func queryProposer(ctx context.Context, client *sdk.Client, chain consensus.Chain, block sdk.ID, slot, view uint64) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, proposerQueryTimeout)
	defer cancel()
	header, err := client.GetHeader(ctx, block)
	if err != nil || view == 0 && header.Header.Position.GetSlot() >= slot {
		return header.Header.Proposer, err
	}
	manifest, err := client.GetManifest(ctx, block)
	if err != nil {
		return 0, err
	}
	return chain.GetViewProposer(&manifest.Core, slot, view), nil
}
