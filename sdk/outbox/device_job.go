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

func (t *pendingTransfer) hasSignatureOf(signer *accountSigner) bool {
	return t.deviceSignature != nil && t.deviceSignature.signer.publicKey == signer.publicKey
}

func (s *accountSigner) isInDevice() bool {
	_, isMonitored := s.Signer.(monitoredSigner)
	return isMonitored
}

// startDeviceJob has the pending transfers of q from start on signed, and q scheduled again. A queue has one job at a time.
func (s *submitter) startDeviceJob(q *senderQueue, signer *accountSigner, start int) {
	if q.hasDeviceJob {
		return
	}
	q.hasDeviceJob = true
	s.sequencer.deriveTransfers(q, start+maxDeviceJobTransfers, s.writer.assignStamp)
	var b batch
	for index := start; index < min(len(q.pending), start+maxDeviceJobTransfers) && s.writer.canSign(q.pending[index]); index++ {
		b.addTransfer(q, index, signer)
	}
	s.goroutines.Go(func() {
		reportSignature, release := s.querier.keys.deviceJobs.acquirePermit(s.ctx)
		startTime := time.Now()
		var signatureTime atomic.Pointer[time.Time] // Of the latest success.
		err := s.signBatch(s.ctx, &b, func(err error) {
			reportSignature()
			if err == nil {
				signatureTime.Store(new(time.Now()))
			}
		})
		release()
		_ = s.updateState(s.ctx, func() { // It fails only if the outbox has stopped.
			q.hasDeviceJob = false
			for index, item := range b.items { // Also after an error, or a device that often fails would complete no job.
				if signature := b.transfers[index].Signature; signature != (types.EdSignature{}) {
					item.transfer.deviceSignature = &deviceSignature{signer, signature}
				}
			}
			if latest := signatureTime.Load(); latest != nil {
				q.keyOutage, startTime = keyOutage{}, *latest
				q.clearKeyFailure()
			}
			switch {
			case s.ctx.Err() != nil:
			case err != nil:
				s.answers.handleSignError(q, startTime, err)
			default:
				s.scheduler.scheduleQueue(q)
			}
		})
	})
}

// startKeyJob has the signer of q found, and q scheduled again. It counts as the queue's device job, because the search may call a device.
func (s *submitter) startKeyJob(q *senderQueue) {
	if q.hasDeviceJob {
		return
	}
	q.hasDeviceJob = true
	query, node, hadFailure := newAccountQuery(q), s.session.node, q.failure != nil
	s.goroutines.Go(func() {
		reportProgress, release := s.querier.keys.keyJobs.acquirePermit(s.ctx)
		err := s.callNode(s.ctx, func(client *sdk.Client) error {
			ctx, cancel := context.WithTimeout(s.ctx, stallTimeout+s.computeSubmitTimeout(0))
			defer cancel()
			return s.querier.runQuery(ctx, client, &query)
		})
		reportProgress()
		release()
		_ = s.updateState(s.ctx, func() { // It fails only if the outbox has stopped.
			q.hasDeviceJob = false
			switch {
			case s.ctx.Err() != nil:
			case err != nil:
				s.warnings.addRetry(err)
				s.gate.resetGate(q)
				s.scheduler.blockQueue(q)
			case query.keyError != nil && hadFailure && q.failure == nil:
				s.scheduler.scheduleQueue(q) // A caller has retried during the search, and may have supplied the key first.
			default:
				// A refusal by the previous node is no reason to leave the current one.
				query.isAnswered, query.needsKey = true, query.needsKey && s.session.node == node
				s.answers.applyQuery(&query)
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
func (t *deviceJobLimiter) acquirePermit(ctx context.Context) (reportSignature, release func()) {
	for ctx.Err() == nil {
		previousCount := t.signatureCount.Load()
		select {
		case t.permits <- struct{}{}:
			return func() { t.signatureCount.Add(1) }, func() { <-t.permits }
		case <-ctx.Done():
		case <-time.After(permitTimeout):
		}
		if t.signatureCount.Load() == previousCount {
			break
		}
	}
	return func() {}, func() {}
}
