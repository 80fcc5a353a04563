//go:build !linux

package scenario

import (
	"errors"
	"net"
)

func isDialledBy(net.Conn, []string) (bool, error) { return false, errors.New("this needs Linux") }
