// Package dashboard polls the nodes of a network and serves what they report as a web page.
//
// One goroutine polls, and renders the overview once for each poll, so that viewers cost the nodes
// nothing. Only a search reaches a node. The page has no external asset.
package dashboard

import (
	"context"
	"html/template"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/internal/health"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const (
	// windowSlots is the length of the timeline, and bounds the blocks in memory.
	windowSlots = 64
	// pollTimePerNode slows the polls of a large network.
	pollTimePerNode = 5 * time.Millisecond
	// pollOffsetPercent follows the middle of a slot, when a node learns who votes in a stall
	// (GRID-ABSENT-1). A poll half a slot later follows the next block.
	pollOffsetPercent = 65
	requestTimeout    = 3 * time.Second
)

// Node is a node to poll. Name is unique. ClientName and Member are shown until the node has answered, and may be unset.
type Node struct {
	Name, ClientName string
	Member           *uint64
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
	findPayment   PaymentFinder
	// latest is the result of the last poll. It is never nil, and is immutable.
	latest atomic.Pointer[publication]

	// Only Poll uses these fields.
	nodes           map[string]nodeState
	tree            blockTree
	core            *types.StateCore
	survey          health.Survey
	transfers       transferMetrics
	stallSlot       *uint64
	delayHistory    []int64
	pollCount       int
	unresolvedNodes map[string]bool
}

// publication is what viewers get from the last successful poll.
type publication struct {
	// overview is empty before that poll, and core may be nil.
	overview template.HTML
	core     *types.StateCore
	// startTime and endTime are those of the poll.
	startTime, endTime time.Time
	// searchClients are the nodes that a search asks, in order.
	searchClients []*sdk.Client
	// allClients are the nodes that answered, in the same order. Any one of them may alone hold a pending transfer.
	allClients []*sdk.Client
	forkBlocks map[types.Root]block
	// timelineRoots are the blocks that an abbreviated root can name.
	timelineRoots []types.Root
	// searchWarning is set if the network may have finalized more than these nodes.
	searchWarning string
	pollInterval  time.Duration
	// pollErr is the failure of a later poll.
	pollErr error
}

// New returns a dashboard that calls readInventory before each poll. findPayment may be nil.
func New(network *sdk.Network, readInventory func() (Inventory, error), findPayment PaymentFinder) *Dashboard {
	d := &Dashboard{network: network, readInventory: readInventory, findPayment: findPayment, tree: blockTree{}, unresolvedNodes: map[string]bool{}}
	d.latest.Store(&publication{startTime: time.Now(), endTime: time.Now()})
	return d
}

// Run polls until ctx ends. It passes a failed poll's error to onError, and carries on.
func (d *Dashboard) Run(ctx context.Context, onError func(error)) {
	config := d.network.Config
	for {
		if err := d.Poll(ctx, time.Now); err != nil && ctx.Err() == nil {
			onError(err)
		}
		nowMs, slotMs := time.Now().UnixMilli(), int64(config.SlotDurationMs)
		offsetMs := slotMs * pollOffsetPercent / 100
		nextPollMs := config.SlotStartMs(0) + config.SlotAt(nowMs-offsetMs)*slotMs + offsetMs
		for nextPollMs <= nowMs {
			nextPollMs += d.getPollIntervalMs()
		}
		if sdk.Sleep(ctx, time.Until(time.UnixMilli(nextPollMs))) != nil {
			return
		}
	}
}

// getPollIntervalMs returns half a slot or, if that is too short, a whole number of slots.
func (d *Dashboard) getPollIntervalMs() int64 {
	minIntervalMs := max(time.Second, time.Duration(len(d.nodes))*pollTimePerNode).Milliseconds()
	slotMs := int64(d.network.Config.SlotDurationMs)
	if minIntervalMs <= slotMs/2 {
		return (slotMs + 1) / 2
	}
	return (minIntervalMs + slotMs - 1) / slotMs * slotMs
}

// Poll queries every node once and publishes the page. It must not run concurrently with itself.
func (d *Dashboard) Poll(ctx context.Context, getTime func() time.Time) error {
	next, err := d.buildPublication(ctx, getTime)
	if err != nil {
		next = *d.latest.Load()
		next.pollErr = err
	}
	d.latest.Store(&next)
	return err
}

func (d *Dashboard) buildPublication(ctx context.Context, getTime func() time.Time) (publication, error) {
	inventory, err := d.readInventory()
	if err != nil {
		return publication{}, err
	}
	d.pollCount++
	// The time precedes the answers, so that waiting for an unreachable node does not look like a stall.
	o := &observation{network: d.network, inventory: inventory, time: getTime(), tree: d.tree, unresolvedNodes: d.unresolvedNodes}
	o.clockSlot = d.network.Config.SlotAt(o.time.UnixMilli())
	o.nodes = d.pollNodes(ctx, inventory.Nodes, o.time)
	o.selectTips(d.pollCount)
	d.readChain(ctx, o)
	o.selectTips(d.pollCount) // The new blocks show which heads extend the finalized block.
	d.readRegistry(ctx, o)
	o.core = d.core
	o.ancestry = o.fetchAncestry(ctx)
	o.updateUnresolvedNodes()
	o.voting = o.fetchVoting(ctx, d.pollCount)
	d.discardStaleVoting(o)
	d.updateSurvey(ctx, o)
	d.transfers.readNodes(ctx, o)
	if o.finalized != nil {
		d.delayHistory = keepLast(append(d.delayHistory, o.getDelaySlots()), maxDelayHistory)
	}
	o.survey, o.delayHistory, o.transfers = d.survey, d.delayHistory, d.transfers.summarizeNodes(o.nodes)

	overview, err := renderTemplate("overview", buildView(o))
	return publication{
		overview: template.HTML(overview), core: o.core, startTime: o.time, endTime: time.Now(), searchClients: o.selectSearchClients(),
		allClients: listClients(o.rankSearchNodes()), forkBlocks: o.copyForkBlocks(), searchWarning: o.getSearchWarning(),
		pollInterval: time.Duration(d.getPollIntervalMs()) * time.Millisecond, timelineRoots: slices.Collect(maps.Keys(d.tree)),
	}, err
}

func keepLast[T any](values []T, count int) []T { return values[max(len(values)-count, 0):] }
