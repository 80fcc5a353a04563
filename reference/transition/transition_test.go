package transition_test

import (
	"errors"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
	"puddlewick.example/puddlewick/reference/transition"
)

// The rules that nodes apply are tested by the cases of reference/vectors/generate.

func TestCheckGenesisKeys(t *testing.T) {
	b := builder.New(1, builder.NewSmallLayout())
	type proofs = []types.BLSSignature
	var valid proofs
	for _, validator := range b.Genesis.Validators {
		valid = append(valid, b.Keys.GetBLSKey(validator.PublicKey).ProvePossession())
	}
	for name, c := range map[string]struct {
		code rule.Code
		edit func(*types.Genesis, *proofs)
	}{
		"valid":         {"", func(*types.Genesis, *proofs) {}},
		"missing proof": {"bad_possession_proof", func(_ *types.Genesis, p *proofs) { *p = (*p)[1:] }},
		"wrong proof":   {"bad_possession_proof", func(_ *types.Genesis, p *proofs) { (*p)[8] = (*p)[0] }},
		"infinity key": {"bad_possession_proof", func(g *types.Genesis, p *proofs) {
			g.Validators[1].PublicKey, (*p)[1] = types.BLSKey{0xc0}, types.BLSSignature{0xc0}
		}},
		"weak account key": {"weak_key", func(g *types.Genesis, _ *proofs) { g.Accounts[3].PublicKey = types.EdKey{2} }},
		"duplicate key":    {"duplicate_key", func(g *types.Genesis, p *proofs) { g.Validators[8], (*p)[8] = g.Validators[0], (*p)[0] }},
		"wrong group key":  {"invalid_groups", func(g *types.Genesis, _ *proofs) { g.Groups[1].PublicKey = g.Validators[1].PublicKey }},
	} {
		genesis, possessionProofs := ssz.Clone(b.Genesis), slices.Clone(valid)
		c.edit(genesis, &possessionProofs)
		if _, code := rule.Identify(consensus.CheckGenesisKeys(genesis, possessionProofs)); code != c.code {
			t.Errorf("%s: GEN-KEYS-1 code=%q, expected %q", name, code, c.code)
		}
	}
}

func yieldBlocks(blocks []*types.SignedBlock, finalErr error) iter.Seq2[*types.SignedBlock, error] {
	return func(yield func(*types.SignedBlock, error) bool) {
		for _, block := range blocks {
			if !yield(block, nil) {
				return
			}
		}
		if finalErr != nil {
			yield(nil, finalErr)
		}
	}
}

func TestReplay(t *testing.T) {
	layout := builder.NewSmallLayout()
	layout.Config.MaxTransfersPerBlock = 300
	b := builder.New(1, layout)
	first := b.Extend(b.Origin, 1, types.BlockBody{})
	// This many signatures are verified in parallel.
	tip := b.ExtendCertified(first, 3, types.BlockBody{Transfers: b.ChainTransfers(first.State,
		slices.Repeat([]types.Transfer{builder.NewTransfer(0, 1, 4)}, 300)...)})

	var balances []uint64
	_, err := transition.Replay(b.Genesis, yieldBlocks(b.GetAncestry(tip), nil), func(snapshot consensus.Snapshot, _ []transition.AccountChange) error {
		balances = append(balances, snapshot.State.Accounts[1].Balance)
		return nil
	})
	if expected := []uint64{1000, 1000, 2000}; err != nil || !slices.Equal(balances, expected) {
		t.Errorf("balances=%v (error=%v), expected %v", balances, err, expected)
	}
	for _, index := range []int{0, 1, 299} {
		forged := b.Alter(tip.Block, func(block *types.SignedBlock) { block.Body.Transfers[index].Signature[0] ^= 1 })
		_, err := transition.Replay(b.Genesis, yieldBlocks([]*types.SignedBlock{first.Block, forged}, nil), nil)
		if id, _ := rule.Identify(err); id != "STF-TRANSFER-7" {
			t.Errorf("forged transfer %d: error=%v, expected STF-TRANSFER-7", index, err)
		}
	}
	readErr := errors.New("read failed")
	if _, err := transition.Replay(b.Genesis, yieldBlocks(b.GetAncestry(first), readErr), nil); !errors.Is(err, readErr) {
		t.Errorf("error=%v, expected %v", err, readErr)
	}
}

// BenchmarkReplay reports the time for a block of the standard load, apart from the genesis.
func BenchmarkReplay(bench *testing.B) {
	const blockCount = 40
	layout := builder.NewSmallLayout()
	layout.Config.MaxTransfersPerBlock, layout.Balances = 2000, slices.Repeat([]uint64{1 << 30}, 100_000)
	layout.Stakes = slices.Repeat([][]uint64{slices.Repeat([]uint64{1}, 33)}, 600)
	b := builder.New(1, layout)
	random := rand.New(rand.NewPCG(1, 2))
	senders := rand.NewZipf(random, 1.1, 1, 99_999)
	tip := b.Origin
	for slot := range uint64(blockCount) {
		var transfers []types.Transfer
		for range 2000 {
			transfers = append(transfers, builder.NewTransfer(senders.Uint64(), random.Uint64N(100_000), 1))
		}
		tip = b.ExtendCertified(tip, slot+1, types.BlockBody{Transfers: b.ChainTransfers(tip.State, transfers...)})
	}
	genesis, blocks := b.Genesis, b.GetAncestry(tip)
	var elapsed time.Duration
	for bench.Loop() {
		var start time.Time
		_, err := transition.Replay(genesis, yieldBlocks(blocks, nil), func(snapshot consensus.Snapshot, _ []transition.AccountChange) error {
			if snapshot.Block.Header.Position.GetSlot() == 0 {
				start = time.Now()
			}
			return nil
		})
		if err != nil {
			bench.Fatal(err)
		}
		elapsed += time.Since(start)
	}
	bench.ReportMetric(1000*elapsed.Seconds()/float64(blockCount*bench.N), "ms/block")
}
