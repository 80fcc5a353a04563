// Package forward keeps the outbound forwarding connections (FORWARD-2). It sends them the node's
// plan (FORWARD-3) and its requests for the parts of a proposal (PART-CONFIRM-1).
package forward

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/direct"
	"puddlewick.example/puddlewick/clients/teal/internal/pool"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	// A failed connection is dialled again after a sixth of a slot, or after two segment intervals if that is sooner (SEGMENT-FORWARD-1).
	redialsPerSlot     = 6
	maxRedialIntervals = 2
	maxQueuedRequests  = 8
	// A connection whose data is unacknowledged for a slot, or for this long if that is more, has failed.
	minAcknowledgeTimeout = 2 * time.Second
	// maxUnsentBytes keeps transfers from waiting in the socket of a slow connection until their slot has passed (FORWARD-3 step 3).
	maxUnsentBytes = 16 << 10
)

// delivery is a plan as far as it was known at one moment.
type delivery struct {
	plan               *pool.Plan // Its fields are not read, because its owner changes them.
	slot, resendNumber uint64
	batches            []types.Transfers
}

// target is a node with the goroutine that keeps a connection to it.
type target struct {
	cancel   context.CancelFunc
	wake     chan struct{}
	requests chan *wire.PartSet
	latest   atomic.Pointer[delivery]
	// requestedAt, the time of the last part request, is guarded by Forwarder.mutex.
	requestedAt time.Time
}

func (t *target) setDelivery(latest *delivery) {
	t.latest.Store(latest)
	select {
	case t.wake <- struct{}{}:
	default:
	}
}

type targetKey struct {
	key     types.EdKey
	address string
}

func getTargetKey(node wire.RouteNode) targetKey {
	return targetKey{node.PublicKey, string(node.DirectAddress)}
}

// Forwarder is safe for concurrent use, and none of its methods blocks.
type Forwarder struct {
	port               *direct.Port
	slotDuration       time.Duration
	getSegmentInterval func() time.Duration
	getClockSlot       func() int64
	logger             *slog.Logger
	receivePart        func(payload []byte) error

	mutex   sync.Mutex
	targets map[targetKey]*target
}

// New returns a forwarder without connections. receivePart gets the payload of each requested part.
func New(port *direct.Port, slotDuration time.Duration, getSegmentInterval func() time.Duration, getClockSlot func() int64,
	logger *slog.Logger, receivePart func(payload []byte) error) *Forwarder {
	return &Forwarder{
		port: port, slotDuration: slotDuration, getSegmentInterval: getSegmentInterval, getClockSlot: getClockSlot,
		logger: logger, receivePart: receivePart, targets: map[targetKey]*target{},
	}
}

func (f *Forwarder) openTarget(node wire.RouteNode) *target {
	key := getTargetKey(node)
	if f.targets[key] == nil {
		ctx, cancel := context.WithCancel(context.Background())
		f.targets[key] = &target{cancel: cancel, wake: make(chan struct{}, 1), requests: make(chan *wire.PartSet, maxQueuedRequests)}
		go f.runTarget(ctx, node, f.targets[key])
	}
	return f.targets[key]
}

// SetNodes connects to required. It closes the connections to nodes in neither list, except those
// that may still deliver requested parts.
func (f *Forwarder) SetNodes(required, kept []wire.RouteNode) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isNamed := map[*target]bool{}
	for _, node := range kept {
		isNamed[f.targets[getTargetKey(node)]] = true
	}
	for _, node := range required {
		isNamed[f.openTarget(node)] = true
	}
	f.closeTargets(func(current *target) bool {
		return !isNamed[current] && time.Since(current.requestedAt) > f.slotDuration
	})
}

// Close closes every connection.
func (f *Forwarder) Close() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.closeTargets(func(*target) bool { return true })
	return nil
}

func (f *Forwarder) closeTargets(isObsolete func(*target) bool) {
	for key, current := range f.targets {
		if isObsolete(current) {
			current.cancel()
			delete(f.targets, key)
		}
	}
}

// Send makes the connections to nodes send the batches of plan that they have not sent. It releases
// the plans of earlier slots.
func (f *Forwarder) Send(nodes []wire.RouteNode, plan *pool.Plan) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, current := range f.targets {
		if latest := current.latest.Load(); latest != nil && latest.slot < plan.Slot {
			current.setDelivery(nil)
		}
	}
	for _, node := range nodes {
		if current := f.targets[getTargetKey(node)]; current != nil {
			current.setDelivery(&delivery{plan, plan.Slot, plan.ResendNumber, plan.Batches})
		}
	}
}

// RequestParts asks the builder of a proposal for parts. The request is lost if the connection fails.
func (f *Forwarder) RequestParts(builder wire.RouteNode, set *wire.PartSet) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	current := f.openTarget(builder)
	current.requestedAt = time.Now()
	select {
	case current.requests <- set:
	default:
	}
}

func (f *Forwarder) runTarget(ctx context.Context, node wire.RouteNode, current *target) {
	for ctx.Err() == nil {
		redialDelay := f.getRedialDelay()
		redial := time.After(redialDelay) // Counted from the dial's start, so a timeout is followed by no further delay.
		connection, err := f.port.DialRepeatedly(ctx, node, redialDelay)
		if err == nil {
			err = f.serveConnection(ctx, connection, current)
		}
		f.logger.Debug("forwarding connection ended", "address", string(node.DirectAddress), "error", err)
		select {
		case <-ctx.Done():
		case <-redial:
		}
	}
}

func (f *Forwarder) getRedialDelay() time.Duration {
	return min(f.slotDuration/redialsPerSlot, maxRedialIntervals*f.getSegmentInterval())
}

func (f *Forwarder) readParts(connection *direct.Connection) error {
	for {
		kind, payload, err := connection.ReadFrame()
		if err == nil && kind == wire.KindProposalPart {
			err = f.receivePart(payload)
		} else if err == nil {
			err = wire.CheckUnknownKind(kind)
		}
		if err != nil {
			return err
		}
	}
}

func (f *Forwarder) serveConnection(ctx context.Context, connection *direct.Connection, current *target) (err error) {
	defer connection.Abort()
	// Otherwise the kernel's retransmission backoff would outlast a partition by up to that partition's duration.
	_ = connection.SetAcknowledgeTimeout(max(f.slotDuration, minAcknowledgeTimeout))
	_ = connection.SetMaxUnsentBytes(maxUnsentBytes)
	failed := make(chan error, 1)
	go func() {
		cause := f.readParts(connection)
		connection.CloseWithError(cause)
		failed <- cause
	}()
	var sent progress
	for err = f.sendBatches(connection, current, &sent); err == nil; {
		select {
		case <-ctx.Done():
			return nil
		case err = <-failed:
		case set := <-current.requests:
			_ = connection.SetWriteDeadline(time.Now().Add(2 * f.slotDuration))
			_, err = connection.Write(wire.EncodeFrame(wire.KindProposalPartRequest, set))
		case <-current.wake:
			err = f.sendBatches(connection, current, &sent)
		}
	}
	return err
}

func (f *Forwarder) sendBatches(connection *direct.Connection, current *target, sent *progress) error {
	for {
		latest := current.latest.Load()
		if latest == nil || int64(latest.slot) <= f.getClockSlot() {
			sent.plan = nil // Releases its transfers.
			return nil
		}
		transfers := sent.takeBatch(latest)
		if len(transfers) == 0 {
			return nil
		}
		_ = connection.SetWriteDeadline(time.Now().Add(2 * f.slotDuration))
		if _, err := connection.Write(wire.EncodeFrame(wire.KindTransferBatch, &wire.TransferBatch{Slot: latest.slot, Transfers: transfers})); err != nil {
			return err
		}
	}
}
