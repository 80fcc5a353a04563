package wire

import "time"

const minResponseTimeout = 5 * time.Second

// GetResponseTimeout returns how long a requester waits for a new frame (REQ-LIMIT-3).
func GetResponseTimeout(slotDuration time.Duration) time.Duration {
	return max(2*slotDuration, minResponseTimeout)
}
