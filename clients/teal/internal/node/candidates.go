package node

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/pool"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	// Forwarded transfers are verified after verificationDelay, or once there are this many: a
	// signature costs a quarter as much in a large batch.
	maxUnverifiedTransfers = 2048
	maxFailedSignatures    = 256
)

type memberSlot struct{ member, slot uint64 }

// forwardedCounts is what one member's nodes have sent for one slot.
type forwardedCounts struct{ takenCount, failedCount int }

// unverifiedTransfers are those for one slot, each with the counts of the member that sent it.
type unverifiedTransfers struct {
	transfers types.Transfers
	counts    []*forwardedCounts
}

// candidateService receives and verifies the transfers that other nodes forward (FORWARD-4).
type candidateService struct {
	node *Node
	// verifyMutex is held during a verification, which thus slows its senders and delays a build.
	verifyMutex sync.Mutex
	// memberMutexes admit one connection of each member at a time, so that members take turns. They are taken first.
	memberMutexes [types.MaxMembers]sync.Mutex

	// The ChainService's lock guards the remaining fields.
	unverified map[uint64]*unverifiedTransfers
	// spare has the emptied buffers of the last verification, or is nil.
	spare      *unverifiedTransfers
	counts     map[memberSlot]*forwardedCounts
	timer      *time.Timer
	verifiedAt time.Time
}

// receiveBatch takes a TransferBatch from a node of member, and keeps no reference to payload.
func (c *candidateService) receiveBatch(member uint64, payload []byte) error {
	batch, err := types.Decode[wire.TransferBatch](payload)
	if err != nil {
		return err
	}
	c.memberMutexes[member].Lock()
	defer c.memberMutexes[member].Unlock()
	isFull := false
	c.node.Chain.withLock(func() { isFull = c.collectBatch(member, batch) })
	if isFull {
		c.verifyAfterImports()
	}
	return nil
}

// verifyAfterImports is verifyCollected once the running imports have ended, unless the node is about to build. A segment
// has many of the collected transfers, which would otherwise be verified twice and take the core from its import.
func (c *candidateService) verifyAfterImports() {
	n, isAboutToBuild := c.node, true
	pending, _ := n.imports.listPending()
	if len(pending) > 0 {
		n.Chain.withLock(func() { isAboutToBuild = c.isAboutToBuild(uint64(max(n.GetClockSlot(), 0))) })
	}
	if !isAboutToBuild {
		root := pending[len(pending)-1].Header.ComputeRoot()
		n.imports.waitWhile(func() time.Duration {
			if n.imports.isPending(root) {
				return n.Network.GetDuration(1)
			}
			return 0
		})
	}
	c.verifyCollected()
}

func (c *candidateService) collectBatch(member uint64, batch *wire.TransferBatch) (isFull bool) {
	n, clockSlot := c.node, c.node.GetClockSlot()
	if batch.Slot > uint64(max(clockSlot, 0))+2 || int64(batch.Slot) < clockSlot {
		return false
	}
	key := memberSlot{member, batch.Slot}
	counts := cmp.Or(c.counts[key], &forwardedCounts{})
	c.counts[key] = counts
	allowance := 2*n.Chain.chain.GetBlockLimit() - counts.takenCount
	if counts.failedCount >= maxFailedSignatures {
		allowance = 0
	}
	fresh := n.Chain.pool.FilterForwarded(batch.Transfers, batch.Slot, allowance)
	if fresh.Len() == 0 {
		return false
	}
	counts.takenCount += fresh.Len()
	delay, maxCount := n.getSlotDuration(verificationDelay), maxUnverifiedTransfers
	if n.segments.isStreaming() { // SEGMENT-FORWARD-1
		delay, maxCount = streamingBatchInterval-time.Since(c.verifiedAt), maxWaitingTransfers
		if len(c.unverified) == 0 && !c.isAboutToBuild(uint64(max(clockSlot, 0))) {
			delay = n.getSegmentInterval() / 2 // By then a segment has had many of them, and the rest make a larger batch.
		}
	}
	if len(c.unverified) == 0 {
		c.timer = time.AfterFunc(delay, c.verifyAfterImports)
	}
	if c.unverified[batch.Slot] == nil {
		c.unverified[batch.Slot], c.spare = cmp.Or(c.spare, &unverifiedTransfers{}), nil
	}
	collected := c.unverified[batch.Slot]
	collected.transfers = append(collected.transfers, fresh...)
	for range fresh.Len() {
		collected.counts = append(collected.counts, counts)
	}
	return len(collected.counts) >= maxCount
}

// isAboutToBuild reports whether an attached group proposes in slot or, in its last interval, in the next one.
func (c *candidateService) isAboutToBuild(slot uint64) bool {
	n := c.node
	routes := n.Chain.validator.ListStreamingRoutes(slot)
	if n.getTimeUntil(int64(slot), slotEnd) <= n.getSegmentInterval() {
		routes = append(routes, n.Chain.validator.GetProposerRoute(slot+1))
	}
	return slices.ContainsFunc(routes, func(route wire.Route) bool { return n.signers.hasGroup(route.GroupID) })
}

// verifyCollected verifies the collected transfers without the ChainService's lock, and makes the valid ones candidates.
func (c *candidateService) verifyCollected() {
	c.verifyMutex.Lock()
	defer c.verifyMutex.Unlock()
	n, service := c.node, c.node.Chain
	var unverified map[uint64]*unverifiedTransfers
	service.withLock(func() {
		if len(c.unverified) > 0 {
			unverified, c.unverified = c.unverified, map[uint64]*unverifiedTransfers{}
			c.timer.Stop()
			c.verifiedAt = time.Now()
		}
	})
	for _, slot := range slices.Sorted(maps.Keys(unverified)) {
		batch := pool.NewBatch(n.Network, unverified[slot].transfers)
		service.withLock(func() { service.pool.ScheduleChecks(batch, service.chain.GetHeadState(), service.chain.GetHeadState()) })
		batch.Verify()
		service.withLock(func() {
			service.pool.AddCandidates(service.chain.GetHeadState(), batch, slot)
			n.segments.notifyChange()
			for index, counts := range unverified[slot].counts {
				if batch.HasFailed(index) {
					counts.failedCount++
				}
			}
			c.spare = &unverifiedTransfers{unverified[slot].transfers[:0], unverified[slot].counts[:0]}
		})
	}
}

// expireCandidates requires the ChainService's lock.
func (c *candidateService) expireCandidates() {
	n := c.node
	n.Chain.pool.ExpireCandidates(n.GetTimeMs())
	c.spare = nil
	maps.DeleteFunc(c.counts, func(key memberSlot, _ *forwardedCounts) bool { return int64(key.slot) < n.GetClockSlot() })
}
