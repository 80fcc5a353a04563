// Package dashboard polls the nodes of a network and serves what they report as a web page.
//
// One goroutine polls, and renders the page once for each poll, so that viewers cost the nodes
// nothing. Only a search reaches a node. The page has no script and no external asset.
package dashboard

import (
	"context"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const (
	// windowSlots is the length of the timeline, and bounds the blocks in memory.
	windowSlots = 64
	// pollTimePerNode slows the polls of a large network.
	pollTimePerNode = 5 * time.Millisecond
	// pollOffsetPercent is late enough in a slot for its block to have reached every node.
	pollOffsetPercent = 80
	requestTimeout    = 3 * time.Second
)

// Node is a node to poll. Name is unique. ClientName is shown until the node has answered, and may be empty.
type Node struct {
	Name, ClientName string
	Client           *sdk.Client
}

// Host is the node that runs beside a key group's signer.
type Host struct {
	NodeKey    types.EdKey
	ClientName string
}

// Inventory is what the chain does not record: the nodes, and where the key groups run.
type Inventory struct {
	Nodes []Node
	// HostsByGroupID and HostsByGroupKey may lack any group.
	HostsByGroupID  map[uint64]Host
	HostsByGroupKey map[types.BLSKey]Host
}

// Dashboard is an http.Handler. Run keeps its page current.
type Dashboard struct {
	network       *sdk.Network
	readInventory func() (Inventory, error)
	// latest is the result of the last poll, and is immutable.
	latest atomic.Pointer[publication]

	// Only Poll uses these fields.
	nodes        map[string]nodeState
	tree         blockTree
	core         *types.StateCore
	finality     finalityWatcher
	delayHistory []int64
	pollCount    int
}

// publication is a view with its rendered page.
type publication struct {
	view *view
	page []byte
	// searchClients are the nodes that a search asks, in order.
	searchClients []*sdk.Client
}

// New returns a dashboard that calls readInventory before each poll.
func New(network *sdk.Network, readInventory func() (Inventory, error)) *Dashboard {
	return &Dashboard{network: network, readInventory: readInventory, tree: blockTree{}}
}

// Run polls until ctx ends. It passes a failed poll's error to onError, and carries on.
func (d *Dashboard) Run(ctx context.Context, onError func(error)) {
	defer d.finality.stop()
	config := d.network.Config
	for {
		if err := d.Poll(ctx, time.Now); err != nil && ctx.Err() == nil {
			onError(err)
		}
		offsetMs := int64(config.SlotDurationMs) * pollOffsetPercent / 100
		lastPollSlot := config.SlotAt(time.Now().UnixMilli() - offsetMs)
		nextPollMs := config.SlotStartMs(0) + (lastPollSlot+d.getPollSlots())*int64(config.SlotDurationMs) + offsetMs
		if sdk.Sleep(ctx, time.Until(time.UnixMilli(nextPollMs))) != nil {
			return
		}
	}
}

// getPollSlots returns the number of slots from one poll to the next.
func (d *Dashboard) getPollSlots() int64 {
	intervalMs := max(time.Second, time.Duration(len(d.nodes))*pollTimePerNode).Milliseconds()
	return (intervalMs-1)/int64(d.network.Config.SlotDurationMs) + 1
}

// Poll queries every node once and publishes the page. It must not run concurrently with itself.
func (d *Dashboard) Poll(ctx context.Context, getTime func() time.Time) error {
	inventory, err := d.readInventory()
	if err != nil {
		return err
	}
	d.pollCount++
	// The time precedes the answers, so that waiting for a dead node does not look like a stall.
	o := &observation{network: d.network, inventory: inventory, time: getTime(), tree: d.tree}
	o.clockSlot = d.network.Config.SlotAt(o.time.UnixMilli())
	o.nodes = d.pollNodes(ctx, inventory.Nodes)
	o.selectTips(d.pollCount)
	d.readChain(ctx, o)
	d.finality.follow(ctx, o)
	if o.finalized != nil {
		d.delayHistory = keepLast(append(d.delayHistory, o.getDelaySlots()), maxDelayHistory)
	}
	o.core, o.delayHistory, o.latencies = d.core, d.delayHistory, d.finality.getLatencies()

	current := buildView(o)
	current.RefreshSeconds = max(d.getPollSlots()*int64(d.network.Config.SlotDurationMs)/1000, 2)
	page, err := render("overview", current)
	if err == nil {
		d.latest.Store(&publication{view: current, page: page, searchClients: o.selectSearchClients()})
	}
	return err
}

func keepLast[T any](values []T, count int) []T { return values[max(len(values)-count, 0):] }
