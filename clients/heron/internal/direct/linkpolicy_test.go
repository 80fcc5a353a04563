package direct

import (
	"slices"
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/grid"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

func TestSelectionPrefersASecondClientAndSkipsBackoffs(t *testing.T) {
	policy, now := newLinkPolicy(&types.Config{SlotDurationMs: 1000}, 0), time.Unix(1000, 0)
	var entries []*wire.PeerEntry
	for index, client := range []string{"first", "first", "second", "first"} {
		entries = append(entries, &wire.PeerEntry{PublicKey: types.EdKey{byte(index)}, Member: 1, Client: []byte(client)})
	}
	for _, backoffSlots := range []int{1, 2, 4, 8, 16, 32, 32} {
		policy.recordFailure(getEntryOrigin(entries[2]), false, now)
		now = now.Add(policy.config.Slots(backoffSlots))
		before, after := policy.selectNodes(entries, now.Add(-1)), policy.selectNodes(entries, now)
		if !slices.Equal(before, entries[:2]) || !slices.Equal(after, []*wire.PeerEntry{entries[0], entries[2]}) {
			t.Fatalf("the second nodes are %d and then %d, expected 1 for %d slots and then 2", before[1].PublicKey[0], after[1].PublicKey[0], backoffSlots)
		}
	}
}

func TestMemberWithTwoBannedKeysGetsOneLinkAnEpoch(t *testing.T) {
	policy, now := newLinkPolicy(&types.Config{SlotDurationMs: 1000, SlotsPerEpoch: 8}, 0), time.Unix(1000, 0)
	for index, isExpected := range []bool{false, true} {
		node := grid.Origin{Key: types.EdKey{byte(index)}, Member: 1}
		policy.recordLink(node, now)
		policy.banNode(node, "faulty", now)
		if policy.isThrottled(1, "faulty", now.Add(7*time.Second)) != isExpected ||
			policy.isThrottled(1, "faulty", now.Add(8*time.Second)) || policy.isThrottled(2, "faulty", now) {
			t.Fatalf("after %d bans, expected is_throttled=%t for that member and that epoch only", index+1, isExpected)
		}
	}
}

func TestNodeThatRefusedIsLeftAloneFor32Slots(t *testing.T) {
	entry, now := &wire.PeerEntry{Member: 1}, time.Unix(1000, 0)
	for reason, isExpected := range map[uint8]bool{wire.ReasonTooManyPeers: true, wire.ReasonViolation: true, wire.ReasonNotReady: false} {
		policy := newLinkPolicy(&types.Config{SlotDurationMs: 1000}, 0)
		policy.recordFailure(getEntryOrigin(entry), isRefusal(&goodbyeError{Reason: reason}), now)
		if policy.hasRefused(entry, now.Add(31*time.Second)) != isExpected || policy.hasRefused(entry, now.Add(32*time.Second)) {
			t.Errorf("reason=%d, expected has_refused=%t until slot 32 and false from then on", reason, isExpected)
		}
	}
}

func TestBansOfOneClientSpareTheMembersOtherClients(t *testing.T) {
	policy, now := newLinkPolicy(&types.Config{SlotDurationMs: 1000, SlotsPerEpoch: 8}, 0), time.Unix(1000, 0)
	for index, client := range []string{"first", "first", "second"} {
		node := grid.Origin{Key: types.EdKey{byte(index)}, Member: 1}
		policy.recordLink(node, now)
		policy.banNode(node, client, now)
		if isThrottled := policy.isThrottled(1, "third", now); isThrottled != (client == "second") {
			t.Fatalf("is_throttled=%t after %d bans, expected true only once they name two clients", isThrottled, index+1)
		}
	}
}
