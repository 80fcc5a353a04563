//go:build !linux

package config

func isGrantedToOneUser(string) bool { return false }
