package sdktest

import (
	"fmt"
	"net/http"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// publishEvent needs the mutex. Every subscriber gets both topics.
func (n *Node) publishEvent(topic sdk.Topic, header types.BlockHeader) {
	if n.behavior.IsPaused || n.behavior.IsFrozen || n.behavior.IsSyncing && topic == sdk.TopicHead {
		return
	}
	fields := object{"block": header.Root(), "state": header.StateRoot}
	setPosition(fields, "", header.Position)
	data := encodeJSON(fields)
	for subscriber := range n.subscribers {
		select {
		case subscriber <- fmt.Appendf(nil, "event: %s\ndata: %s\n\n", topic, data):
		default: // A slow subscriber is disconnected, so that it cannot block the node (API-LIMIT-1).
			close(subscriber)
			delete(n.subscribers, subscriber)
		}
	}
}

func (n *Node) streamEvents(writer http.ResponseWriter, request *http.Request) {
	events := make(chan []byte, 1024)
	n.network.mutex.Lock()
	n.subscribers[events] = true
	n.network.mutex.Unlock()
	defer func() {
		defer n.network.lock()()
		delete(n.subscribers, events)
	}()
	writer.Header().Set("Content-Type", "text/event-stream")
	for event, isOpen := []byte(":\n\n"), true; isOpen; {
		if _, err := writer.Write(event); err != nil {
			return
		}
		writer.(http.Flusher).Flush()
		select {
		case event, isOpen = <-events:
		case <-request.Context().Done():
			return
		}
	}
}
