package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/bench/internal/cores"
	"puddlewick.example/puddlewick/bench/internal/workload"
	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/sdk"
)

// mixedClients names a network of all clients, in which a second client confirms each block.
const mixedClients = "mixed"

// network is a running devnet, with each node on its own cores.
type network struct {
	*devnet.Network
	slotDuration time.Duration
	// nodeCount leaves out the nodes of joinNode.
	nodeCount int
	// clients[i] calls node i.
	clients              []*sdk.Client
	nodePIDs, signerPIDs []int
	// profileURL is node 0's Go profile server, or empty without --profile.
	profileURL  string
	peakDiskMiB atomic.Int64
}

// newNetworkOptions returns the production parameters for four nodes of client.
func (b *benchmark) newNetworkOptions(client string, maxTransfersPerBlock uint64) devnet.Options {
	options := devnet.NewOptions()
	options.NodeCount, options.Clients, options.MaxTransfersPerBlock = cores.NodeCount, []string{client}, maxTransfersPerBlock
	if client == mixedClients {
		options.Clients = devnet.NewOptions().Clients
	}
	options.SlotDuration, options.SegmentInterval, options.SlotsPerEpoch = b.slotDuration, b.segmentInterval, b.slotsPerEpoch
	options.SlotsPerCheckpoint = min(b.slotsPerCheckpoint, b.slotsPerEpoch)
	return options
}

// withNetwork starts a new network, calls measure, and stops it. It deletes the stores, and
// after a failure keeps the logs.
func (b *benchmark) withNetwork(ctx context.Context, options devnet.Options, nodeFlags []string, measure func(context.Context, *network) error) (err error) {
	path, err := os.MkdirTemp(b.outputDirectory, options.Clients[0]+"-")
	if err != nil {
		return err
	}
	created, err := devnet.Create(ctx, path, options, devnet.RunOptions{BinDirectory: b.binDirectory, SkipResourceCheck: true})
	if err != nil {
		return errors.Join(err, os.RemoveAll(path))
	}
	n := &network{Network: created, slotDuration: options.SlotDuration, nodeCount: options.NodeCount}
	defer func() {
		for _, client := range n.clients {
			client.Close()
		}
		if err = errors.Join(err, n.StopAll()); err == nil {
			err = os.RemoveAll(path)
			return
		}
		directory := n.GetDirectory()
		err = errors.Join(fmt.Errorf("%w (logs: %s)", err, directory.GetLogDirectory()),
			os.RemoveAll(filepath.Dir(directory.GetDataPath(0, devnetdir.NodeProcess))), os.RemoveAll(directory.GetNetworkPath()))
	}()
	return n.limitDisk(ctx, b.maxDiskMiB, func(ctx context.Context) error {
		if err := b.startNetwork(ctx, n, nodeFlags); err != nil {
			return err
		}
		if err := n.waitForFirstBlock(ctx); err != nil {
			return err
		}
		return measure(ctx, n)
	})
}

// startNetwork divides the nodes' cores equally. Every node and signer inherits GOMAXPROCS.
func (b *benchmark) startNetwork(ctx context.Context, n *network, nodeFlags []string) error {
	coreCount := len(b.layout.Nodes) / n.nodeCount
	if err := os.Setenv("GOMAXPROCS", fmt.Sprint(coreCount)); err != nil {
		return err
	}
	if b.isProfiling {
		placements, err := devnet.PlaceOnLoopback(1)
		if err != nil {
			return err
		}
		port := fmt.Sprint(placements[0].FirstPort)
		n.profileURL = "http://127.0.0.1:" + port + "/debug/pprof/profile"
		if err := n.Start([]devnet.Target{{Process: devnetdir.NodeProcess}}, append([]string{"--pprof-port", port}, nodeFlags...)...); err != nil {
			return err
		}
	}
	if err := n.StartAll(ctx, nodeFlags...); err != nil {
		return err
	}
	for index := range n.nodeCount {
		if err := n.attachNode(index, b.layout.Nodes[index*coreCount:][:coreCount]...); err != nil {
			return err
		}
	}
	return nil
}

// waitForFirstBlock keeps start-up out of the measurements: a signer whose node was ready late skips its first slots (SIGNER-FENCE-1).
func (n *network) waitForFirstBlock(ctx context.Context) error {
	return workload.WaitUntil(ctx, "every node is ready and has a block", 10*time.Minute, func() bool {
		return !slices.ContainsFunc(n.clients, func(client *sdk.Client) bool {
			status, err := client.GetSyncStatus(ctx)
			return err != nil || status.State != sdk.NodeReady || status.HeadSlot == 0
		})
	})
}

// attachNode pins the next node, which is running, and creates its API client.
func (n *network) attachNode(index int, coreList ...int) error {
	directory := n.GetDirectory()
	node := directory.Nodes[index]
	if node.PID == nil {
		return fmt.Errorf("node=%d has exited", index)
	}
	client, err := directory.NewClient(node)
	if err != nil {
		return err
	}
	n.clients, n.nodePIDs = append(n.clients, client), append(n.nodePIDs, *node.PID)
	if node.SignerPID != nil {
		n.signerPIDs = append(n.signerPIDs, *node.SignerPID)
	}
	return cores.Pin(*node.PID, coreList...)
}

func (n *network) getSlotStart(slot uint64) time.Time {
	return time.Unix(int64(n.GetDirectory().GenesisTime), 0).Add(time.Duration(slot) * n.slotDuration)
}

// getNextSlot returns the first slot that has not started.
func (n *network) getNextSlot() uint64 {
	return uint64(time.Since(n.getSlotStart(0))/n.slotDuration) + 1
}

func waitUntilReady(ctx context.Context, client *sdk.Client) error {
	return workload.WaitUntil(ctx, client.URL()+" is ready", 5*time.Minute, func() bool {
		state, err := client.GetHealth(ctx)
		return err == nil && state == sdk.NodeReady
	})
}

// checkAgreement waits until every node has finalized node 0's finalized block.
func (n *network) checkAgreement(ctx context.Context) error {
	expected, err := n.clients[0].GetHeader(ctx, sdk.Finalized)
	if err != nil {
		return err
	}
	for index, client := range n.clients {
		var actual sdk.Header
		err := workload.WaitUntil(ctx, fmt.Sprintf("node=%d finalizes slot=%d", index, expected.Header.Position.GetSlot()), 16*n.slotDuration, func() bool {
			actual, err = client.GetHeader(ctx, sdk.ID(expected.Header.Position.String()))
			return err == nil && actual.Finalized
		})
		if err != nil {
			return err
		}
		if actual.Root != expected.Root {
			return fmt.Errorf("P2: node=%d finalized block=%s at slot=%d, expected %s", index, actual.Root, expected.Header.Position.GetSlot(), expected.Root)
		}
	}
	return nil
}
