package node

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/metrics"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/syncer"
)

// writeDivergence writes the files of FC-DIVERGE-2.
func (n *node) writeDivergence(failure *chain.Failure) error {
	directory := filepath.Join(n.Settings.DataDirectory, "diverged", failure.Root.String())
	block, pre, post, err := n.chain.ReproduceFailure(failure)
	if err == nil {
		err = os.MkdirAll(directory, 0o700)
	}
	if err != nil {
		return err
	}
	writeFile := func(name string, write func(io.Writer) error) error {
		file, err := os.Create(filepath.Join(directory, "."+name))
		if err != nil {
			return err
		}
		if err := errors.Join(write(file), file.Close()); err != nil {
			return err
		}
		return os.Rename(file.Name(), filepath.Join(directory, name))
	}
	return errors.Join(
		writeFile("pre_state.ssz", func(writer io.Writer) error { return state.WriteSSZ(writer, pre) }),
		writeFile("post_state.ssz", func(writer io.Writer) error { return state.WriteSSZ(writer, post) }),
		os.WriteFile(filepath.Join(directory, "block.ssz"), block.Encoded, 0o600),
	)
}

func (n *node) readGauges() ([]metrics.Gauge, []limits.Usage) {
	syncState := n.GetState()
	n.UpdateSubscriptions() // So that a scrape never shows a syncing node with subscriptions.
	view := n.chain.GetView()
	finalizedSlot, sourceSlot := n.chain.GetReportedFinality(view)
	var activeValidators uint64
	for _, entry := range view.HeadState.Sets.Active {
		activeValidators += view.HeadState.Groups[entry.GroupID].ValidatorCount
	}
	isState := map[syncer.State]float64{syncState: 1}
	var gauges []metrics.Gauge
	add := func(name, help string, value float64) {
		gauges = append(gauges, metrics.Gauge{Name: name, Help: help, Value: value})
	}
	add("libp2p_peers", "Authenticated peers.", float64(len(n.network.ListPeers())))
	add("beacon_head_slot", "Slot of the head.", float64(view.Head.Header.Slot))
	add("beacon_finalized_epoch", "The finalized epoch.", float64(n.chain.Network.GetEpoch(sourceSlot)))
	add("beacon_current_justified_epoch", "Epoch of the head state's justified slot.", float64(n.chain.Network.GetEpoch(view.HeadState.Justified.Slot)))
	add("beacon_current_active_validators", "Validators of the head state's active set.", float64(activeValidators))
	add("puddlewick_clock_slot", "Slot of the node's clock.", float64(n.getClockSlot()))
	add("puddlewick_finalized_slot", "Slot of the finalized block.", float64(finalizedSlot))
	add("puddlewick_syncing", "1 while the node is syncing.", isState[syncer.Syncing])
	add("puddlewick_diverged", "1 while the node is diverged.", isState[syncer.Diverged])
	add("puddlewick_peer_clock_offset_seconds", "The peers' median clock minus the node's.", float64(int64(n.GetPeerClockMs())-n.clock.Now().UnixMilli())/1000)
	add("puddlewick_signers", "Attached signers.", float64(n.signers.CountSigners()))
	add("puddlewick_gossip_subscriptions", "Subscribed topics.", float64(n.network.CountSubscriptions()))
	add("puddlewick_pending_transfers", "Queued transfers.", float64(n.pool.CountQueued()))
	return gauges, slices.Concat(
		n.getUsage(), n.store.GetUsage(&n.chain.Network.Config, view.HeadState.EstimateBytes()),
		n.network.GetUsage(), n.api.GetUsage(),
		[]limits.Usage{
			n.direct.GetUsage(), n.forwarder.GetUsage(),
			limits.CountUsage("import_queue", n.imports.count(), maxRunningEffects, 2*n.chain.Network.GetMaxBlockBytes()),
		},
	)
}
