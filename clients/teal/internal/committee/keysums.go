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
	// getSum returns the sum of their keys, or nil if one is invalid.
	getSum func() *bls.PublicKey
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
			added.getSum = sync.OnceValue(func() *bls.PublicKey {
				if keys, areValid := v.appendKeys(nil, committee, added.indices, func(int) bool { return true }); areValid {
					return bls.SumPublicKeys(keys)
				}
				return nil
			})
			byMember[entry.Member], members = added, append(members, added)
		}
		byMember[entry.Member].indices = append(byMember[entry.Member].indices, index)
	}
	v.memberKeys.Add(committee.Root, members)
	return members
}

// appendKeys appends the keys of the entries at those of indices for which isSelected is true.
func (v *Verifier) appendKeys(keys []bls.PublicKey, committee *Committee, indices []int, isSelected func(int) bool) (_ []bls.PublicKey, areValid bool) {
	for _, index := range indices {
		if !isSelected(index) {
			continue
		}
		key := v.ParseKey(&committee.Entries[index].PublicKey)
		if key == nil {
			return nil, false
		}
		keys = append(keys, *key)
	}
	return keys, true
}

// CacheKeys parses and adds a committee's keys, which would otherwise delay its first certificates.
func (v *Verifier) CacheKeys(committee *Committee) {
	for _, member := range v.loadMemberKeys(committee) {
		member.getSum()
	}
}

// SumKeys returns the sum of the keys of the set bits, or nil if there is none or one is invalid. A certificate mostly has
// all or none of a member's groups, so it takes about one addition for each member.
func (v *Verifier) SumKeys(committee *Committee, bits ssz.Bitlist) *bls.PublicKey {
	if bits.Count() == 0 {
		return nil
	}
	members, areValid := v.loadMemberKeys(committee), true
	keys := make([]bls.PublicKey, 0, len(members))
	for _, member := range members {
		if slices.ContainsFunc(member.indices, func(index int) bool { return !bits.Get(index) }) {
			keys, areValid = v.appendKeys(keys, committee, member.indices, bits.Get)
		} else if sum := member.getSum(); sum != nil {
			keys = append(keys, *sum)
		} else {
			areValid = false
		}
		if !areValid {
			return nil
		}
	}
	return bls.SumPublicKeys(keys)
}
