package pool_test

import (
	"cmp"
	"math/rand/v2"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/pool"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// HOLD-2: blocks take the pool's selection, transfers that are only on disk, or competing ones.
func TestQueuesAgreeWithARestartAfterEachBlock(t *testing.T) {
	for seed := range uint64(4) {
		f, random := newFixture(t, 1000), rand.New(rand.NewPCG(seed, 0))
		var senders [8]*testchain.Sender
		var submitted [8][]types.SignedTransfer
		for range 150 {
			index := random.Uint64N(1 + random.Uint64N(8))
			senders[index] = cmp.Or(senders[index], f.NewSender(index))
			signed := senders[index].SignTransfer(1, 1)
			submitted[index] = append(submitted[index], signed)
			f.expectSubmission("pending", signed)
		}
		for tip, slot := f.Genesis, uint64(1); f.pool.CountQueued() > 0; slot++ {
			transfers := f.pool.SelectForBlock(new(pool.Selection), tip.State, slot, 8, nil).Transfers
			if expected := min(8, f.pool.CountQueued()); len(transfers) != expected {
				t.Fatalf("seed=%d slot=%d: selected_count=%d, expected %d", seed, slot, len(transfers), expected)
			}
			switch index := random.Uint64N(8); random.IntN(4) {
			case 0:
				remaining := submitted[index][min(len(submitted[index]), int(tip.State.Accounts.Get(index).Nonce)):]
				transfers = remaining[:min(len(remaining), 8)]
			case 1:
				transfers = []types.SignedTransfer{f.NewSender(index).SignTransfer(2, 2)}
			}
			tip = f.importBlock(tip, slot, transfers...)
			if expected := pool.New(f.chain, f.Clock, f.log.CopyDurable(), f.limit).CountQueued(); f.pool.CountQueued() != expected {
				t.Fatalf("seed=%d slot=%d: queued_count=%d, expected %d", seed, slot, f.pool.CountQueued(), expected)
			}
		}
	}
}

// BenchmarkFollowHeadInABacklog has 100,000 held transfers, of which each block takes 1,000.
func BenchmarkFollowHeadInABacklog(b *testing.B) {
	const accountCount = 20_000
	network, log := testchain.New(b, accountCount, 10_000), new(memstore.HeldLog)
	zipf, senders := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.01, 1, accountCount-1), map[uint64]*testchain.Sender{}
	for count := range 100_000 {
		index := zipf.Uint64()
		if senders[index] == nil {
			senders[index] = network.NewSender(index)
		}
		signed := senders[index].SignTransfer(1, 1)
		log.Append([]pool.LogEntry{{Signed: signed, Hash: testchain.GetID(signed).Hash, Key: network.Genesis.State.Accounts.Get(index).PublicKey}})
		if count%20_000 == 0 {
			log.Rotate()
		}
	}
	blockChain, tip := network.OpenChain(new(memstore.Store), chain.Options{}), network.Genesis
	held := pool.New(blockChain, network.Clock, log, 0)
	b.ReportAllocs()
	for b.Loop() {
		b.StopTimer()
		slot := tip.Header.GetSlot() + 1
		tip = network.ExtendChain(tip, slot, types.BlockBody{Transfers: held.SelectForBlock(new(pool.Selection), tip.State, slot, 1000, nil).Transfers})
		if len(tip.Body.Transfers) == 0 {
			b.Skip("the backlog has drained; use -benchtime 20x")
		}
		network.ImportBlocks(blockChain, tip)
		b.StartTimer()
		held.DropObsolete()
	}
}
