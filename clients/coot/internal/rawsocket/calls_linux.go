package rawsocket

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// callNonBlocking bypasses the scheduler, which would wake its monitor thread for a call that cannot block.
func callNonBlocking(number, descriptor uintptr, buffer []byte) (int, error) {
	count, _, errno := unix.RawSyscall(number, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

func readNonBlocking(descriptor uintptr, buffer []byte) (int, error) {
	return callNonBlocking(unix.SYS_READ, descriptor, buffer)
}

func writeNonBlocking(descriptor uintptr, data []byte) (int, error) {
	return callNonBlocking(unix.SYS_WRITE, descriptor, data)
}

func limitUnsentBytes(descriptor uintptr, byteCount int) {
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, byteCount)
}

// isWritable is also true after a failure, which the next write reports.
func isWritable(descriptor uintptr) bool {
	polled := unix.PollFd{Fd: int32(descriptor), Events: unix.POLLOUT}
	readyCount, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&polled)), 1, uintptr(unsafe.Pointer(new(unix.Timespec))), 0, 0, 0)
	return errno != 0 || readyCount > 0
}

// readRoundTrip returns the minimum, because the smoothed value of a quiet connection includes delayed acknowledgements.
func readRoundTrip(descriptor uintptr) time.Duration {
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return time.Duration(info.Min_rtt) * time.Microsecond
}

func setAcknowledgementTimeout(descriptor uintptr, timeout time.Duration) {
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}
