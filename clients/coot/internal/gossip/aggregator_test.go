package gossip

import (
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/bls"
	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// verifyingHost supports only what the validation of votes and aggregates needs.
type verifyingHost struct{ Host }

func (verifyingHost) VerifyBatched(items []bls.Item) bool { return bls.FindInvalid(items) == nil }

// TestAggregationTimers uses subnet 0, which has groups 0 and 2. Group 0 has precedence in even slots. A step is 250 ms.
func TestAggregationTimers(t *testing.T) {
	network := testchain.New(t, 1, 1)
	validator := NewValidator(network.Open(new(memstore.Store), chain.Options{}), network.Clock, verifyingHost{})
	validator.SetSubnets(map[uint64]bool{0: true})
	tip := network.Genesis
	expectAccepted := func(topic string, message any) {
		t.Helper()
		if result := validator.Validate(topic, types.Encode(message)); result.Verdict != Accept {
			t.Fatalf("slot=%d topic=%s: %v", tip.Header.Slot, topic, result.Cause)
		}
	}
	addVote := func(groupID uint64, isOwn bool) {
		t.Helper()
		vote := network.SignVote(groupID, tip)
		if expectAccepted(GetVoteTopic(0), vote); isOwn {
			validator.NoteSubmission(vote)
		}
	}
	expectDue := func(rule string, expectedCount int, expectedWait time.Duration) {
		t.Helper()
		due, wait := validator.TakeDueAggregates()
		if len(due) != expectedCount || wait != expectedWait {
			t.Fatalf("%s: due_count=%d wait=%s, expected %d and %s", rule, len(due), wait, expectedCount, expectedWait)
		}
		for _, message := range due {
			expectAccepted(TopicAggregate, message)
		}
	}
	advanceClock := func(duration time.Duration) { network.Clock.Set(network.Clock.Now().Add(duration)) }

	tip = network.ExtendCertified(tip)
	addVote(0, false)
	expectDue("AGG-1: no own group", 0, 3*time.Second)
	addVote(2, true)
	expectDue("AGG-3: all entries", 1, 0)

	tip = network.ExtendCertified(tip)
	addVote(2, true)
	expectDue("AGG-1: the turn skips a group that has not voted", 0, time.Second)
	advanceClock(500 * time.Millisecond)
	addVote(0, false)
	expectDue("AGG-2: the turn rises, and the timer runs on", 0, time.Second)
	advanceClock(time.Second)
	expectDue("AGG-2: expiry", 1, 0)

	tip = network.ExtendCertified(tip)
	addVote(0, true)
	advanceClock(time.Second)
	expectDue("AGG-2: a group is down", 1, 0)
	tip = network.ExtendCertified(tip)
	addVote(0, true)
	expectDue("AGG-3: all entries of the last slot", 1, 0)
}
