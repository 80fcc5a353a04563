// Package rawsocket reads and writes TCP sockets without notifying the Go scheduler. The sockets are
// non-blocking, so these system calls never wait. The notification would wake the runtime's monitor
// thread for each frame that reaches an idle node (journal/teal-cpu.md).
package rawsocket

import "net"

// Wrap returns a connection that behaves like original. It returns any but a TCP socket unchanged.
func Wrap(original net.Conn) net.Conn {
	wrapped, _ := WrapWithHook(original, func(bool) {})
	return wrapped
}

// Listener applies Wrap to each accepted connection.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return Wrap(accepted), nil
}
