//go:build !linux

package direct

import (
	"net"
	"time"
)

// setUserTimeout does nothing: without Linux's option, keepalives and the kernel's retransmission limit apply.
func setUserTimeout(*net.TCPConn, time.Duration) error { return nil }

// readRoundTrip reports no estimate, so certificates go to random links.
func readRoundTrip(*net.TCPConn) time.Duration { return 0 }

// setUnsentLimit does nothing, so the whole send buffer may be unsent.
func setUnsentLimit(*net.TCPConn, int) error { return nil }
