package transition

import (
	"cmp"
	"fmt"
	"iter"

	"puddlewick.example/puddlewick/protocol/bls"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/parallel"
	"puddlewick.example/puddlewick/protocol/types"
)

// replayLookahead is the number of blocks in each stage of Replay. Each has its own copy of the state.
const replayLookahead = 4

// replayStep is one block on its way through the stages of Replay.
type replayStep struct {
	parent consensus.Snapshot
	*blockTransition
	// readErr is the error of the block source. The other fields are then zero.
	readErr error
	// ruleErr is the first failed check. The stages do not keep the specification's order of checks.
	ruleErr error
}

// Replay audits a history. It applies blocks, which start with a child of the
// genesis block, verifying every signature and root, and returns the last
// snapshot. If visit is not nil, it receives each verified snapshot, the genesis first.
// Replay stops at the first error of blocks, of the transition or of visit.
//
// It accepts what ApplyBlock accepts, but hashes only what changed, verifies transfers in
// batches, and runs execution, hashing and verification of successive blocks concurrently.
// It iterates blocks on another goroutine.
func Replay(genesis *types.Genesis, blocks iter.Seq2[*types.SignedBlock, error], visit func(consensus.Snapshot) error) (consensus.Snapshot, error) {
	if visit == nil {
		visit = func(consensus.Snapshot) error { return nil }
	}
	chain, head, err := consensus.BuildGenesis(genesis)
	if err != nil {
		return consensus.Snapshot{}, err
	}
	if err := visit(head); err != nil {
		return consensus.Snapshot{}, err
	}
	chain.KeyCache = new(bls.KeyCache)
	var hasher types.StateHasher
	var verifier ed25519.BatchVerifier
	steps := executeBlocks(chain, head, blocks)
	steps = addCheck(steps, 1, func(step replayStep) error { return step.checkCommitments(hasher.HashState(step.state)) })
	steps = addCheck(steps, replayLookahead, replayStep.checkBLSSignatures)
	steps = addCheck(steps, replayLookahead, func(step replayStep) error { return step.checkTransferSignatures(&verifier) })
	for step := range steps {
		if step.readErr != nil {
			return consensus.Snapshot{}, step.readErr
		}
		if step.ruleErr != nil {
			_, firstErr := ApplyBlock(chain, step.parent, step.block)
			return consensus.Snapshot{}, fmt.Errorf("block at slot=%d with root=%s: %w", step.block.Header.Slot, step.block.Root(), cmp.Or(firstErr, step.ruleErr))
		}
		head = consensus.Snapshot{Block: step.block, State: step.state}
		if err := visit(head); err != nil {
			return consensus.Snapshot{}, err
		}
	}
	return head, nil
}

// executeBlocks applies the body of each block to its predecessor's state, up to the first error.
func executeBlocks(chain consensus.Chain, parent consensus.Snapshot, blocks iter.Seq2[*types.SignedBlock, error]) iter.Seq[replayStep] {
	return func(yield func(replayStep) bool) {
		for block, err := range blocks {
			if err != nil {
				yield(replayStep{readErr: err})
				return
			}
			step := replayStep{parent: parent, blockTransition: newBlockTransition(chain, parent, block)}
			step.isReplay = true
			step.ruleErr = checkSlot(parent, block.Header)
			if step.ruleErr == nil {
				step.ruleErr = step.processBody()
			}
			if !yield(step) || step.ruleErr != nil {
				return
			}
			parent = consensus.Snapshot{Block: block, State: step.state}
		}
	}
}

// addCheck returns steps after check, of which at most workerCount calls run at once.
func addCheck(steps iter.Seq[replayStep], workerCount int, check func(replayStep) error) iter.Seq[replayStep] {
	return parallel.Map(steps, workerCount, func(step replayStep) replayStep {
		if step.readErr == nil && step.ruleErr == nil {
			step.ruleErr = check(step)
		}
		return step
	})
}

func (s replayStep) checkBLSSignatures() error {
	for _, certificate := range s.block.Body.Certificates {
		if err := CheckCertificateSignatures(s.Chain, s.parent.State.Core.Sets, certificate); err != nil {
			return err
		}
	}
	return CheckCorrectlySigned(s.Chain, s.parent, s.block)
}

func (s replayStep) checkTransferSignatures(verifier *ed25519.BatchVerifier) error {
	transfers := s.block.Body.Transfers
	getKey := func(sender uint64) types.EdKey { return s.parent.State.Accounts[sender].PublicKey }
	items := types.DescribeTransferSignatures(transfers, getKey, s.GenesisRoot)
	for index, item := range items {
		// The other weak keys do not decode, so the batch refuses them.
		if ed25519.HasSmallOrder(item.Key) && s.refusesKey(item.Key) {
			return describeInvalidSignature(transfers, index)
		}
	}
	return describeInvalidSignature(transfers, verifier.FindInvalid(items))
}
