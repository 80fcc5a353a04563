package outbox

import (
	"context"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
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

// deviceSignature is used only while signer is the account's, so a rotation or a node's refusal discards it.
type deviceSignature struct {
	signer *accountSigner
	value  types.EdSignature
}

func (l *link) hasSignatureOf(signer *accountSigner) bool {
	return l.deviceSignature != nil && l.deviceSignature.signer == signer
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
		err := o.signBatch(o.ctx, &b, reportSignature)
		release()
		_ = o.update(o.ctx, func() { // It fails only if the outbox has stopped.
			c.hasDeviceJob = false
			switch {
			case o.ctx.Err() != nil:
			case err != nil:
				o.handleSignError(c, startTime, err)
			default:
				for index, item := range b.items {
					item.link.deviceSignature = &deviceSignature{signer, b.transfers[index].Signature}
				}
				c.keyOutage = keyOutage{}
				o.scheduleChain(c)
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
