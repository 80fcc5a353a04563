// Package monitor polls the nodes of a devnet or a deployment and prints what they report.
package monitor

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const (
	requestTimeout   = 5 * time.Second
	concurrentPolls  = 128
	rateWindowSlots  = 5
	stateStopped     = "stopped"
	stateUnreachable = "unreachable"
)

// NodeStatus is one node's answer. The roots are zero where the node gave none.
type NodeStatus struct {
	Index  int    `json:"index"`
	Client string `json:"client"`
	APIURL string `json:"api_url"`
	// State is stopped, unreachable, or the node's own: syncing, ready or diverged.
	State string `json:"state"`
	Error string `json:"error,omitempty"`
	// Signer is running, stopped, none, or remote if it runs on another host.
	Signer             string         `json:"signer"`
	PeerCount          uint64         `json:"peer_count"`
	HeadSlot           uint64         `json:"head_slot"`
	HeadRoot           types.Root     `json:"head_root,omitzero"`
	FinalizedSlot      uint64         `json:"finalized_slot"`
	FinalizedPosition  types.Position `json:"finalized_position"`
	FinalizedStateRoot types.Root     `json:"finalized_state_root,omitzero"`
}

// Status is one poll of every node.
type Status struct {
	// ClockSlot is negative before genesis.
	ClockSlot     int64  `json:"clock_slot"`
	HeadSlot      uint64 `json:"head_slot"`
	FinalizedSlot uint64 `json:"finalized_slot"`
	ReadyCount    int    `json:"ready_count"`
	// DoRootsAgree is false if two nodes report different state roots for one finalized position.
	DoRootsAgree bool `json:"roots_agree"`
	// TransfersPerSecond counts the blocks of the last five slots. It is nil if no node served them.
	TransfersPerSecond *float64     `json:"transfers_per_second"`
	Nodes              []NodeStatus `json:"nodes"`
}

// Monitor keeps connections and block sizes between polls. It is not safe for concurrent use.
type Monitor struct {
	clients        []*sdk.Client
	transferCounts map[types.Root]int
}

// Close closes the connections.
func (m *Monitor) Close() {
	for _, client := range m.clients {
		client.Close()
	}
}

// Poll asks every node. It takes the state of local processes from the pids in directory.
func (m *Monitor) Poll(ctx context.Context, directory *devnetdir.Directory) (Status, error) {
	for _, node := range directory.Nodes[len(m.clients):] {
		client, err := directory.NewClient(node)
		if err != nil {
			return Status{}, fmt.Errorf("node %d: %w", node.Index, err)
		}
		m.clients = append(m.clients, client)
	}
	nodes := make([]NodeStatus, len(directory.Nodes))
	var group errgroup.Group
	group.SetLimit(concurrentPolls)
	for index, node := range directory.Nodes {
		group.Go(func() error {
			nodes[index] = pollNode(ctx, m.clients[index], node, directory.IsLocal(node))
			return nil
		})
	}
	_ = group.Wait() // A node's failure is part of its status.

	config := directory.Network.Config
	status := summarizeNodes(nodes, config.SlotAt(time.Now().UnixMilli()))
	for _, node := range nodes {
		if node.State == string(sdk.NodeReady) && node.HeadSlot == status.HeadSlot {
			if rate, err := m.measureRate(ctx, m.clients[node.Index], config, status); err == nil {
				status.TransfersPerSecond = &rate
			}
			break
		}
	}
	return status, ctx.Err()
}

func pollNode(ctx context.Context, client *sdk.Client, node devnetdir.Node, isLocal bool) NodeStatus {
	status := NodeStatus{Index: node.Index, Client: node.Client, APIURL: node.APIURL, State: stateStopped, Signer: stateStopped}
	switch {
	case node.GroupID == nil:
		status.Signer = "none"
	case !isLocal:
		status.Signer = "remote"
	case node.SignerPID != nil:
		status.Signer = "running"
	}
	if isLocal && node.PID == nil {
		return status
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	position, err := client.GetPosition(ctx)
	if err != nil {
		status.State, status.Error = stateUnreachable, err.Error()
		return status
	}
	status.State, status.HeadSlot, status.FinalizedSlot = string(position.State), position.HeadSlot, position.FinalizedSlot
	status.FinalizedPosition = position.FinalizedPosition
	status.HeadRoot, status.FinalizedStateRoot = position.Head.Root, position.Finalized.Header.StateRoot
	status.PeerCount, _ = client.GetPeerCount(ctx) // It only adds detail.
	return status
}

func summarizeNodes(nodes []NodeStatus, clockSlot int64) Status {
	status := Status{ClockSlot: clockSlot, DoRootsAgree: true, Nodes: nodes}
	rootByPosition := map[types.Position]types.Root{}
	for _, node := range nodes {
		status.HeadSlot, status.FinalizedSlot = max(status.HeadSlot, node.HeadSlot), max(status.FinalizedSlot, node.FinalizedSlot)
		if node.State == string(sdk.NodeReady) {
			status.ReadyCount++
		}
		if node.FinalizedStateRoot == (types.Root{}) {
			continue
		}
		if root, isKnown := rootByPosition[node.FinalizedPosition]; isKnown && root != node.FinalizedStateRoot {
			status.DoRootsAgree = false
		}
		rootByPosition[node.FinalizedPosition] = node.FinalizedStateRoot
	}
	return status
}

// measureRate returns the transfers a second in the last complete slots. It downloads each block once.
func (m *Monitor) measureRate(ctx context.Context, client *sdk.Client, config types.Config, status Status) (float64, error) {
	lastSlot := uint64(max(int64(status.HeadSlot), status.ClockSlot-1))
	slotCount := min(lastSlot, rateWindowSlots)
	firstSlot := lastSlot - slotCount + 1
	if firstSlot > status.HeadSlot {
		return 0, nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	headers, err := client.GetHeaders(ctx, types.NewPlainPosition(firstSlot), int(slotCount)*types.MaxSegments)
	if err != nil {
		return 0, err
	}
	counts, total := map[types.Root]int{}, 0
	for _, signed := range headers {
		if signed.Header.Position.GetSlot() > lastSlot {
			break
		}
		root := signed.Header.Root()
		count, isKnown := m.transferCounts[root]
		if !isKnown {
			block, err := client.GetBlockByRoot(ctx, root)
			if err != nil {
				return 0, err
			}
			count = len(block.Body.Transfers)
		}
		counts[root], total = count, total+count
	}
	m.transferCounts = counts
	return 1000 * float64(total) / float64(slotCount*config.SlotDurationMs), nil
}
