package committee

import (
	"sync"

	"puddlewick.example/puddlewick/clients/teal/internal/bls"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// possessionCacheEntries covers four pooled set changes and one in a block, each of the maximum size.
const possessionCacheEntries = 5 * types.MaxNewValidators

type possessionKey struct {
	key   types.BLSKey
	proof types.BLSSignature
}

// VerifyPossession returns the validator's parsed key, or nil if the key or its proof of possession is
// invalid. The result is cached, and concurrent calls for one key and proof share one verification.
func (v *Verifier) VerifyPossession(validator *types.NewValidator) *bls.PublicKey {
	cacheKey := possessionKey{validator.PublicKey, validator.PossessionProof}
	v.possessionMutex.Lock()
	getResult, found := v.possessions.Get(cacheKey)
	if !found {
		getResult = sync.OnceValue(func() *bls.PublicKey { return v.checkPossession(&cacheKey) })
		v.possessions.Add(cacheKey, getResult)
	}
	v.possessionMutex.Unlock()
	return getResult()
}

// GetValidatorKey returns the parsed key of a validator whose proof is known to be valid.
func (v *Verifier) GetValidatorKey(validator *types.NewValidator) *bls.PublicKey {
	getResult, found := v.possessions.Get(possessionKey{validator.PublicKey, validator.PossessionProof})
	if found {
		return getResult()
	}
	key, _ := bls.ParsePublicKey(validator.PublicKey[:])
	return key
}

func (v *Verifier) checkPossession(encoded *possessionKey) *bls.PublicKey {
	v.possessionCheckCount.Add(1)
	key, err := bls.ParsePublicKey(encoded.key[:])
	if err != nil || !bls.VerifyPossession(key, encoded.proof[:]) {
		return nil
	}
	return key
}

// CountPossessionChecks returns the number of cache misses of VerifyPossession.
func (v *Verifier) CountPossessionChecks() uint64 { return v.possessionCheckCount.Load() }
