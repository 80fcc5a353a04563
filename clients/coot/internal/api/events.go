package api

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	maxQueuedEvents   = 1024 // A slower reader is disconnected (API-LIMIT-1).
	keepAliveInterval = 10 * time.Second
	// maxEventBytes is above the longest event. Subscribers share an event's bytes.
	maxEventBytes = 704
)

var eventTopics = []string{"block", "head", "head_v2", "chain_reorg", "finalized_checkpoint", "finalized_block"}

type subscriber struct {
	topics     []string
	queue      chan *[]byte
	disconnect func()
}

// Events passes changes of the chain to event streams. The zero value has no subscriber.
type Events struct {
	mutex       sync.Mutex
	subscribers []*subscriber
	// lastHead is the head at the last update of a ready node, or nil. fork is the lowest position at which a later head has left its chain.
	lastHead *chain.Entry
	fork     types.Position
	// hasCheckpointSync says that there was a checkpoint sync after lastHead.
	hasCheckpointSync bool
}

func (e *Events) getUsage() limits.Usage {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	const queueBytes = connectionBytes + 8*maxQueuedEvents
	usage := limits.Usage{Name: "event_queues", LimitBytes: maxEventStreams*queueBytes + len(eventTopics)*maxQueuedEvents*maxEventBytes}
	longest := 0
	for _, current := range e.subscribers {
		longest = max(longest, len(current.queue))
	}
	usage.Bytes = len(e.subscribers)*queueBytes + longest*maxEventBytes
	return usage
}

func (e *Events) publishEvent(topic string, fields object) {
	if !slices.ContainsFunc(e.subscribers, func(current *subscriber) bool { return slices.Contains(current.topics, topic) }) {
		return
	}
	if topic != "finalized_block" {
		fields["execution_optimistic"] = false
	}
	if topic == "head_v2" {
		fields = object{"version": "phase0", "data": fields}
	}
	encoded, _ := json.Marshal(fields) // Every field encodes.
	event := fmt.Appendf(nil, "event: %s\ndata: %s\n\n", topic, encoded)
	for _, current := range e.subscribers {
		if !slices.Contains(current.topics, topic) {
			continue
		}
		select {
		case current.queue <- &event:
		default:
			current.disconnect()
		}
	}
}

// endHeadStreams ends the streams that have head, head_v2 or chain_reorg, after their queued events.
// It is for a node that cannot tell whether, or where, its chain has left the previous head.
func (e *Events) endHeadStreams() {
	var remaining []*subscriber
	for _, current := range e.subscribers {
		if slices.Contains(current.topics, "head") || slices.Contains(current.topics, "head_v2") || slices.Contains(current.topics, "chain_reorg") {
			close(current.queue)
		} else {
			remaining = append(remaining, current)
		}
	}
	e.subscribers = remaining
}

func isCanonical(blockChain *chain.Chain, entry *chain.Entry) bool {
	isOnChain, _ := blockChain.Tree.ClassifyEntry(entry)
	return isOnChain
}

// HandleUpdate publishes the events of one change. A node that is not ready publishes only those about finality.
func (e *Events) HandleUpdate(blockChain *chain.Chain, update *chain.Update, isReady bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	old, head, fork, hasCheckpointSync := update.Old.Head, update.New.Head, update.Fork, update.IsCheckpointSync
	if e.lastHead != nil {
		old, fork, hasCheckpointSync = e.lastHead, types.SelectEarlier(fork, e.fork), hasCheckpointSync || e.hasCheckpointSync
	}
	e.fork, e.hasCheckpointSync = fork, hasCheckpointSync
	if isReady {
		e.lastHead, e.fork, e.hasCheckpointSync = head, head.Header.Position, false
	}
	if len(e.subscribers) == 0 || !blockChain.IsPinEstablished() {
		return
	}
	if isReady && update.Imported != nil {
		for _, block := range update.ListImported() {
			e.publishEvent("block", object{"slot": formatNumber(block.Header.GetSlot()), "position": block.Header.Position, "block": block.Root})
		}
	}
	epoch := blockChain.Network.GetEpoch(head.Header.GetSlot())
	mayBeReorg := isReady && fork.IsBefore(old.Header.Position) && !isCanonical(blockChain, old)
	if mayBeReorg && (hasCheckpointSync || old.Header.Position.IsBefore(update.New.Earliest.Header.Position)) {
		e.endHeadStreams()
	} else if mayBeReorg {
		e.publishEvent("chain_reorg", object{
			"slot": formatNumber(head.Header.GetSlot()), "position": head.Header.Position, "depth": formatNumber(old.Header.GetSlot() - fork.GetSlot()),
			"epoch":          formatNumber(epoch),
			"old_head_block": old.Root, "new_head_block": head.Root, "old_head_state": old.Header.StateRoot, "new_head_state": head.Header.StateRoot,
		})
	}
	if isReady && head.Root != old.Root {
		parent := blockChain.Tree.GetEntry(head.Header.ParentRoot)
		genesisRoot := blockChain.Network.GenesisRoot
		publishHead := func(topic string, fields object) {
			fields["slot"], fields["position"], fields["block"], fields["state"] = formatNumber(head.Header.GetSlot()),
				head.Header.Position, head.Root, head.Header.StateRoot
			fields["epoch_transition"] = parent != nil && blockChain.Network.GetEpoch(parent.Header.GetSlot()) != epoch
			e.publishEvent(topic, fields)
		}
		publishHead("head", object{"previous_duty_dependent_root": genesisRoot, "current_duty_dependent_root": genesisRoot})
		publishHead("head_v2", object{"current_epoch_dependent_root": genesisRoot, "next_epoch_dependent_root": genesisRoot, "payload_status": "full"})
	}
	finalizedEpoch, checkpoint := blockChain.Network.GetEpoch(update.New.Source.GetSlot()), update.New.Checkpoint
	if finalizedEpoch > blockChain.Network.GetEpoch(update.Old.Source.GetSlot()) {
		e.publishEvent("finalized_checkpoint", object{"block": checkpoint.Root, "state": checkpoint.Header.StateRoot, "epoch": formatNumber(finalizedEpoch)})
	}
	if finalized := update.New.Finalized; finalized.Root != update.Old.Finalized.Root {
		e.publishEvent("finalized_block", object{
			"slot": formatNumber(finalized.Header.GetSlot()), "position": finalized.Header.Position, "block": finalized.Root, "state": finalized.Header.StateRoot,
			"height": formatNumber(finalized.Header.Height),
		})
	}
}

func (e *Events) addSubscriber(added *subscriber) (unsubscribe func()) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.subscribers = append(e.subscribers, added)
	return func() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.subscribers = slices.DeleteFunc(e.subscribers, func(current *subscriber) bool { return current == added })
	}
}

func (c *call) streamEvents() error {
	topics, err := c.getQueryList("topics", eventTopics...)
	if !c.query.Has("topics") {
		err = newMalformedError("topics is absent, expected some of %s", strings.Join(eventTopics, ", "))
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(c.Context())
	defer cancel()
	controller := http.NewResponseController(c.writer)
	current := &subscriber{topics, make(chan *[]byte, maxQueuedEvents), func() {
		cancel()
		_ = controller.SetWriteDeadline(time.Now())
	}}
	defer c.Events.addSubscriber(current)()
	c.writer.Header().Set("Content-Type", "text/event-stream")
	c.writer.Header().Set("Cache-Control", "no-cache")
	keepAlive := time.NewTicker(min(keepAliveInterval, c.Chain.Network.GetDuration(timing.Slot)))
	defer keepAlive.Stop()
	for controller.Flush() == nil && ctx.Err() == nil {
		event := []byte(":\n\n")
		select {
		case <-ctx.Done():
			return nil
		case <-keepAlive.C:
			if c.checkAuthorization() != nil {
				return nil // The token has expired or is revoked.
			}
		case queued, isOpen := <-current.queue:
			if !isOpen {
				return nil
			}
			event = *queued
		}
		if _, err := c.Write(event); err != nil {
			return err
		}
	}
	return nil
}
