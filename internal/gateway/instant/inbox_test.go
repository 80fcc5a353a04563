package instant

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/protocol/types"
)

func TestInboxServesMembersInRotation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newInbox()
		b.countPoll([]uint64{0}, 1)
		for index, member := range []uint64{1, 1, 1, 1, 2, 2, 3} {
			if _, err := b.openRequest(gatewayapi.InboxItem{ID: types.Root{byte(index)}, Member: member}, time.Now().Add(time.Second)); err != nil {
				t.Fatal(err)
			}
		}
		var members []uint64
		for _, limit := range []int{1, 1, 3, 9} {
			items, _, _ := b.takeItems([]uint64{0}, limit)
			for _, item := range items {
				members = append(members, item.Member)
			}
		}
		if expected := []uint64{1, 2, 3, 1, 2, 1, 1}; !slices.Equal(members, expected) {
			t.Errorf("members=%v, expected %v", members, expected)
		}
	})
}
