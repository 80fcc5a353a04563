package gateway

import (
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestOldestResponsesPassStalledOnesFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue responseQueue
		var group sync.WaitGroup
		startedAt := time.Now()
		for range responseConcurrency {
			group.Go(func() { queue.runInOrder(startedAt, func() { time.Sleep(time.Minute) }) })
		}
		synctest.Wait()
		for _, rank := range rand.New(rand.NewPCG(1, 1)).Perm(4 * responseConcurrency) {
			group.Go(func() {
				queue.runInOrder(startedAt.Add(time.Duration(rank)), func() {
					if expected := time.Duration(1+rank/responseConcurrency) * maxResponseTurn; time.Since(startedAt) != expected {
						t.Errorf("rank=%d ran after %s, expected %s", rank, time.Since(startedAt), expected)
					}
					time.Sleep(time.Minute)
				})
			})
		}
		group.Wait()
	})
}
