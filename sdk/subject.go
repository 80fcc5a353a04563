package sdk

import (
	"context"
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/protocol/types"
)

// Subject lists the contents of a block that can change the answer to a search. Any one of them suffices.
// A search by UETR has an empty Subject, and must examine Pool.ListCertifiedTransfers.
type Subject struct {
	// Accounts selects the transfers from or to these accounts.
	Accounts []uint64
	// SenderMembers and RecipientMembers select the transfers from and to these members' accounts.
	SenderMembers, RecipientMembers []uint64
	OperationKinds                  []uint8
	// IsGovernance selects every operation, and all evidence against a validator.
	IsGovernance bool
}

// NewExistenceSubject returns the Subject of a search for an account or a member.
func NewExistenceSubject() *Subject {
	return &Subject{OperationKinds: []uint8{types.KindAdmitMember, types.KindOpenAccounts}}
}

// checkCertifiedBlocks returns ErrInconclusive if a block of HasCertifiedBlocks affects coverage.Subject.
func (p *Pool) checkCertifiedBlocks(ctx context.Context, coverage Coverage) error {
	verifier, subject, chain := p.options.Verifier, coverage.Subject, p.getCertifiedChain(coverage)
	isAffected := func(block certifiedBlock) bool { return subject.isAffectedBy(block, verifier.GetOwners()) }
	index := slices.IndexFunc(chain, isAffected)
	if index >= 0 && subject.hasMembers() && verifier.GetOwnersSlot() < coverage.FinalizedSlot {
		if _, err := Call(ctx, p, func(client *Client) ([]Owner, error) { return verifier.RefreshOwners(ctx, client) }); err != nil {
			return err
		}
		index = slices.IndexFunc(chain, isAffected)
	}
	if index < 0 {
		return nil
	}
	return fmt.Errorf("%w: the certified block with slot=%d may change the answer, and unreachable nodes may have its finality proof; wait for finality", ErrInconclusive, chain[index].Slot)
}

func (s *Subject) hasMembers() bool {
	return s != nil && len(s.SenderMembers)+len(s.RecipientMembers) > 0
}

func (s *Subject) isAffectedBy(block certifiedBlock, owners []Owner) bool {
	return s == nil ||
		s.IsGovernance && (block.hasEvidence || len(block.operationKinds) > 0) ||
		slices.ContainsFunc(s.OperationKinds, func(kind uint8) bool { return slices.Contains(block.operationKinds, kind) }) ||
		slices.ContainsFunc(s.Accounts, func(account uint64) bool { return block.senders[account] || block.recipients[account] }) ||
		hasMemberAccount(block.senders, s.SenderMembers, owners) ||
		hasMemberAccount(block.recipients, s.RecipientMembers, owners)
}

// hasMemberAccount assumes that an account without a known owner belongs to every member.
func hasMemberAccount(accounts map[uint64]bool, members []uint64, owners []Owner) bool {
	for _, member := range members {
		for account := range accounts {
			if account >= uint64(len(owners)) || owners[account].Member == member {
				return true
			}
		}
	}
	return false
}
