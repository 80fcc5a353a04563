package sdk

import (
	"errors"
	"testing"
)

func TestDecideFreshness(t *testing.T) {
	for name, test := range map[string]struct {
		input                    freshnessInput
		isCurrent, isClockBehind bool
	}{
		"request_slot_is_closed":        {input: freshnessInput{closedSlot: 9, requestSlot: 9, clockSlot: 10}, isCurrent: true},
		"later_slot_is_closed":          {input: freshnessInput{closedSlot: 10, requestSlot: 9, clockSlot: 10}, isCurrent: true},
		"request_slot_is_open":          {input: freshnessInput{closedSlot: 8, requestSlot: 9, clockSlot: 9}},
		"proof_is_ahead_of_the_clock":   {input: freshnessInput{closedSlot: 10, requestSlot: 9, clockSlot: 9}, isClockBehind: true},
		"clock_is_before_the_genesis":   {input: freshnessInput{requestSlot: -5, clockSlot: -5}, isClockBehind: true},
		"version_1_checkpoint":          {input: freshnessInput{closedSlot: 32, requestSlot: 63, clockSlot: 63, version1EndSlot: 64}, isCurrent: true},
		"version_1_previous_checkpoint": {input: freshnessInput{closedSlot: 32, requestSlot: 64, clockSlot: 64, version1EndSlot: 96}},
		"version_1_may_have_ended":      {input: freshnessInput{closedSlot: 64, requestSlot: 65, clockSlot: 65, version1EndSlot: 64}},
	} {
		test.input.slotsPerCheckpoint = 32
		if err := decideFreshness(test.input); (err == nil) != test.isCurrent || errors.Is(err, errClockBehind) != test.isClockBehind {
			t.Errorf("%s: error=%v, expected isCurrent=%t and isClockBehind=%t", name, err, test.isCurrent, test.isClockBehind)
		}
	}
}
