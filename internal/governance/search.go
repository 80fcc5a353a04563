package governance

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// chainSearch looks for the use of an operation's nonce in the blocks after afterPosition, at which it is proved to be unused.
type chainSearch struct {
	pool          *sdk.Pool
	operation     types.Operation
	afterPosition types.Position
	afterHeight   uint64
	// examined has an examinedBlock for each downloaded root, so that a search continues where a cancelled one ended.
	examined sync.Map
}

type examinedBlock struct {
	outcome    searchOutcome
	parentRoot types.Root
	isFirst    bool
}

type searchOutcome struct {
	isDecided bool
	result    Result
	failure   error
	// hasOtherPayload is true if an operation with another effect has used the nonce.
	hasOtherPayload bool
}

func (o searchOutcome) isSuccess() bool { return o.isDecided && o.failure == nil }

// findOutcome takes a success from the chain of tip, and a failure only from the finalized chain.
// The exception is a revocation or key rotation that has lost its nonce at the head: it is urgent, and safe to repeat.
func (s *chainSearch) findOutcome(ctx context.Context, tip sdk.ID) (searchOutcome, error) {
	isUrgent := isRevokingKind(s.operation.Kind)
	outcome, err := s.examineFinalizedChain(ctx)
	if err != nil || outcome.isDecided || tip == sdk.Finalized && !isUrgent {
		return outcome, err
	}
	outcome, err = s.examineHeads(ctx, types.Position{})
	if outcome.isSuccess() && !isUrgent { // An outdated node can include an operation whose nonce the finalized chain has used.
		outcome, err = s.examineCurrentHeads(ctx)
	}
	switch {
	case outcome.isSuccess() && tip == sdk.Head:
		return outcome, nil
	case outcome.hasOtherPayload && isUrgent:
		outcome.failure = fmt.Errorf("GOV-3: another operation has nonce=%d in an unfinalized block, so %s", s.operation.Nonce, getRetryAdvice(s.operation.Kind))
		return outcome, nil
	}
	return searchOutcome{}, err
}

// examineFinalizedChain takes each block from any node, since its root is proved.
func (s *chainSearch) examineFinalizedChain(ctx context.Context) (searchOutcome, error) {
	answers, err := queryNodes(ctx, s.pool, func(context.Context, *sdk.Client, types.BlockHeader) (struct{}, error) { return struct{}{}, nil })
	if err != nil {
		return searchOutcome{}, err
	}
	finalized := answers[0].finalized
	outcome, err := s.examineChain(finalized, func(root types.Root) (sdk.Block, error) {
		return sdk.Call(ctx, s.pool, func(client *sdk.Client) (sdk.Block, error) { return s.pool.GetVerifier().GetBlock(ctx, client, root) })
	})
	// Only a slot's first block has operations, so that slot need not be closed.
	if err == nil && !outcome.isDecided && finalized.Position.GetSlot() >= s.operation.ExpirySlot {
		return searchOutcome{isDecided: true,
			failure: fmt.Errorf("GOV-4: the finalized chain reached expiry_slot=%d without the operation", s.operation.ExpirySlot)}, nil
	}
	return outcome, err
}

// examineHeads returns the outcome on the heads of most nodes that have reached minPosition, or an undecided one.
func (s *chainSearch) examineHeads(ctx context.Context, minPosition types.Position) (searchOutcome, error) {
	outcomes, isMajority, err := pollNodes(ctx, s.pool, minPosition, func(ctx context.Context, client *sdk.Client, _ types.BlockHeader) (searchOutcome, error) {
		head, err := client.GetHeader(ctx, sdk.Head)
		if err != nil {
			return searchOutcome{}, err
		}
		return s.examineChain(head.Header, func(root types.Root) (sdk.Block, error) { return s.pool.GetVerifier().GetBlock(ctx, client, root) })
	}, func(outcome searchOutcome) [2]bool { return [2]bool{outcome.isSuccess(), outcome.hasOtherPayload} })
	if !isMajority {
		return searchOutcome{}, err
	}
	return outcomes[0], nil
}

func (s *chainSearch) examineCurrentHeads(ctx context.Context) (searchOutcome, error) {
	position, err := s.pool.WaitForCurrentProof(ctx, time.Now())
	if err != nil {
		return searchOutcome{}, explainOutdatedNodes(err)
	}
	return s.examineHeads(ctx, position)
}

func explainOutdatedNodes(err error) error {
	if errors.Is(err, sdk.ErrInconclusive) {
		return fmt.Errorf("name a ready node that reaches the other members as --node, because %w", err)
	}
	return err
}

// examineChain walks back from tip. getBlock must verify a block against its root.
func (s *chainSearch) examineChain(tip types.BlockHeader, getBlock func(types.Root) (sdk.Block, error)) (searchOutcome, error) {
	examined := examinedBlock{parentRoot: tip.Root(), isFirst: !tip.Position.IsAfter(s.afterPosition)}
	for !examined.isFirst && !examined.outcome.isDecided {
		root := examined.parentRoot
		cached, _ := s.examined.Load(root)
		var isCached bool
		if examined, isCached = cached.(examinedBlock); isCached {
			continue
		}
		block, err := getBlock(root)
		if err != nil || !block.Position.IsAfter(s.afterPosition) {
			return searchOutcome{}, err
		}
		examined = examinedBlock{s.examineBlock(block), block.ParentRoot, block.Height <= s.afterHeight+1}
		s.examined.Store(root, examined)
	}
	return examined.outcome, nil
}

func (s *chainSearch) examineBlock(block sdk.Block) searchOutcome {
	for _, signed := range block.Body.Operations {
		included := signed.Operation
		root := ssz.HashTreeRoot(included)
		if block.Position.IsSegment() && skipsNonce(included, s.operation) {
			return searchOutcome{isDecided: true, hasOtherPayload: true, failure: fmt.Errorf(
				"GOV-3: another operation, %s, replaced the one that precedes nonce=%d in slot %d; create this one again",
				root, s.operation.Nonce, block.Position.GetSlot())}
		}
		if !hasSameNonce(included, s.operation) {
			continue
		}
		if included.Kind != s.operation.Kind || !bytes.Equal(included.Payload, s.operation.Payload) {
			return searchOutcome{isDecided: true, hasOtherPayload: true,
				failure: fmt.Errorf("GOV-3: another operation, %s, used nonce=%d in slot %d; create this one again", root, included.Nonce, block.Position.GetSlot())}
		}
		// Another draft of a revocation has the same effect, and cannot apply twice.
		if root != ssz.HashTreeRoot(s.operation) && included.Kind != types.KindRevokeCredential {
			return searchOutcome{isDecided: true,
				failure: fmt.Errorf("GOV-3: another operation, %s, used nonce=%d in slot %d and differs only in expiry_slot=%d, so this payload has taken effect; "+
					"a new draft would apply it twice", root, included.Nonce, block.Position.GetSlot(), included.ExpirySlot)}
		}
		return searchOutcome{isDecided: true, result: Result{Root: root, BlockSlot: block.Position.GetSlot(), BlockRoot: block.Root}}
	}
	return searchOutcome{}
}

// HasSameAuthority reports whether two operations take their nonces from one sequence.
func HasSameAuthority(first, second types.Operation) bool {
	return types.IsConsortiumKind(first.Kind) == types.IsConsortiumKind(second.Kind) && first.Member == second.Member
}

// hasSameNonce reports whether two operations use one nonce of one authority, so that a chain has at most one of them.
func hasSameNonce(first, second types.Operation) bool {
	return HasSameAuthority(first, second) && first.Nonce == second.Nonce
}

// skipsNonce reports whether included, in a version 3 block, takes its authority's nonce past that of waiting without using it.
func skipsNonce(included, waiting types.Operation) bool {
	return HasSameAuthority(included, waiting) && included.Nonce < waiting.Nonce && waiting.Nonce < included.GetNextNonce(types.Version3)
}
