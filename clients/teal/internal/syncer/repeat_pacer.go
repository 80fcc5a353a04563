package syncer

import (
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// These are multiples of the slow timeout.
const (
	// rateWindowTimeouts is the period over which progress is measured. Data arrives in pieces of up to 64 KiB.
	rateWindowTimeouts     = 4
	minRepeatDelayTimeouts = 8
	maxRepeatDelayTimeouts = 32
)

// repeatPacer spaces the repeated requests of checkpoint syncs and pins while their data keeps arriving, because the node's
// own link may be what is slow (SYNC-FETCH-3, step 6). Only countBytes is safe for concurrent use.
type repeatPacer struct {
	clock       Clock
	slowTimeout time.Duration
	byteCount   atomic.Int64
	progressAt  atomic.Pointer[time.Time]
	repeatedAt  time.Time
	delay       time.Duration
}

func (p *repeatPacer) countBytes(byteCount int) {
	if total := p.byteCount.Add(int64(byteCount)); total%wire.MinProgressBytes < int64(byteCount) {
		p.progressAt.Store(new(p.clock.Now()))
	}
}

// isReceiving reports whether byteCount has passed a multiple of wire.MinProgressBytes within the rate window.
func (p *repeatPacer) isReceiving() bool {
	progressAt := p.progressAt.Load()
	return progressAt != nil && p.clock.Now().Sub(*progressAt) < rateWindowTimeouts*p.slowTimeout
}

func (p *repeatPacer) mayRepeat() bool {
	return !p.isReceiving() || p.clock.Now().Sub(p.repeatedAt) >= p.delay
}

func (p *repeatPacer) recordRepeat() {
	p.repeatedAt = p.clock.Now()
	if p.delay == 0 {
		p.delay = minRepeatDelayTimeouts * p.slowTimeout
	} else {
		p.delay = maxRepeatDelayTimeouts * p.slowTimeout
	}
}

// resetDelay allows the next repetition at once.
func (p *repeatPacer) resetDelay() { p.delay = 0 }
