package gossip

import (
	"math"
	"math/rand/v2"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
)

func newValidator(t *testing.T, builder *testchain.Builder) *Validator {
	genesisState, block := builder.BuildGenesis()
	tree, err := chain.NewAtGenesis(chain.Parameters{
		Verifier: committee.NewVerifier(builder.Verifier.Network), GenesisSet: genesisState.Core.Sets.Active, Store: chain.NewMemoryStore(), ComputeRoot: (*state.State).ComputeRoot,
	}, genesisState, block)
	testchain.Check(t, err)
	validator := NewValidator(tree)
	validator.Aggregation = &AggregationPolicy{GetMode: func() Mode { return ModeHonest }}
	return validator
}

// Subnet 0 has the groups 0 and 2. For slot 1, group 2 has turn 0 and group 0 has turn 1.
func TestAggregatorsSpeakInTurn(t *testing.T) {
	builder := testchain.New(t, 1, 1, 1)
	builder.ExtendRandomly(rand.New(rand.NewPCG(1, 1)), 1, 0, false)
	nowMs := builder.Verifier.GetSlotStartMs(1)
	votes := []SubnetVote{{0, builder.SignVote(0, true)}, {0, builder.SignVote(2, false)}}
	first, second, observer := newValidator(t, builder), newValidator(t, builder), newValidator(t, builder)
	for _, validator := range []*Validator{first, second, observer} {
		for _, vote := range votes {
			testchain.Check(t, validator.Validate(vote, nowMs))
		}
	}
	first.NoteSubmittedVote(votes[1])
	second.NoteSubmittedVote(votes[0])
	for validator, steps := range map[*Validator]int64{second: 6, observer: 12} {
		if due, nextMs := validator.TakeDueAggregates(nowMs); len(due) > 0 || nextMs != nowMs+steps*1000/stepsPerSlot {
			t.Errorf("due=%d and delay=%d ms, expected none and %d steps (AGG-2)", len(due), nextMs-nowMs, steps)
		}
	}
	due, _ := first.TakeDueAggregates(nowMs)
	if len(due) != 1 {
		t.Fatalf("due=%d with turn 0 and every vote, expected 1 (AGG-3)", len(due))
	}
	testchain.Check(t, second.Validate(due[0].Message, nowMs))
	if due, nextMs := second.TakeDueAggregates(nowMs + 1000); len(due) > 0 || nextMs != math.MaxInt64 {
		t.Errorf("due=%d after an equal aggregate, expected none and no timer", len(due))
	}
	if due, _ := observer.TakeDueAggregates(nowMs + 500); len(due) != 1 {
		t.Errorf("due=%d when the timer expires, expected 1", len(due))
	}
}

func TestAbsentGroupCostsNoTurnAndNoWaitFromTheSecondSlot(t *testing.T) {
	builder := testchain.New(t, 1, 1, 1)
	validator := newValidator(t, builder)
	for _, expectedDue := range []int{0, 1} {
		slot := builder.ExtendRandomly(rand.New(rand.NewPCG(1, 1)), 2, 0, false).Header.Slot // Group 0 has precedence 0 but is absent.
		nowMs, vote := builder.Verifier.GetSlotStartMs(int64(slot)), SubnetVote{0, builder.SignVote(2, true)}
		testchain.Check(t, validator.Validate(vote, nowMs))
		validator.NoteSubmittedVote(vote)
		due, nextMs := validator.TakeDueAggregates(nowMs)
		if len(due) != expectedDue || expectedDue == 0 && nextMs != nowMs+baseSteps*1000/stepsPerSlot {
			t.Fatalf("slot=%d: due=%d and delay=%d ms, expected %d or turn 0", slot, len(due), nextMs-nowMs, expectedDue)
		}
		validator.TakeDueAggregates(nowMs + 1000)
	}
}
