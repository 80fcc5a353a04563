package sdk_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

func TestProvedAccountsEqualTheFinalizedState(t *testing.T) {
	network := sdktest.NewNetwork(1, 1)
	client, verifier := network.Nodes[0].NewClient(), newVerifier(t, network)
	steps := []func(){
		func() {},
		func() { network.ApplyOperation(0, types.Issue{Account: 1, Amount: 500}) },
		func() { submitTransfers(t, network, client, 7, 2*sdktest.InitialBalance) },
		func() { network.ApplyOperation(0, types.Redeem{Account: 0, Amount: 30}) },
		func() { network.RotateAccountKey(1) },
		func() {
			network.ApplyOperation(2, types.OpenAccounts{PublicKeys: []types.EdKey{types.EdKey(network.GetAccountKey(2)[32:]),
				types.EdKey(network.GetAccountKey(3)[32:])}})
		},
		network.ReplaceGroup,
	}
	for stepIndex := range 2 * len(steps) {
		state := network.GetFinalizedChain()[len(network.GetFinalizedChain())-1].State
		for _, index := range []uint64{0, 1, uint64(len(state.Accounts)) - 1} {
			expected, err := client.GetAccount(t.Context(), index)
			requireNoError(t, err)
			history, err := verifier.GetAccountHistory(t.Context(), client, index, 0)
			requireNoError(t, err)
			var balance uint64
			if index < sdktest.AccountCount {
				balance = sdktest.InitialBalance
			}
			for _, change := range history.Changes {
				balance += change.Credit - change.Debit
			}
			actual, err := verifier.GetAccount(t.Context(), client, index)
			expected.FinalizedSlot, expected.FinalizedPosition = expected.Slot, expected.Position
			expected.FinalizedTime = time.UnixMilli(network.Config.SlotStartMs(expected.Slot)).UTC()
			expected.CompleteUntil = actual.CompleteUntil
			if err != nil || actual != expected || history.Account != expected || balance != expected.Balance {
				t.Fatalf("step=%d: account=%+v history=%+v error=%v, expected %+v", stepIndex, actual, history, err, expected)
			}
		}
		if _, err := verifier.GetAccount(t.Context(), client, uint64(len(state.Accounts))); !errors.Is(err, sdk.ErrNotFound) {
			t.Fatalf("step=%d: error=%v, expected ErrNotFound", stepIndex, err)
		}
		steps[stepIndex%len(steps)]()
		network.Advance()
	}
}

func TestAccountHistoryRefusesOmissionsAndChanges(t *testing.T) {
	network := sdktest.NewNetwork(1, 1)
	client := network.Nodes[0].NewClient()
	submitTransfers(t, network, client, 7, 2*sdktest.InitialBalance)
	advanceSlots(network, 4)
	omitHeader := func(index int) func(string, []byte) []byte {
		return func(path string, body []byte) []byte {
			var list types.Headers
			if !strings.HasSuffix(path, "/headers") || ssz.Unmarshal(body, &list) != nil || index >= len(list.Headers) {
				return body
			}
			list.Headers = append(list.Headers[:index], list.Headers[index+1:]...)
			return ssz.MarshalUnchecked(&list)
		}
	}
	for expected, alter := range map[string]func(string, []byte) []byte{
		"has a parent with position=": omitHeader(0),
		"parent_root=":                omitHeader(1),
		"root(body)=": func(path string, body []byte) []byte {
			var block types.SignedBlock
			if !strings.Contains(path, "/blocks/") || ssz.Unmarshal(body, &block) != nil {
				return body
			}
			clear(block.Body.Results)
			return ssz.MarshalUnchecked(&block)
		},
		"PROOF-4": func(path string, body []byte) []byte {
			var record types.FinalizedRecord
			if !strings.Contains(path, "/finality_proofs/") || ssz.Unmarshal(body, &record) != nil {
				return body
			}
			record.SourceHeader.Position = record.SourceHeader.Position.GetSuccessor()
			return ssz.MarshalUnchecked(&record)
		},
	} {
		network.Nodes[0].SetBehavior(sdktest.Behavior{AlterResponse: alter})
		if history, err := newVerifier(t, network).GetAccountHistory(t.Context(), client, 1, 0); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("history=%+v error=%v, expected an error with %q", history, err, expected)
		}
	}
}
