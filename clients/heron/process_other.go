//go:build !linux

package main

// applyProcessSettings does nothing: its settings are specific to Linux.
func applyProcessSettings() {}
