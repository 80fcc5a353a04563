package wire

import (
	"io"
	"time"
)

const minResponseTimeout = 5 * time.Second

// GetResponseTimeout returns how long a requester waits for a new frame (REQ-LIMIT-3).
func GetResponseTimeout(slotDuration time.Duration) time.Duration {
	return max(2*slotDuration, minResponseTimeout)
}

// minProgressBytes is how much of a download restarts its timeout (REQ-LIMIT-3, SYNC-BUNDLE-1).
const minProgressBytes = 32 << 10

// ProgressReader calls RestartTimeout whenever a further 32 KiB have been read.
type ProgressReader struct {
	io.Reader
	RestartTimeout func()
	byteCount      int
}

func (r *ProgressReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.Reader.Read(buffer)
	r.byteCount += byteCount
	if r.byteCount >= minProgressBytes {
		r.byteCount = 0
		r.RestartTimeout()
	}
	return byteCount, err
}
