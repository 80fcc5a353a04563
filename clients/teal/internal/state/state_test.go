package state_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/durable"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

var fullChecks = state.Options{ComputeRoot: (*state.State).ComputeRoot}

func drawOperation(builder *testchain.Builder, random *rand.Rand, step int) types.SignedOperation {
	account, key := random.Uint64N(20), builder.NewKey(fmt.Sprint("new ", step))
	switch member := account % testchain.MemberCount; step % 6 {
	case 0:
		return builder.SignOperation(types.KindIssue, 0, &types.SupplyChange{Account: account, Amount: 7})
	case 1:
		return builder.SignOperation(types.KindRedeem, 0, &types.SupplyChange{Account: account, Amount: 1})
	case 2:
		return builder.SignOperation(types.KindAdmitMember, 0, &types.AdmitMember{PublicKey: key})
	case 3:
		return builder.SignOperation(types.KindOpenAccounts, member, &types.OpenAccounts{PublicKeys: slices.Repeat([]types.EdKey{key}, 1500)})
	case 4:
		return builder.SignOperation(types.KindRotateAccountKey, member, &types.RotateAccountKey{Account: account, PublicKey: key})
	default:
		return builder.SignOperation(types.KindRevokeCredential, member, &types.RevokeCredential{Serial: uint64(step)})
	}
}

func checkState(t *testing.T, current *state.State, expected []byte) {
	t.Helper()
	if !bytes.Equal(ssz.Encode(current.GetView()), expected) {
		t.Fatalf("the state at slot=%d has other bytes than expected", current.Core.Position)
	}
	if incremental, direct := current.ComputeRoot(), ssz.ComputeRoot(current.GetView()); incremental != direct {
		t.Fatalf("slot=%d: incremental root=%x, expected %x", current.Core.Position, incremental, direct)
	}
}

func TestRevertRestoresEveryEarlierState(t *testing.T) {
	random, builder := rand.New(rand.NewPCG(1, 1)), testchain.New(t, 20, 2, 100)
	current, _ := builder.BuildGenesis()
	untouched, genesisEncoding := current.Clone(), ssz.Encode(current.GetView())
	var blocks []*types.SignedBlock
	var encodings, undoLogs [][]byte
	for step := range 24 {
		candidates := state.Candidates{Certificates: builder.CertifyBlock(), Operations: []types.SignedOperation{drawOperation(builder, random, step)}}
		if step%6 == 4 { // Two operations change one account.
			rotation, _ := types.Decode[types.RotateAccountKey](candidates.Operations[0].Operation.Payload)
			candidates.Operations = append(candidates.Operations, builder.SignOperation(types.KindIssue, 0, &types.SupplyChange{Account: rotation.Account, Amount: 1}))
		}
		if step == 5 {
			candidates.VoteEvidence = []types.VoteEvidence{{First: *builder.SignVote(1, true), Second: *builder.SignVote(1, false)}}
		}
		block := builder.Extend(1+random.Uint64N(3), candidates, builder.SignSequence(random, builder.DrawSenders(random, 60)...))
		encodings = append(encodings, ssz.Encode(current.GetView()))
		for _, corrupt := range []func(*types.SignedBlock){
			func(wrong *types.SignedBlock) { wrong.Header.StateRoot[0]++ },
			func(wrong *types.SignedBlock) { wrong.Body.Results[30]++ },
			func(wrong *types.SignedBlock) { wrong.Body.Transfers.Get(59).GetSignature()[0]++ },
		} {
			wrong, _ := types.Decode[types.SignedBlock](ssz.Encode(block))
			corrupt(wrong)
			if _, err := current.ApplyBlock(builder.Verifier, wrong, fullChecks); err == nil {
				t.Fatalf("step=%d: a corrupted block was accepted", step)
			}
			checkState(t, current, encodings[step])
		}
		undo, err := current.ApplyBlock(builder.Verifier, block, fullChecks)
		testchain.Check(t, err)
		blocks, undoLogs = append(blocks, block), append(undoLogs, durable.Seal(undo))
	}
	if current.Core.Sets.SetNumber != 1 || current.GetAccountCount() <= types.ChunkElements {
		t.Fatalf("set_number=%d and accounts=%d, expected a promotion and a second chunk", current.Core.Sets.SetNumber, current.GetAccountCount())
	}
	checkState(t, untouched, genesisEncoding)
	for step, block := range slices.Backward(blocks) {
		undo, err := durable.Unseal[state.Undo](undoLogs[step])
		testchain.Check(t, err)
		current.Revert(undo, &block.Body)
		checkState(t, current, encodings[step])
	}
}

func TestImportReusesTheHashesOfAConfirmedBlockOnlyWhileTheyAreCurrent(t *testing.T) {
	random, builder := rand.New(rand.NewPCG(2, 2)), testchain.New(t, 20, 2, 100, testchain.UseVersion3)
	current, _ := builder.BuildGenesis()
	for step := range 18 {
		var operations []types.SignedOperation
		if step%2 == 1 {
			operations = append(operations, drawOperation(builder, random, step))
		}
		competitor := builder.Fork().ExtendRandomly(random, 1, 10, true)
		block := builder.Extend(1, state.Candidates{Certificates: builder.CertifyBlock(), Operations: operations},
			builder.SignSequence(random, builder.DrawSenders(random, 30)...))
		applyAndRevert := func(applied *types.SignedBlock, options state.Options) {
			undo, err := current.ApplyBlock(builder.Verifier, applied, options)
			testchain.Check(t, err)
			current.Revert(undo, &applied.Body)
		}
		applyAndRevert(block, fullChecks)
		switch step / 2 % 4 {
		case 1:
			current.ComputeRoot()
		case 2:
			applyAndRevert(competitor, fullChecks)
		case 3:
			applyAndRevert(competitor, state.Options{SkipSignatures: true})
		}
		_, err := current.ApplyBlock(builder.Verifier, block, fullChecks)
		testchain.Check(t, err)
		checkState(t, current, ssz.Encode(builder.State.GetView()))
	}
}
