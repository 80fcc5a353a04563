package genesis

import (
	"context"
	"fmt"
	"sync"

	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/keys"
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

// RefuseDevelopmentKeys fails if one of publicKeys belongs to the default devnet.
func RefuseDevelopmentKeys(publicKeys ...types.EdKey) error {
	for _, publicKey := range publicKeys {
		if getDevelopmentKeys()[publicKey] {
			return newDevelopmentKeyError(publicKey)
		}
	}
	return nil
}

// ReadKeyFile reads a secret key for a network. On a real one it refuses the key file of any devnet,
// whatever its seed or size, and the keys of RefuseDevelopmentKeys.
func ReadKeyFile(path string, config types.Config) (ed25519.PrivateKey, error) {
	key, err := keys.ReadEd25519File(path)
	if err != nil || config.IsDevelopment {
		return key, err
	}
	if publicKey := ed25519.GetPublicKey(key); devnetdir.IsProcessKey(key) || getDevelopmentKeys()[publicKey] {
		return nil, fmt.Errorf("%s: %w", path, newDevelopmentKeyError(publicKey))
	}
	return key, nil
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
