//go:build !linux

package scenario

import "errors"

func failFileWrites(int) error { return errors.New("action=full_disk needs Linux") }
