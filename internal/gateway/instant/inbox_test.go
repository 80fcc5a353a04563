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

func TestRepeatedMessageCanBeAnsweredUntilItsOwnDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, item := &Service{inbox: newInbox()}, gatewayapi.InboxItem{ID: types.Root{1}, Member: 1}
		s.inbox.countPoll([]uint64{0}, 1)
		requestErrors := make(chan error, 2)
		for range cap(requestErrors) {
			go func() {
				deadline := time.Now().Add(MaxTimeout)
				_, err := s.inbox.waitForDecision(t.Context(), item, deadline, deadline)
				requestErrors <- err
			}()
			time.Sleep(5 * time.Second)
		}
		decision := gatewayapi.InboxDecision{Decision: gatewayapi.DecisionAccept}
		if err := s.Decide(item.ID, decision); err != nil {
			t.Errorf("error=%v, expected that the second request takes the answer", err)
		}
		if first, second := <-requestErrors, <-requestErrors; first == nil || second != nil {
			t.Errorf("errors=%v and %v, expected a timeout and the decision", first, second)
		}
		time.Sleep(MaxTimeout)
		if err := s.Decide(item.ID, decision); err == nil {
			t.Error("the item remains after the last deadline, expected its removal")
		}
	})
}
