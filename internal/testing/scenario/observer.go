package scenario

import (
	"context"
	"crypto/sha256"
	"errors"
	"net/http"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/sdk"
)

const (
	// probeTimeout is what a paused node costs its observer.
	probeTimeout = 5 * time.Second
	// The interval between probes of a node that is not ready is the resolution of a join time.
	minRetryInterval, maxRetryInterval = 50 * time.Millisecond, 200 * time.Millisecond
	// maxFastProbeSlots is how long a node that is not ready is probed at that interval.
	maxFastProbeSlots = 16
)

var subscriptionMetric = regexp.MustCompile(`(?m)^puddlewick_gossip_subscriptions (\d+)$`)

// observer records what the API of one node says.
type observer struct {
	recorder *recorder
	index    int
	client   *sdk.Client
	// lastProbe is nil until the first probe has ended.
	lastProbe atomic.Pointer[recording.Event]
	// statuses passes the latest sync status from the probe loop to the finality loop.
	statuses chan sdk.SyncStatus

	// nextMetricsTime belongs to the probe loop, and lastStatus to the finality loop.
	nextMetricsTime time.Time
	lastStatus      sdk.SyncStatus
	// counters is the latest reading, from countersMs. Both belong to the counter loop.
	counters   metricFamilies
	countersMs int64
}

func (o *observer) startObservation(ctx context.Context, goroutines *sync.WaitGroup) {
	goroutines.Go(func() { o.runProbes(ctx) })
	goroutines.Go(func() { o.runEventStream(ctx) })
	goroutines.Go(func() { o.runCounterQueries(ctx) })
	goroutines.Go(func() {
		for {
			select {
			case <-ctx.Done():
				return
			case status := <-o.statuses:
				if status.FinalizedPosition != o.lastStatus.FinalizedPosition || status.FinalizedEpoch != o.lastStatus.FinalizedEpoch {
					o.queryFinality(ctx, status)
				}
			}
		}
	})
}

func (o *observer) recordEvent(event recording.Event) {
	event.Node = o.index
	o.recorder.recordEvent(event)
}

func (o *observer) getRetryInterval() time.Duration {
	return min(max(o.recorder.slotDuration/20, minRetryInterval), maxRetryInterval)
}

// runProbes probes a ready node twice a slot, and one that is starting or syncing more often.
func (o *observer) runProbes(ctx context.Context) {
	slotDuration := o.recorder.slotDuration
	var recorded recording.Event
	var stateSince time.Time
	for {
		probe, status := o.probeNode(ctx)
		if ctx.Err() != nil {
			return
		}
		if probe.State != recorded.State {
			stateSince = time.Now()
		}
		if probe.State != recording.StateUnreachable || probe.State != recorded.State || probe.TimeMs-recorded.TimeMs >= slotDuration.Milliseconds() {
			recorded = probe
			o.recordEvent(probe)
			o.lastProbe.Store(&probe)
		}
		if probe.State != recording.StateUnreachable {
			select {
			case o.statuses <- status:
			default:
			}
		}
		// Each node has its own phase, so that the probes do not arrive together.
		phase := time.Duration(o.index*37%100) * slotDuration / 200
		interval := slotDuration/2 - (time.Duration(time.Now().UnixNano())-phase)%(slotDuration/2)
		if probe.State == recording.StateUnreachable || probe.State == recording.StateSyncing && time.Since(stateSince) < maxFastProbeSlots*slotDuration {
			interval = o.getRetryInterval()
		}
		if sdk.Sleep(ctx, interval) != nil {
			return
		}
	}
}

// probeNode asks for the sync status and then for the head. If the node serves the head or has
// subscriptions although it was not ready, the state that counts is the one that it has afterwards.
func (o *observer) probeNode(ctx context.Context) (probe recording.Event, status sdk.SyncStatus) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	probe = recording.Event{Kind: recording.KindProbe, StartMs: time.Now().UnixMilli()}
	status, err := o.client.GetSyncStatus(ctx)
	if err == nil {
		err = o.queryHead(ctx, &probe)
	}
	if err == nil && status.State == sdk.NodeSyncing && !time.Now().Before(o.nextMetricsTime) {
		err = o.querySubscriptions(ctx, &probe)
	}
	if err == nil && status.State != sdk.NodeReady && (probe.HeadStatus != http.StatusServiceUnavailable || probe.SubscriptionCount > 0) {
		status, err = o.client.GetSyncStatus(ctx)
	}
	probe.State, probe.FinalizedSlot = string(status.State), status.FinalizedSlot
	if status.FinalizedPosition.IsSegment() {
		probe.FinalizedSegment = status.FinalizedPosition
	}
	if status.State != sdk.NodeSyncing {
		probe.SubscriptionCount = 0
	}
	if err != nil {
		probe = recording.Event{Kind: recording.KindProbe, StartMs: probe.StartMs, State: recording.StateUnreachable, Message: err.Error()}
	}
	probe.TimeMs = time.Now().UnixMilli()
	return probe, status
}

func (o *observer) queryHead(ctx context.Context, probe *recording.Event) error {
	head, err := o.client.GetHeader(ctx, sdk.Head)
	if refusal, ok := errors.AsType[*sdk.Error](err); ok {
		probe.HeadStatus = refusal.StatusCode
		return nil
	}
	probe.HeadStatus, probe.Slot, probe.Root, probe.StateRoot, probe.IsFinalized = http.StatusOK,
		head.Header.Position.GetSlot(), head.Root, head.Header.StateRoot, head.Finalized
	return err
}

func (o *observer) querySubscriptions(ctx context.Context, probe *recording.Event) error {
	metrics, err := o.client.GetMetrics(ctx)
	if err != nil {
		return err
	}
	match := subscriptionMetric.FindSubmatch(metrics)
	if match == nil {
		return errors.New("NODE-METRICS-1: /metrics lacks puddlewick_gossip_subscriptions")
	}
	probe.SubscriptionCount, err = strconv.Atoi(string(match[1]))
	if probe.SubscriptionCount == 0 {
		o.nextMetricsTime = time.Now().Add(o.recorder.slotDuration)
	}
	return err
}

func (o *observer) runEventStream(ctx context.Context) {
	kinds := map[sdk.Topic]recording.Kind{sdk.TopicBlock: recording.KindImport,
		sdk.TopicHead: recording.KindHead, sdk.TopicFinalizedBlock: recording.KindFinalized}
	for {
		// A failure means that the node is down, which the probes record.
		stream, err := o.client.SubscribeEvents(ctx, sdk.TopicBlock, sdk.TopicHead, sdk.TopicFinalizedBlock)
		if err == nil {
			for event, err := stream.Next(); err == nil; event, err = stream.Next() {
				o.recordEvent(recording.Event{Kind: kinds[event.Topic], Slot: event.Slot, Root: event.Block, StateRoot: event.State})
			}
			stream.Close()
		}
		if sdk.Sleep(ctx, 2*o.getRetryInterval()) != nil {
			return
		}
	}
}

// queryFinality records the finalized block and each checkpoint that is new since the last call.
// After a failure, the next status repeats it.
func (o *observer) queryFinality(ctx context.Context, status sdk.SyncStatus) {
	startMs := time.Now().UnixMilli()
	header, err := o.client.GetHeader(ctx, sdk.Finalized)
	if err != nil {
		return
	}
	o.recordEvent(recording.Event{Kind: recording.KindFinalized, StartMs: startMs,
		Slot: header.Header.Position.GetSlot(), Root: header.Root, StateRoot: header.Header.StateRoot})
	o.recorder.chain.handleFinalized(o, header.Header)
	firstEpoch := o.lastStatus.FinalizedEpoch + 1
	if status.FinalizedEpoch < o.lastStatus.FinalizedEpoch {
		firstEpoch = 1
	}
	for epoch := firstEpoch; epoch <= status.FinalizedEpoch; epoch++ {
		checkpoint, err := o.client.GetCheckpoint(ctx, epoch)
		if errors.Is(err, sdk.ErrHistoryUnavailable) {
			continue
		} else if err != nil {
			return
		}
		o.recordEvent(recording.Event{Kind: recording.KindCheckpoint, Epoch: epoch, Slot: checkpoint.Slot, Root: checkpoint.BlockRoot,
			StateRoot: checkpoint.StateRoot})
		// A node keeps the states of its two latest epoch checkpoints.
		if o.recorder.comparesStates && epoch+1 >= status.FinalizedEpoch {
			o.downloadState(ctx, checkpoint)
		}
	}
	o.lastStatus = status
}

// downloadState records a digest. A failed download lowers the measure compared_state_share.
func (o *observer) downloadState(ctx context.Context, checkpoint sdk.Checkpoint) {
	o.recorder.downloads <- struct{}{}
	defer func() { <-o.recorder.downloads }()
	if state, _, err := o.client.GetBytes(ctx, statePathPrefix+string(sdk.AtRoot(checkpoint.StateRoot))); err == nil {
		o.recordEvent(recording.Event{Kind: recording.KindStateDigest, Epoch: checkpoint.Epoch, StateRoot: checkpoint.StateRoot, Digest: sha256.Sum256(state)})
	}
}
