package pool

import (
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// Past maxArrivalRuns, a sender's further transfers count as submitted with its latest run, so that a stall costs one run for each account.
const maxArrivalRuns = 16_384

// arrivalRun is consecutive nonces of one sender that were submitted together.
type arrivalRun struct {
	firstNonce, count uint64
	submittedAt       time.Duration
}

// Arrivals measures the time from submission to finality. The zero value is empty, and it is safe for concurrent use.
type Arrivals struct {
	mutex    sync.Mutex
	runs     map[uint64][]arrivalRun
	runCount int
}

func (a *Arrivals) noteArrival(id types.TransferID, submittedAt time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	runs := a.runs[id.Sender]
	if len(runs) > 0 {
		last := &runs[len(runs)-1]
		if id.Nonce < last.firstNonce+last.count {
			return // It replaces a stale transfer.
		}
		if id.Nonce == last.firstNonce+last.count && last.submittedAt == submittedAt || a.runCount >= maxArrivalRuns {
			last.count++
			return
		}
	}
	if a.runs == nil {
		a.runs = map[uint64][]arrivalRun{}
	}
	a.runs[id.Sender] = append(runs, arrivalRun{id.Nonce, 1, submittedAt})
	a.runCount++
}

// IsEmpty reports whether no transfer is waiting.
func (a *Arrivals) IsEmpty() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.runCount == 0
}

// TakeFinalized calls observe with the time of submission of each transfer that a finalized state has passed, and forgets it.
func (a *Arrivals) TakeFinalized(finalized *state.State, observe func(submittedAt time.Duration)) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for sender, runs := range a.runs {
		account := finalized.Accounts.Get(sender)
		for account != nil && len(runs) > 0 && runs[0].firstNonce < account.Nonce {
			observe(runs[0].submittedAt)
			runs[0].firstNonce++
			if runs[0].count--; runs[0].count == 0 {
				runs = runs[1:]
				a.runCount--
			}
		}
		a.runs[sender] = runs
		if len(runs) == 0 {
			delete(a.runs, sender)
		}
	}
	if a.runCount == 0 {
		a.runs = nil // A map keeps the memory of its peak.
	}
}
