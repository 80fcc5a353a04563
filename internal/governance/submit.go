package governance

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/transition"
	"puddlewick.example/puddlewick/sdk"
)

// resubmitSlots is the interval at which a waiting operation is submitted again, because a reorg
// or the loss of a node can drop it from every pool.
const resubmitSlots = 8

// ErrNonceGap reports a revocation or key rotation that no block can include, because the head has lost an operation with a lower nonce.
var ErrNonceGap = errors.New("the head no longer has the preceding operation")

// Result says where an operation is on the chain.
type Result struct {
	Root      types.Root `json:"root"`
	BlockSlot uint64     `json:"block_slot"`
	BlockRoot types.Root `json:"block_root"`
	Finalized bool       `json:"finalized"`
	// OpenedAccounts is set only once the operation is finalized, because a reorg changes the indices.
	OpenedAccounts []OpenedAccount `json:"opened_accounts,omitempty"`
}

// GetManifest returns a state without its validators and accounts, from the most finalized node that has it.
func GetManifest(ctx context.Context, pool *sdk.Pool, state sdk.ID) (*types.StateManifest, error) {
	return sdk.CallMostFinalized(ctx, pool, func(client *sdk.Client) (*types.StateManifest, error) { return client.GetManifest(ctx, state) })
}

// WaitForState polls a state until isReached accepts it. It retries after failures of the nodes.
func WaitForState(ctx context.Context, pool *sdk.Pool, state sdk.ID, isReached func(*types.StateCore) bool) (*types.StateCore, error) {
	for {
		manifest, err := GetManifest(ctx, pool, state)
		if err == nil && isReached(&manifest.Core) {
			return &manifest.Core, nil
		}
		if sdk.IsPermanent(err) {
			return nil, err
		}
		if sleepErr := sdk.Sleep(ctx, sdk.PollInterval); sleepErr != nil {
			return nil, errors.Join(sleepErr, err)
		}
	}
}

// Submit submits the operation to every node and waits until a block on the chain of tip (sdk.Head or
// sdk.Finalized) has it. It looks for the operation itself, because another one can use its nonce.
// Only the finalized chain decides a failure, except as in findOutcome and checkNonceGap. Calling it again for an operation that is not yet finalized is safe.
// With sdk.Head, pool needs a verifier.
func Submit(ctx context.Context, pool *sdk.Pool, config types.Config, file *File, tip sdk.ID) (Result, error) {
	if err := file.CheckPossession(config); err != nil {
		return Result{}, err
	}
	// An outdated node can include an operation whose nonce the finalized chain has used.
	needsCurrentNode := tip == sdk.Head && !isRevokingKind(file.Operation.Kind)
	callNode := sdk.CallMostFinalized[*types.StateManifest]
	if needsCurrentNode {
		callNode = CallCurrentNode
	}
	finalized, err := callNode(ctx, pool, func(client *sdk.Client) (*types.StateManifest, error) { return client.GetManifest(ctx, sdk.Finalized) })
	if err != nil {
		return Result{}, err
	}
	if transition.IsNonceUsed(&finalized.Core, file.Operation) {
		return Result{}, fmt.Errorf("GOV-3: nonce=%d is already used or passed in the finalized state, by this operation or by another; "+
			"this run submitted nothing. Check its effect before you draft a new one", file.Operation.Nonce)
	}
	sender := operationSender{pool: pool, file: file}
	if err := sender.submitUnlessIncluded(ctx); err != nil {
		return Result{}, err
	}
	search := chainSearch{operation: file.Operation, afterPosition: finalized.Core.Position, examined: map[types.Root]searchOutcome{}}
	resubmitInterval := resubmitSlots * time.Duration(config.SlotDurationMs) * time.Millisecond
	findOutcome := func(client *sdk.Client) (searchOutcome, error) { return search.findOutcome(ctx, client, tip) }
	for lastSubmission := time.Now(); ; {
		outcome, err := sdk.CallMostFinalized(ctx, pool, findOutcome)
		if err == nil && outcome.isDecided && outcome.failure == nil && needsCurrentNode {
			outcome, err = CallCurrentNode(ctx, pool, findOutcome)
		}
		if err == nil && outcome.isDecided && outcome.failure == nil && tip == sdk.Finalized {
			outcome.result.OpenedAccounts, err = listOpenedAccounts(ctx, pool, file.Operation, outcome.result.BlockRoot, finalized)
		}
		if err == nil && outcome.isDecided {
			outcome.result.Finalized = tip == sdk.Finalized
			return outcome.result, outcome.failure
		}
		if sdk.IsPermanent(err) { // The operation itself may have invalidated the token.
			return Result{}, fmt.Errorf("%s and may have taken effect; check `governance status` with a valid token: %w", sender.describeSubmission(), err)
		}
		if time.Since(lastSubmission) >= resubmitInterval {
			// After an acknowledgement, a refusal may come from an unfinalized branch, so only the search decides.
			if err := sender.submitUnlessIncluded(ctx); err != nil && sender.refusal != nil && !sender.isAcknowledged {
				return Result{}, err
			}
			if err := sender.checkNonceGap(); err != nil {
				return Result{}, err
			}
			lastSubmission = time.Now()
		}
		if sleepErr := sdk.Sleep(ctx, sdk.PollInterval); sleepErr != nil {
			return Result{}, sender.wrapUndecidedError(errors.Join(sleepErr, err, sender.lastErr))
		}
	}
}

// isRevokingKind reports whether an operation invalidates a credential or a key, which a member must be able to do in an outage.
func isRevokingKind(kind uint8) bool {
	return kind == types.KindRevokeCredential || kind == types.KindRotateAccountKey || kind == types.KindRotateMemberKey
}

// getRetryAdvice says how to repeat a revoking kind, so that it does no harm if both operations apply.
func getRetryAdvice(kind uint8) string {
	if kind == types.KindRevokeCredential {
		return "this one has not revoked the credential; revoke it again"
	}
	return "this one has not replaced the key; rotate it again to the same public key, because this one can still apply"
}

// chainSearch looks for the use of an operation's nonce in the blocks after afterPosition.
type chainSearch struct {
	operation     types.Operation
	afterPosition types.Position
	// examined has the use of the nonce, if any, on the chain of each earlier tip.
	examined map[types.Root]searchOutcome
}

type searchOutcome struct {
	isDecided bool
	result    Result
	failure   error
	// hasOtherPayload is true if an operation with another effect has used the nonce.
	hasOtherPayload bool
}

// findOutcome takes a success from the chain of tip, and a failure only from the finalized chain.
// The exception is a revocation or key rotation that has lost its nonce at the head: it is urgent, and safe to repeat.
func (s *chainSearch) findOutcome(ctx context.Context, client *sdk.Client, tip sdk.ID) (searchOutcome, error) {
	outcome, err := s.examineChain(ctx, client, tip)
	if outcome.failure != nil && tip != sdk.Finalized {
		outcome, err = s.examineChain(ctx, client, sdk.Finalized)
	}
	if err != nil || outcome.isDecided || !isRevokingKind(s.operation.Kind) {
		return outcome, err
	}
	outcome, err = s.examineChain(ctx, client, sdk.Head)
	if !outcome.hasOtherPayload {
		return searchOutcome{}, err
	}
	outcome.failure = fmt.Errorf("GOV-3: another operation has nonce=%d in an unfinalized block, so %s", s.operation.Nonce, getRetryAdvice(s.operation.Kind))
	return outcome, nil
}

func (s *chainSearch) examineChain(ctx context.Context, client *sdk.Client, tip sdk.ID) (searchOutcome, error) {
	tipHeader, err := client.GetHeader(ctx, tip)
	if err != nil {
		return searchOutcome{}, err
	}
	var outcome searchOutcome
	for root := tipHeader.Root; tipHeader.Header.Position.IsAfter(s.afterPosition) && !outcome.isDecided; {
		if cached, isCached := s.examined[root]; isCached {
			outcome = cached
			break
		}
		block, err := client.GetBlockByRoot(ctx, root)
		if err != nil {
			return searchOutcome{}, err
		}
		if !block.Header.Position.IsAfter(s.afterPosition) {
			break
		}
		outcome, root = s.examineBlock(block), block.Header.ParentRoot
	}
	s.examined[tipHeader.Root] = outcome
	// Only a slot's first block has operations, so that slot need not be closed.
	if !outcome.isDecided && tipHeader.Header.Position.GetSlot() >= s.operation.ExpirySlot {
		return searchOutcome{isDecided: true,
			failure: fmt.Errorf("GOV-4: the %s chain reached expiry_slot=%d without the operation", tip, s.operation.ExpirySlot)}, nil
	}
	return outcome, nil
}

func (s *chainSearch) examineBlock(block *types.SignedBlock) searchOutcome {
	for _, signed := range block.Body.Operations {
		included := signed.Operation
		root := ssz.HashTreeRoot(included)
		if block.Header.Position.IsSegment() && skipsNonce(included, s.operation) {
			return searchOutcome{isDecided: true, hasOtherPayload: true, failure: fmt.Errorf(
				"GOV-3: another operation, %s, replaced the one that precedes nonce=%d in slot %d; create this one again",
				root, s.operation.Nonce, block.Header.Position.GetSlot())}
		}
		if !hasSameNonce(included, s.operation) {
			continue
		}
		if included.Kind != s.operation.Kind || !bytes.Equal(included.Payload, s.operation.Payload) {
			return searchOutcome{isDecided: true, hasOtherPayload: true,
				failure: fmt.Errorf("GOV-3: another operation, %s, used nonce=%d in slot %d; create this one again", root, included.Nonce, block.Header.Position.GetSlot())}
		}
		// Another draft of a revocation has the same effect, and cannot apply twice.
		if root != ssz.HashTreeRoot(s.operation) && included.Kind != types.KindRevokeCredential {
			return searchOutcome{isDecided: true,
				failure: fmt.Errorf("GOV-3: another operation, %s, used nonce=%d in slot %d and differs only in expiry_slot=%d, so this payload has taken effect; "+
					"a new draft would apply it twice", root, included.Nonce, block.Header.Position.GetSlot(), included.ExpirySlot)}
		}
		return searchOutcome{isDecided: true, result: Result{Root: root, BlockSlot: block.Header.Position.GetSlot(), BlockRoot: block.Root()}}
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
