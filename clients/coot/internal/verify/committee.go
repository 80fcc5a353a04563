package verify

import (
	"puddlewick.example/puddlewick/clients/coot/internal/bls"
	"puddlewick.example/puddlewick/clients/coot/internal/parallel"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// committeeKeys has a committee's decompressed keys, nil for an invalid one.
type committeeKeys struct {
	keys    []*bls.PublicKey
	members []memberKeys
}

// memberKeys has the indices of one member's entries, and the sum of their valid keys.
type memberKeys struct {
	indices []int
	total   bls.PublicKey
}

// LoadKeys decompresses a committee's keys ahead of their first use.
func (v *Verifier) LoadKeys(committee *state.Committee) { v.loadCommitteeKeys(committee) }

func (v *Verifier) loadCommitteeKeys(committee *state.Committee) *committeeKeys {
	if cached, isCached := v.committees.Get(committee.Root); isCached {
		return cached
	}
	loaded := &committeeKeys{keys: make([]*bls.PublicKey, len(committee.Entries))}
	parallel.Run(len(loaded.keys), func(index int) { loaded.keys[index] = v.loadKey(committee.Entries[index].PublicKey) })
	for index, entry := range committee.Entries {
		indices := committee.ListMemberEntries(entry.Member)
		if indices[0] != index {
			continue
		}
		var total bls.KeySum
		for _, memberIndex := range indices {
			if key := loaded.keys[memberIndex]; key != nil {
				total.Add(key)
			}
		}
		loaded.members = append(loaded.members, memberKeys{indices, total.GetKey()})
	}
	v.committees.Add(committee.Root, loaded)
	return loaded
}

// sumKeys returns the sum of the signers' keys, or nil if one is invalid. Certificates consist of members' sums,
// so for a majority of a member it takes that member's total and subtracts the others.
func (c *committeeKeys) sumKeys(signers types.Bits) *bls.PublicKey {
	var sum bls.KeySum
	for memberIndex := range c.members {
		member, signerCount := &c.members[memberIndex], 0
		for _, index := range member.indices {
			if signers.Has(index) {
				signerCount++
			}
		}
		isMajority := 2*signerCount > len(member.indices)
		if isMajority {
			sum.Add(&member.total)
		}
		for _, index := range member.indices {
			switch key, isSigner := c.keys[index], signers.Has(index); {
			case isSigner && key == nil:
				return nil
			case isSigner && !isMajority:
				sum.Add(key)
			case !isSigner && isMajority && key != nil:
				sum.Subtract(key)
			}
		}
	}
	return new(sum.GetKey())
}
