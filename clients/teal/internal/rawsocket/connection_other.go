//go:build !linux

package rawsocket

import "net"

// WrapWithHook returns original: only Linux has a stable interface for raw system calls.
func WrapWithHook(original net.Conn, _ func(isWaiting bool)) (wrapped net.Conn, reportsWaits bool) {
	return original, false
}
