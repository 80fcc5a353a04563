//go:build !linux

package socket

import "net"

func Wrap(connection net.Conn) net.Conn { return connection }
