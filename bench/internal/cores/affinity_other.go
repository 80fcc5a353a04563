//go:build !linux

package cores

import "errors"

func setAffinity(int, []int) error { return errors.New("pinning needs Linux") }
