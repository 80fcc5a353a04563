package outbox

import (
	"context"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// A key that is not in memory may hang, so it never signs in the submission round, which all accounts share.
// A device job signs one account's next transfers on its own goroutine, and a later round submits them.
const (
	maxDeviceJobTransfers = 256
	// maxDeviceJobs keys wait for a device at a time. If it signs one message in 300 ms, each is answered within stallTimeout.
	maxDeviceJobs = 16
	// permitTimeout without a signature for any of them, the other jobs start too: their keys may be in another device.
	permitTimeout = time.Second
)

// deviceSignature is used only while the key of signer is the account's. A node's refusal discards it.
type deviceSignature struct {
	signer *accountSigner
	value  types.EdSignature
}

func (l *link) hasSignatureOf(signer *accountSigner) bool {
	return l.deviceSignature != nil && l.deviceSignature.signer.publicKey == signer.publicKey
}

func (s *accountSigner) isInDevice() bool {
	_, isMonitored := s.Signer.(monitoredSigner)
	return isMonitored
}

// startDeviceJob has the links of c from position start on signed, and c scheduled again. A chain has one job at a time.
func (o *Outbox) startDeviceJob(c *chain, signer *accountSigner, start int) {
	if c.hasDeviceJob {
		return
	}
	c.hasDeviceJob = true
	c.deriveLinks(start + maxDeviceJobTransfers)
	var b batch
	for position := start; position < min(len(c.links), start+maxDeviceJobTransfers) && c.links[position].isSignable(); position++ {
		b.addTransfer(c, position, signer)
	}
	o.goroutines.Go(func() {
		reportSignature, release := o.deviceJobs.acquirePermit(o.ctx)
		startTime := time.Now()
		var signatureTime atomic.Pointer[time.Time] // Of the latest success.
		err := o.signBatch(o.ctx, &b, func(err error) {
			reportSignature()
			if err == nil {
				signatureTime.Store(new(time.Now()))
			}
		})
		release()
		_ = o.update(o.ctx, func() { // It fails only if the outbox has stopped.
			c.hasDeviceJob = false
			for index, item := range b.items { // Also after an error, or a device that often fails would complete no job.
				if signature := b.transfers[index].Signature; signature != (types.EdSignature{}) {
					item.link.deviceSignature = &deviceSignature{signer, signature}
				}
			}
			if latest := signatureTime.Load(); latest != nil {
				c.keyOutage, startTime = keyOutage{}, *latest
				c.clearKeyFailure()
			}
			switch {
			case o.ctx.Err() != nil:
			case err != nil:
				o.handleSignError(c, startTime, err)
			default:
				o.scheduleChain(c)
			}
		})
	})
}

// startKeyJob has the signer of c found, and c scheduled again. It counts as the chain's device job, because the search may call a device.
func (o *Outbox) startKeyJob(c *chain) {
	if c.hasDeviceJob {
		return
	}
	c.hasDeviceJob = true
	query, node, hadFailure := newAccountQuery(c), o.node, c.failure != nil
	o.goroutines.Go(func() {
		reportProgress, release := o.keyJobs.acquirePermit(o.ctx)
		_, err := sdk.Call(o.ctx, o.nodes, func(client *sdk.Client) (struct{}, error) {
			ctx, cancel := context.WithTimeout(o.ctx, stallTimeout+o.computeSubmitTimeout(0))
			defer cancel()
			return struct{}{}, o.runQuery(ctx, client, &query)
		})
		reportProgress()
		release()
		_ = o.update(o.ctx, func() { // It fails only if the outbox has stopped.
			c.hasDeviceJob = false
			switch {
			case o.ctx.Err() != nil:
			case err != nil:
				o.warnings.addRetry(err)
				o.resetCheck(c)
				o.blockChain(c)
			case query.keyError != nil && hadFailure && c.failure == nil:
				o.scheduleChain(c) // A caller has retried during the search, and may have supplied the key first.
			default:
				// A refusal by the previous node is no reason to leave the current one.
				query.isAnswered, query.needsKey = true, query.needsKey && o.node == node
				o.applyQuery(&query)
			}
		})
	})
}

// deviceJobLimiter applies maxDeviceJobs and permitTimeout. It is safe for concurrent use.
type deviceJobLimiter struct {
	permits chan struct{}
	// signatureCount counts the signatures of the jobs that held a permit.
	signatureCount atomic.Uint64
}

// acquirePermit returns when a job may start, or ctx has ended. The job calls reportSignature after each signature.
func (l *deviceJobLimiter) acquirePermit(ctx context.Context) (reportSignature, release func()) {
	for ctx.Err() == nil {
		previousCount := l.signatureCount.Load()
		select {
		case l.permits <- struct{}{}:
			return func() { l.signatureCount.Add(1) }, func() { <-l.permits }
		case <-ctx.Done():
		case <-time.After(permitTimeout):
		}
		if l.signatureCount.Load() == previousCount {
			break
		}
	}
	return func() {}, func() {}
}
