package state

import (
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// NewGenesis checks a genesis and returns its state and block (GEN-STATE-1, GEN-BLOCK-1).
func NewGenesis(genesis *types.Genesis) (*State, *types.Block, error) {
	if err := checkGenesis(genesis); err != nil {
		return nil, nil, err
	}
	draft := newState(&types.StateCore{ConfigRoot: types.ComputeRoot(&genesis.Config)}).Edit()
	for _, member := range genesis.Members {
		draft.Members = append(draft.Members, types.Member{PublicKey: member.PublicKey, Name: member.Name, IsActive: true})
	}
	var active []types.SetEntry
	for _, input := range genesis.Groups {
		first := draft.Validators.Len()
		active = append(active, draft.AppendGroup(input.Member, input.PublicKey, genesis.Validators[first:first+input.ValidatorCount]))
	}
	draft.SetSets(types.Sets{Active: active}, types.Position{})
	_ = draft.Accounts.appendChunks(countChunks(uint64(len(genesis.Accounts))), func(chunk *AccountEditor, index int, _ []byte) ([]byte, error) {
		for _, account := range genesis.Accounts[index*types.ChunkElements : min(len(genesis.Accounts), (index+1)*types.ChunkElements)] {
			chunk.Append(Owner{account.PublicKey, account.Member}, Ledger{Balance: account.Balance})
		}
		return nil, nil
	})
	for _, account := range genesis.Accounts {
		draft.TotalSupply += account.Balance
	}
	if genesis.Shape >= types.ShapeExtended {
		draft.ScheduleUpgrade(&genesis.Config, types.Upgrade{Version: genesis.ProtocolVersion})
	}
	if genesis.Shape >= types.ShapeLedger {
		draft.AdoptLedgerShape(genesis.SegmentIntervalMs)
	}

	genesisState := draft.Commit()
	var block types.SignedBlock
	block.Header.BodyRoot = types.ComputeBodyRoot(&block.Body, nil)
	genesisState.FillHeader(&block.Header)
	return genesisState, types.NewBlock(&block, nil), nil
}

// AppendGroup registers a group and its validators. The draft must own Groups, Participation and Missed.
func (d *Draft) AppendGroup(member uint64, publicKey types.BLSKey, validators []types.GenesisValidator) types.SetEntry {
	groupID := uint64(len(d.Groups))
	group := types.Group{Member: member, PublicKey: publicKey, FirstValidator: d.Validators.Len(), ValidatorCount: uint64(len(validators))}
	for _, validator := range validators {
		d.Validators.Append(types.Validator{PublicKey: validator.PublicKey, Stake: validator.Stake, GroupID: groupID, Member: member})
		group.Stake += validator.Stake
	}
	d.Groups, d.Participation = append(d.Groups, group), append(d.Participation, 0)
	if d.Shape >= types.ShapeExtended {
		d.Missed = append(d.Missed, 0)
	}

	return types.SetEntry{GroupID: groupID, Member: member, PublicKey: publicKey, Stake: group.Stake}
}
