package api

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/core"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

const (
	maxQueuedEvents   = 1024
	maxSubscribers    = maxConnections / 2
	keepAliveInterval = 10 * time.Second
)

var eventTopics = []string{"block", "head", "head_v2", "chain_reorg", "finalized_checkpoint", "finalized_block"}

// eventHub turns changes of the chain into server-sent events.
type eventHub struct {
	Core        *core.Core
	connections *connectionTable
	mutex       sync.Mutex
	// subscribers maps each subscriber's queue to its topics. The hub closes a full queue.
	subscribers map[chan *[]byte][]string
	// lastHead is that of the latest head event, or nil. forkPosition is the lowest position to which the head's
	// chain was cut since then. Both belong to publishChange, whose calls do not overlap.
	lastHead     *store.Entry
	forkPosition types.Position
}

func newEventHub(c *core.Core, connections *connectionTable) *eventHub {
	return &eventHub{Core: c, connections: connections, subscribers: map[chan *[]byte][]string{}}
}

func (h *eventHub) publishEvent(topic string, fields object) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var event []byte
	for queue, topics := range h.subscribers {
		if !slices.Contains(topics, topic) {
			continue
		}
		if event == nil {
			event = fmt.Appendf(nil, "event: %s\ndata: %s\n\n", topic, encodeJSON(fields))
		}
		select {
		case queue <- &event:
		default:
			close(queue)
			delete(h.subscribers, queue)
		}
	}
}

// publishChange emits the events of one change. It does not block.
func (h *eventHub) publishChange(previous, current *chain.View, imported *chain.Import) {
	isReady := h.Core.IsReady()
	if isReady && h.lastHead == nil {
		h.lastHead, h.forkPosition = previous.Head, previous.Head.Header.Position
	}
	if current.ReorgCount != previous.ReorgCount {
		h.forkPosition = types.MinPosition(h.forkPosition, current.ForkPosition)
	}
	if isReady {
		if imported != nil {
			h.publishEvent("block", addPosition(object{"block": imported.Block.Root, "execution_optimistic": false}, "", imported.Block.Header.Position))
		}
		if current.Head.Root != h.lastHead.Root {
			h.publishHead(current.Head)
		}
	}
	previousPosition, previousEpoch := h.Core.GetReportedFinality(previous)
	position, epoch := h.Core.GetReportedFinality(current)
	if epoch > previousEpoch {
		h.publishEvent("finalized_checkpoint", object{
			"block": current.Checkpoint.Root, "state": current.Checkpoint.Header.StateRoot, "epoch": formatNumber(epoch), "execution_optimistic": false,
		})
	}
	if finalized := current.Finalized; position.IsAfter(previousPosition) {
		fields := object{"block": finalized.Root, "state": finalized.Header.StateRoot, "height": formatNumber(finalized.Header.Height)}
		h.publishEvent("finalized_block", addPosition(fields, "", position))
	}
}

func (h *eventHub) publishHead(head *store.Entry) {
	oldHead, forkPosition, config, genesisRoot := h.lastHead, h.forkPosition, h.Core.Config, h.Core.Chain.Rules.GenesisRoot
	h.lastHead, h.forkPosition = head, head.Header.Position
	isOrphaned, isKnown := h.Core.Chain.IsOrphaned(oldHead, forkPosition)
	if !isKnown {
		h.closeHeadStreams()
		return
	}
	if isOrphaned {
		h.publishEvent("chain_reorg", addPosition(object{
			"depth":          formatNumber(oldHead.Header.GetSlot() - forkPosition.GetSlot()),
			"old_head_block": oldHead.Root, "new_head_block": head.Root, "old_head_state": oldHead.Header.StateRoot,
			"new_head_state": head.Header.StateRoot, "epoch": formatNumber(config.GetEpoch(head.Header.GetSlot())), "execution_optimistic": false,
		}, "", head.Header.Position))
	}
	parent := h.Core.Chain.Store.GetEntry(head.Header.ParentRoot)
	addCommonFields := func(fields object) object {
		fields["block"], fields["state"], fields["execution_optimistic"] = head.Root, head.Header.StateRoot, false
		fields["epoch_transition"] = parent != nil && config.GetEpoch(parent.Header.GetSlot()) != config.GetEpoch(head.Header.GetSlot())
		return addPosition(fields, "", head.Header.Position)
	}
	h.publishEvent("head", addCommonFields(object{"previous_duty_dependent_root": genesisRoot, "current_duty_dependent_root": genesisRoot}))
	h.publishEvent("head_v2", object{"version": "phase0", "data": addCommonFields(object{
		"current_epoch_dependent_root": genesisRoot, "next_epoch_dependent_root": genesisRoot, "payload_status": "full",
	})})
}

// closeHeadStreams ends the streams that have the topic head, head_v2 or chain_reorg.
func (h *eventHub) closeHeadStreams() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for queue, topics := range h.subscribers {
		if slices.Contains(topics, "head") || slices.Contains(topics, "head_v2") || slices.Contains(topics, "chain_reorg") {
			close(queue)
			delete(h.subscribers, queue)
		}
	}
}

func (h *eventHub) addSubscriber(remoteAddress string, topics []string) (chan *[]byte, error) {
	for _, topic := range topics {
		if !slices.Contains(eventTopics, topic) {
			return nil, newError(rule.CodeMalformedRequest, "topic=%.80q, expected one of %s", topic, strings.Join(eventTopics, ", "))
		}
	}
	hasRoom := h.connections.startStream(remoteAddress)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !hasRoom {
		return nil, newError(rule.CodeRateLimited, "the node has %d event subscribers", len(h.subscribers))
	}
	queue := make(chan *[]byte, maxQueuedEvents)
	h.subscribers[queue] = slices.Compact(slices.Sorted(slices.Values(topics)))
	return queue, nil
}

// streamEvents streams events until the client leaves or authenticate fails (API-AUTH-1).
func (h *eventHub) streamEvents(r *request, authenticate handler) error {
	queue, err := h.addSubscriber(r.RemoteAddr, strings.Split(strings.Join(r.URL.Query()["topics"], ","), ","))
	if err != nil {
		return err
	}
	defer func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		delete(h.subscribers, queue)
	}()
	r.writer.Header().Set("Content-Type", "text/event-stream")
	r.writer.Header().Set("Cache-Control", "no-cache")
	keepAlive := time.NewTicker(keepAliveInterval)
	defer keepAlive.Stop()
	tokenCheck := time.NewTicker(h.Core.Config.Slots(1))
	defer tokenCheck.Stop()
	for err == nil && http.NewResponseController(r.writer).Flush() == nil {
		select {
		case event, isOpen := <-queue:
			if !isOpen {
				return nil
			}
			_, err = r.Write(*event)
		case <-tokenCheck.C:
			err = authenticate(r)
			r.extendWriteDeadline()
		case <-keepAlive.C:
			// Without an empty line, so that no client takes the comment for an event.
			_, err = r.Write([]byte(":\n"))
		case <-r.Request.Context().Done():
			return nil
		}
	}
	return nil
}

func (h *eventHub) getUsage() bounded.Usage {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return bounded.NewUsage("event_queues", len(h.subscribers), maxSubscribers, 8*maxQueuedEvents)
}
