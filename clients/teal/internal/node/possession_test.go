package node

import (
	"fmt"
	"sync"
	"testing"
	"time"

	blst "github.com/supranational/blst/bindings/go"

	"puddlewick.example/puddlewick/clients/teal/internal/bls"
	"puddlewick.example/puddlewick/clients/teal/internal/gossip"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const addedValidatorCount = 8

func (f *fixture) signSetChange() types.SignedOperation {
	var group types.NewGroup
	for index := range addedValidatorCount {
		secret := blst.KeyGen(fmt.Appendf(nil, "validator %32d", index))
		key := new(bls.PublicKey).From(secret).Compress()
		proof := new(bls.Signature).Sign(secret, key, []byte(bls.PossessionTag)).Compress()
		group.Validators = append(group.Validators, types.NewValidator{PublicKey: types.BLSKey(key), Stake: 1, PossessionProof: types.BLSSignature(proof)})
	}
	return f.builder.SignOperation(types.KindChangeSet, 0, &types.ChangeSet{Added: []types.NewGroup{group}})
}

// buildBlockWith returns a child of the latest block with signed in its body. Its roots do not cover signed.
func (f *fixture) buildBlockWith(signed *types.SignedOperation) *types.SignedBlock {
	block := f.builder.Fork().Extend(1, state.Candidates{}, nil)
	block.Body.Operations = []types.SignedOperation{*signed}
	return block
}

func TestPossessionProofsAreVerifiedOnceWithoutLedgerLock(t *testing.T) {
	for name, deliver := range map[string]func(*fixture, types.SignedBlock){
		"API": func(f *fixture, block types.SignedBlock) { _ = f.Gossip.SubmitOperation(&block.Body.Operations[0]) },
		"gossip": func(f *fixture, block types.SignedBlock) {
			_ = f.Gossip.ValidateGossip(gossip.TopicOperation, ssz.Encode(&block.Body.Operations[0]))
		},
		"orphan block": func(f *fixture, block types.SignedBlock) {
			block.Header.ParentRoot[0] ^= 1
			_ = f.Gossip.ValidateGossip(gossip.TopicBlock, ssz.Encode(&block))
		},
		"queued block":  func(f *fixture, block types.SignedBlock) { f.imports.addBlock(&block) },
		"fetched block": func(f *fixture, block types.SignedBlock) { _ = f.Chain.ImportFetched(&block) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, 1)
			f.becomeReady()
			signed := f.signSetChange()
			block := f.buildBlockWith(&signed)
			var deliveries sync.WaitGroup
			f.Chain.withLock(func() {
				for range 3 {
					deliveries.Go(func() { deliver(f, *block) })
				}
				deadline := time.Now().Add(10 * time.Second)
				for f.verifier.CountPossessionChecks() < addedValidatorCount && time.Now().Before(deadline) {
					time.Sleep(time.Millisecond)
				}
				if count := f.verifier.CountPossessionChecks(); count != addedValidatorCount {
					t.Errorf("verifications=%d while the ledger's lock is held, expected %d", count, addedValidatorCount)
				}
			})
			deliveries.Wait()
			testchain.WaitUntil(t, "the import ends", func() bool { return !f.imports.isPending(block.Header.ComputeRoot()) })
			for range 2 {
				testchain.Check(t, f.builder.State.TryOperation(f.verifier, 2, &signed))
			}
			if count := f.verifier.CountPossessionChecks(); count != addedValidatorCount {
				t.Errorf("verifications=%d after revalidation, expected %d", count, addedValidatorCount)
			}
		})
	}
}

func TestUnapprovedSetChangeVerifiesNoProof(t *testing.T) {
	f := newFixture(t, 1)
	f.becomeReady()
	belowQuorum, badSignature := f.signSetChange(), f.signSetChange()
	belowQuorum.Approvals = belowQuorum.Approvals[:2]
	badSignature.Approvals[0].Signature[0] ^= 1
	for _, signed := range []*types.SignedOperation{&belowQuorum, &badSignature} {
		err := f.Gossip.SubmitOperation(signed)
		if count := f.verifier.CountPossessionChecks(); err == nil || count != 0 {
			t.Errorf("error=%v and verifications=%d, expected a rejection and 0", err, count)
		}
	}
}

func TestCachedKeyWithAnotherProofIsRejected(t *testing.T) {
	f := newFixture(t, 1)
	signed := f.signSetChange()
	testchain.Check(t, f.builder.State.TryOperation(f.verifier, 2, &signed))
	change, err := types.Decode[types.ChangeSet](signed.Operation.Payload)
	testchain.Check(t, err)
	validators := change.Added[0].Validators
	validators[0].PossessionProof = validators[1].PossessionProof
	signed = f.builder.SignOperation(types.KindChangeSet, 0, change)
	err = f.builder.State.TryOperation(f.verifier, 2, &signed)
	if types.GetCode(err) != types.CodeBadPossessionProof {
		t.Errorf("error=%v, expected %s", err, types.CodeBadPossessionProof)
	}
}
