package chain_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// BenchmarkImport times decoding, verifying, applying, storing and indexing new blocks with
// Zipf(1.1) senders and uniform recipients among 100,000 accounts. The store is in memory.
func BenchmarkImport(b *testing.B) {
	const accountCount, warmUpCount, timedCount = 100_000, 2, 4
	config := fixture.NewConfig()
	config.MaxTransfersPerBlock, config.SlotsPerEpoch = 100_000, 32
	network := fixture.NewNetwork(b, config, accountCount)
	for _, transferCount := range []int{2000, 20_000, 100_000} {
		b.Run(fmt.Sprintf("transfers=%d", transferCount), func(b *testing.B) {
			random := rand.New(rand.NewPCG(1, 1))
			senders, next := rand.NewZipf(random, 1.1, 1, accountCount-1), make([]types.Transfer, accountCount)
			var encodings [][]byte
			for parent := network.Genesis; len(encodings) < warmUpCount+timedCount; {
				transfers := make([]types.SignedTransfer, transferCount)
				for i := range transfers {
					sender := senders.Uint64()
					transfer := next[sender]
					transfer.SenderWord, transfer.RecipientWord, transfer.Amount, transfer.ExpirySlot = sender, random.Uint64N(accountCount), 1, types.MaxSlot
					transfers[i] = types.SignedTransfer{Transfer: transfer, Signature: fixture.Sign(network.GetKey("account", sender), network.Rules.Domains.Transfer, &transfer)}
					hash := ssz.Root(&transfer)
					next[sender] = types.Transfer{Nonce: transfer.Nonce + 1, PreviousHash: [8]byte(hash[:])}
				}
				parent = network.Extend(parent, 1, true, transfers...)[0]
				encodings = append(encodings, parent.GetEncoding())
			}
			for b.Loop() {
				b.StopTimer()
				c := network.OpenChain(b, vfs.NewMem(), chain.Options{})
				for index, encoding := range encodings {
					if index == warmUpCount {
						b.StartTimer()
					}
					block, err := types.DecodeBlock(encoding)
					fixture.Check(b, err)
					fixture.Check(b, c.Import(block))
				}
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*timedCount*transferCount), "µs/transfer")
		})
	}
}
