package governance

import (
	"context"
	"errors"
	"fmt"
	"time"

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

// Submit submits the operation to every node and waits until a block on the chain of tip (sdk.Head or
// sdk.Finalized) has it. It looks for the operation itself, because another one can use its nonce.
// Only the finalized chain decides a failure, except as in findOutcome and checkNonceGap. Calling it again for an operation that is not yet finalized is safe.
func Submit(ctx context.Context, pool *sdk.Pool, config types.Config, file *File, tip sdk.ID) (Result, error) {
	if err := file.CheckPossession(config); err != nil {
		return Result{}, err
	}
	finalized, err := fetchStartManifest(ctx, pool, tip == sdk.Head && !isRevokingKind(file.Operation.Kind))
	if err != nil {
		return Result{}, err
	}
	if transition.IsNonceUsed(&finalized.Core, file.Operation) {
		return Result{}, fmt.Errorf("GOV-3: nonce=%d is already used or passed in the finalized state, by this operation or by another; "+
			"this run submitted nothing. Check its effect before you draft a new one", file.Operation.Nonce)
	}
	sender := operationSender{pool: pool, file: file, finalizedPosition: finalized.Core.Position}
	if err := sender.submitUnlessIncluded(ctx); err != nil {
		return Result{}, err
	}
	search := chainSearch{pool: pool, operation: file.Operation, afterPosition: finalized.Core.Position, afterHeight: finalized.Core.Height}
	resubmitInterval := resubmitSlots * time.Duration(config.SlotDurationMs) * time.Millisecond
	for lastSubmission := time.Now(); ; {
		outcome, err := search.findOutcome(ctx, tip)
		if err == nil && outcome.isSuccess() && tip == sdk.Finalized {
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

// fetchStartManifest fails without a current proof if that is required, since the wait for an inclusion would need one too.
func fetchStartManifest(ctx context.Context, pool *sdk.Pool, requiresCurrentProof bool) (*types.StateManifest, error) {
	if !requiresCurrentProof {
		return FetchFinalizedManifest(ctx, pool)
	}
	manifest, _, err := FetchCurrentManifest(ctx, pool)
	return manifest, explainOutdatedNodes(err)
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
