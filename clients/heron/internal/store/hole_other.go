//go:build !linux

package store

import "github.com/cockroachdb/pebble/v2/vfs"

// punchHole keeps the bytes until their block file is deleted.
func punchHole(vfs.File, byteRange) error { return nil }
