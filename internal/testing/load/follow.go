package load

import (
	"context"
	"errors"
	"fmt"
	"time"

	"puddlewick.example/puddlewick/sdk"
)

// eventBufferSize lets the arrival time of events be recorded while a block is downloaded.
const eventBufferSize = 1024

type timedEvent struct {
	sdk.Event
	at time.Time
}

func (b *bank) followChain(ctx context.Context) {
	for ctx.Err() == nil {
		current := b.getSession()
		b.failOver(ctx, current, b.followNode(current))
	}
}

// followNode handles one node's events until an error occurs.
func (b *bank) followNode(current *session) error {
	stream, err := current.API.SubscribeEvents(current.ctx, sdk.TopicHead, sdk.TopicFinalizedBlock)
	if err != nil {
		return err
	}
	defer stream.Close()
	events := make(chan timedEvent, eventBufferSize)
	var streamError error // Written before events is closed.
	go func() {
		defer close(events)
		for current.ctx.Err() == nil {
			var event sdk.Event
			if event, streamError = stream.Next(); streamError != nil {
				return
			}
			select {
			case events <- timedEvent{event, time.Now()}:
			case <-current.ctx.Done():
			}
		}
	}()
	if err := b.catchUp(current); err != nil {
		return err
	}
	for event := range events {
		if err := b.handleEvent(current, event); err != nil {
			return err
		}
	}
	return streamError
}

// catchUp queries what happened before the subscription.
func (b *bank) catchUp(current *session) error {
	for _, query := range []struct {
		block sdk.ID
		topic sdk.Topic
	}{{sdk.Finalized, sdk.TopicFinalizedBlock}, {sdk.Head, sdk.TopicHead}} {
		header, err := current.API.GetHeader(current.ctx, query.block)
		if errors.Is(err, sdk.ErrSyncing) {
			return nil // A submission or superviseNode fails over if that matters.
		}
		if err != nil {
			return err
		}
		if err := b.handleEvent(current, timedEvent{sdk.Event{Topic: query.topic, Slot: header.Header.Slot, Block: header.Root}, time.Now()}); err != nil {
			return err
		}
	}
	return nil
}

// handleEvent is the only writer of the bank's finalized block and branch.
func (b *bank) handleEvent(current *session, event timedEvent) error {
	if event.Slot <= b.finalizedSlot {
		return nil
	}
	branch, err := b.blocks.getBranch(current.ctx, current.API, event.Block, b.finalizedRoot, b.finalizedSlot)
	isFinalized := event.Topic == sdk.TopicFinalizedBlock
	switch {
	case !isFinalized && (errors.Is(err, errNotDescendant) || errors.Is(err, sdk.ErrNotFound)):
		return nil // The node is behind, or has left that head already (API-ID-1).
	case errors.Is(err, errNotDescendant):
		b.addProblem(fmt.Errorf("P1: node=%d finalized block=%s, expected a descendant of finalized block=%s", current.Index, event.Block, b.finalizedRoot))
		return err
	case err != nil:
		return err
	}
	if isFinalized {
		b.replayBlocks(branch)
	}
	b.mutex.Lock()
	if !isFinalized || len(branch) > len(b.branch) || b.branch[len(branch)-1].root != event.Block {
		b.setBranch(current, branch, event)
	}
	b.mutex.Unlock()
	if isFinalized {
		for range branch {
			b.finalizeFirstBlock(current, event.at)
		}
	}
	return nil
}

// forEachEntry visits the bank's entries that a block includes. It needs the mutex.
func (b *bank) forEachEntry(including *block, visit func(queue *senderQueue, e *entry, index uint32)) {
	for _, index := range including.indicesByMember[b.member] {
		transfer := &including.transfers[index]
		if queue := b.queues[transfer.Sender]; queue != nil {
			if e := queue.getEntry(transfer.Nonce); e != nil && e.signed.Transfer == *transfer {
				visit(queue, e, index)
			}
		}
	}
}

// setBranch needs the mutex.
func (b *bank) setBranch(current *session, branch []*block, event timedEvent) {
	commonCount := 0
	for commonCount < min(len(branch), len(b.branch)) && branch[commonCount].root == b.branch[commonCount].root {
		commonCount++
	}
	for _, orphaned := range b.branch[commonCount:] {
		b.forEachEntry(orphaned, func(queue *senderQueue, e *entry, _ uint32) {
			queue.includedNonce = min(queue.includedNonce, e.id.Nonce())
		})
	}
	var firstCount uint64
	for _, added := range branch[commonCount:] {
		b.idleBlockCount++
		b.forEachEntry(added, func(queue *senderQueue, e *entry, index uint32) {
			queue.includedNonce, b.idleBlockCount = e.id.Nonce()+1, 0
			if e.includedIn == nil {
				firstCount++
			} else if e.includedIn.root == added.root {
				return
			}
			e.includedIn, e.includedAt = added, event.at.Sub(b.Start)
			if event.Topic == sdk.TopicHead {
				b.reportAnswer(time.Time{}, event.at, current.Index, e.row, SourceHeadEvent, added.getStatus(e.id, index, false))
			}
		})
	}
	b.branch = branch
	b.statistics.update(func(s *statistics) { s.progress.Included += firstCount })
}

// finalizeFirstBlock reports the results outside the mutex. All banks report an epoch's results at
// once, and the dispatcher would wait for each bank's mutex in turn (journal/load-generator.md).
func (b *bank) finalizeFirstBlock(current *session, at time.Time) {
	for _, final := range b.removeFirstBlock(at) {
		b.reportAnswer(time.Time{}, at, current.Index, final.row, SourceFinalizedEvent, final.block.getStatus(final.id, final.index, true))
	}
}

// removeFirstBlock counts and returns the bank's transfers in the first block of the branch.
func (b *bank) removeFirstBlock(at time.Time) (finals []statusCheck) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	finalized := b.branch[0]
	b.branch[0] = nil
	b.finalizedRoot, b.finalizedSlot, b.branch = finalized.root, finalized.slot, b.branch[1:]
	var entries []*entry
	b.forEachEntry(finalized, func(queue *senderQueue, e *entry, index uint32) {
		if e != queue.entries[0] {
			return // An earlier nonce went to another transfer, so this one cannot be valid. It stays unresolved.
		}
		queue.entries[0] = nil
		queue.entries, queue.firstNonce = queue.entries[1:], queue.firstNonce+1
		final := statusCheck{row: e.row, id: e.id, block: finalized, index: index}
		entries, finals = append(entries, e), append(finals, final)
		if e.row%b.StatusCheckInterval == 0 {
			b.uncheckedRows = append(b.uncheckedRows, final)
		}
	})
	b.statistics.update(func(s *statistics) {
		for position, e := range entries {
			s.addResult(e, finalized.results[finals[position].index], at.Sub(b.Start))
		}
	})
	return finals
}
