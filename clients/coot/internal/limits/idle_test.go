package limits

import (
	"slices"
	"testing"
)

type closerFunc func()

func (f closerFunc) Close() error {
	f()
	return nil
}

func TestOneSourceDisplacesOnlyItsOwnConnections(t *testing.T) {
	for _, flood := range [][]string{
		{"192.0.2.2:1", "[::ffff:192.0.2.2]:2", "192.0.2.2:3", "192.0.2.2:4"},
		{"[2001:db8::1]:1", "[2001:db8::2]:1", "[2001:db8::3]:1", "[2001:db8::4]:1"},
	} {
		var closed []string
		set := NewIdleSet[string](3)
		for _, address := range append([]string{"192.0.2.1:1"}, flood...) {
			set.AddFromSource(address, closerFunc(func() { closed = append(closed, address) }), ParseSource(address))
		}
		if !slices.Equal(closed, flood[:2]) {
			t.Errorf("NET-TRANSPORT-2: closed=%q, expected %q", closed, flood[:2])
		}
	}
}
