//go:build !linux

package scenario

import (
	"errors"
	"net"
)

func IsDialledBy(net.Conn, []string) (bool, error) { return false, errors.New("this needs Linux") }
