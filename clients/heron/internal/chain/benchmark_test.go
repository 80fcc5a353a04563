package chain_test

import (
	"encoding/binary"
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
// Zipf(1.1) senders and uniform recipients among 100,000 accounts of 40 members, each with a new reference. The store is in memory.
func BenchmarkImport(b *testing.B) {
	const accountCount, warmUpCount, timedCount = 100_000, 2, 4
	config := fixture.NewConfig()
	config.MaxTransfersPerBlock, config.SlotsPerEpoch = 100_000, 32
	for _, test := range []struct {
		version       types.Version
		transferCount int
	}{{2, 128}, {3, 128}, {2, 2000}, {3, 2000}, {2, 20_000}, {3, 20_000}, {2, 100_000}, {3, 100_000}} {
		transferCount := test.transferCount
		b.Run(fmt.Sprintf("transfers=%d/version=%d", transferCount, test.version), func(b *testing.B) {
			network := fixture.NewNetworkOf(b, config, fixture.Shape{MemberCount: 40, GroupCount: 40, AccountCount: accountCount, Version: test.version})
			random := rand.New(rand.NewPCG(1, 1))
			senders, next := rand.NewZipf(random, 1.1, 1, accountCount-1), make([]types.Transfer, accountCount)
			var encodings [][]byte
			for parent := network.Genesis; len(encodings) < warmUpCount+timedCount; {
				transfers := make([]types.SignedTransfer, transferCount)
				for i := range transfers {
					sender := senders.Uint64()
					transfer := next[sender]
					transfer.SenderWord, transfer.RecipientWord, transfer.Amount, transfer.ExpirySlot = sender, random.Uint64N(accountCount), 1, types.MaxSlot
					binary.LittleEndian.PutUint64(transfer.Reference[:], random.Uint64())
					transfers[i] = types.SignedTransfer{Transfer: transfer,
						Signature: fixture.Sign(network.GetKey("account", sender), network.Rules.Domains.Transfer, &transfer)}
					hash := ssz.Root(&transfer)
					next[sender] = types.Transfer{Nonce: transfer.Nonce + 1, PreviousHash: [8]byte(hash[:])}
				}
				parent = network.ExtendChain(parent, 1, true, transfers...)[0]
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
					fixture.CheckError(b, err)
					fixture.CheckError(b, c.ImportBlock(block))
				}
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*timedCount*transferCount), "µs/transfer")
		})
	}
}
