//go:build !linux

package keys

func hasSingleUserACL(string) bool { return false }
