package transition_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// BenchmarkReplay times the ledger and the state root without signatures, on 100,000 accounts with full windows.
func BenchmarkReplay(b *testing.B) {
	const accountCount, memberCount = 100_000, 40
	useMembers := func(genesis *types.Genesis) {
		for member := len(genesis.Members); member < memberCount; member++ {
			genesis.Members = append(genesis.Members, types.GenesisMember{PublicKey: testchain.GetPublicKey(1<<32 + uint64(member))})
		}
		for index := range genesis.Accounts {
			genesis.Accounts[index].Member = uint64(index % memberCount)
		}
	}
	for _, version := range []uint64{types.Version2, types.Version3} {
		options := []func(*types.Genesis){useMembers, testchain.UseVersion3}[:version-1]
		network, random := testchain.New(b, accountCount, types.MaxTransfers, options...), rand.New(rand.NewPCG(1, 2))
		extend := func(parent *testchain.Tip, transferCount int) *testchain.Tip {
			transfers, hashes := make([]types.SignedTransfer, transferCount), map[uint64]types.Root{}
			nonces := map[uint64]uint64{}
			for index := range transfers {
				sender := random.Uint64N(accountCount)
				account := parent.State.Accounts.Get(sender)
				transfer := &transfers[index].Transfer
				*transfer = types.Transfer{SenderWord: sender, RecipientWord: random.Uint64N(accountCount), Amount: 1, ExpirySlot: 99}
				transfer.Nonce, transfer.PreviousHash = account.Nonce+nonces[sender], account.PreviousHash
				if nonces[sender] > 0 {
					transfer.PreviousHash = hashes[sender].GetPrefix()
				}
				binary.LittleEndian.PutUint64(transfer.Reference[:], random.Uint64())
				hashes[sender], nonces[sender] = types.HashTransfers(transfers[index:][:1])[0], nonces[sender]+1
			}
			return network.ExtendCertified(parent, transfers...)
		}
		parent := extend(network.Genesis, 2*memberCount*types.WindowEntries)
		for _, transferCount := range []int{125, 2000, 100_000} {
			block := extend(parent, transferCount)
			b.Run(fmt.Sprintf("version=%d/transfers=%d", version, transferCount), func(b *testing.B) {
				for b.Loop() {
					if _, err := network.ReplayBlock(parent.State, block.Block); err != nil || bytes.Count(block.Body.Results, []byte{types.ResultSettled}) != transferCount {
						b.Fatalf("error=%v, expected %d settled transfers", err, transferCount)
					}
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/1000/float64(b.N*transferCount), "us/transfer")
			})
		}
	}
}
