package state

import "puddlewick.example/puddlewick/clients/teal/internal/types"

// blockedAccount is an entry of one of a member's two lists. direction is a bit of types.Ledger.Suspension.
type blockedAccount struct {
	account   uint64
	member    uint16
	direction uint8
}

// isBlocked reports whether a member's account may not be debited or credited, as direction selects (STF-LEDGER-3).
func (s *State) isBlocked(member, account uint64, direction uint8) bool {
	ledger := &s.Core.Ledgers[member]
	if ledger.Suspension&direction != 0 {
		return true
	}
	return len(ledger.DebitBlocked)+len(ledger.CreditBlocked) > 0 && s.ensureBlockedAccounts()[blockedAccount{account, uint16(member), direction}]
}

// ensureBlockedAccounts returns the entries of all lists. Go seeds each map at random, so members cannot choose collisions.
func (s *State) ensureBlockedAccounts() map[blockedAccount]bool {
	if s.blockedAccounts != nil {
		return s.blockedAccounts
	}
	s.blockedAccounts = map[blockedAccount]bool{}
	for member, ledger := range s.Core.Ledgers {
		for _, account := range ledger.DebitBlocked {
			s.blockedAccounts[blockedAccount{account, uint16(member), types.SuspendsDebits}] = true
		}
		for _, account := range ledger.CreditBlocked {
			s.blockedAccounts[blockedAccount{account, uint16(member), types.SuspendsCredits}] = true
		}
	}
	return s.blockedAccounts
}

func (t *transition) suspendMember(_ uint64, payload *types.SuspendMember) error {
	if err := t.requireActiveMember("GOV-SUSPEND-1", payload.Member); err != nil {
		return err
	}
	if limit := types.SuspendsDebits | types.SuspendsCredits; payload.Suspension > limit {
		return types.Reject("GOV-SUSPEND-2", types.CodeInvalidLimit, "suspension=%d, expected at most %d", payload.Suspension, limit)
	}
	t.Core.Ledgers[payload.Member].Suspension = payload.Suspension
	return nil
}

// blockAccounts replaces a member's lists (GOV-BLOCK-1).
func (t *transition) blockAccounts(member uint64, payload *types.BlockAccounts) error {
	ledger := &t.editRegistry().Ledgers[member]
	ledger.DebitBlocked, ledger.CreditBlocked = payload.DebitBlocked, payload.CreditBlocked
	t.blockedAccounts = nil
	return nil
}
