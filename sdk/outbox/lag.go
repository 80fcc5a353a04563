package outbox

import (
	"slices"
	"time"

	"puddlewick.example/puddlewick/sdk"
)

// A result is overdue after twice the median of the last waitSampleCount waits (journal/node-failover.md).
const (
	waitSampleCount = 5
	// minResultTimeout is above a healthy network's p99.
	minResultTimeout = 800 * time.Millisecond
	// maxTimelyWait for each of the last samples shows that the network is not overloaded.
	maxTimelyWait = time.Second
	// maxResultTimeoutSlots is reached in a stall or a backlog, which the pool's own comparisons cover.
	maxResultTimeoutSlots = 2
	resultPollInterval    = 100 * time.Millisecond
	// lagPerQueuedPayment lets a node lag for about as long as the next one would need to verify the queue again.
	lagPerQueuedPayment = 20 * time.Microsecond
)

// lagMonitor times one transfer at a time, and has the nodes compared when its result is overdue.
type lagMonitor struct {
	*environment
	payments *paymentTable
	writer   *writer
	session  *nodeSession

	// trigger is notified for each batch.
	trigger signal
	// waits has the latest samples, oldest first. Only monitorResults uses the next fields.
	waits [waitSampleCount]time.Duration
	// timelyCount consecutive results have taken at most maxTimelyWait.
	timelyCount int
}

// monitorResults runs until the outbox stops. It does nothing while no transfer is pending.
func (m *lagMonitor) monitorResults() {
	for m.trigger.wait(m.ctx) {
		for m.timeNewestTransfer() {
		}
	}
}

// timeNewestTransfer returns false if there is none. The oldest would not show a node that lags and still makes progress.
func (m *lagMonitor) timeNewestTransfer() (isPending bool) {
	var newest *entry
	if m.updateState(m.ctx, func() { newest = m.findNewestEntry() }) != nil || newest == nil {
		return false
	}
	startTime, timeout := time.Now(), m.getResultTimeout()
	isFinal, queueLag := false, time.Duration(0)
	for !isFinal && time.Since(startTime) < timeout {
		_ = sdk.Sleep(m.ctx, resultPollInterval) // The command tests the context.
		err := m.updateState(m.ctx, func() {
			isFinal, queueLag = newest.stage == StageFinalized, time.Duration(len(m.payments.entries))*lagPerQueuedPayment
			m.session.leaveIfOmitted(timeout + queueLag)
		})
		if err != nil {
			return false
		}
	}
	wait := time.Since(startTime)
	m.timelyCount++
	if !isFinal || wait > maxTimelyWait {
		m.timelyCount = 0
	}
	if m.timelyCount >= waitSampleCount {
		m.nodes.ResetBackoff()
	}
	if isFinal || !m.nodes.LeaveIfLagging(m.ctx, timeout/3+queueLag) {
		m.waits = [waitSampleCount]time.Duration(append(m.waits[1:], wait))
	}
	return true
}

func (m *lagMonitor) getResultTimeout() time.Duration {
	median := slices.Sorted(slices.Values(m.waits[:]))[waitSampleCount/2]
	return max(min(2*median, maxResultTimeoutSlots*m.slotDuration), minResultTimeout)
}

// findNewestEntry returns nil before protocol version 3, where a result takes a slot and a change of node repeats the sendCheck.
func (m *lagMonitor) findNewestEntry() (newest *entry) {
	if !m.writer.isActive || m.options.Testing.DisableResubmission {
		return nil
	}
	for _, q := range m.payments.queues {
		if len(q.pending) == 0 || q.failure != nil {
			continue
		}
		if e := q.pending[len(q.pending)-1].entry; e != nil && e.stage != StageFinalized && (newest == nil || e.sequence > newest.sequence) {
			newest = e
		}
	}
	return newest
}
