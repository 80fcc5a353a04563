package main

import (
	"context"
	"fmt"
	"time"

	"puddlewick.example/puddlewick/bench/internal/cores"
	"puddlewick.example/puddlewick/bench/internal/link"
	"puddlewick.example/puddlewick/internal/testing/load/usage"
	"puddlewick.example/puddlewick/sdk"
)

// joinResult describes a new node on one core.
type joinResult struct {
	// Seconds is from process start to ready.
	Seconds float64 `json:"seconds"`
	// DownloadedBytes is what had crossed the slow link by then.
	DownloadedBytes int64 `json:"downloaded_bytes,omitzero"`
	// The other fields are read one slot later, so that they include deferred work.
	CPUSeconds            float64 `json:"cpu_seconds"`
	AnonymousMiB          float64 `json:"anonymous_mib"`
	ImportSeconds         float64 `json:"block_import_seconds"`
	ImportedTransferCount float64 `json:"imported_transfers"`
}

// joinNode starts a node without stake, checks that it agrees with the others, and removes it.
// It runs on the driver's last core, so no load should be running. slowLink may be nil.
func (b *benchmark) joinNode(ctx context.Context, n *network, slowLink *link.Link) (result joinResult, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var nodeFlags []string
	if slowLink != nil {
		if nodeFlags, err = n.startRelays(ctx, slowLink); err != nil {
			return result, err
		}
	}
	targets, err := n.AddNodes(ctx, 1)
	if err != nil {
		return result, err
	}
	startedAt := time.Now()
	if err := n.Start(targets, nodeFlags...); err != nil {
		return result, err
	}
	if err := n.attachNode(targets[0].Index, b.layout.Driver[len(b.layout.Driver)-1]); err != nil {
		return result, err
	}
	client, pid := n.clients[n.nodeCount], n.nodePIDs[n.nodeCount]
	if err := waitUntilReady(ctx, client); err != nil {
		return result, err
	}
	result.Seconds = time.Since(startedAt).Seconds()
	if slowLink != nil {
		result.DownloadedBytes = slowLink.GetDownloadedBytes()
		if err := n.checkRelayed(pid); err != nil {
			return result, err
		}
	}
	if err := sdk.Sleep(ctx, n.slotDuration); err != nil {
		return result, err
	}
	reading, err := cores.ReadProcess(pid)
	if err != nil {
		return result, err
	}
	metrics, err := client.GetMetrics(ctx)
	if err != nil {
		return result, err
	}
	result.CPUSeconds, result.AnonymousMiB = reading.CPUTime.Seconds(), reading.AnonymousMiB
	result.ImportSeconds = usage.FindMetric(metrics, "puddlewick_block_import_seconds_sum")
	result.ImportedTransferCount = usage.FindMetric(metrics, "puddlewick_imported_transfers_total")
	if err := n.checkAgreement(ctx); err != nil {
		return result, err
	}
	client.Close()
	n.clients, n.nodePIDs = n.clients[:n.nodeCount], n.nodePIDs[:n.nodeCount]
	if err := n.Kill(targets); err != nil {
		return result, err
	}
	return result, n.WipeData(targets[0])
}

const (
	importBlockSize = 20_000
	// importSlotCount slots at blockHeadroom times the block size fill ten blocks, all in epoch 0,
	// where a new node replays from genesis instead of using checkpoint sync (SYNC-JUMP-1).
	importSlotCount = 8
)

// importResult is the difference between a node that joins an empty chain and one that joins after the load.
type importResult struct {
	TransferCount uint64 `json:"transfer_count"`
	// ImportMicroseconds is the node's own timer of the transition and its signature checks, in wall time.
	ImportMicroseconds float64 `json:"import_microseconds_per_transfer"`
	// CPUMicroseconds is the whole process: it also downloads, stores and indexes.
	CPUMicroseconds float64 `json:"cpu_microseconds_per_transfer"`
}

func (r importResult) String() string {
	return fmt.Sprintf("%.1f µs a transfer by the node's import timer, %.1f µs of process CPU time (%d cold transfers in blocks of %d)",
		r.ImportMicroseconds, r.CPUMicroseconds, r.TransferCount, importBlockSize)
}

func (b *benchmark) runImport(ctx context.Context, client string) error {
	options := b.newNetworkOptions(client, importBlockSize)
	options.SlotsPerCheckpoint = 2
	return b.withNetwork(ctx, options, nil, func(ctx context.Context, n *network) error {
		before, err := b.joinNode(ctx, n, nil)
		if err != nil {
			return err
		}
		loaded, err := b.offerLoad(ctx, n, blockHeadroom*importBlockSize/n.slotDuration.Seconds(), importSlotCount)
		if err != nil {
			return err
		}
		after, err := b.joinNode(ctx, n, nil)
		if err != nil {
			return err
		}
		count := loaded.Report.Transfers.Submitted
		if after.ImportedTransferCount != float64(count) {
			return fmt.Errorf("the new node has puddlewick_imported_transfers_total=%.0f, expected %d", after.ImportedTransferCount, count)
		}
		return b.recordResult(client, "", importResult{count, 1e6 * (after.ImportSeconds - before.ImportSeconds) / float64(count),
			1e6 * (after.CPUSeconds - before.CPUSeconds) / float64(count)})
	})
}
