package genesis

import (
	"context"
	"crypto"
	"fmt"
	"sync"

	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/keys/keyloader"
	"puddlewick.example/puddlewick/protocol/parallel"
	"puddlewick.example/puddlewick/protocol/types"
)

// The keys that are recognized: those of a devnet of the standard size with the default seed.
// Deriving them takes about 2 s of CPU, once in a process.
const (
	developmentNodeCount    = 600
	developmentAccountCount = 100_000
)

var getDevelopmentKeys = sync.OnceValue(func() map[types.EdKey]bool {
	const seed = devnetdir.DefaultSeed
	accountKeys := make([]types.EdKey, developmentAccountCount)
	_ = parallel.Run(context.Background(), len(accountKeys), func(index int) error { // Nothing here fails.
		accountKeys[index] = ed25519.GetPublicKey(seed.DeriveAccountKey(uint64(index)))
		return nil
	})
	publicKeys := map[types.EdKey]bool{}
	for _, publicKey := range accountKeys {
		publicKeys[publicKey] = true
	}
	for member := range uint64(types.MaxMembers) {
		publicKeys[ed25519.GetPublicKey(seed.DeriveMemberKey(member))] = true
	}
	for index := range developmentNodeCount {
		publicKeys[ed25519.GetPublicKey(seed.DeriveProcessKey(index, devnetdir.NodeProcess))] = true
		publicKeys[ed25519.GetPublicKey(seed.DeriveProcessKey(index, devnetdir.SignerProcess))] = true
	}
	return publicKeys
})

// getDevelopmentValidators returns the first validator of each group, which a group of any size has.
var getDevelopmentValidators = sync.OnceValues(func() (map[types.BLSKey]bool, error) {
	publicKeys := map[types.BLSKey]bool{}
	for index := range developmentNodeCount {
		group, err := devnetdir.DefaultSeed.DeriveGroup(index, 1)
		if err != nil {
			return nil, err
		}
		publicKeys[group.SigningKey.PublicKey()] = true
	}
	return publicKeys, nil
})

// CheckPublicKeys fails if anyone can sign for one of publicKeys: it is weak (CRYPTO-ED-2), or the
// network is real and the key belongs to the default devnet.
func CheckPublicKeys(config types.Config, publicKeys ...types.EdKey) error {
	for _, publicKey := range publicKeys {
		if !ed25519.IsStrongKey(publicKey) {
			return fmt.Errorf("public_key=%s is a weak key, for which anyone or nobody can sign; expected one from `keys generate` or `keys show`", publicKey)
		}
		if !config.IsDevelopment && getDevelopmentKeys()[publicKey] {
			return newDevelopmentKeyError(publicKey)
		}
	}
	return nil
}

// ReadKeyFile reads a node's or a signer's secret key. On a real network it refuses a devnet's.
func ReadKeyFile(path string, config types.Config) (ed25519.PrivateKey, error) {
	key, err := keys.ReadEd25519File(path)
	if err != nil {
		return nil, err
	}
	return key, refuseDevelopmentSecret(path, key, config)
}

// OpenMemberKey is ReadKeyFile for a member key, which may also be encrypted or in a device.
func OpenMemberKey(path string, config types.Config) (crypto.Signer, error) {
	key, err := keyloader.Open(path)
	if err != nil {
		return nil, err
	}
	if err := refuseDevelopmentSecret(path, key, config); err != nil {
		return nil, err
	}
	return key, nil
}

// refuseDevelopmentSecret also recognizes the key files of a devnet with another seed or size.
func refuseDevelopmentSecret(path string, key crypto.Signer, config types.Config) error {
	if config.IsDevelopment {
		return nil
	}
	publicKey := keys.GetPublicKey(key)
	fileKey, isInFile := key.(ed25519.PrivateKey)
	if isInFile && devnetdir.IsProcessKey(fileKey) || getDevelopmentKeys()[publicKey] {
		return fmt.Errorf("%s: %w", path, newDevelopmentKeyError(publicKey))
	}
	return nil
}

// RefuseDevelopmentValidators fails if validators include a key group of the default devnet.
func RefuseDevelopmentValidators(validators []types.NewValidator) error {
	developmentKeys, err := getDevelopmentValidators()
	for _, validator := range validators {
		if developmentKeys[validator.PublicKey] {
			return newDevelopmentKeyError(validator.PublicKey)
		}
	}
	return err
}

func newDevelopmentKeyError(publicKey fmt.Stringer) error {
	return fmt.Errorf("public_key=%s is a devnet key, whose secret anyone can derive; expected a newly generated key on a real network", publicKey)
}
