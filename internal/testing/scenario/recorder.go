package scenario

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/internal/nodeconfig"
	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/protocol/networkdir"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const (
	statePathPrefix = "/puddlewick/v1/states/"
	// maxConcurrentDownloads bounds the states in memory, and the load that comparing them puts on the machine.
	maxConcurrentDownloads = 4
)

// recorder observes the nodes and writes the history.
type recorder struct {
	writer         *recording.Writer
	config         types.Config
	slotDuration   time.Duration
	comparesStates bool
	isExternal     bool
	chain          *chainCollector
	downloads      chan struct{}
	// manifest belongs to the goroutine that runs the scenario.
	manifest recording.Manifest

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex     sync.Mutex
	observers []*observer
}

// newRecorder starts a history. Nothing is observed before addNodes, or after stop.
func newRecorder(ctx context.Context, s *Scenario, directory *devnetdir.Directory, outputDirectory string) (*recorder, error) {
	genesis, err := os.ReadFile(filepath.Join(directory.GetNetworkPath(), networkdir.GenesisFileName))
	if err != nil {
		return nil, err
	}
	r := &recorder{
		config: directory.Network.Config, slotDuration: s.Network.SlotDuration, comparesStates: s.ComparesStates,
		downloads: make(chan struct{}, maxConcurrentDownloads),
		manifest:  recording.Manifest{Name: s.Name, SlotCount: s.SlotCount, Expectations: s.Expectations},
	}
	r.writer, err = recording.Create(getHistoryDirectory(outputDirectory), genesis)
	if err != nil {
		return nil, err
	}
	r.ctx, r.cancel = context.WithCancel(ctx)
	r.chain = newChainCollector(r, directory.GenesisRoot)
	r.goroutines.Go(func() { r.chain.runCollection(r.ctx) })
	return r, nil
}

func (r *recorder) recordEvent(event recording.Event) {
	if event.TimeMs == 0 {
		event.TimeMs = time.Now().UnixMilli()
	}
	r.writer.Events.Append(event)
}

// getSlotStart returns the start of one of the scenario's slots.
func (r *recorder) getSlotStart(slot uint64) time.Time {
	return time.UnixMilli(r.config.SlotStartMs(r.manifest.BaseSlot + slot))
}

// addNodes begins to observe the nodes that are new in directory. Those after the first call are joiners.
func (r *recorder) addNodes(directory *devnetdir.Directory) error {
	isJoiner := len(r.manifest.Nodes) > 0
	for index, node := range directory.Nodes {
		if index < len(r.manifest.Nodes) {
			recorded := &r.manifest.Nodes[index]
			if recorded.GroupID == nil {
				recorded.SignerNodes = listSignerNodes(directory, node)
			}
			recorded.GroupID = node.GroupID
			continue
		}
		client, err := directory.NewClient(node)
		if err != nil {
			return err
		}
		r.manifest.Nodes = append(r.manifest.Nodes, recording.Node{
			Client: node.Client, PublicKey: ssz.FormatHex(node.PublicKey[:]), GroupID: node.GroupID, AddedMs: time.Now().UnixMilli(), IsJoiner: isJoiner,
			SignerNodes: listSignerNodes(directory, node), RetainEpochs: node.RetainEpochs,
		})
		o := &observer{recorder: r, index: index, client: client, statuses: make(chan sdk.SyncStatus, 1), countersMs: time.Now().UnixMilli()}
		r.mutex.Lock()
		r.observers = append(r.observers, o)
		r.mutex.Unlock()
		o.startObservation(r.ctx, &r.goroutines)
	}
	return nil
}

// listSignerNodes returns the value of recording.Node.SignerNodes for a signer that has just been configured.
func listSignerNodes(directory *devnetdir.Directory, node devnetdir.Node) (indices []int) {
	if node.GroupID == nil || devnet.ChooseFailoverScope(directory) == nodeconfig.AllNodes {
		return nil
	}
	for _, candidate := range directory.Nodes {
		if candidate.Member == node.Member {
			indices = append(indices, candidate.Index)
		}
	}
	return indices
}

func (r *recorder) getObservers() []*observer {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.observers)
}

// networkSummary describes the latest probes.
type networkSummary struct {
	nodeCount, readyCount   int
	headSlot, finalizedSlot uint64
}

func (r *recorder) summarizeNetwork() (summary networkSummary) {
	for _, o := range r.getObservers() {
		summary.nodeCount++
		if probe := o.lastProbe.Load(); probe != nil {
			summary.headSlot, summary.finalizedSlot = max(summary.headSlot, probe.Slot), max(summary.finalizedSlot, probe.FinalizedSlot)
			if probe.State == recording.StateReady {
				summary.readyCount++
			}
		}
	}
	return summary
}

// stopObservation ends the periodic observation.
func (r *recorder) stopObservation() {
	r.cancel()
	r.goroutines.Wait()
}

// recordEnd stops the recorder and downloads the last finalized state. It then observes every node
// once more, so that the stored chain covers that state and everything that a node has claimed.
func (r *recorder) recordEnd(ctx context.Context) error {
	r.stopObservation()
	stateErr := r.downloadFinalState(ctx)
	var goroutines sync.WaitGroup
	for _, o := range r.getObservers() {
		goroutines.Go(func() {
			probe, status := o.probeNode(ctx)
			o.recordEvent(probe)
			o.lastProbe.Store(&probe)
			if probe.State != recording.StateUnreachable {
				o.queryFinality(ctx, status)
				o.queryRecord(ctx)
				o.queryCounters(ctx)
			}
		})
	}
	r.manifest.EndMs = time.Now().UnixMilli()
	goroutines.Wait()
	return errors.Join(stateErr, r.chain.collectBlocks(ctx))
}

func (r *recorder) downloadFinalState(ctx context.Context) error {
	err := errors.New("no node serves the last finalized state")
	finalizedSlot := r.summarizeNetwork().finalizedSlot
	for _, o := range r.getObservers() {
		if probe := o.lastProbe.Load(); probe != nil && probe.State != recording.StateUnreachable && probe.FinalizedSlot == finalizedSlot {
			state, _, downloadErr := o.client.GetBytes(ctx, statePathPrefix+string(sdk.Finalized))
			if downloadErr == nil {
				return r.writer.WriteFinalState(state)
			}
			err = errors.Join(err, downloadErr)
		}
	}
	return err
}

// closeHistory writes the manifest. runErr is the outcome of the run so far, and is part of the result.
func (r *recorder) closeHistory(runErr error) error {
	r.stopObservation()
	for _, o := range r.getObservers() {
		o.client.Close()
	}
	r.manifest.IsComplete = runErr == nil
	if r.manifest.EndMs == 0 {
		r.manifest.EndMs = time.Now().UnixMilli()
	}
	return errors.Join(runErr, r.writer.Close(r.manifest))
}
