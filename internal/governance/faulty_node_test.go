package governance

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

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
