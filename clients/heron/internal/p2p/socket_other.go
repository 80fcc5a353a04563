//go:build !linux

package p2p

import "net"

func wrapSocket(connection net.Conn) net.Conn { return connection }
