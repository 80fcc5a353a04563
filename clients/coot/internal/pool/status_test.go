package pool_test

import (
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/pool"
)

// countingLog counts the volumes that are read.
type countingLog struct {
	pool.Log
	scanCount int
}

func (l *countingLog) Scan(volume uint32, visit func(*pool.LogEntry) bool) bool {
	l.scanCount++
	return l.Log.Scan(volume, visit)
}

func TestSearchOfABacklogStopsWhenAllTransfersAreFound(t *testing.T) {
	f := newFixture(t, 1000)
	log := &countingLog{Log: f.log}
	f.pool = pool.New(f.chain, f.Clock, log, f.limit)
	transfers := signMany(f.NewSender(0), 101)
	for index, signed := range transfers[:100] {
		if index%20 == 0 {
			log.Rotate()
		}
		f.expectSubmission("pending", signed)
	}
	for nonce, expected := range map[int]int{99: 1, 19: 2, 60: 3, 20: 4, 50: 5} {
		log.scanCount = 0
		f.expectStatuses("pending pending transfer_not_found", transfers[nonce], transfers[nonce], transfers[100])
		f.expectSubmission("pending pending", transfers[nonce], transfers[nonce])
		if log.scanCount != 2*expected {
			t.Errorf("nonce=%d: scan_count=%d, expected %d", nonce, log.scanCount, 2*expected)
		}
	}
	competing := transfers[50]
	competing.Transfer.Amount++
	f.expectStatuses("transfer_not_found pending", competing, transfers[51])
}
