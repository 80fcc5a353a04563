package connlimit

import (
	"slices"
	"testing"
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
