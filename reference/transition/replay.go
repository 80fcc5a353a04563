package transition

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"puddlewick.example/puddlewick/protocol/bls"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/parallel"
	"puddlewick.example/puddlewick/protocol/types"
)

// replayLookahead is the number of blocks in each stage of Replay. Each has its own copy of the state, without the accounts.
const replayLookahead = 4

// replayStep is one block on its way through the stages of Replay. Its states have no accounts.
type replayStep struct {
	parent consensus.Snapshot
	*blockTransition
	accountChanges []AccountChange
	// readErr is the error of the block source. The other fields are then zero.
	readErr error
	// ruleErr is the first failed check. The stages do not keep the specification's order of checks.
	ruleErr error
	// signatures are those of the transfers, which the last stage sets.
	signatures []ed25519.SignedDigest
}

// Replay audits a history. It applies blocks, which start with a child of the
// genesis block, verifying every signature and root, and returns the last
// snapshot. If visit is not nil, it receives each snapshot, the genesis first, once
// everything but the signatures of its transfers is verified, and the block's changes of accounts.
// The next block overwrites that snapshot's accounts.
// Replay stops at the first error of blocks, of the transition or of visit.
//
// It accepts what ApplyBlock accepts, but copies and hashes only the accounts that changed, verifies the transfers of many
// blocks in one batch, and runs execution, hashing and verification of successive blocks concurrently.
// It iterates blocks on another goroutine.
func Replay(genesis *types.Genesis, blocks iter.Seq2[*types.SignedBlock, error],
	visit func(consensus.Snapshot, []AccountChange) error) (consensus.Snapshot, error) {
	if visit == nil {
		visit = func(consensus.Snapshot, []AccountChange) error { return nil }
	}
	chain, head, err := consensus.BuildGenesis(genesis)
	if err != nil {
		return consensus.Snapshot{}, err
	}
	if err := visit(head, nil); err != nil {
		return consensus.Snapshot{}, err
	}
	chain.KeyCache = new(bls.KeyCache)
	var hasher types.StateHasher
	hasher.HashState(head.State)
	steps := executeBlocks(chain, head, blocks)
	steps = addCheck(steps, 1, func(step *replayStep) error { return step.checkCommitments(step.hashState(&hasher)) })
	steps = addCheck(steps, replayLookahead, (*replayStep).checkBLSSignatures)
	steps = addCheck(steps, replayLookahead, (*replayStep).collectTransferSignatures)
	var signatures signatureQueue
	for step := range steps {
		if err = step.getFirstError(head); err != nil {
			break
		}
		head = consensus.Snapshot{Block: step.block, State: replaceAccounts(step.state, applyAccountChanges(head.State.Accounts, step.accountChanges))}
		if err = cmp.Or(signatures.addBlock(step.block.Header, step.signatures), visit(head, step.accountChanges)); err != nil {
			break
		}
	}
	if err := cmp.Or(signatures.verifyRemaining(), err); err != nil {
		return consensus.Snapshot{}, err
	}
	return head, nil
}

// getFirstError returns nil, or the error that comes first in the specification's order.
func (s *replayStep) getFirstError(parent consensus.Snapshot) error {
	if s.ruleErr == nil {
		return s.readErr
	}
	_, firstErr := ApplyBlock(s.Chain, parent, s.block)
	return describeInvalidBlock(s.block.Header, cmp.Or(firstErr, s.ruleErr))
}

func describeInvalidBlock(header types.BlockHeader, cause error) error {
	return fmt.Errorf("block at slot=%d with root=%s: %w", header.Position.GetSlot(), header.Root(), cause)
}

// executeBlocks applies the body of each block to its predecessor's state, up to the first error.
// It runs ahead of the other stages, and so changes its own copy of the accounts.
func executeBlocks(chain consensus.Chain, parent consensus.Snapshot, blocks iter.Seq2[*types.SignedBlock, error]) iter.Seq[replayStep] {
	accounts := slices.Clone(parent.State.Accounts)
	parent.State = replaceAccounts(parent.State, nil)
	return func(yield func(replayStep) bool) {
		references := referenceIndex{}
		for block, err := range blocks {
			if err != nil {
				yield(replayStep{readErr: err})
				return
			}
			step := replayStep{parent: parent, blockTransition: newBlockTransition(chain, parent, block)}
			step.isReplay, step.referenceIndex = true, references
			step.state.Accounts, step.previousAccounts = accounts, make(map[uint64]types.Account, 2*len(block.Body.Transfers))
			step.ruleErr = checkPosition(chain.Config, &parent.State.Core, block.Header.Position)
			if step.ruleErr == nil {
				step.ruleErr = step.processBody()
			}
			step.accountChanges = step.listAccountChanges(len(accounts))
			accounts, step.state.Accounts = step.state.Accounts, nil
			if !yield(step) || step.ruleErr != nil {
				return
			}
			parent = consensus.Snapshot{Block: block, State: step.state}
		}
	}
}

// addCheck returns steps after check, of which at most workerCount calls run at once.
func addCheck(steps iter.Seq[replayStep], workerCount int, check func(*replayStep) error) iter.Seq[replayStep] {
	return parallel.Map(steps, workerCount, func(step replayStep) replayStep {
		if step.readErr == nil && step.ruleErr == nil {
			step.ruleErr = check(&step)
		}
		return step
	})
}

// hashState returns the root of the block's state. hasher has last hashed the parent's.
func (s *replayStep) hashState(hasher *types.StateHasher) types.Root {
	indices, accounts := make([]int, len(s.accountChanges)), make([]types.Account, len(s.accountChanges))
	for offset, change := range s.accountChanges {
		indices[offset], accounts[offset] = int(change.Index), change.Current
	}
	return hasher.HashChangedState(s.state, indices, accounts)
}

func (s *replayStep) checkBLSSignatures() error {
	for _, certificate := range s.block.Body.Certificates {
		if err := CheckCertificateSignatures(s.Chain, s.parent.State.Core.Sets, certificate); err != nil {
			return err
		}
	}
	return CheckCorrectlySigned(s.Chain, s.parent, s.block)
}

func (s *replayStep) collectTransferSignatures() error {
	getKey := func(sender uint64) types.EdKey { return s.previousAccounts[sender].PublicKey }
	s.signatures = types.DescribeTransferSignatures(s.block.Body.Transfers, getKey, s.GenesisRoot)
	for index, item := range s.signatures {
		// The other weak keys do not decode, so the batch refuses them.
		if ed25519.HasSmallOrder(item.Key) && s.refusesKey(item.Key) {
			return describeInvalidSignature(index)
		}
	}
	return nil
}
