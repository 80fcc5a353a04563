// Package state holds the chain state as an immutable value whose versions share unchanged parts.
package state

import (
	"encoding/binary"
	"math/bits"

	"puddlewick.example/puddlewick/clients/coot/internal/merkle"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// State is a block's post-state. Neither it nor anything that it refers to is modified after construction.
type State struct {
	// StateCore.Sets always equals Committee.Sets.
	types.StateCore
	Committee  *Committee
	Validators merkle.List[types.Validator]
	Accounts   AccountList
	// References has the windows of all members, and is empty before version 3.
	References   merkle.List[types.WindowEntry]
	memberCaches []*memberCache
	// The roots of the core's lists that seldom change.
	membersRoot, groupsRoot, revocationsRoot types.Root
}

func computeMembersRoot(members []types.Member) types.Root {
	return types.ComputeRoot(&struct {
		List []types.Member `ssz-max:"256"`
	}{members})
}

func computeGroupsRoot(groups []types.Group) types.Root {
	return types.ComputeRoot(&struct {
		List []types.Group `ssz-max:"32768"`
	}{groups})
}

func computeRevocationsRoot(revocations []types.Revocation) types.Root {
	return types.ComputeRoot(&struct {
		List []types.Revocation `ssz-max:"65536"`
	}{revocations})
}

// newState returns a state with empty lists beside its core.
func newState(core *types.StateCore) *State {
	return &State{
		StateCore: *core, Committee: NewCommittee(core.Sets),
		Validators: validatorSchema.NewList(), Accounts: newAccountList(), References: referenceSchema.NewList(),
		membersRoot: computeMembersRoot(core.Members), groupsRoot: computeGroupsRoot(core.Groups),
		revocationsRoot: computeRevocationsRoot(core.Revocations),
	}
}

// FromFlat builds the trees of a decoded state.
func FromFlat(flat *types.FlatState) *State {
	draft := newState(&flat.Core).Edit()
	for _, validator := range flat.Validators {
		draft.Validators.Append(validator)
	}
	for _, account := range flat.Accounts {
		draft.Accounts.Append(Owner{account.PublicKey, account.Member}, Ledger{account.Balance, account.Nonce, account.PreviousHash})
	}
	for _, entry := range flat.References {
		draft.references.Append(entry)
	}
	decoded := draft.Commit()
	decoded.indexWindows()
	return decoded
}

// ShareWith returns an equal state that uses base's memory for the accounts and references that they have in common.
func (s *State) ShareWith(base *State) *State {
	shared := *s
	shared.Accounts.ledgers = new(s.Accounts.ledgers.ShareWith(base.Accounts.ledgers))
	shared.References = s.References.ShareWith(&base.References)
	return &shared
}

// ComputeRoot returns root(state).
func (s *State) ComputeRoot() types.Root {
	const participationHeight, missedHeight, allowancesHeight = 13, 10, 6
	fields := []merkle.Chunk{
		s.ConfigRoot, merkle.EncodeUint64(s.Position.Encoded), merkle.EncodeUint64(s.Height),
		merkle.HashPair(merkle.EncodeUint64(s.Justified.Position.Encoded), s.Justified.Root), s.ComputeRecentRootsRoot(), s.Committee.Root,
		merkle.EncodeUint64(s.PendingPosition.Encoded), merkle.EncodeUint64(s.TotalSupply), merkle.EncodeUint64(s.GovernanceNonce),
		s.membersRoot, s.groupsRoot, computeNumbersRoot(s.Participation, participationHeight), s.revocationsRoot,
	}
	if s.Shape >= types.ShapeExtended {
		fields = append(fields,
			merkle.EncodeUint64(s.UpgradeVersion), merkle.EncodeUint64(s.UpgradeSlot), merkle.EncodeUint64(s.BlockLimit),
			merkle.MixLength(merkle.MerkleizeBytes(s.Missed, missedHeight), uint64(len(s.Missed))),
			computeNumbersRoot(s.AccountAllowances, allowancesHeight),
		)
	}
	if s.Shape >= types.ShapeLedger {
		fields = append(fields,
			merkle.EncodeUint64(s.SegmentIntervalMs), merkle.EncodeUint64(s.SlotSegmentCount), merkle.EncodeUint64(s.SlotTransferCount), s.computeLedgersRoot(),
		)
	}
	coreRoot := merkle.Merkleize(fields, 0, bits.Len(uint(len(fields)-1)))
	return combineRoots(s.Shape, coreRoot, [listCount]merkle.Chunk{s.Validators.ComputeRoot(), s.Accounts.ledgers.ComputeRoot(), s.References.ComputeRoot()})
}

func computeNumbersRoot(numbers []uint64, height int) merkle.Chunk {
	packed := make([]byte, 0, 8*len(numbers))
	for _, number := range numbers {
		packed = binary.LittleEndian.AppendUint64(packed, number)
	}
	return merkle.MixLength(merkle.MerkleizeBytes(packed, height), uint64(len(numbers)))
}

func combineRoots(shape types.Shape, coreRoot types.Root, listRoots [listCount]merkle.Chunk) types.Root {
	return merkle.Merkleize(append([]merkle.Chunk{coreRoot}, listRoots[:countLists(shape)]...), 0, 2)
}

// ComputeRecentRootsRoot returns root(recent_roots).
func (s *State) ComputeRecentRootsRoot() types.Root { return types.ComputeRoot(&s.RecentRoots) }

// FillHeader sets the header fields that STF-POST-1 and STF-POST-2 check.
func (s *State) FillHeader(header *types.BlockHeader) {
	header.StateRoot, header.Height, header.JustifiedPosition = s.ComputeRoot(), s.Height, s.Justified.Position
	header.SetsRoot, header.RecentRootsRoot = s.Committee.Root, s.ComputeRecentRootsRoot()
}

// GetVoteData returns what groups sign (STF-VOTE-1) for the block whose post-state this is.
func (s *State) GetVoteData(blockRoot types.Root) types.VoteData {
	return types.VoteData{Round: s.Position.Encoded, BlockRoot: blockRoot, Source: s.Justified, SetsRoot: s.Committee.Root}
}

// GetCredentialsVersion returns a value that changes when the members or the revocations do.
func (s *State) GetCredentialsVersion() [2]types.Root {
	return [2]types.Root{s.membersRoot, s.revocationsRoot}
}

// EstimateBytes returns the memory of a state that shares nothing: its elements and 192 bytes of tree for each 12.
func (s *State) EstimateBytes() int {
	const linkBytes = 4
	listBytes := int(s.Validators.Len())*(ValidatorBytes+16) + int(s.Accounts.Len())*(AccountBytes+8+16) + int(s.References.Len())*(entryBytes+16+linkBytes)
	return listBytes + len(s.Groups)*168
}
