package p2p

import (
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

func TestPenaltyDecaysAndBanExpires(t *testing.T) {
	table, key, start := scoreTable{slotDuration: time.Second, entries: map[types.EdKey]*score{}}, types.EdKey{1}, time.Unix(0, 0)
	later := start.Add(time.Second)
	if table.addPenalty(key, 0, "", 90, start) || table.addPenalty(key, 0, "", 10, later) || !table.addPenalty(key, 0, "", 10, later) {
		t.Fatal("expected a ban at 109 and none at 90 or 99")
	}
	if !table.isBanned(key, later.Add(31*time.Second)) || table.isBanned(key, later.Add(32*time.Second)) {
		t.Fatal("expected the ban to last 32 slots")
	}
}

func FuzzToMultiaddr(f *testing.F) {
	for _, seed := range []string{"127.0.0.1:1", "[::1]:1", "bank.example:9000", "a/tcp/1:2", ":1"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if address, err := ToMultiaddr(text); err == nil && (len(address) != 2 || address[1].Protocol().Name != "tcp") {
			t.Fatalf("text=%q gave %s, expected a host and a TCP port", text, address)
		}
	})
}
