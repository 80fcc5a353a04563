//go:build !linux

package config

func readAccessList(string) []byte { return nil }
