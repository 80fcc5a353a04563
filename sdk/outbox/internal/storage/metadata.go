package storage

import (
	"iter"
	"maps"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// PutMetadata stores and applies change. It may retain change.Accounts.
func (s *Store) PutMetadata(change Metadata) {
	s.appendMetadata(metadataFrame, &change)
	s.applyMetadata(&change)
}

// PutMember is PutMetadata for one member.
func (s *Store) PutMember(member Member) { s.PutMetadata(Metadata{Members: []Member{member}}) }

func (s *Store) appendMetadata(kind frameKind, value *Metadata) int64 {
	encoded := ssz.MarshalUnchecked(value)
	return s.log.appendFrame(kind, len(encoded), func(output []byte) []byte { return append(output, encoded...) })
}

func (s *Store) applyMetadata(value *Metadata) {
	s.accountCount = max(s.accountCount, value.AccountCount)
	if value.Pin.SetNumber > s.pin.SetNumber {
		s.pin = value.Pin
	}
	for _, member := range value.Members {
		s.members[member.Index] = member
		lastRead := types.DecodePosition(max(types.MaxPosition(member.NextOutgoing, member.NextIncoming).Encode(), 1) - 1)
		s.finalizedPosition = types.MaxPosition(s.finalizedPosition, lastRead)
	}
	for index := range value.Accounts {
		s.finalizedPosition = types.MaxPosition(s.finalizedPosition, value.Accounts[index].Position)
	}
	for _, uetr := range value.Cancelled {
		s.queue.ApplyCancellation(uetr)
	}
	if len(s.accounts) == 0 { // The first snapshot may have most accounts of the chain.
		s.accounts = make(map[uint64]*Account, len(value.Accounts))
		for index := range value.Accounts {
			s.accounts[value.Accounts[index].Index] = &value.Accounts[index]
		}
		return
	}
	for _, account := range value.Accounts {
		*s.GetAccount(account.Index) = account
	}
}

// GetPin returns the strictest pin that was stored.
func (s *Store) GetPin() sdk.Pin { return s.pin }

// GetFinalizedPosition returns the position of the latest finalized block from which any process has stored something.
func (s *Store) GetFinalizedPosition() types.Position { return s.finalizedPosition }

// GetAccountCount returns a number of accounts that the finalized chain has at least.
func (s *Store) GetAccountCount() uint64 { return s.accountCount }

// GetAccount returns the store's own value. Change it only through PutMetadata.
func (s *Store) GetAccount(index uint64) *Account {
	account := s.accounts[index]
	if account == nil {
		account = &Account{Index: index}
		s.accounts[index] = account
	}
	return account
}

// FindAccount is GetAccount for a caller that only reads. It does not add the account to the snapshots.
func (s *Store) FindAccount(index uint64) Account {
	if account := s.accounts[index]; account != nil {
		return *account
	}
	return Account{Index: index}
}

// CountAccounts returns the length of ListAccounts, which never falls.
func (s *Store) CountAccounts() int { return len(s.accounts) }

// ListAccounts yields the stored accounts, in no order.
func (s *Store) ListAccounts() iter.Seq[*Account] { return maps.Values(s.accounts) }

// GetMember returns a member for which nothing is read unless HasMember is true.
func (s *Store) GetMember(index uint64) Member {
	member := s.members[index]
	member.Index = index
	return member
}

// HasMember reports whether a process has followed the member.
func (s *Store) HasMember(index uint64) bool {
	_, exists := s.members[index]
	return exists
}

// CountMembers returns the length of ListMembers.
func (s *Store) CountMembers() int { return len(s.members) }

// ListMembers yields the indices for which HasMember is true, in no order.
func (s *Store) ListMembers() iter.Seq[uint64] { return maps.Keys(s.members) }

// GetConfirmedGap returns the member's last gap of PutConfirmedGap, or an empty range.
func (s *Store) GetConfirmedGap(member uint64) sdk.PositionRange { return s.confirmedGaps[member] }

// PutConfirmedGap stores that every node has pruned the member's outgoing gap.
func (s *Store) PutConfirmedGap(member uint64, gap sdk.PositionRange) {
	s.log.appendFrame(confirmedGapFrame, confirmedGapBytes, func(output []byte) []byte {
		return appendIntegers(output, member, gap.From.Encode(), gap.End.Encode())
	})
	s.confirmedGaps[member] = gap
}
