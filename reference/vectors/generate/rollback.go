package generate

import (
	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
)

// addRollbackCases discards a block that writes one value twice, and then imports a block that depends on the
// original value. A client that replays its undo log in the wrong order restores the intermediate value.
func addRollbackCases(s *suite) {
	const account, member = 1, 1
	n := s.newNetwork()
	first := n.extendThrough(n.Origin, 1)
	issue, newAccount := types.Issue{Account: account, Amount: 5}, uint64(len(first.State.Accounts))
	rotateAccountKey := func() types.Payload { return types.RotateAccountKey{Account: account, PublicKey: n.Keys.NewEdKey()} }
	rotateMemberKey := func() types.Payload { return types.RotateMemberKey{Member: member, PublicKey: n.Keys.NewEdKey()} }
	openAccount := func() types.Payload { return types.OpenAccounts{PublicKeys: []types.EdKey{n.Keys.NewEdKey()}} }
	withTransfers := func(content body) body {
		content.Transfers = n.ChainTransfers(first.State, builder.NewTransfer(account, 2, 3), builder.NewTransfer(2, account, 1), builder.NewTransfer(account, 2, 4))
		return content
	}

	dependent := n.withSequence(first, member, openAccount(), types.Issue{Account: 0, Amount: 1})
	dependent.Transfers = n.ChainTransfers(first.State, builder.NewTransfer(account, 2, first.State.Accounts[account].Balance))
	replacement := n.Extend(first, 3, dependent)
	for _, testCase := range []struct {
		name    string
		content body
	}{
		{"two_issues", n.withSequence(first, member, issue, issue)},
		{"issue_and_redeem", n.withSequence(first, member, issue, types.Redeem{Account: account, Amount: 7})},
		{"two_account_keys", n.withSequence(first, member, rotateAccountKey(), rotateAccountKey())},
		{"account_key_and_issue", n.withSequence(first, member, rotateAccountKey(), issue)},
		{"two_member_keys", n.withSequence(first, member, rotateMemberKey(), rotateMemberKey())},
		{"new_accounts_and_issue", n.withSequence(first, member, openAccount(), types.Issue{Account: newAccount, Amount: 5}, openAccount())},
		{"transfers", withTransfers(body{})},
		{"transfers_and_issues", withTransfers(n.withSequence(first, member, issue, issue))},
	} {
		discarded := n.Extend(first, 2, testCase.content)
		addFailure := func(name string, result rule.Code, block *signedBlock) {
			n.addScript("rollback/"+testCase.name+"/"+name, 4, "FC-IMPORT-5", func(s script) {
				s.importChain(first)
				s.importBlock(block, result)
				s.importChain(replacement)
				s.expectHead(replacement)
			})
		}
		addFailure("wrong_state_root", rule.WrongStateRoot, n.Alter(discarded.Block, func(b *signedBlock) { b.Header.StateRoot[0] ^= 1 }))
		failing := testCase.content
		failing.Operations = append(failing.Operations[:len(failing.Operations):len(failing.Operations)],
			n.BuildOperation(discarded.State, 0, types.Issue{Account: 1 << 20, Amount: 1}))
		addFailure("failing_operation", rule.UnknownAccount, n.buildBlock(first, 2, failing))

		n.addScript("rollback/"+testCase.name+"/reorg", 4, "FC-HEAD-1 FC-IMPORT-5", func(s script) {
			for _, tip := range []snapshot{discarded, n.Extend(replacement, 4, body{})} {
				s.importChain(tip)
				s.expectHead(tip)
			}
			s.setSlot(6)
			returned := n.Extend(discarded, 5,
				body{Transfers: n.ChainTransfers(discarded.State, builder.NewTransfer(account, 2, discarded.State.Accounts[account].Balance))})
			returned = n.Extend(returned, 6, body{})
			s.importChain(returned)
			s.expectHead(returned)
		})
	}
}
