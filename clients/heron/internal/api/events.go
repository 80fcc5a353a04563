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
)

const (
	maxQueuedEvents   = 1024
	maxSubscribers    = maxConnections / 2
	keepAliveInterval = 10 * time.Second
)

var eventTopics = []string{"block", "head", "chain_reorg", "finalized_checkpoint", "finalized_block"}

// eventHub turns changes of the chain into server-sent events.
type eventHub struct {
	Core        *core.Core
	connections *connectionTable
	mutex       sync.Mutex
	// subscribers maps each subscriber's queue to its topics. The hub closes a full queue.
	subscribers map[chan *[]byte][]string
}

func newEventHub(c *core.Core, connections *connectionTable) *eventHub {
	return &eventHub{Core: c, connections: connections, subscribers: map[chan *[]byte][]string{}}
}

func (h *eventHub) publish(topic string, fields object) {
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
	if h.Core.IsReady() {
		if imported != nil {
			h.publish("block", object{"slot": formatNumber(imported.Block.Header.Slot), "block": imported.Block.Root, "execution_optimistic": false})
		}
		if current.Head.Root != previous.Head.Root {
			h.publishHead(previous, current)
		}
	}
	previousSlot, previousEpoch := h.Core.GetReportedFinality(previous)
	slot, epoch := h.Core.GetReportedFinality(current)
	if epoch > previousEpoch {
		h.publish("finalized_checkpoint", object{
			"block": current.Checkpoint.Root, "state": current.Checkpoint.Header.StateRoot, "epoch": formatNumber(epoch), "execution_optimistic": false,
		})
	}
	if finalized := current.Finalized; slot > previousSlot {
		h.publish("finalized_block", object{
			"slot": formatNumber(slot), "block": finalized.Root, "state": finalized.Header.StateRoot, "height": formatNumber(finalized.Header.Height),
		})
	}
}

func (h *eventHub) publishHead(previous, current *chain.View) {
	head, config, genesisRoot := current.Head, h.Core.Config, h.Core.Chain.Rules.GenesisRoot
	if current.ReorgCount != previous.ReorgCount {
		h.publish("chain_reorg", object{
			"slot": formatNumber(head.Header.Slot), "depth": formatNumber(previous.Head.Header.Slot - min(current.ForkSlot, previous.Head.Header.Slot)),
			"old_head_block": previous.Head.Root, "new_head_block": head.Root, "old_head_state": previous.Head.Header.StateRoot,
			"new_head_state": head.Header.StateRoot, "epoch": formatNumber(config.Epoch(head.Header.Slot)), "execution_optimistic": false,
		})
	}
	parent := h.Core.Chain.Store.GetEntry(head.Header.ParentRoot)
	h.publish("head", object{
		"slot": formatNumber(head.Header.Slot), "block": head.Root, "state": head.Header.StateRoot,
		"epoch_transition":             parent != nil && config.Epoch(parent.Header.Slot) != config.Epoch(head.Header.Slot),
		"previous_duty_dependent_root": genesisRoot, "current_duty_dependent_root": genesisRoot, "execution_optimistic": false,
	})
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

func (h *eventHub) subscribe(r *request) error {
	queue, err := h.addSubscriber(r.RemoteAddr, strings.Split(strings.Join(slices.DeleteFunc(r.URL.Query()["topics"], func(value string) bool { return value == "" }), ","), ","))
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
	for err == nil && http.NewResponseController(r.writer).Flush() == nil && r.Method != http.MethodHead {
		select {
		case event, isOpen := <-queue:
			if !isOpen {
				return nil
			}
			_, err = r.Write(*event)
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
