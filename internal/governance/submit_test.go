package governance

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

var issuePayload = types.Issue{Account: 1, Amount: 5}

// newIssueFile returns the operation that sdktest includes for issuePayload.
func (c testChain) newIssueFile(t *testing.T) *File {
	return c.draftFile(t, issuePayload, builder.NewOperation(c.state, 0, issuePayload).ExpirySlot, 0, 1, 2)
}

func newAcknowledgement(file *File) *http.Response {
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"data":{"root":"` + file.GetRoot().String() + `"}}`))}
}

// submitFile runs Submit against a node that accepts every operation and calls onSubmission with a count from 1.
func (c testChain) submitFile(t *testing.T, file *File, tip sdk.ID, onSubmission func(count int)) (result Result, err error) {
	synctest.Test(t, func(t *testing.T) {
		count := 0
		pool := c.NewPool(0, sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
			if request.Method != http.MethodPost {
				return c.RoundTrip(request)
			}
			count++
			onSubmission(count)
			return newAcknowledgement(file), nil
		}))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		result, err = Submit(ctx, pool, c.Config, file, tip)
	})
	return result, err
}

func TestSubmitResubmitsAfterAReorg(t *testing.T) {
	chain := newTestChain()
	file := chain.newIssueFile(t)
	result, err := chain.submitFile(t, file, sdk.Finalized, func(count int) {
		chain.ApplyOperation(0, issuePayload)
		if count == 1 {
			chain.Reorganize()
		} else {
			chain.Advance()
			chain.Advance()
		}
	})
	requireNoError(t, err)
	if blocks := chain.GetFinalizedChain(); !result.Finalized || result.BlockRoot != blocks[2].Block.Root() || len(blocks[2].Block.Body.Operations) != 1 {
		t.Errorf("result=%+v, expected the finalized block after the reorg", result)
	}
	_, err = chain.submitFile(t, file, sdk.Finalized, func(int) { t.Error("submitted an operation whose nonce is used") })
	expectError(t, err, "already used")
}

func TestSubmitReturnsTheIndicesOfOpenedAccounts(t *testing.T) {
	chain := newTestChain()
	key := chain.state.Accounts[0].PublicKey
	payload := types.OpenAccounts{PublicKeys: []types.EdKey{key, key}}
	file := chain.draftFile(t, payload, builder.NewOperation(chain.state, 2, payload).ExpirySlot, 2)
	result, err := chain.submitFile(t, file, sdk.Finalized, func(int) {
		// After the reorg, another member's accounts with the same keys come first.
		chain.ApplyOperation(2, payload)
		chain.Reorganize()
		chain.ApplyOperation(1, payload)
		chain.ApplyOperation(2, payload)
		chain.ApplyOperation(3, payload)
		chain.Advance()
	})
	requireNoError(t, err)
	if expected := []OpenedAccount{{sdktest.AccountCount + 2, key}, {sdktest.AccountCount + 3, key}}; !slices.Equal(result.OpenedAccounts, expected) {
		t.Errorf("opened accounts=%v, expected %v", result.OpenedAccounts, expected)
	}
}

func TestIncludedIsNotFinalized(t *testing.T) {
	chain := newTestChain()
	file := chain.newIssueFile(t)
	if result, err := chain.submitFile(t, file, sdk.Head, func(int) { chain.ApplyOperation(0, issuePayload) }); err != nil ||
		result.Finalized || result.BlockSlot != 1 {
		t.Errorf("result=%+v and error=%v, expected slot 1, not finalized", result, err)
	}
	if _, err := chain.submitFile(t, file, sdk.Finalized,
		func(int) { t.Error("submitted an included operation again") }); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("error=%v, expected a timeout while the block is not finalized", err)
	}
}

func TestAnotherOperationWithTheNonceIsNoSuccess(t *testing.T) {
	chain := newTestChain()
	_, err := chain.submitFile(t, chain.newIssueFile(t), sdk.Finalized, func(int) {
		chain.ApplyOperation(0, types.Issue{Account: 1, Amount: 6})
		chain.Advance()
	})
	expectError(t, err, "another operation")
}

func TestExpiryEndsTheWait(t *testing.T) {
	chain := newTestChain()
	_, err := chain.submitFile(t, chain.draftFile(t, issuePayload, 2, 0, 1, 2), sdk.Finalized, func(int) { chain.Advance() })
	expectError(t, err, "GOV-4")
}

func TestRefusedTokenEndsTheWait(t *testing.T) {
	chain := newTestChain()
	file := chain.newIssueFile(t)
	synctest.Test(t, func(t *testing.T) {
		isSubmitted := false
		pool := chain.NewPool(0, sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
			switch {
			case request.Method == http.MethodPost:
				isSubmitted = true
				return newAcknowledgement(file), nil
			case isSubmitted:
				return &http.Response{Request: request, StatusCode: http.StatusUnauthorized,
					Body: io.NopCloser(strings.NewReader(`{"code":401,"error":"unauthorized"}`))}, nil
			}
			return chain.RoundTrip(request)
		}))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := Submit(ctx, pool, chain.Config, file, sdk.Finalized)
		expectError(t, err, "with a valid token")
	})
}

func TestUnfinalizedBranchDecidesNoFailure(t *testing.T) {
	chain := newTestChain()
	file := chain.newIssueFile(t)
	_, err := chain.submitFile(t, file, sdk.Head, func(int) { chain.ApplyOperation(0, types.Issue{Account: 1, Amount: 6}) })
	if !errors.Is(err, context.DeadlineExceeded) || strings.Contains(err.Error(), "again") {
		t.Errorf("error=%v, expected a timeout while the other operation is not finalized", err)
	}
	chain = newTestChain()
	_, err = chain.submitFile(t, chain.draftFile(t, issuePayload, 1, 0, 1, 2), sdk.Head, func(count int) {
		if count == 1 {
			chain.Advance()
		}
	})
	if !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("error=%v, expected a timeout while only the head has reached expiry_slot", err)
	}
}

func TestLostResponseIsNoRefusal(t *testing.T) {
	for name, respond := range map[string]sdktest.TransportFunc{
		"no_response": func(*http.Request) (*http.Response, error) { return nil, io.ErrUnexpectedEOF },
		"submitted_elsewhere": func(request *http.Request) (*http.Response, error) {
			return &http.Response{Request: request, StatusCode: http.StatusBadRequest,
				Body: io.NopCloser(strings.NewReader(`{"code":400,"error":"wrong_operation_nonce"}`))}, nil
		},
	} {
		chain := newTestChain()
		file := chain.newIssueFile(t)
		synctest.Test(t, func(t *testing.T) {
			applyOnce := sync.OnceFunc(func() {
				chain.ApplyOperation(0, issuePayload)
				chain.Advance()
			})
			pool := chain.NewPool(0, sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
				if request.Method != http.MethodPost {
					return chain.RoundTrip(request)
				}
				applyOnce()
				return respond(request)
			}))
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if result, err := Submit(ctx, pool, chain.Config, file, sdk.Finalized); err != nil || !result.Finalized {
				t.Errorf("%s: result=%+v and error=%v, expected the finalized operation", name, result, err)
			}
		})
	}
}

func TestRotationNeedsSignatureByNewKey(t *testing.T) {
	chain := newTestChain()
	chain.Config.IsDevelopment = false
	nextKey := ed25519.NewKeyFromSeed([32]byte{7})
	payload := types.RotateMemberKey{Member: 3, PublicKey: keys.GetPublicKey(nextKey)}
	file := chain.draftFile(t, payload, builder.NewOperation(chain.state, 0, payload).ExpirySlot, 0, 1, 2)
	_, err := chain.submitFile(t, file, sdk.Head, func(int) { t.Error("submitted a rotation to a key that nobody has shown to hold") })
	expectError(t, err, "has not signed")
	requireNoError(t, file.Approve(payload.Member, nextKey))
	_, err = chain.submitFile(t, file, sdk.Head, func(int) { chain.ApplyOperation(0, payload) })
	requireNoError(t, err)
}

func TestFailedRequestDoesNotHideARefusal(t *testing.T) {
	identifiers := map[int]string{400: "insufficient_funds", 500: "internal", 503: "syncing"}
	for _, testCase := range []struct {
		nodeCount int
		// statusCodes answer the submissions in order. The last one repeats, and 0 cancels the context.
		statusCodes              []int
		expectedText             string
		isTimeout, mayTakeEffect bool
	}{
		{2, []int{500, 400}, "insufficient_funds", false, true},
		{1, []int{500, 400}, "insufficient_funds", false, true},
		{2, []int{503, 400}, "insufficient_funds", false, false},
		{1, []int{200, 400}, "insufficient_funds", true, true},
		{1, []int{200, 400, 0}, "insufficient_funds", false, true},
		{1, []int{500}, "may have been submitted", true, true},
	} {
		chain := newTestChain()
		chain.Network = sdktest.NewNetwork(1, testCase.nodeCount)
		file, statusCodes := chain.newIssueFile(t), testCase.statusCodes
		var mutex sync.Mutex // The nodes get a submission concurrently.
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			pool := chain.NewPool(0, sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
				if request.Method != http.MethodPost {
					return chain.RoundTrip(request)
				}
				mutex.Lock()
				defer mutex.Unlock()
				statusCode := statusCodes[0]
				if statusCode == 0 {
					cancel()
					return nil, ctx.Err()
				}
				if len(statusCodes) > 1 {
					statusCodes = statusCodes[1:]
				}
				body := fmt.Sprintf(`{"code":%d,"error":%q,"data":{"root":%q}}`, statusCode, identifiers[statusCode], file.GetRoot())
				return &http.Response{Request: request, StatusCode: statusCode, Body: io.NopCloser(strings.NewReader(body))}, nil
			}))
			_, err := Submit(ctx, pool, chain.Config, file, sdk.Finalized)
			text := fmt.Sprint(err)
			if !strings.Contains(text, testCase.expectedText) || errors.Is(err, context.DeadlineExceeded) != testCase.isTimeout ||
				strings.Contains(text, "can take effect") != testCase.mayTakeEffect || !strings.Contains(text, "--nonce 0") {
				t.Errorf("error=%v, expected %+v", err, testCase)
			}
		})
	}
}

func TestRevocationThatLosesItsNonceFailsWithoutFinality(t *testing.T) {
	for _, tip := range []sdk.ID{sdk.Head, sdk.Finalized} {
		chain := newTestChain()
		file := chain.draftFile(t, types.RevokeCredential{Serial: 7}, 1000, 2)
		_, err := chain.submitFile(t, file, tip, func(int) { chain.ApplyOperation(2, types.RevokeCredential{Serial: 8}) })
		expectError(t, err, "revoke it again")
	}
}

func TestWaitingRevocationDownloadsEachBlockOnce(t *testing.T) {
	chain, payload := newTestChain(), types.RevokeCredential{Serial: 7}
	file := chain.draftFile(t, payload, chain.newIssueFile(t).Operation.ExpirySlot, 2)
	chain.ApplyOperation(2, payload)
	chain.ApplyOperation(0, issuePayload)
	synctest.Test(t, func(t *testing.T) {
		downloadCount := 0
		pool := chain.NewPool(0, sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
			if strings.Contains(request.URL.Path, "/blocks/") {
				downloadCount++
			}
			return chain.RoundTrip(request)
		}))
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		if _, err := Submit(ctx, pool, chain.Config, file, sdk.Finalized); !errors.Is(err, context.DeadlineExceeded) || downloadCount != 2 {
			t.Errorf("error=%v after %d downloads, expected a timeout after 2", err, downloadCount)
		}
	})
}

func TestSamePayloadAtTheNonceIsReportedAsApplied(t *testing.T) {
	chain := newTestChain()
	file := chain.draftFile(t, issuePayload, chain.newIssueFile(t).Operation.ExpirySlot+1, 0, 1, 2)
	_, err := chain.submitFile(t, file, sdk.Finalized, func(int) {
		chain.ApplyOperation(0, issuePayload)
		chain.Advance()
	})
	expectError(t, err, "has taken effect")
}

func TestInclusionOnAnOutdatedBranchIsNoSuccess(t *testing.T) {
	for name, isNonceUsedAtStart := range map[string]bool{"before_submission": true, "during_wait": false} {
		t.Run(name, func(t *testing.T) {
			// The networks have one genesis. Node 0 serves minority, and node 1 serves majority.
			majority, minority := newTestChain(), sdktest.NewNetwork(1, 2)
			majority.Network = sdktest.NewNetwork(1, 2)
			file := majority.newIssueFile(t)
			finalizeOtherOperation := sync.OnceFunc(func() {
				minority.Nodes[0].SetBehavior(sdktest.Behavior{IsPartitioned: true})
				majority.ApplyOperation(0, types.Issue{Account: 1, Amount: 6})
				majority.Advance()
			})
			if isNonceUsedAtStart {
				finalizeOtherOperation()
			}
			synctest.Test(t, func(t *testing.T) {
				pool := majority.NewPool(0, sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
					switch {
					case !strings.HasPrefix(request.URL.String(), minority.Nodes[0].URL()):
						time.Sleep(time.Millisecond) // The pool selects the node that responds first.
						return majority.RoundTrip(request)
					case request.Method != http.MethodPost:
						return minority.RoundTrip(request)
					}
					finalizeOtherOperation()
					minority.ApplyOperation(0, issuePayload)
					return newAcknowledgement(file), nil
				}))
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				_, err := Submit(ctx, pool, majority.Config, file, sdk.Head)
				expectError(t, err, "GOV-3")
			})
		})
	}
}

func TestRefusalDoesNotSayThatAnEarlierSubmissionFailed(t *testing.T) {
	chain := newTestChain()
	pool := chain.NewPool(0, sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
		if request.Method != http.MethodPost {
			return chain.RoundTrip(request)
		}
		return &http.Response{Request: request, StatusCode: http.StatusBadRequest, Body: io.NopCloser(strings.NewReader(`{"code":400,"message":"refused"}`))}, nil
	}))
	_, err := Submit(t.Context(), pool, chain.Config, chain.newIssueFile(t), sdk.Finalized)
	expectError(t, err, "replace it only with --nonce 0")
}

func TestRotationThatLosesItsNonceFailsWithoutFinality(t *testing.T) {
	chain := newTestChain()
	file := chain.draftFile(t, types.RotateAccountKey{Account: 2, PublicKey: chain.state.Accounts[0].PublicKey}, 1000, 2)
	_, err := chain.submitFile(t, file, sdk.Finalized, func(int) { chain.ApplyOperation(2, types.RevokeCredential{Serial: 8}) })
	expectError(t, err, "same public key")
}

func TestEqualRevocationAtTheNonceIsASuccess(t *testing.T) {
	for tip, expectedErr := range map[sdk.ID]error{sdk.Head: nil, sdk.Finalized: context.DeadlineExceeded} {
		chain, payload := newTestChain(), types.RevokeCredential{Serial: 7}
		file := chain.draftFile(t, payload, 1000, 2)
		if _, err := chain.submitFile(t, file, tip, func(int) { chain.ApplyOperation(2, payload) }); !errors.Is(err, expectedErr) {
			t.Errorf("tip=%s: error=%v in a stall, expected %v", tip, err, expectedErr)
		}
	}
}

// A new draft of an issue could apply beside the first, so its submission keeps waiting.
func TestNonceGapEndsOnlyTheWaitOfARevokingKind(t *testing.T) {
	rotation := types.RotateAccountKey{Account: 2, PublicKey: newTestChain().state.Accounts[1].PublicKey}
	for payload, expectedErr := range map[types.Payload]error{rotation: ErrNonceGap,
		types.RevokeCredential{Serial: 7}: ErrNonceGap, issuePayload: context.DeadlineExceeded} {
		chain := newTestChain()
		orphaned := newTestChain()
		orphaned.state.Core.GovernanceNonce, orphaned.state.Core.Members[2].Nonce = 1, 1
		approvers := []uint64{2}
		if payload == issuePayload {
			approvers = []uint64{0, 1, 2}
		}
		file, isAcknowledged := orphaned.draftFile(t, payload, 1000, approvers...), false
		synctest.Test(t, func(t *testing.T) {
			pool := chain.NewPool(0, sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
				switch {
				case request.Method != http.MethodPost:
					return chain.RoundTrip(request)
				case isAcknowledged:
					return &http.Response{Request: request, StatusCode: http.StatusBadRequest,
						Body: io.NopCloser(strings.NewReader(`{"code":400,"error":"wrong_operation_nonce"}`))}, nil
				}
				isAcknowledged = true
				return newAcknowledgement(file), nil
			}))
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if _, err := Submit(ctx, pool, chain.Config, file, sdk.Finalized); !errors.Is(err, expectedErr) {
				t.Errorf("payload=%T: error=%v, expected %v", payload, err, expectedErr)
			}
		})
	}
}

func TestOnlyARotationAfterAnUnfinalizedNonceNeedsAWarning(t *testing.T) {
	chain := newTestChain()
	for payload, isRotation := range map[types.Payload]bool{types.RotateAccountKey{Account: 2}: true,
		types.RotateMemberKey{Member: 2}: true, types.RevokeCredential{Serial: 7}: false} {
		file := chain.draftFile(t, payload, 1000)
		for nonce, expected := range []bool{false, isRotation} {
			file.Operation.Nonce = uint64(nonce)
			if actual := file.IsRotationAfterUnfinalizedNonce(&chain.state.Core); actual != expected {
				t.Errorf("payload=%T, nonce=%d: result=%t, expected %t", payload, nonce, actual, expected)
			}
		}
	}
}
