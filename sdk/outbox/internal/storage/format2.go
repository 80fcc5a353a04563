package storage

import (
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// Format version 3 lacks only stampsFrame and removalFrame. Version 2 also differs in its metadata, which has a flag for each gap in place of its range.
type (
	metadataV2 struct {
		IndexRoot    uint64          `json:"index_root"`
		AccountCount uint64          `json:"account_count"`
		Pin          sdk.Pin         `json:"pin"`
		Members      []memberStateV2 `json:"members" limit:"256"`
		Accounts     []Account       `json:"accounts" limit:"268435456"`
	}
	memberStateV2 struct {
		Index          uint64 `json:"index"`
		OutgoingSlot   uint64 `json:"outgoing_slot"`
		IncomingSlot   uint64 `json:"incoming_slot"`
		HasOutgoingGap bool   `json:"has_outgoing_gap"`
		HasIncomingGap bool   `json:"has_incoming_gap"`
	}
)

// decodeMetadata drops the read mark for outgoing transfers of version 2, whose flag may have been lost. The next read then compares
// the accounts' nonces with a checkpoint's, which needs no history if they agree. An incoming gap may be anywhere.
func decodeMetadata(f frame) (value Metadata, err error) {
	if f.getKind() == metadataFrame || f.getKind() == snapshotFrame {
		err = ssz.Unmarshal(f.getPayload(), &value)
		return value, err
	}
	var old metadataV2
	err = ssz.Unmarshal(f.getPayload(), &old)
	value = Metadata{IndexRoot: old.IndexRoot, AccountCount: old.AccountCount, Pin: old.Pin, Accounts: old.Accounts}
	for _, member := range old.Members {
		switch {
		case member.HasIncomingGap:
			value.Members = append(value.Members, Member{Index: member.Index})
		case member.IncomingSlot > 0: // Any other may be a member that only a refused request has named.
			value.Members = append(value.Members, Member{Index: member.Index, NextIncoming: types.NewPlainPosition(member.IncomingSlot)})
		}
	}
	return value, err
}
