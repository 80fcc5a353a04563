package dashboard

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"puddlewick.example/puddlewick/internal/health"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const (
	// concurrentPolls lets 600 unreachable nodes cost one timeout.
	concurrentPolls  = 1024
	maxSearchClients = 3
	unknownClient    = "unknown"
)

// nodeState is a node's answer to one poll. If err is not nil, Position is zero.
type nodeState struct {
	Node
	sdk.Position
	// publicKey is set once the node has proved to be on this chain.
	publicKey types.EdKey
	err       error
}

func (n *nodeState) hasHead() bool      { return n.Head.Root != types.Root{} }
func (n *nodeState) hasFinalized() bool { return n.Finalized.Root != types.Root{} }

// observation is the input of one view.
type observation struct {
	network   *sdk.Network
	inventory Inventory
	time      time.Time
	clockSlot int64
	nodes     []nodeState
	// head is a node with the best head (FC-HEAD-1), and finalized one with the latest finalized block. Either may be nil.
	head, finalized *nodeState
	tree            blockTree
	// core is from the latest head state that a node has served, or nil.
	core *types.StateCore
	// voting is nil if no node has reported it. survey is empty unless an upgrade is scheduled.
	voting       *health.Voting
	survey       health.Survey
	delayHistory []int64
	latencies    []time.Duration
}

func (d *Dashboard) pollNodes(ctx context.Context, nodes []Node) []nodeState {
	states := make([]nodeState, len(nodes))
	var group errgroup.Group
	group.SetLimit(concurrentPolls)
	for index, node := range nodes {
		group.Go(func() error {
			states[index] = pollNode(ctx, node, d.nodes[node.Name], d.network.GenesisRoot)
			return nil
		})
	}
	_ = group.Wait() // A node's failure is part of its state.
	d.nodes = make(map[string]nodeState, len(states))
	for _, state := range states {
		d.nodes[state.Name] = state
	}
	return states
}

func pollNode(ctx context.Context, node Node, previous nodeState, genesisRoot types.Root) nodeState {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	state := nodeState{Node: node, publicKey: previous.publicKey}
	state.ClientName = cmp.Or(previous.ClientName, node.ClientName, unknownClient)
	state.Member = cmp.Or(previous.Member, node.Member)
	// A node that has restarted may be another client.
	if previous.State != sdk.NodeReady {
		state.err = state.fetchIdentity(ctx, genesisRoot)
	}
	if state.err == nil {
		state.Position, state.err = node.Client.GetPosition(ctx)
	}
	return state
}

func (n *nodeState) fetchIdentity(ctx context.Context, genesisRoot types.Root) error {
	genesis, err := n.Client.GetGenesis(ctx)
	if err != nil {
		return err
	}
	if genesis.Root != genesisRoot {
		return fmt.Errorf("%w: genesis_root=%s, expected %s", sdk.ErrWrongChain, genesis.Root, genesisRoot)
	}
	version, err := n.Client.GetVersion(ctx)
	if err != nil {
		return err
	}
	identity, err := n.Client.GetIdentity(ctx)
	if err != nil {
		return err
	}
	name, _, _ := strings.Cut(version, "/")
	n.ClientName, n.publicKey = fmt.Sprintf("%.24s", cmp.Or(name, unknownClient)), identity.PublicKey
	n.Member = &identity.Member
	return nil
}

// selectTips sets head and finalized. Among equals it starts at another node for each rotation, which spreads the downloads.
func (o *observation) selectTips(rotation int) {
	for offset := range o.nodes {
		node := &o.nodes[(rotation+offset)%len(o.nodes)]
		if node.hasHead() && (o.head == nil || node.Head.Header.Outranks(o.head.Head.Header)) {
			o.head = node
		}
		if node.hasFinalized() && (o.finalized == nil || node.FinalizedSlot > o.finalized.FinalizedSlot) {
			o.finalized = node
		}
	}
}

// getDelaySlots returns the age of the finalized block, which must be known.
func (o *observation) getDelaySlots() int64 {
	return o.getHealth().GetDelaySlots()
}

// getWindow returns the timeline's slots.
func (o *observation) getWindow() (firstSlot, lastSlot uint64) {
	lastSlot = uint64(max(o.clockSlot, 0))
	if o.head != nil {
		// A slow poll can see a later slot's block. The bound keeps one wrong answer from emptying the window.
		lastSlot = min(max(lastSlot, o.head.HeadSlot), lastSlot+windowSlots/4)
	}
	return lastSlot - min(lastSlot, windowSlots-1), lastSlot
}

// isFollowingHead reports whether node is ready and at most two slots from the best head.
func (o *observation) isFollowingHead(node *nodeState) bool {
	return node.hasHead() && node.HeadSlot+2 >= o.head.HeadSlot
}

// selectSearchClients prefers nodes that follow the head, then those with the longest history.
func (o *observation) selectSearchClients() (clients []*sdk.Client) {
	nodes := slices.DeleteFunc(slices.Clone(o.nodes), func(node nodeState) bool { return node.err != nil })
	getRank := func(node *nodeState) int {
		if o.isFollowingHead(node) {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(nodes, func(first, second nodeState) int {
		return cmp.Or(cmp.Compare(getRank(&first), getRank(&second)), cmp.Compare(first.EarliestSlot, second.EarliestSlot))
	})
	for _, node := range nodes[:min(len(nodes), maxSearchClients)] {
		clients = append(clients, node.Client)
	}
	return clients
}
