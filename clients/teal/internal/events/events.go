// Package events formats the API's server-sent events and distributes them to subscribers.
package events

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/jsontext"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// maxBacklog is the number of events by which a subscriber may be behind (API-LIMIT-1).
const maxBacklog = 1024

const (
	topicBlock               = "block"
	topicHead                = "head"
	topicHeadV2              = "head_v2"
	topicReorg               = "chain_reorg"
	topicFinalizedCheckpoint = "finalized_checkpoint"
	topicFinalizedBlock      = "finalized_block"
)

// IsTopic reports whether an event has that name.
func IsTopic(name string) bool {
	return slices.Contains([]string{topicBlock, topicHead, topicHeadV2, topicReorg, topicFinalizedCheckpoint, topicFinalizedBlock}, name)
}

type fields = map[string]any

// Broker never blocks its publisher. It is safe for concurrent use.
type Broker struct {
	network     *types.Network
	mutex       sync.Mutex
	subscribers map[chan string][]string
}

// NewBroker returns a broker without subscribers.
func NewBroker(network *types.Network) *Broker {
	return &Broker{network: network, subscribers: map[chan string][]string{}}
}

// Subscribe returns a channel of encoded events, which is closed if its reader falls behind, and a
// function that ends the subscription.
func (b *Broker) Subscribe(topics []string) (<-chan string, func()) {
	channel := make(chan string, maxBacklog)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.subscribers[channel] = topics
	return channel, func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		delete(b.subscribers, channel)
	}
}

func (b *Broker) publishEvent(topic string, data fields) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	var encoded string
	for channel, topics := range b.subscribers {
		if !slices.Contains(topics, topic) {
			continue
		}
		if encoded == "" {
			text, _ := json.Marshal(data) // Every field has a type that cannot fail.
			encoded = fmt.Sprintf("event: %s\ndata: %s\n\n", topic, text)
		}
		select {
		case channel <- encoded:
		default:
			close(channel)
			delete(b.subscribers, channel)
		}
	}
}

// CloseReorgStreams ends the subscriptions to the heads and to chain_reorg, whose readers may have missed a reorg.
func (b *Broker) CloseReorgStreams() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for channel, topics := range b.subscribers {
		if slices.Contains(topics, topicReorg) || slices.Contains(topics, topicHead) || slices.Contains(topics, topicHeadV2) {
			close(channel)
			delete(b.subscribers, channel)
		}
	}
}

// PublishImport sends the event for an imported block.
func (b *Broker) PublishImport(entry *chain.Entry) {
	b.publishEvent(topicBlock, fields{
		"slot": jsontext.Uint(entry.Header.GetSlot()), "position": jsontext.Uint(entry.Header.Position.Encoded),
		"block": jsontext.FormatRoot(entry.Root), "execution_optimistic": false,
	})
}

// PublishHead sends the events for a head change.
func (b *Broker) PublishHead(event chain.HeadEvent) {
	old, head := event.Old, event.New
	if event.IsReorg() {
		b.publishEvent(topicReorg, fields{
			"slot": jsontext.Uint(head.Header.GetSlot()), "position": jsontext.Uint(head.Header.Position.Encoded),
			"depth":          jsontext.Uint(old.Header.GetSlot() - event.Ancestor.Header.GetSlot()),
			"old_head_block": jsontext.FormatRoot(old.Root), "new_head_block": jsontext.FormatRoot(head.Root),
			"old_head_state": jsontext.FormatRoot(old.Header.StateRoot), "new_head_state": jsontext.FormatRoot(head.Header.StateRoot),
			"epoch": jsontext.Uint(b.network.GetEpoch(head.Header.GetSlot())), "execution_optimistic": false,
		})
	}
	genesisRoot := jsontext.FormatRoot(b.network.GenesisRoot)
	data := fields{
		"slot": jsontext.Uint(head.Header.GetSlot()), "position": jsontext.Uint(head.Header.Position.Encoded),
		"block": jsontext.FormatRoot(head.Root), "state": jsontext.FormatRoot(head.Header.StateRoot),
		"epoch_transition": event.IsEpochTransition, "execution_optimistic": false,
	}
	dataV2 := maps.Clone(data)
	data["previous_duty_dependent_root"], data["current_duty_dependent_root"] = genesisRoot, genesisRoot
	dataV2["current_epoch_dependent_root"], dataV2["next_epoch_dependent_root"], dataV2["payload_status"] = genesisRoot, genesisRoot, "full"
	b.publishEvent(topicHead, data)
	b.publishEvent(topicHeadV2, fields{"version": "phase0", "data": dataV2})
}

// PublishFinality sends the events for what view has finalized since old.
func (b *Broker) PublishFinality(old, view *chain.View) {
	if view.FinalizedEpoch > old.FinalizedEpoch {
		b.publishEvent(topicFinalizedCheckpoint, fields{
			"block": jsontext.FormatRoot(view.Checkpoint.ComputeRoot()), "state": jsontext.FormatRoot(view.Checkpoint.StateRoot),
			"epoch": jsontext.Uint(view.FinalizedEpoch), "execution_optimistic": false,
		})
	}
	if finalized := view.GetFinalized(); finalized != old.GetFinalized() {
		b.publishEvent(topicFinalizedBlock, fields{
			"slot": jsontext.Uint(finalized.Header.GetSlot()), "position": jsontext.Uint(finalized.Header.Position.Encoded),
			"block": jsontext.FormatRoot(finalized.Root),
			"state": jsontext.FormatRoot(finalized.Header.StateRoot), "height": jsontext.Uint(finalized.Header.Height),
		})
	}
}
