package parallel

import (
	"iter"
	"sync"
)

// Map yields convert(input) for each input, in order. Up to workerCount calls run concurrently, ahead
// of the consumer, and inputs is iterated on another goroutine. All have ended when the iteration returns.
func Map[Input, Output any](inputs iter.Seq[Input], workerCount int, convert func(Input) Output) iter.Seq[Output] {
	return func(yield func(Output) bool) {
		var goroutines sync.WaitGroup
		outputs, stopped := make(chan chan Output, workerCount-1), make(chan struct{})
		defer goroutines.Wait()
		defer close(stopped)
		goroutines.Go(func() {
			defer close(outputs)
			for input := range inputs {
				output := make(chan Output, 1)
				select {
				case outputs <- output:
					goroutines.Go(func() { output <- convert(input) })
				case <-stopped:
					return
				}
			}
		})
		for output := range outputs {
			if !yield(<-output) {
				return
			}
		}
	}
}
