package load

import (
	"context"
	"fmt"
	"slices"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
)

// maxRecordedBatch bounds how long the recording of results holds a mutex that submissions need.
const maxRecordedBatch = 1024

// statusEvent is an inclusion or a proved result, as the outbox reported it while it used node.
type statusEvent struct {
	row  uint64
	at   time.Time
	node int
	sdk.TransferStatus
}

func (b *bank) handleSigned(signed types.SignedTransfer, id types.TransferID) {
	row := getRow(signed.Transfer.Reference)
	b.mutex.Lock()
	e, exists := b.entries[row]
	if signed.Transfer.Writer != 0 && b.Verifier.GetGenesisVersion() < types.Version3 {
		b.hasUpgraded = true
	}
	if e.isSigned && b.hasUpgraded {
		b.forkedSenders[id.Sender()] = true
	}
	if exists {
		e.isSigned = true
		b.entries[row] = e
	}
	b.mutex.Unlock()
	if b.Hooks.OnSigned != nil {
		b.Hooks.OnSigned(Signed{Row: row, Transfer: signed, ID: id, IntendedTime: b.Start.Add(e.offset), Phase: e.phase})
	}
}

// isCausedByUpgrade reports whether status says that the other chain of a forked sender is in the way, or that the node cannot read a writer yet.
func (b *bank) isCausedByUpgrade(status sdk.TransferStatus) bool {
	isConflict := status.Reason == sdk.ReasonSuperseded ||
		slices.Contains([]sdk.Code{sdk.ErrNonceReused, sdk.ErrNonceConflict, sdk.ErrWrongPreviousHash}, status.Code)
	if !isConflict && status.Code != sdk.ErrUnknownSender {
		return false
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.hasUpgraded && (!isConflict || b.forkedSenders[status.ID.Sender()])
}

func (b *bank) reportAnswer(answer Answer) {
	if b.Hooks.OnAnswer != nil {
		b.Hooks.OnAnswer(answer)
	}
}

func (b *bank) handleExchange(exchange outbox.Exchange) {
	node, source := b.indexByNode[exchange.Client], SourceStatusQuery
	if exchange.IsSubmission {
		source = SourceSubmission
		b.countSubmission(exchange)
	}
	for index, status := range exchange.Answers {
		id := exchange.IDs[index]
		b.reportAnswer(Answer{RequestTime: exchange.RequestTime, Time: exchange.AnswerTime, Node: node,
			Row: getRow(exchange.UETRs[index]), Source: source, TransferStatus: status})
		switch {
		case status.ID == id && b.isCausedByUpgrade(status):
		case status.ID != id || status.Reason == sdk.ReasonSuperseded:
			b.addNodeProblem(node, fmt.Errorf("node=%d answered about id=%s with id=%s status=%q reason=%q error=%q",
				node, id, status.ID, status.Status, status.Reason, string(status.Code)))
		case exchange.IsSubmission && status.Code != "" && !status.Retryable:
			b.addNodeProblem(node, fmt.Errorf("node=%d refused a valid transfer (does another program send from account=%d?): %w", node, id.Sender(), status.Err()))
		}
	}
}

func (b *bank) countSubmission(exchange outbox.Exchange) {
	var acknowledgedCount uint64
	var signingDelay time.Duration
	b.mutex.Lock()
	for index, uetr := range exchange.UETRs {
		row := getRow(uetr)
		e, exists := b.entries[row]
		if !exists {
			continue
		}
		if !e.isSubmitted {
			e.isSubmitted, signingDelay = true, max(signingDelay, exchange.RequestTime.Sub(b.Start)-e.offset)
		}
		if !e.isAcknowledged && exchange.Answers[index].Code == "" {
			e.isAcknowledged = true
			acknowledgedCount++
		}
		b.entries[row] = e
	}
	b.mutex.Unlock()
	b.statistics.applyChange(func(s *statistics) {
		s.progress.Acknowledged += acknowledgedCount
		s.report.MaxSigningDelay = max(s.report.MaxSigningDelay, Seconds(signingDelay.Seconds()))
	})
}

// handleStatus runs on the outbox's loop, so it only notes the time.
func (b *bank) handleStatus(result outbox.Result) {
	b.statusEvents.addValue(statusEvent{getRow(result.UETR), time.Now(), b.indexByNode[b.nodes.GetCurrent()], result.TransferStatus})
}

func (b *bank) recordStatuses(ctx context.Context) {
	for events := range b.statusEvents.takeBatches(ctx) {
		for batch := range slices.Chunk(events, maxRecordedBatch) {
			for index := range batch {
				event, source := &batch[index], SourceHeadEvent
				if event.Finalized {
					source = SourceFinalizedEvent
				}
				b.reportAnswer(Answer{Time: event.at, Node: event.node, Row: event.row, Source: source, TransferStatus: event.TransferStatus})
			}
			b.mutex.Lock()
			b.statistics.applyChange(func(s *statistics) {
				for index := range batch {
					b.countStatus(s, &batch[index])
				}
			})
			b.mutex.Unlock()
		}
	}
}

// countStatus needs both mutexes.
func (b *bank) countStatus(s *statistics, event *statusEvent) {
	e, at := b.entries[event.row], event.at.Sub(b.Start)
	if !e.isAcknowledged { // The response was lost.
		s.progress.Acknowledged++
	}
	if !e.isIncluded {
		s.progress.Included++
	}
	if !e.isIncluded || e.includedSlot != event.BlockSlot || !event.Finalized {
		e.includedAt, e.includedSlot = at, event.BlockSlot
	}
	e.isAcknowledged, e.isIncluded = true, true
	if !event.Finalized {
		b.entries[event.row] = e
		return
	}
	delete(b.entries, event.row)
	s.addResult(e, &event.TransferStatus, at)
	if event.row%b.StatusCheckInterval == 0 {
		b.uncheckedRows = append(b.uncheckedRows, *event)
	}
}
