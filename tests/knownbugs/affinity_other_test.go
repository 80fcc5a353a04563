//go:build knownbugs && !linux

package knownbugs

import "testing"

func restrictToOneCore(func(*testing.T)) func(*testing.T) {
	return func(t *testing.T) { t.Fatal("this test sets the CPU affinity, which needs Linux") }
}
