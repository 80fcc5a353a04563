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
	// startTimeout is the time from a node's entry in a devnet's manifest until its process answers and has peers.
	startTimeout = 10 * time.Second
	// maxCertificateAgeSlots is the age of the certificate in the head, which is for its parent, after the longest normal gap.
	maxCertificateAgeSlots = health.MaxEmptySlots + 2
)

// nodeState is a node's answer to one poll. If err is not nil, Position is zero.
type nodeState struct {
	Node
	sdk.Position
	// publicKey is set once the node has proved to be on this chain.
	publicKey types.EdKey
	// hasNoPeer is known only for a syncing node.
	hasNoPeer bool
	// startDeadline is when a node that was added to the inventory must answer and have peers. It is zero once the node has.
	startDeadline time.Time
	err           error
}

func (n *nodeState) hasHead() bool      { return n.Head.Root != types.Root{} }
func (n *nodeState) hasFinalized() bool { return n.Finalized.Root != types.Root{} }

// isIsolated reports whether a ready node reaches so little stake that the rest can finalize without it (NET-STATUS-5).
// The reached stake counts only direct peers, so a recent certificate, which needs two thirds of the stake, overrides it.
func (o *observation) isIsolated(node *nodeState) bool {
	certificateAgeSlots := o.clockSlot - int64(max(node.Head.Header.JustifiedPosition.GetSlot(), node.FinalizedSlot))
	return node.State == sdk.NodeReady && node.TotalStake > 0 && node.ReachedStake <= node.TotalStake/3 && certificateAgeSlots > maxCertificateAgeSlots
}

// observation is the input of one view.
type observation struct {
	network   *sdk.Network
	inventory Inventory
	time      time.Time
	clockSlot int64
	nodes     []nodeState
	// head is a node with the best head (see selectTips), and finalized one with the latest finalized block. Either may be nil.
	head, finalized *nodeState
	tree            blockTree
	// core is from the latest head state that a node has served, or nil.
	core *types.StateCore
	// voting is nil if no node has reported it. survey is empty unless an upgrade is scheduled.
	voting       *health.Voting
	survey       health.Survey
	delayHistory []int64
	transfers    transferSummary
	// ancestry compares the nodes' finalized blocks that precede the tree with the finalized chain.
	ancestry map[sdk.BlockID]agreement
	// unresolvedNodes names the nodes of an earlier conflict that have not agreed since.
	unresolvedNodes map[string]bool
}

func (d *Dashboard) pollNodes(ctx context.Context, nodes []Node, now time.Time) []nodeState {
	states := make([]nodeState, len(nodes))
	var group errgroup.Group
	group.SetLimit(concurrentPolls)
	for index, node := range nodes {
		previous, isKnown := d.nodes[node.Name]
		if !isKnown && d.nodes != nil {
			previous.startDeadline = now.Add(startTimeout)
		}
		group.Go(func() error {
			states[index] = pollNode(ctx, node, previous, d.network.GenesisRoot)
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
	if state.State == sdk.NodeSyncing {
		peerCount, err := node.Client.GetPeerCount(ctx)
		state.hasNoPeer = err == nil && peerCount == 0
	}
	if state.err != nil || state.hasNoPeer || state.Phase == "connecting" {
		state.startDeadline = previous.startDeadline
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
	o.head, o.finalized = nil, nil
	for offset := range o.nodes {
		node := &o.nodes[(rotation+offset)%len(o.nodes)]
		if node.hasFinalized() && (o.finalized == nil || node.Finalized.Header.Position.IsAfter(o.finalized.Finalized.Header.Position)) {
			o.finalized = node
		}
	}
	for offset := range o.nodes {
		node := &o.nodes[(rotation+offset)%len(o.nodes)]
		if node.hasHead() && (o.head == nil || o.hasBetterHead(node, o.head)) {
			o.head = node
		}
	}
}

// hasBetterHead applies FC-HEAD-1 only among descendants of the finalized block, as a node's own tree does.
func (o *observation) hasBetterHead(node, other *nodeState) bool {
	if o.lacksFinalizedBlock(node) != o.lacksFinalizedBlock(other) {
		return o.lacksFinalizedBlock(other)
	}
	if o.isIsolated(node) != o.isIsolated(other) {
		return o.isIsolated(other)
	}
	return node.Head.Header.Outranks(other.Head.Header)
}

// lacksFinalizedBlock reports whether the chain of node's head is known to lack the latest finalized block.
func (o *observation) lacksFinalizedBlock(node *nodeState) bool {
	if o.finalized == nil {
		return false
	}
	root, position, finalized := node.Head.Root, node.Head.Header.Position, o.finalized.Finalized
	for known := o.tree[root]; known != nil && position.IsAfter(finalized.Header.Position); known = o.tree[known.ParentRoot] {
		root, position = known.root, known.Position
	}
	return !position.IsAfter(finalized.Header.Position) && root != finalized.Root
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

// isFollowingHead reports whether node is ready, at most two slots from the best head, and on that head's side of any partition.
func (o *observation) isFollowingHead(node *nodeState) bool {
	if !node.hasHead() || o.isIsolated(node) && !o.isIsolated(o.head) {
		return false
	}
	isOnFork := o.lacksFinalizedBlock(node) && !node.Head.Header.Position.IsBefore(o.finalized.Finalized.Header.Position)
	return !isOnFork && node.HeadSlot+2 >= o.head.HeadSlot
}

// rankSearchNodes returns the nodes that answer: first those that follow the head, then by finalized slot and length of history.
func (o *observation) rankSearchNodes() []nodeState {
	nodes := slices.DeleteFunc(slices.Clone(o.nodes), func(node nodeState) bool { return node.err != nil })
	getRank := func(node *nodeState) int {
		if o.isFollowingHead(node) {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(nodes, func(first, second nodeState) int {
		return cmp.Or(cmp.Compare(getRank(&first), getRank(&second)), cmp.Compare(second.FinalizedSlot, first.FinalizedSlot), compareHistory(first, second))
	})
	return nodes
}

func compareHistory(first, second nodeState) int {
	return cmp.Compare(first.EarliestSlot, second.EarliestSlot)
}

// selectSearchClients returns the best-ranked nodes, and the one with the longest history.
func (o *observation) selectSearchClients() []*sdk.Client {
	nodes := o.rankSearchNodes()
	if len(nodes) <= maxSearchClients {
		return listClients(nodes)
	}
	clients := listClients(nodes[:maxSearchClients])
	if archive := slices.MinFunc(nodes, compareHistory); !slices.Contains(clients, archive.Client) {
		clients = append(clients, archive.Client)
	}
	return clients
}

func listClients(nodes []nodeState) (clients []*sdk.Client) {
	for _, node := range nodes {
		clients = append(clients, node.Client)
	}
	return clients
}
