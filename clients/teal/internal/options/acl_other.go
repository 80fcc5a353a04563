//go:build !linux

package options

func hasSingleUserACL(string) bool { return false }
