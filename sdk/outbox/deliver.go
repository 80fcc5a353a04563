package outbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// stallSlots without an inclusion, or beyond two checkpoints without a result, make a delivery try another node.
const stallSlots = 8

// Stage is how far a payment has come.
type Stage int

// The stages. Only a finalized payment is certain. One that is acknowledged or
// included stays in the queue, and may need another call of Deliver if its node is lost.
const (
	stageQueued Stage = iota
	StageAcknowledged
	StageIncluded
	StageFinalized
)

func getStage(status sdk.TransferStatus) Stage {
	switch {
	case status.Finalized:
		return StageFinalized
	case status.Status == sdk.StatusIncluded:
		return StageIncluded
	case status.Status == sdk.StatusPending:
		return StageAcknowledged
	}
	return stageQueued
}

// Progress counts the payments of a call that have reached at least each stage.
type Progress struct{ Total, Acknowledged, Included, Finalized int }

// GetCount returns the count for stage.
func (p Progress) GetCount(stage Stage) int {
	return [...]int{p.Total, p.Acknowledged, p.Included, p.Finalized}[stage]
}

// link is a queued payment as a transfer.
type link struct {
	transfer types.Transfer
	id       types.TransferID
	// status is zero until a node has acknowledged the transfer. It is never final: results come from the feed.
	status sdk.TransferStatus
}

// chain is one sender's queue, up to its last payment in the batch.
type chain struct {
	sender    uint64
	account   accountState
	links     []*link
	isBlocked bool  // A node refused a transfer. The next head may change that.
	isBehind  bool  // A node reports that the finalized account is ahead of the tip.
	failure   error // Why this call has given up on the sender.
}

// delivery is the state of one call of Deliver.
type delivery struct {
	*Outbox
	batch      []Payment
	results    []Result
	links      []*link // For each payment that is not finalized.
	chains     []*chain
	onProgress func(Progress)

	node           *sdk.Client
	syncStatus     sdk.SyncStatus // As of the last complete round.
	isKeyUnchecked map[uint64]bool
	lastWarning    string
}

// Deliver sends enqueued payments, after those queued before them by the same senders, and returns
// when all have reached stage. It retries after failures of the nodes until ctx ends. With an error it
// still returns the results so far, and the payments stay queued. onProgress may be nil.
func (o *Outbox) Deliver(ctx context.Context, batch []Payment, stage Stage, onProgress func(Progress)) ([]Result, error) {
	d := &delivery{Outbox: o, batch: batch, onProgress: onProgress, isKeyUnchecked: map[uint64]bool{}}
	if err := d.loadChains(); err != nil {
		return nil, err
	}
	err := d.runRounds(ctx, stage)
	for index, l := range d.links {
		if l != nil {
			d.results[index].TransferStatus = l.status
			d.results[index].ID, d.results[index].Status = l.id, cmp.Or(l.status.Status, sdk.StatusPending)
		}
	}
	return d.results, err
}

func (d *delivery) runRounds(ctx context.Context, stage Stage) error {
	slotDuration := time.Duration(d.options.Config.SlotDurationMs) * time.Millisecond
	lastProgress, lastProgressAt := d.reportProgress(), time.Now()
	for lastProgress.GetCount(stage) < len(d.batch) {
		err := d.runRound(ctx)
		if _, isStoreError := errors.AsType[storeError](err); isStoreError || sdk.IsPermanent(err) {
			return err
		}
		progress := d.reportProgress()
		if isOver, failure := d.checkFailures(stage); isOver {
			return failure
		}
		timeoutSlots := time.Duration(stallSlots)
		if progress.Included == progress.Total {
			timeoutSlots += 2 * time.Duration(d.options.Config.SlotsPerCheckpoint)
		}
		if progress != lastProgress {
			lastProgress, lastProgressAt = progress, time.Now()
		} else if time.Since(lastProgressAt) > timeoutSlots*slotDuration {
			d.options.Nodes.Rotate()
			lastProgressAt = time.Now()
		}
		if err != nil && ctx.Err() == nil {
			d.warnOnce("retrying after an error", "error", err)
		}
		if cause := sdk.Sleep(ctx, min(max(sdk.PollInterval, sdk.GetRetryAfter(err)), slotDuration/4)); cause != nil {
			if err == nil || errors.Is(err, ctx.Err()) {
				return cause
			}
			return fmt.Errorf("%w; last error: %w", cause, err)
		}
	}
	return nil
}

func (d *delivery) warnOnce(message string, attributes ...any) {
	if message != d.lastWarning {
		d.lastWarning = message
		d.options.Logger.Warn(message, attributes...)
	}
}

// checkFailures reports whether every payment has reached stage or belongs to a failed sender.
func (d *delivery) checkFailures(stage Stage) (isOver bool, failure error) {
	for _, c := range d.chains {
		if slices.ContainsFunc(c.links, func(l *link) bool { return getStage(l.status) < stage }) {
			if c.failure == nil {
				return false, nil
			}
			failure = cmp.Or(failure, c.failure)
		}
	}
	return true, failure
}

func (d *delivery) reportProgress() Progress {
	var counts [StageFinalized + 1]int
	for _, l := range d.links {
		if l == nil {
			counts[StageFinalized]++
		} else {
			counts[getStage(l.status)]++
		}
	}
	progress := Progress{Total: len(d.batch), Finalized: counts[StageFinalized]}
	progress.Included = progress.Finalized + counts[StageIncluded]
	progress.Acknowledged = progress.Included + counts[StageAcknowledged]
	if d.onProgress != nil {
		d.onProgress(progress)
	}
	return progress
}

// runRound costs one request unless the node's head or finalized block has changed.
func (d *delivery) runRound(ctx context.Context) error {
	status, err := d.getSyncStatus(ctx)
	if err != nil {
		return err
	}
	node := d.options.Nodes.GetCurrent()
	isNewNode := node != d.node
	isNewHead := isNewNode || status.HeadSlot != d.syncStatus.HeadSlot || status.State != d.syncStatus.State
	if isNewNode || status.FinalizedSlot != d.syncStatus.FinalizedSlot || isNewHead && slices.ContainsFunc(d.chains, func(c *chain) bool { return c.isBehind }) {
		if err := d.readResults(ctx); err != nil {
			return err
		}
	}
	if isNewHead {
		for _, c := range d.chains {
			c.isBlocked = false
		}
		if err := d.refreshStatuses(ctx); err != nil {
			return err
		}
	}
	d.node, d.syncStatus = node, status
	return d.submitLinks(ctx)
}

// readResults reads the feeds of the senders' members, and rebuilds the chains on the new tips.
func (d *delivery) readResults(ctx context.Context) error {
	members := map[uint64]bool{}
	for _, c := range d.chains {
		members[c.account.Member] = true
	}
	for _, member := range slices.Sorted(maps.Keys(members)) {
		if err := d.readHistory(ctx, member); err != nil {
			return err
		}
	}
	if err := d.loadChains(); err != nil {
		return err
	}
	isAnyRepaired := false
	for _, c := range d.chains {
		if !c.isBehind || c.failure != nil {
			continue
		}
		err := d.repairTip(ctx, c.sender)
		if sdk.AllFailedWith(err, sdk.ErrHistoryUnavailable) {
			c.failure = err
		} else if err != nil {
			return err
		}
		c.isBehind, isAnyRepaired = false, true
	}
	if isAnyRepaired {
		return d.loadChains()
	}
	return nil
}

// loadChains reads the results, tips and queues in one transaction, which the safety argument needs.
func (d *delivery) loadChains() error {
	previousChains := map[uint64]*chain{}
	for _, c := range d.chains {
		previousChains[c.sender] = c
	}
	if d.results == nil {
		d.results, d.links = make([]Result, len(d.batch)), make([]*link, len(d.batch))
	}
	return d.store.view(func(t *transaction) error {
		indicesBySender, err := d.loadResults(t)
		if err != nil {
			return err
		}
		d.chains = nil
		for _, sender := range slices.Sorted(maps.Keys(indicesBySender)) {
			c := buildChain(t, sender, previousChains[sender])
			linkIndexByUETR := make(map[UETR]int, len(c.links))
			for linkIndex, l := range c.links {
				linkIndexByUETR[l.transfer.Reference] = linkIndex
			}
			neededCount := 0
			for _, index := range indicesBySender[sender] {
				linkIndex, isQueued := linkIndexByUETR[d.batch[index].UETR]
				if !isQueued {
					panic("the queue lacks a payment that is not finalized") // runTransaction reports damage.
				}
				d.links[index], neededCount = c.links[linkIndex], max(neededCount, linkIndex+1)
			}
			c.links, d.chains = c.links[:neededCount], append(d.chains, c)
		}
		return nil
	})
}

// loadResults returns the indices of the payments that are still queued.
func (d *delivery) loadResults(t *transaction) (map[uint64][]int, error) {
	indicesBySender := map[uint64][]int{}
	for index, payment := range d.batch {
		if d.results[index].Finalized {
			continue
		}
		r, exists := t.getRecord(payment.UETR, payment.Sender)
		if !exists || !r.isFinalized() && !payment.hasSameTerms(r.Payment.getPayment()) {
			return nil, storeError{&PaymentError{index, payment.UETR, ErrNotEnqueued}}
		}
		d.results[index], d.links[index] = r.getResult(payment), nil
		if !r.isFinalized() {
			indicesBySender[payment.Sender] = append(indicesBySender[payment.Sender], index)
		}
	}
	return indicesBySender, nil
}

// buildChain derives a sender's transfers. Those that previous has too keep their status.
func buildChain(t *transaction, sender uint64, previous *chain) *chain {
	c := &chain{sender: sender, account: t.getAccount(sender)}
	var previousLinks []*link
	if previous != nil {
		c.failure, c.account.PublicKey = previous.failure, previous.account.PublicKey
		c.isBehind = previous.isBehind && c.account.Nonce == previous.account.Nonce
		previousLinks = previous.links[min(c.account.Nonce-previous.account.Nonce, uint64(len(previous.links))):]
	}
	previousHash := c.account.PreviousHash
	for index, payment := range t.listQueued(buildKey(nil, sender)) {
		transfer := types.Transfer{
			Sender: sender, Recipient: payment.Recipient, Amount: payment.Amount, Nonce: c.account.Nonce + uint64(index),
			PreviousHash: previousHash, ExpirySlot: cmp.Or(payment.ExpirySlot, math.MaxUint64), Reference: payment.UETR,
		}
		if index < len(previousLinks) && previousLinks[index].transfer == transfer {
			c.links = append(c.links, previousLinks[index])
		} else {
			c.links = append(c.links, &link{transfer: transfer, id: transfer.ID()})
		}
		previousHash = c.links[index].id.NextPreviousHash()
	}
	return c
}
