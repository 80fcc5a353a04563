//go:build !linux

package rawsocket

import (
	"syscall"
	"time"
)

func readNonBlocking(descriptor uintptr, buffer []byte) (int, error) {
	return syscall.Read(int(descriptor), buffer)
}

func writeNonBlocking(descriptor uintptr, data []byte) (int, error) {
	return syscall.Write(int(descriptor), data)
}

// limitUnsentBytes and isWritable need Linux. Elsewhere, a write waits for room in the send buffer.
func limitUnsentBytes(uintptr, int) {}

func isWritable(uintptr) bool { return true }

// readRoundTrip needs Linux.
func readRoundTrip(uintptr) time.Duration { return 0 }

// setAcknowledgementTimeout needs Linux. Elsewhere, TCP keepalive and write timeouts close a dead link.
func setAcknowledgementTimeout(uintptr, time.Duration) {}
