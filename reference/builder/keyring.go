package builder

import (
	"crypto/sha256"
	"fmt"
	"math/big"

	"puddlewick.example/puddlewick/protocol/bls"
	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/sample"
)

// Keyring derives insecure test keys from a seed, and finds the secret key for a public key.
type Keyring struct {
	seed     uint64
	keyCount uint64
	blsKeys  map[types.BLSKey]*bls.SecretKey
	edKeys   map[types.EdKey]ed25519.PrivateKey
}

// NewKeyring returns an empty keyring.
func NewKeyring(seed uint64) *Keyring {
	return &Keyring{seed: seed, blsKeys: map[types.BLSKey]*bls.SecretKey{}, edKeys: map[types.EdKey]ed25519.PrivateKey{}}
}

func (k *Keyring) deriveSecret() [32]byte {
	k.keyCount++
	return sha256.Sum256(fmt.Appendf(nil, "puddlewick test key %d/%d", k.seed, k.keyCount))
}

func (k *Keyring) deriveBLSKey() *bls.SecretKey {
	secret := k.deriveSecret()
	return must(bls.DeriveMasterKey(secret[:]))
}

// AddBLSKey stores key and returns its public key.
func (k *Keyring) AddBLSKey(key *bls.SecretKey) types.BLSKey {
	publicKey := key.PublicKey()
	k.blsKeys[publicKey] = key
	return publicKey
}

// AddEdKey stores key and returns its public key.
func (k *Keyring) AddEdKey(key ed25519.PrivateKey) types.EdKey {
	k.edKeys[ed25519.GetPublicKey(key)] = key
	return ed25519.GetPublicKey(key)
}

// NewBLSKey derives and stores a BLS key.
func (k *Keyring) NewBLSKey() types.BLSKey { return k.AddBLSKey(k.deriveBLSKey()) }

// NewOppositeBLSKey stores and returns the key that adds to the sum of publicKeys to give infinity.
func (k *Keyring) NewOppositeBLSKey(publicKeys ...types.BLSKey) types.BLSKey {
	scalar := new(big.Int).SetBytes(k.GetBLSKey(publicKeys...).Bytes())
	scalar.Sub(sample.GetGroupOrder(), scalar)
	return k.AddBLSKey(must(bls.ParseSecretKey(scalar.FillBytes(make([]byte, 32)))))
}

// SetGroupKey gives a group of genesis the stored key, by replacing the key of its first validator.
func (k *Keyring) SetGroupKey(genesis *types.Genesis, groupID uint64, key types.BLSKey) {
	validators := genesis.Validators
	for _, group := range genesis.Groups[:groupID] {
		validators = validators[group.ValidatorCount:]
	}
	negatedTerms := []types.BLSKey{k.NewOppositeBLSKey(key)}
	for _, validator := range validators[1:genesis.Groups[groupID].ValidatorCount] {
		negatedTerms = append(negatedTerms, validator.PublicKey)
	}
	genesis.Groups[groupID].PublicKey, validators[0].PublicKey = key, k.NewOppositeBLSKey(negatedTerms...)
}

// NewEdKey derives and stores an Ed25519 key.
func (k *Keyring) NewEdKey() types.EdKey { return k.AddEdKey(ed25519.NewKeyFromSeed(k.deriveSecret())) }

// GetBLSKey returns the sum of the secret keys of publicKeys. A key that is not
// stored is replaced by an unrelated one, so signatures do not verify.
func (k *Keyring) GetBLSKey(publicKeys ...types.BLSKey) *bls.SecretKey {
	sum, err := k.sumBLSKeys(publicKeys)
	if err != nil {
		return k.deriveBLSKey()
	}
	return sum
}

// sumBLSKeys fails if the sum is zero.
func (k *Keyring) sumBLSKeys(publicKeys []types.BLSKey) (*bls.SecretKey, error) {
	var keys []*bls.SecretKey
	for _, publicKey := range publicKeys {
		key, ok := k.blsKeys[publicKey]
		if !ok {
			key = k.deriveBLSKey()
		}
		keys = append(keys, key)
	}
	return bls.SumSecretKeys(keys)
}

// GetEdKey returns the secret key of publicKey, or an unrelated one if it is not stored.
func (k *Keyring) GetEdKey(publicKey types.EdKey) ed25519.PrivateKey {
	if key, ok := k.edKeys[publicKey]; ok {
		return key
	}
	return ed25519.NewKeyFromSeed(k.deriveSecret())
}

// newValidators derives one validator for each stake, and stores their keys and the group's.
func (k *Keyring) newValidators(stakes []uint64) (groupKey types.BLSKey, validators []types.GenesisValidator) {
	var keys []types.BLSKey
	for _, stake := range stakes {
		keys = append(keys, k.NewBLSKey())
		validators = append(validators, types.GenesisValidator{PublicKey: keys[len(keys)-1], Stake: stake})
	}
	return k.AddBLSKey(k.GetBLSKey(keys...)), validators
}

// NewGroup derives a group for a ChangeSet, with one validator for each stake.
func (k *Keyring) NewGroup(member uint64, stakes ...uint64) types.NewGroup {
	group := types.NewGroup{Member: member}
	_, validators := k.newValidators(stakes)
	for _, validator := range validators {
		proof := k.GetBLSKey(validator.PublicKey).ProvePossession()
		group.Validators = append(group.Validators, types.NewValidator{PublicKey: validator.PublicKey, Stake: validator.Stake, PossessionProof: proof})
	}
	return group
}

// Layout describes a test genesis. Accounts are assigned to the members in rotation.
// So are groups, except that the last of several members has none and can therefore be removed.
type Layout struct {
	Config types.Config
	// ProtocolVersion is the version at which the chain starts. Zero means version 1.
	ProtocolVersion uint64
	// SegmentIntervalMs applies from version 3. Zero means the default, which gives the small preset two segments a slot.
	SegmentIntervalMs uint64
	MemberCount       int
	// Stakes[g][v] is the stake of validator v of group g.
	Stakes [][]uint64
	// Balances has one element for each account.
	Balances []uint64
}

// NewSmallLayout returns the small preset with 4 members, 6 groups of stake 10 and 8 accounts of balance 1,000.
func NewSmallLayout() Layout {
	config := must(types.LoadPreset("small"))
	config.GenesisTime, config.Currency, config.CurrencyDecimals, config.IsDevelopment = 1_800_000_000, [3]byte{'E', 'U', 'R'}, 2, true
	return Layout{
		Config: config, MemberCount: 4,
		Stakes:   [][]uint64{{10}, {3, 7}, {10}, {10}, {1, 4, 5}, {10}},
		Balances: []uint64{1000, 1000, 1000, 1000, 1000, 1000, 1000, 1000},
	}
}

// NewGenesis derives the keys of layout.
func (k *Keyring) NewGenesis(layout Layout) *types.Genesis {
	genesis := &types.Genesis{Config: layout.Config}
	genesis.SetProtocolVersion(max(layout.ProtocolVersion, types.Version1))
	if genesis.Shape >= types.LedgerShape && layout.SegmentIntervalMs > 0 {
		genesis.SegmentIntervalMs = layout.SegmentIntervalMs
	}
	for index := range layout.MemberCount {
		member := types.GenesisMember{PublicKey: k.NewEdKey()}
		copy(member.Name[:], fmt.Sprintf("Bank %d", index))
		genesis.Members = append(genesis.Members, member)
	}
	for index, stakes := range layout.Stakes {
		key, validators := k.newValidators(stakes)
		genesis.Groups = append(genesis.Groups,
			types.GenesisGroup{Member: uint64(index % max(layout.MemberCount-1, 1)), PublicKey: key, ValidatorCount: uint64(len(stakes))})
		genesis.Validators = append(genesis.Validators, validators...)
	}
	for index, balance := range layout.Balances {
		genesis.Accounts = append(genesis.Accounts, types.GenesisAccount{PublicKey: k.NewEdKey(), Balance: balance, Member: uint64(index % layout.MemberCount)})
	}
	return genesis
}
