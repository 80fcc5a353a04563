package signerconfig

import (
	"puddlewick.example/puddlewick/protocol/networkdir"
	"puddlewick.example/puddlewick/protocol/types"
)

// ReadGenesisGroupKey returns a group's key in the genesis, or nil if the group was added later.
func ReadGenesisGroupKey(networkDirectory string, groupID uint64) (*types.BLSKey, error) {
	genesis, err := networkdir.OpenGenesisFile(networkDirectory)
	if err != nil {
		return nil, err
	}
	defer genesis.Close()
	return genesis.ReadGroupKey(groupID)
}
