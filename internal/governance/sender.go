package governance

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/transition"
	"puddlewick.example/puddlewick/sdk"
)

// operationSender submits one operation repeatedly, and records what the nodes have answered.
type operationSender struct {
	pool *sdk.Pool
	file *File
	// finalizedPosition is that of a proved state.
	finalizedPosition types.Position
	// isAcknowledged is true once a node has accepted the operation, and mayBeAccepted also after a lost response.
	isAcknowledged, mayBeAccepted bool
	// lastErr is the failure of the latest submission. refusal is set if a node then found the operation invalid.
	lastErr, refusal error
	// headNonce is the authority's next nonce at the head, at the latest submission.
	headNonce uint64
}

// submitUnlessIncluded does nothing if most nodes' heads have already used the operation's nonce. It returns
// an error if a node finds the operation invalid, or if none can have accepted it.
func (s *operationSender) submitUnlessIncluded(ctx context.Context) error {
	operation := s.file.Operation
	head, isMajority, err := pollHeads(ctx, s.pool, s.finalizedPosition)
	if err != nil || isMajority && transition.IsNonceUsed(&head.Core, operation) {
		return err
	}
	signed, err := s.file.SelectApprovals(&head.Core)
	if err != nil {
		s.lastErr = err
		return err
	}
	s.headNonce = getNextNonce(&head.Core, operation.Kind, operation.Member)
	isNextNonce := operation.Nonce == s.headNonce
	mayBeIncluded := false
	s.refusal = nil
	answers := sdk.CallEach(ctx, s.pool, func(ctx context.Context, client *sdk.Client) (types.Root, error) {
		return client.SubmitOperation(ctx, signed)
	})
	var failures []error
	for _, submission := range answers {
		err := submission.Err
		if err != nil {
			failures = append(failures, err)
		}
		answer, isAnswer := errors.AsType[*sdk.Error](err)
		switch {
		case errors.Is(err, sdk.ErrSyncing) || errors.Is(err, sdk.ErrDiverged) || errors.Is(err, sdk.ErrUpgradeRequired):
		case !isAnswer || answer.StatusCode >= http.StatusInternalServerError:
			s.mayBeAccepted = true
		case isNextNonce && errors.Is(err, sdk.Code(rule.WrongOperationNonce)), errors.Is(err, sdk.Code(rule.OperationExpired)):
			mayBeIncluded = true // The node may have imported a block with the operation since head.
		case answer.StatusCode == http.StatusBadRequest:
			s.refusal = err
		}
	}
	if len(failures) == len(answers) {
		err = errors.Join(failures...)
	}
	if ctx.Err() != nil && s.lastErr != nil {
		return nil // The timeout must not replace a node's reason.
	}
	s.lastErr = err
	switch {
	case s.lastErr == nil:
		s.isAcknowledged = true
	case mayBeIncluded:
		s.refusal = nil
	case !s.mayBeAccepted && s.refusal != nil:
		return fmt.Errorf("a node refuses the operation on its present head. "+
			"If it was submitted before, it can still take effect until slot %d, so replace it only with --nonce %d: %w",
			operation.ExpirySlot, operation.Nonce, s.lastErr)
	case !s.mayBeAccepted:
		return s.lastErr
	case s.refusal != nil:
		return s.wrapUndecidedError(fmt.Errorf("a node refuses it: %w", s.refusal))
	}
	return nil
}

// checkNonceGap returns ErrNonceGap if a node has refused a revocation or key rotation whose nonce is above the head's.
// Any other kind keeps waiting, because a new draft could apply beside it.
func (s *operationSender) checkNonceGap() error {
	operation := s.file.Operation
	if !isRevokingKind(operation.Kind) || s.refusal == nil || operation.Nonce <= s.headNonce {
		return nil
	}
	return s.wrapUndecidedError(fmt.Errorf("%w, so nonce=%d is above next_nonce=%d, and %s",
		ErrNonceGap, operation.Nonce, s.headNonce, getRetryAdvice(operation.Kind)))
}

func (s *operationSender) describeSubmission() string {
	if s.isAcknowledged || s.lastErr == nil {
		return fmt.Sprintf("operation %s was submitted", s.file.GetRoot())
	}
	return fmt.Sprintf("operation %s may have been submitted", s.file.GetRoot())
}

func (s *operationSender) wrapUndecidedError(cause error) error {
	return fmt.Errorf("%s, and can take effect until slot %d, so repeat it only from its file or with --nonce %d: %w",
		s.describeSubmission(), s.file.Operation.ExpirySlot, s.file.Operation.Nonce, cause)
}
