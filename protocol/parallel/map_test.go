package parallel

import (
	"slices"
	"testing"
)

func TestMapKeepsOrderWhenLaterInputsFinishFirst(t *testing.T) {
	finished := []chan struct{}{make(chan struct{}), make(chan struct{}), make(chan struct{}), make(chan struct{})}
	close(finished[3])
	outputs := slices.Collect(Map(slices.Values([]int{0, 1, 2}), 3, func(index int) int {
		<-finished[index+1]
		close(finished[index])
		return 10 * index
	}))
	if expected := []int{0, 10, 20}; !slices.Equal(outputs, expected) {
		t.Errorf("outputs=%v, expected %v", outputs, expected)
	}
}

func TestMapStopsItsInputsAfterBreak(t *testing.T) {
	hasStopped := false
	inputs := func(yield func(int) bool) {
		for yield(0) {
		}
		hasStopped = true
	}
	for range Map(inputs, 1, func(input int) int { return input }) {
		break
	}
	if !hasStopped {
		t.Error("hasStopped=false, expected the inputs to have ended")
	}
}
