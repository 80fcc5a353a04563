package connlimit

import (
	"slices"
	"syscall"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
)

type closerFunc func()

func (f closerFunc) Close() error {
	f()
	return nil
}

func TestOldestIdleConnectionIsClosedFirst(t *testing.T) {
	set := New[string](2)
	var closed []string
	put := func(name string, isActive bool) {
		set.Put(name, closerFunc(func() { closed = append(closed, name) }), isActive)
	}
	put("active", true)
	put("removed", false)
	set.Remove("removed")
	put("idle", false)
	put("second active", true)
	put("new", false)
	if expected := []string{"idle", "active"}; !slices.Equal(closed, expected) {
		t.Errorf("closed=%q, expected %q", closed, expected)
	}
}

func TestLimitsLeaveHalfOfTheDescriptors(t *testing.T) {
	var original syscall.Rlimit
	testchain.Check(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	testchain.Check(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 384, Max: original.Max}))
	connectionCount := 4*ScaleLimit(1024) + ScaleLimit(2048)
	testchain.Check(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original))
	if connectionCount != 192 {
		t.Errorf("connection_count=%d with 384 descriptors, expected 192", connectionCount)
	}
}

func TestSourceWithTheMostConnectionsDisplacesItsOwn(t *testing.T) {
	for _, addresses := range [][]string{
		{"192.0.2.1:1", "192.0.2.2:1", "[::ffff:192.0.2.2]:2", "192.0.2.2:3"},
		{"[2001:db8:0:1::1]:1", "[2001:db8::1]:1", "[2001:db8::2]:1", "[2001:db8::3]:1"},
	} {
		set := New[string](2)
		var closed []string
		for _, address := range addresses {
			set.PutFromSource(address, closerFunc(func() { closed = append(closed, address) }), ParseSource(address))
		}
		if expected := addresses[1:3]; !slices.Equal(closed, expected) {
			t.Errorf("closed=%q, expected %q", closed, expected)
		}
	}
}
