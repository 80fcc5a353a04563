//go:build !linux

package heaplimit

// AdviseHugePages needs Linux.
func AdviseHugePages() {}
