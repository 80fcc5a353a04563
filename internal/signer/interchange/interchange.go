// Package interchange converts a signer's record to and from EIP-3076, format version 5.
//
// The file has one entry, for the group's key, in the EIP's minimal form. Votes here name slots
// where Ethereum's name epochs, so source_epoch holds lock_slot, a position, and target_epoch holds
// last_vote_slot. genesis_validators_root holds genesis_root. The EIP's conditions then mean the
// same as SIGNER-VOTE-1 and SIGNER-BLOCK-3: no source below the stored one, and no target or block
// slot at or below the stored one.
package interchange

import (
	"encoding/json"
	"fmt"

	"puddlewick.example/puddlewick/internal/signer/protection"
	"puddlewick.example/puddlewick/internal/signer/store"
	"puddlewick.example/puddlewick/protocol/types"
)

const formatVersion = "5"

type file struct {
	Metadata struct {
		Version     string     `json:"interchange_format_version"`
		GenesisRoot types.Root `json:"genesis_validators_root"`
	} `json:"metadata"`
	Data []entry `json:"data"`
}

type entry struct {
	PublicKey types.BLSKey  `json:"pubkey"`
	Blocks    []signedBlock `json:"signed_blocks"`
	Votes     []signedVote  `json:"signed_attestations"`
}

// The slots are pointers so that a missing one is an error instead of zero.
type signedBlock struct {
	Slot *uint64 `json:"slot,string"`
}

type signedVote struct {
	SourceSlot *uint64 `json:"source_epoch,string"`
	Slot       *uint64 `json:"target_epoch,string"`
}

// EncodeRecord returns the interchange file for a record.
func EncodeRecord(owner store.Owner, record protection.Record) ([]byte, error) {
	output := file{Data: []entry{{
		PublicKey: owner.GroupKey,
		Blocks:    []signedBlock{{Slot: &record.LastBlockSlot}},
		Votes:     []signedVote{{SourceSlot: new(record.LockPosition.Encode()), Slot: &record.LastVoteSlot}},
	}}}
	output.Metadata.Version, output.Metadata.GenesisRoot = formatVersion, owner.GenesisRoot
	content, err := json.MarshalIndent(output, "", "  ")
	return append(content, '\n'), err
}

// DecodeRecord returns the highest slots that content has for the owner's key. It ignores other
// keys, and fails if the key has no entry.
func DecodeRecord(content []byte, owner store.Owner) (protection.Record, error) {
	var input file
	if err := json.Unmarshal(content, &input); err != nil {
		return protection.Record{}, err
	}
	if input.Metadata.Version != formatVersion {
		return protection.Record{}, fmt.Errorf("interchange_format_version=%q, expected %q", input.Metadata.Version, formatVersion)
	}
	if input.Metadata.GenesisRoot != owner.GenesisRoot {
		return protection.Record{}, fmt.Errorf("genesis_validators_root=%s, expected %s", input.Metadata.GenesisRoot, owner.GenesisRoot)
	}
	var record protection.Record
	hasEntry := false
	for index, entry := range input.Data {
		if entry.PublicKey != owner.GroupKey {
			continue
		}
		hasEntry = true
		if err := entry.mergeInto(&record); err != nil {
			return protection.Record{}, fmt.Errorf("data[%d].%w", index, err)
		}
	}
	if !hasEntry {
		return protection.Record{}, fmt.Errorf("no entry has pubkey=%s", owner.GroupKey)
	}
	return record, nil
}

func (e *entry) mergeInto(record *protection.Record) error {
	isValid := func(slot *uint64) bool { return slot != nil && *slot < types.MaxSlot }
	for index, block := range e.Blocks {
		if !isValid(block.Slot) {
			return fmt.Errorf("signed_blocks[%d]: expected a slot below %d", index, types.MaxSlot)
		}
		record.Merge(protection.Record{LastBlockSlot: *block.Slot})
	}
	for index, vote := range e.Votes {
		if !isValid(vote.SourceSlot) || !isValid(vote.Slot) {
			return fmt.Errorf("signed_attestations[%d]: expected source_epoch and target_epoch below %d", index, types.MaxSlot)
		}
		record.Merge(protection.Record{LastVoteSlot: *vote.Slot, LockPosition: types.DecodePosition(*vote.SourceSlot)})
	}
	return nil
}
