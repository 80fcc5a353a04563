package differential

import (
	"math"
	"math/big"
	"reflect"
	"slices"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
	"puddlewick.example/puddlewick/reference/sample"
	"puddlewick.example/puddlewick/reference/vectors"
)

// maxResizedLimit bounds the lists that an encoding case fills to their limit.
const maxResizedLimit = 256

func (g *generator) generateEncoding() vectors.Case {
	name := sample.Choose(g.Random, vectors.GetNodeContainerNames()...)
	value := types.NewContainer(name)
	filler := g.NewFiller(0, sample.Choose(g.Random, 1, 1, 2, 3))
	if g.OneIn(3) {
		filler.GetUint = g.NewEdgeUint
	}
	filler.Fill(value)
	if g.OneIn(10) {
		lists := slices.DeleteFunc(sample.ListNodes(value), func(node sample.Node) bool {
			return node.Value.Kind() != reflect.Slice || node.Type.Capacity > maxResizedLimit
		})
		if len(lists) > 0 {
			list := sample.Choose(g.Random, lists...)
			list.Resize(int(list.Type.Capacity) + g.IntN(2))
		}
	}
	if g.OneIn(2) {
		return g.newCase(vectors.SSZ{Type: name, Bytes: g.CorruptEncoding(value)})
	}
	return g.newCase(vectors.SSZ{Type: name, Bytes: vectors.Encode(value)})
}

func (g *generator) newConfig() types.Config {
	config := builder.NewSmallLayout().Config
	config.GenesisTime += g.Uint64N(1000)
	config.SlotDurationMs = sample.Choose(g.Random, 100, 1000, 1000, 6000, 100+g.Uint64N(59_901))
	config.SlotsPerCheckpoint = sample.Choose[uint64](g.Random, 1, 1, 1, 2, 2, 3, 4, 4, 8, 32)
	config.SlotsPerEpoch = config.SlotsPerCheckpoint * (1 + g.Uint64N(min(4, 32/config.SlotsPerCheckpoint)))
	config.MaxTransfersPerBlock = sample.Choose[uint64](g.Random, 1, 5, 16, 10_000, 10_000)
	config.VoteSubnetCount = 1 + g.Uint64N(3)
	return config
}

func (g *generator) newStake(scale uint64) uint64 {
	return sample.Choose(g.Random, scale, scale, 1+g.Uint64N(scale))
}

// newLayout returns a valid layout whose quorums are often met exactly, and whose supply is often near its limit.
func (g *generator) newLayout() builder.Layout {
	layout := builder.Layout{Config: g.newConfig(), ProtocolVersion: min(1+g.Uint64N(types.LatestVersion+1), types.LatestVersion), MemberCount: 1 + g.IntN(6)}
	layout.SegmentIntervalMs = g.chooseInterval(layout.Config)
	scale := sample.Choose[uint64](g.Random, 1, 3, 10, types.MaxValidatorStake)
	for range sample.Choose(g.Random, 1+g.IntN(4), 3, 6, 4+g.IntN(7)) {
		stakes := []uint64{g.newStake(scale)}
		for g.OneIn(5) {
			stakes = append(stakes, g.newStake(scale))
		}
		layout.Stakes = append(layout.Stakes, stakes)
	}
	accountCount := g.Uint64N(10)
	for range accountCount {
		layout.Balances = append(layout.Balances, sample.Choose(g.Random, 0, 100, 100, g.Uint64N(1000), math.MaxUint64/accountCount))
	}
	return layout
}

// newKeylessGenesis returns a valid genesis with random bytes as those keys that no node checks (GEN-KEYS-1).
func (g *generator) newKeylessGenesis() *types.Genesis {
	layout := g.newLayout()
	genesis := &types.Genesis{Config: layout.Config}
	genesis.SetProtocolVersion(layout.ProtocolVersion)
	for range layout.MemberCount {
		genesis.Members = append(genesis.Members, types.GenesisMember{PublicKey: g.NewEdSigner(sample.GetPrimeOrderShape()).PublicKey, Name: g.NewRoot()})
	}
	for _, stakes := range layout.Stakes {
		genesis.Groups = append(genesis.Groups,
			types.GenesisGroup{Member: uint64(g.IntN(layout.MemberCount)), PublicKey: types.BLSKey{47: byte(g.Uint32())}, ValidatorCount: uint64(len(stakes))})
		for _, stake := range stakes {
			genesis.Validators = append(genesis.Validators, types.GenesisValidator{PublicKey: types.BLSKey{byte(g.Uint32())}, Stake: stake})
		}
	}
	for _, balance := range layout.Balances {
		genesis.Accounts = append(genesis.Accounts,
			types.GenesisAccount{PublicKey: types.EdKey(g.NewRoot()), Balance: balance, Member: uint64(g.IntN(layout.MemberCount))})
	}
	if g.OneIn(20) {
		genesis.Accounts = append(genesis.Accounts, slices.Repeat([]types.GenesisAccount{{PublicKey: types.EdKey{3}}}, g.IntN(600))...)
	}
	return genesis
}

func (g *generator) generateGenesis() vectors.Case {
	genesis := g.newKeylessGenesis()
	if g.OneIn(10) {
		genesis.Accounts = append(genesis.Accounts, types.GenesisAccount{PublicKey: g.newWeakKey()})
	}
	return g.newCase(vectors.Genesis{Genesis: g.encodeNearly(genesis, 5)})
}

func (g *generator) generateProposers() vectors.Case {
	input := vectors.Proposers{Genesis: vectors.Encode(g.newKeylessGenesis()), Blocks: []vectors.Bytes{}}
	for range 16 {
		input.Slots = append(input.Slots, vectors.Uint(g.NewEdgeUint()))
	}
	return g.newCase(input)
}

func (g *generator) generateClock() vectors.Case {
	config, slot := g.newConfig(), g.NewEdgeUint()%types.MaxSlot
	nowMs := config.SlotStartMs(slot) +
		sample.Choose(g.Random, 0, -types.ClockToleranceMs, -int64(config.SlotDurationMs)*g.Int64N(20), g.Int64N(100_000)) + g.Int64N(3) - 1
	if g.OneIn(10) {
		nowMs = int64(g.NewEdgeUint() % (1 << 62))
	}
	return g.newCase(vectors.Clock{Config: vectors.Encode(config), NowMs: vectors.Uint(nowMs), Slot: vectors.Uint(slot)})
}

func (g *generator) generateReadiness() vectors.Case {
	return g.newCase(vectors.NewReadiness(g.NewReadinessView()))
}

func (g *generator) generateTransferID() vectors.Case {
	var transfer types.Transfer
	sample.Filler{GetUint: g.NewEdgeUint}.Fill(&transfer)
	return g.newCase(vectors.Transfer{GenesisRoot: g.NewRoot(), Transfer: vectors.Encode(transfer)})
}

func (g *generator) newPointShape() sample.PointShape {
	if !g.OneIn(3) {
		return sample.GetPrimeOrderShape()
	}
	return sample.PointShape{Torsion: sample.Choose(g.Random, sample.ListSmallOrderEncodings()...), IsSmallOrder: g.OneIn(2)}
}

func (g *generator) generateEd25519() vectors.Case {
	var signers []sample.EdSigner
	itemCount := sample.Choose(g.Random, 1, 2, 3, 1+g.IntN(24), 1+g.IntN(24), sample.LargeBatchSize+g.IntN(300))
	g.countIf(itemCount >= sample.LargeBatchSize, "large_batches")
	for range 1 + g.IntN(sample.Choose(g.Random, 3, itemCount)) {
		signers = append(signers, g.NewEdSigner(g.newPointShape()))
	}
	for g.OneIn(2) {
		first, second := sample.Choose(g.Random, signers...), sample.Choose(g.Random, signers...)
		signers = append(signers, sample.Choose(g.Random, first.Negate(), first.Add(second), first.WithTorsion(g.newPointShape().Torsion)))
	}
	items := make([]vectors.Ed25519Item, itemCount)
	for index := range items {
		signer, message := sample.Choose(g.Random, signers...), g.NewRoot()
		items[index] = vectors.Ed25519Item{PublicKey: signer.PublicKey, Message: message, Signature: signer.Sign(g.Random, message, g.newPointShape())}
	}
	item, other := &items[g.IntN(len(items))], &items[g.IntN(len(items))]
	switch g.IntN(6) {
	case 0, 1:
		g.MutateValue(item)
	case 2:
		item.Signature = sample.AddToScalar(item.Signature, sample.GetEdGroupOrder())
	case 3:
		item.Signature = sample.AddToScalar(item.Signature, big.NewInt(1))
		other.Signature = sample.AddToScalar(other.Signature, big.NewInt(-1))
	}
	return g.newCase(vectors.Ed25519{Items: items})
}

func (g *generator) generateBLS() vectors.Case {
	keyring := builder.NewKeyring(g.Uint64())
	input := vectors.BLS{Message: g.NewRoot()}
	for range 1 + g.IntN(3) {
		input.PublicKeys = append(input.PublicKeys, keyring.NewBLSKey())
	}
	input.Signature = keyring.GetBLSKey(input.PublicKeys...).Sign(input.Message[:])
	key := &input.PublicKeys[g.IntN(len(input.PublicKeys))]
	switch g.IntN(8) {
	case 0:
		*key = sample.Choose(g.Random, sample.ListInvalidKeys(*key)...).Value
	case 1:
		input.PublicKeys = append(input.PublicKeys, sample.Choose(g.Random, sample.ListInvalidKeys(*key)...).Value)
	case 2:
		input.Signature = sample.Choose(g.Random, sample.ListInvalidSignatures(input.Signature)...).Value
	case 3:
		input.PublicKeys = append(input.PublicKeys, *key, sample.NegateKey(*key))
	case 4:
		key[g.IntN(len(key))] ^= 1 << g.IntN(8)
	case 5:
		input.Signature[sample.Choose(g.Random, 0, 48, g.IntN(96))] ^= 1 << g.IntN(8)
	}
	return g.newCase(input)
}
