package committee

import (
	"crypto/sha256"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/edverify"
	"puddlewick.example/puddlewick/clients/teal/internal/merkle"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const weakKeyCacheEntries = 512

// HasWeakKey reports whether one of keys fails GOV-8. The result is cached, because 4,096 keys take
// tens of milliseconds, for which no caller should hold a lock.
func (v *Verifier) HasWeakKey(keys []types.EdKey) bool {
	merkle.ClearVectorState() // See merkle.HashBytes.
	hash := sha256.New()
	for index := range keys {
		hash.Write(keys[index][:])
	}
	digest := types.Root(hash.Sum(nil))
	hasWeakKey, found := v.weakKeyLists.Get(digest)
	if !found {
		hasWeakKey = slices.ContainsFunc(keys, edverify.IsWeak)
		v.weakKeyLists.Add(digest, hasWeakKey)
	}
	return hasWeakKey
}
