package governance

import (
	"fmt"
	"slices"
	"strings"

	"puddlewick.example/puddlewick/internal/genesis"
	"puddlewick.example/puddlewick/protocol/types"
)

// CheckActiveMember fails unless member exists and is active.
func CheckActiveMember(core *types.StateCore, member uint64) error {
	if member >= uint64(len(core.Members)) || !core.Members[member].IsActive {
		return fmt.Errorf("member=%d, expected one of the %d members that is active", member, len(core.Members))
	}
	return nil
}

// FindMember returns the index of the active member that has publicKey.
func FindMember(core *types.StateCore, publicKey types.EdKey) (member uint64, isFound bool) {
	index := slices.IndexFunc(core.Members, func(member types.Member) bool { return member.IsActive && member.PublicKey == publicKey })
	return uint64(index), index >= 0
}

// findMemberByName returns the index of the active member that has name, in any letter case.
func findMemberByName(core *types.StateCore, name string) (member uint64, isFound bool) {
	index := slices.IndexFunc(core.Members, func(member types.Member) bool {
		return member.IsActive && strings.EqualFold(genesis.DecodeName(member.Name), name)
	})
	return uint64(index), index >= 0
}

// FindGroup returns the id of the registered group that has publicKey.
func FindGroup(core *types.StateCore, publicKey types.BLSKey) (groupID uint64, isFound bool) {
	index := slices.IndexFunc(core.Groups, func(group types.Group) bool { return group.PublicKey == publicKey })
	return uint64(index), index >= 0
}

// GetMemberName returns a member's name, which may hold any bytes, or "member N" if core lacks it.
func GetMemberName(core *types.StateCore, member uint64) string {
	if member >= uint64(len(core.Members)) {
		return fmt.Sprintf("member %d", member)
	}
	return genesis.DecodeName(core.Members[member].Name)
}

// SumStakeByMember adds up the active set. A member without stake has no entry.
func SumStakeByMember(core *types.StateCore) (stakeByMember map[uint64]uint64, totalStake uint64) {
	stakeByMember = map[uint64]uint64{}
	for _, entry := range core.Sets.Active {
		stakeByMember[entry.Member] += entry.Stake
		totalStake += entry.Stake
	}
	return stakeByMember, totalStake
}
