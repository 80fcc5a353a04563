package committee

import (
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/teal/internal/bls"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
)

// memberKeyCacheEntries is the number of committees whose members' key sums are kept.
const memberKeyCacheEntries = 4

// memberKeys describes one member's entries of a committee.
type memberKeys struct {
	indices []int
	// loadKeys returns their keys, with nil for an invalid one, and their sum, or nil if one is invalid.
	loadKeys func() (keys []*bls.PublicKey, sum *bls.PublicKey)
}

func (v *Verifier) loadMemberKeys(committee *Committee) []*memberKeys {
	members, found := v.memberKeys.Get(committee.Root)
	if found {
		return members
	}
	byMember := map[uint64]*memberKeys{}
	for index, entry := range committee.Entries {
		if byMember[entry.Member] == nil {
			added := new(memberKeys)
			added.loadKeys = sync.OnceValues(func() ([]*bls.PublicKey, *bls.PublicKey) { return v.parseKeys(committee, added.indices) })
			byMember[entry.Member], members = added, append(members, added)
		}
		byMember[entry.Member].indices = append(byMember[entry.Member].indices, index)
	}
	v.memberKeys.Add(committee.Root, members)
	return members
}

func (v *Verifier) parseKeys(committee *Committee, indices []int) (keys []*bls.PublicKey, sum *bls.PublicKey) {
	for _, index := range indices {
		keys = append(keys, v.ParseKey(&committee.Entries[index].PublicKey))
	}
	if slices.Contains(keys, nil) {
		return keys, nil
	}
	return keys, bls.CombinePublicKeys(keys, nil)
}

// CacheKeys parses and adds a committee's keys, which would otherwise delay its first certificates.
func (v *Verifier) CacheKeys(committee *Committee) {
	for _, member := range v.loadMemberKeys(committee) {
		member.loadKeys()
	}
}

// SumKeys returns the sum of the keys of the set bits, or nil if there is none or one is invalid. A certificate mostly has
// nearly all or none of a member's groups, so the absent ones are subtracted from the member's sum.
func (v *Verifier) SumKeys(committee *Committee, bits ssz.Bitlist) *bls.PublicKey {
	var added, subtracted []*bls.PublicKey
	for _, member := range v.loadMemberKeys(committee) {
		presentCount := 0
		for _, index := range member.indices {
			if bits.Get(index) {
				presentCount++
			}
		}
		if presentCount == 0 {
			continue
		}
		keys, sum := member.loadKeys()
		isSubtracting := sum != nil && 2*presentCount > len(keys)
		if isSubtracting {
			added = append(added, sum)
		}
		for position, index := range member.indices {
			if isPresent := bits.Get(index); isPresent && !isSubtracting {
				added = append(added, keys[position])
			} else if !isPresent && isSubtracting {
				subtracted = append(subtracted, keys[position])
			}
		}
	}
	if len(added) == 0 || slices.Contains(added, nil) {
		return nil
	}
	return bls.CombinePublicKeys(added, subtracted)
}
