package sdk

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
)

// Topic is a kind of event.
type Topic string

// The topics of /eth/v1/events.
const (
	TopicBlock               Topic = "block"
	TopicHead                Topic = "head"
	TopicChainReorg          Topic = "chain_reorg"
	TopicFinalizedCheckpoint Topic = "finalized_checkpoint"
	TopicFinalizedBlock      Topic = "finalized_block"
)

// streamIdleTimeout is twice the interval at which a node sends a comment line.
const streamIdleTimeout = 30 * time.Second

var errStreamIdle = fmt.Errorf("no data for %s", streamIdleTimeout)

// Event has the fields of every topic; those that its topic lacks are zero.
type Event struct {
	Topic           Topic          `json:"topic"`
	Slot            uint64         `json:"slot,string"`
	Position        types.Position `json:"position"`
	Block           types.Root     `json:"block,omitzero"`
	State           types.Root     `json:"state,omitzero"`
	Epoch           uint64         `json:"epoch,string,omitzero"`
	Height          uint64         `json:"height,string,omitzero"`
	EpochTransition bool           `json:"epoch_transition,omitzero"`
	Depth           uint64         `json:"depth,string,omitzero"`
	OldHeadBlock    types.Root     `json:"old_head_block,omitzero"`
	NewHeadBlock    types.Root     `json:"new_head_block,omitzero"`
	OldHeadState    types.Root     `json:"old_head_state,omitzero"`
	NewHeadState    types.Root     `json:"new_head_state,omitzero"`
}

// EventStream is a subscription. It does not reconnect: events that occur
// between two subscriptions are lost, so query the state after subscribing.
type EventStream struct {
	ctx       context.Context
	cancel    context.CancelCauseFunc
	body      io.Closer
	lines     *bufio.Scanner
	idleTimer *time.Timer
}

// SubscribeEvents returns once the node has accepted the subscription. The caller closes the stream.
func (c *Client) SubscribeEvents(ctx context.Context, topics ...Topic) (*EventStream, error) {
	query := url.Values{}
	for _, topic := range topics {
		query.Add("topics", string(topic))
	}
	ctx, cancel := context.WithCancelCause(ctx)
	idleTimer := time.AfterFunc(c.timeout, func() { cancel(errStreamIdle) })
	defer idleTimer.Stop()
	//nolint:bodyclose // EventStream.Close closes it.
	response, err := c.openResponse(ctx, request{path: "/eth/v1/events?" + query.Encode(), accept: "text/event-stream"})
	if err != nil {
		cancel(err)
		return nil, err
	}
	return &EventStream{ctx, cancel, response.Body, bufio.NewScanner(response.Body), idleTimer}, nil
}

// Next blocks until the next event. It fails if the connection ends or is silent for 30 s.
func (s *EventStream) Next() (Event, error) {
	defer s.idleTimer.Stop()
	event, err := scanEvent(s.lines, func() { s.idleTimer.Reset(streamIdleTimeout) })
	if err != nil {
		return Event{}, fmt.Errorf("event stream: %w", cmp.Or(context.Cause(s.ctx), err))
	}
	return event, nil
}

// Close ends the subscription, and with it a concurrent call of Next.
func (s *EventStream) Close() {
	s.cancel(errors.New("closed"))
	s.body.Close()
}

// scanEvent reads one server-sent event, and calls beforeLine before it waits for each line.
func scanEvent(lines *bufio.Scanner, beforeLine func()) (Event, error) {
	var topic Topic
	var data []byte
	beforeLine()
	for lines.Scan() {
		beforeLine()
		name, value, _ := bytes.Cut(lines.Bytes(), []byte(":"))
		value = bytes.TrimPrefix(value, []byte(" "))
		switch {
		case len(lines.Bytes()) == 0 && data != nil:
			var event Event
			err := json.Unmarshal(data, &event)
			event.Topic, event.Position = topic, resolvePosition(event.Position, event.Slot)
			return event, err
		case string(name) == "event":
			topic = Topic(value)
		case string(name) == "data":
			data = append(append(data, value...), '\n')
			if len(data) > bufio.MaxScanTokenSize {
				return Event{}, bufio.ErrTooLong
			}
		}
	}
	return Event{}, cmp.Or(lines.Err(), io.EOF)
}
