package pool

import (
	"math/rand/v2"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/edverify"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
)

// BenchmarkSubmission verifies 10,000 transfers of 10 members, with Zipf-distributed senders among 2,500 each.
func BenchmarkSubmission(b *testing.B) {
	const memberCount, accountCount, transferCount = 10, 2500, 10_000
	builder, random := testchain.New(b, memberCount*accountCount, 1, transferCount), rand.New(rand.NewPCG(1, 2))
	distribution, senders := rand.NewZipf(random, 1.1, 1, accountCount-1), make([]uint64, transferCount)
	for index := range senders {
		senders[index] = distribution.Uint64()*memberCount + random.Uint64N(memberCount)
	}
	transfers, pool := builder.SignSequence(random, senders...), new(Pool)
	edverify.EnableHighThroughput()
	for b.Loop() {
		batch := NewBatch(builder.Verifier.Network, transfers)
		pool.ScheduleChecks(batch, builder.State, builder.State)
		batch.Verify()
	}
}
