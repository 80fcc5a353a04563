package pool

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// getQueueLengths returns each sender's queue length, and checks that each queue continues the head.
func (f *fixture) getQueueLengths(tested *Pool) map[uint64]int {
	lengths := map[uint64]int{}
	for sender, held := range tested.queues {
		current := getSequence(f.current.Head.GetAccount(sender))
		if (sequence{held.key, held.firstNonce, held.previousHash}) != current {
			f.t.Fatalf("sender=%d: the queue from nonce=%d does not continue the head's account", sender, held.firstNonce)
		}
		for index := range held.loaded {
			if transfer := &held.loaded[index]; transfer.GetPreviousHash() != current.previousHash || digestHash(transfer.ComputeHash()) != held.hashes[index] {
				f.t.Fatalf("sender=%d: the transfer at index=%d does not continue the queue", sender, index)
			}
			current.previousHash = held.hashes[index].prefix
		}
		lengths[sender] = len(held.hashes)
	}
	return lengths
}

// checkAgainstReload compares lengths only, because any of equally long chains may be queued.
func (f *fixture) checkAgainstReload(step int) {
	f.t.Helper()
	reloaded := New(f.network, f.log, 1<<20)
	testchain.Check(f.t, reloaded.Reload(f.current.Head))
	if actual, expected := f.getQueueLengths(f.Pool), f.getQueueLengths(reloaded); f.count > f.limit || !f.hasOverflow && !maps.Equal(actual, expected) {
		f.t.Fatalf("step=%d: queue lengths=%v, expected %v within limit=%d", step, actual, expected, f.limit)
	}
}

func (f *fixture) runRandomBranches(stepCount int) {
	type branch struct {
		*testchain.Builder
		included types.Transfers
	}
	branches, headIndex := []branch{{Builder: f.genesis}}, 0
	var signed types.Transfers
	for step := range stepCount {
		parentIndex := max(0, len(branches)-1-f.random.IntN(5))
		head := branch{Builder: branches[parentIndex].Fork()}
		var candidates state.Candidates
		if account := f.random.Uint64N(20); account < testchain.MemberCount {
			rotation := &types.RotateAccountKey{Account: account, PublicKey: head.NewKey(fmt.Sprint(f.random.IntN(3)))}
			candidates.Operations = append(candidates.Operations, head.SignOperation(types.KindRotateAccountKey, account, rotation))
		}
		indices := f.random.Perm(signed.Len())[:f.random.IntN(signed.Len()+1)]
		slices.Sort(indices)
		head.included = slices.Concat(branches[parentIndex].included, head.Extend(1, candidates, pickTransfers(signed, indices...)).Body.Transfers)
		f.setHead(head.Builder, parentIndex == headIndex, head.included)
		branches, headIndex = append(branches, head), len(branches)
		f.checkAgainstReload(step)

		signed = append(signed, head.SignSequence(f.random, head.DrawSenders(f.random, f.random.IntN(10))...)...)
		_, err := f.Submit(&f.current, NewBatch(f.network, signed[max(0, signed.Len()-f.random.IntN(20))*types.TransferSize:]))
		testchain.Check(f.t, err)
		f.checkAgainstReload(step)
	}
}

func TestCompetingChainsAndKeyRotationsMatchAReload(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, []int{16, 1000}[seed%2])
			f.random = rand.New(rand.NewPCG(seed, 0))
			f.runRandomBranches(80)
		})
	}
}
