package governance

import (
	"bytes"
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

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// One of three nodes serves a forged chain in every answer but its finality proofs, which it cannot forge.
func TestOneFaultyNodeDecidesNoOutcome(t *testing.T) {
	const member, nodeCount, expirySlot = 2, 3, 6
	payload := types.OpenAccounts{PublicKeys: []types.EdKey{newTestChain().state.Accounts[0].PublicKey}}
	forgeries := map[string]func(*sdktest.Network, types.SignedOperation){
		"included": func(n *sdktest.Network, signed types.SignedOperation) { n.IncludeOperation(signed) },
		"finalized": func(n *sdktest.Network, signed types.SignedOperation) {
			n.IncludeOperation(signed)
			n.Advance()
		},
		"expired": func(n *sdktest.Network, _ types.SignedOperation) {
			for range 2 * expirySlot {
				n.Advance()
			}
		},
		"nonce_used": func(n *sdktest.Network, _ types.SignedOperation) {
			n.ApplyOperation(member, types.RevokeCredential{Serial: 7})
			n.Advance()
		},
		"other_accounts": func(n *sdktest.Network, _ types.SignedOperation) {
			n.ApplyOperation(1, payload)
			n.Advance()
		},
	}
	for name, forge := range forgeries {
		for _, tip := range []sdk.ID{sdk.Head, sdk.Finalized} {
			// The bits select the faulty node, whether the correct chain includes the operation, and whether the forgery precedes the submission.
			for variant := range 8 {
				faultyIndex, isIncluded, isForgedEarly := variant&1*(nodeCount-1), variant&2 != 0, variant&4 != 0
				t.Run(fmt.Sprintf("%s/tip=%s/variant=%d", name, tip, variant), func(t *testing.T) {
					chain, forged := newTestChain(), sdktest.NewNetwork(1, nodeCount)
					chain.Network = sdktest.NewNetwork(1, nodeCount)
					file := chain.draftFile(t, payload, expirySlot, member)
					signed, err := file.SelectApprovals(&chain.state.Core)
					requireNoError(t, err)
					forgeOnce := sync.OnceFunc(func() { forge(forged, signed) })
					if isForgedEarly {
						forgeOnce()
					}
					includeOnce := sync.OnceFunc(func() {
						chain.IncludeOperation(signed)
						chain.Advance()
					})
					var result Result
					synctest.Test(t, func(t *testing.T) {
						pool := chain.NewPool(0, sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
							isFaulty := strings.HasPrefix(request.URL.String(), chain.Nodes[faultyIndex].URL())
							switch {
							case request.Method == http.MethodPost:
								forgeOnce()
								if isIncluded && !isFaulty {
									includeOnce()
								}
								return newAcknowledgement(file), nil
							case isFaulty && !strings.Contains(request.URL.Path, "/finality_proofs/"):
								return forged.RoundTrip(request)
							}
							return chain.RoundTrip(request)
						}))
						ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
						defer cancel()
						result, err = Submit(ctx, pool, chain.Config, file, tip)
					})
					expected := []OpenedAccount{{sdktest.AccountCount, payload.PublicKeys[0]}}
					switch {
					case !isIncluded && !errors.Is(err, context.DeadlineExceeded):
						t.Errorf("result=%+v and error=%v, expected a timeout", result, err)
					case isIncluded && (err != nil || tip == sdk.Finalized && !slices.Equal(result.OpenedAccounts, expected)):
						t.Errorf("result=%+v and error=%v, expected opened_accounts=%v", result, err, expected)
					}
				})
			}
		}
	}
}

// newFaultyPool returns a pool of chain's nodes. serveFaulty answers the requests to the node at faultyIndex, unless it returns nil.
func (c testChain) newFaultyPool(faultyIndex int, serveFaulty func(*http.Request) *http.Response, onSubmission func() *http.Response) *sdk.Pool {
	return c.NewPool(0, sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
		if strings.HasPrefix(request.URL.String(), c.Nodes[faultyIndex].URL()) {
			if response := serveFaulty(request); response != nil {
				return response, nil
			}
		} else if request.Method == http.MethodPost {
			return onSubmission(), nil
		}
		return c.RoundTrip(request)
	}))
}

func newResponse(request *http.Request, statusCode int, body []byte) *http.Response {
	return &http.Response{Request: request, StatusCode: statusCode, Body: io.NopCloser(bytes.NewReader(body))}
}

// forgeHead returns the answer to a request for the head's manifest after edit, and nil for any other request.
func (c testChain) forgeHead(t *testing.T, request *http.Request, edit func(*types.StateCore)) *http.Response {
	if !strings.HasSuffix(request.URL.Path, "/states/head/manifest") {
		return nil
	}
	head, err := c.Nodes[0].NewClient().GetManifest(request.Context(), sdk.Head)
	requireNoError(t, err)
	edit(&head.Core)
	return newResponse(request, http.StatusOK, ssz.MarshalUnchecked(head))
}

func TestOneFaultyNodeNeitherStopsNorChangesADraft(t *testing.T) {
	const nodeCount = 3
	forgeNonce := func(core *types.StateCore) { core.Members[2].Nonce += 7 }
	for name, serve := range map[string]func(*testing.T, testChain, *http.Request) *http.Response{
		"false_position": func(t *testing.T, c testChain, request *http.Request) *http.Response {
			return c.forgeHead(t, request, func(core *types.StateCore) { core.Position = types.NewSegmentPosition(1_000_000, 0, 1) })
		},
		"false_account": func(t *testing.T, c testChain, request *http.Request) *http.Response {
			if !strings.HasSuffix(request.URL.Path, "/accounts/2") {
				return nil
			}
			request = request.Clone(request.Context())
			request.URL.Path = strings.TrimSuffix(request.URL.Path, "2") + "3"
			response, err := c.RoundTrip(request)
			requireNoError(t, err)
			return response
		},
		"delayed_proof": func(t *testing.T, c testChain, request *http.Request) *http.Response {
			if strings.HasSuffix(request.URL.Path, "/finality_proofs/latest") {
				time.Sleep(time.Millisecond)
				for range 3 {
					c.Advance()
				}
			}
			return c.forgeHead(t, request, forgeNonce)
		},
		"rate_limit": func(_ *testing.T, _ testChain, request *http.Request) *http.Response {
			if !strings.HasSuffix(request.URL.Path, "/manifest") {
				return nil
			}
			return newResponse(request, http.StatusTooManyRequests, []byte(`{"code":429,"error":"rate_limited"}`))
		},
		"silence": func(_ *testing.T, _ testChain, request *http.Request) *http.Response {
			if !strings.HasSuffix(request.URL.Path, "/manifest") {
				return nil
			}
			<-request.Context().Done()
			return newResponse(request, http.StatusInternalServerError, nil)
		},
	} {
		for _, faultyIndex := range []int{0, nodeCount - 1} {
			t.Run(fmt.Sprintf("%s/node=%d", name, faultyIndex), func(t *testing.T) {
				chain := newTestChain()
				chain.Network = sdktest.NewNetwork(1, nodeCount)
				chain.Advance()
				file := chain.draftFile(t, types.RotateAccountKey{Account: 2, PublicKey: chain.state.Accounts[0].PublicKey}, 1000)
				synctest.Test(t, func(t *testing.T) {
					pool := chain.newFaultyPool(faultyIndex, func(request *http.Request) *http.Response { return serve(t, chain, request) }, nil)
					ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
					defer cancel()
					finalized, err := FetchFinalizedManifest(ctx, pool)
					requireNoError(t, err)
					manifest, err := FetchUnprovedHead(ctx, pool, finalized.Core.Position)
					requireNoError(t, err)
					head, err := file.ReadHead(ctx, pool, manifest)
					requireNoError(t, err)
					requireNoError(t, file.CheckDraft(chain.Chain, head, finalized))
				})
			})
		}
	}
}

func TestFalseNonceOfOneOfTwoNodesSuppressesNoSubmission(t *testing.T) {
	chain := newTestChain()
	chain.Network = sdktest.NewNetwork(1, 2)
	file := chain.newIssueFile(t)
	synctest.Test(t, func(t *testing.T) {
		pool := chain.newFaultyPool(0, func(request *http.Request) *http.Response {
			return chain.forgeHead(t, request, func(core *types.StateCore) { core.GovernanceNonce += 7 })
		}, func() *http.Response {
			chain.ApplyOperation(0, issuePayload)
			chain.Advance()
			return newAcknowledgement(file)
		})
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		_, err := Submit(ctx, pool, chain.Config, file, sdk.Finalized)
		requireNoError(t, err)
	})
}

// The stale node's empty search ends first, and must not cancel that of the finalized chain.
func TestSubmitFindsItsOperationBesideAStaleNode(t *testing.T) {
	const nodeCount, blockCount, roundTripTime = 3, 100, 60 * time.Millisecond
	submitIssue := func(hasStaleNode bool) (err error) {
		chain, stale := newTestChain(), sdktest.NewNetwork(1, nodeCount)
		chain.Network = sdktest.NewNetwork(1, nodeCount)
		file := chain.newIssueFile(t)
		includeOnce := sync.OnceFunc(func() {
			chain.ApplyOperation(0, issuePayload)
			for range blockCount {
				chain.Advance()
			}
		})
		synctest.Test(t, func(t *testing.T) {
			pool := chain.NewPool(0, sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
				if err := sdk.Sleep(request.Context(), roundTripTime); err != nil {
					return nil, err
				}
				switch {
				case request.Method == http.MethodPost:
					includeOnce()
					return newAcknowledgement(file), nil
				case hasStaleNode && strings.HasPrefix(request.URL.String(), stale.Nodes[nodeCount-1].URL()):
					return stale.RoundTrip(request)
				}
				return chain.RoundTrip(request)
			}))
			ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
			defer cancel()
			_, err = Submit(ctx, pool, chain.Config, file, sdk.Finalized)
		})
		return err
	}
	requireNoError(t, submitIssue(false))
	requireNoError(t, submitIssue(true))
}
