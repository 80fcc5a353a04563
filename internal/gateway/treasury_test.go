package gateway

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// startTask runs one of Serve's goroutines until the test ends.
func (f *fixture) startTask(run func(context.Context) error) *fixture {
	var task sync.WaitGroup
	task.Go(func() { _ = run(f.t.Context()) })
	f.t.Cleanup(task.Wait)
	return f
}

func newTreasuryFixture(t *testing.T, network *sdktest.Network, member uint64) *fixture {
	f := newFixture(t, network, member, defaultLimits)
	return f.startTask(f.balances.Run)
}

func (f *fixture) payAmount(number int, sender, recipient, amount uint64, expectedText string) {
	f.t.Helper()
	f.checkResponse("PUT /v1/payments/"+formatUETR(number)+"?wait=finalized", formatOrder(sender, recipient, amount), 200, expectedText)
}

func TestBalancesAndTotalsIncludeBlocksBeforeTheStart(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		first, other := newTreasuryFixture(t, network, 0), newFixture(t, network, 1, defaultLimits)
		first.payAmount(1, 0, 1, 300, "settled")
		first.checkResponse("GET /v1/accounts/0", "", 200, `"balance":"999700"`)
		other.payAmount(2, 1, 4, 50, "settled")
		first.payAmount(3, 0, 1, 2*sdktest.InitialBalance, "insufficient_funds")
		time.Sleep(time.Duration(2*network.Config.SlotsPerEpoch) * time.Second) // The next gateway's checkpoint is after these payments.
		second := newTreasuryFixture(t, network, 0)
		first.payAmount(4, 0, 4, 7, "settled")
		for _, f := range []*fixture{first, second} {
			f.checkResponse("GET /v1/accounts/0", "", 200, `"balance":"999693"`, `"credits":"0","debits":"307","credit_count":"0","debit_count":"2"`)
			f.checkResponse("GET /v1/position?wait=current", "", 200,
				`"accounts":"4","balance":"3999750"`, `"credits":"57","debits":"307","credit_count":"2","debit_count":"2"`, `"is_current":true`)
			f.checkResponse("GET /metrics", "", 200, `gateway_balance_minor_units{account="4"} 1.000057e+06`, "gateway_position_minor_units 3.99975e+06")
		}
		first.checkResponse("GET /v1/accounts/1", "", 404, "not one of member [0]")
		first.checkResponse("GET /v1/accounts/x", "", 400)
	})
}

func TestTotalsAreUnknownWithoutTheDaysFirstBlocks(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		newFixture(t, network, 0, defaultLimits).payAmount(1, 0, 1, 300, "settled")
		time.Sleep(time.Duration(3*network.Config.SlotsPerEpoch) * time.Second)
		network.Nodes[0].SetBehavior(sdktest.Behavior{EarliestSlot: network.Config.SlotsPerEpoch})
		newTreasuryFixture(t, network, 0).checkResponse("GET /v1/accounts/0", "", 200, `"balance":"999700"`, `"today":null`)
	})
}

func TestTotalsRestartAtMidnightOfTheSettlementZone(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		options := newFixture(t, network, 0, defaultLimits)
		const secondsPerDay = 86_400
		options.SettlementTimeZone = time.FixedZone("", secondsPerDay-10-int(time.Now().Unix()%secondsPerDay)) // It is 23:59:50 there.
		f := &fixture{New(options.Options), t, options.openAPI}
		f.startTask(f.balances.Run)
		formatDate := func() string { return time.Now().In(f.SettlementTimeZone).Format(time.DateOnly) }
		f.payAmount(1, 0, 1, 300, "settled")
		f.checkResponse("GET /v1/accounts/0", "", 200, formatDate(), `"debits":"300"`)
		time.Sleep(15 * time.Second)
		f.payAmount(2, 0, 1, 5, "settled")
		f.checkResponse("GET /v1/accounts/0", "", 200, `"date":"`+formatDate(), `"debits":"5"`, `"balance":"999695"`)
	})
}

func TestRequiredFundsCountQueuedPaymentsAndOnlyNewRows(t *testing.T) {
	formatFile := func(firstNumber int, amounts ...string) string {
		file := "uetr,sender,recipient,amount\n"
		for index, amount := range amounts {
			file += fmt.Sprintf("%s,0,1,%s\n", formatUETR(firstNumber+index), amount)
		}
		return file
	}
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		f, post := newTreasuryFixture(t, network, 0), postFile+"?require_funds=true"
		f.checkResponse(post, formatFile(1, "6000.00", "4000.01"), 400, "sender=0 total 10000.01 EUR, expected at most 10000.00 EUR")
		f.checkResponse(post+"&dry_run=true", formatFile(1, "6000.00", "4000.01"), 400, "insufficient funds")
		f.checkResponse(post, formatFile(1, "6000.00"), 200, "ACSC")
		f.checkResponse(post, formatFile(1, "6000.00", "1000.00"), 200, "ACSC")

		network.Nodes[0].SetBehavior(sdktest.Behavior{WithholdsTransfers: true})
		f.checkResponse(post+"&wait=acknowledged", formatFile(3, "2000.00"), 200, "PDNG")
		f.checkResponse("GET /v1/accounts/0", "", 200, `"balance":"300000","queued_debits":"200000","queued_payments":"1"`)
		f.checkResponse(post, formatFile(4, "1000.01"), 400, "balance of 3000.00 EUR less queued payments of 2000.00 EUR")
		network.Nodes[0].SetBehavior(sdktest.Behavior{})
		checkTransferCount(t, network, 0, 3)
		f.checkResponse("GET /metrics", "", 200, "gateway_finalized_payments_total 3\n", "gateway_queued_payments 0\n")
	})
}

func TestReceiptsOfBothBanksVerifyOffline(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		payer, payee, get := newFixture(t, network, 0, defaultLimits), newFixture(t, network, 1, defaultLimits), "GET /v1/receipts/"+formatUETR(1)
		payer.checkResponse(get, "", 404, "payment_not_found")
		payer.checkResponse("PUT /v1/payments/"+formatUETR(1), formatOrder(0, 1, 300), 200, "pending")
		payer.checkResponse(get, "", 503, "expected a final one")
		payer.payAmount(1, 0, 1, 300, "settled")
		for _, f := range []*fixture{payer, payee} {
			response := f.checkResponse(get+"?sender=0", "", 200)
			proven, err := network.NewPool(0, network).GetVerifier().VerifyReceipt(response.Body.Bytes())
			if err != nil || proven.Amount != 300 || proven.Status != sdk.StatusSettled || proven.ID.String() != response.Header().Get("Puddlewick-Transfer-Id") {
				t.Errorf("receipt=%+v error=%v, expected the settled payment", proven, err)
			}
		}
	})
}

func TestBlockedAccountIsRejectedAndLeavesTheGatewayHealthy(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		f := newTreasuryFixture(t, network, 0)
		network.ApplyOperation(0, types.BlockAccounts{DebitBlocked: []uint64{0}})
		f.payAmount(1, 0, 1, 5, `"reason":"blocked"`)
		f.checkResponse(postFile, formatMessage(formatUETR(1), formatUETR(9)), 200, "<TxSts>RJCT", "<Cd>AC06", "reason=blocked")
		f.payAmount(2, 4, 0, 5, "settled")
		f.checkResponse("GET /v1/accounts/0", "", 200, `"is_debit_blocked":true,"is_credit_blocked":false`, `"queued_payments":"0"`)
		f.checkResponse("GET /v1/health", "", 200)
		network.ApplyOperation(0, types.SuspendMember{Member: 0, Suspension: types.SuspendCredits})
		network.ApplyOperation(0, types.BlockAccounts{})
		f.payAmount(3, 0, 1, 5, "settled")
		f.checkResponse("GET /v1/accounts/0", "", 200, `"is_debit_blocked":false,"is_credit_blocked":true`)
	})
}

func TestEachRouteNeedsItsScope(t *testing.T) {
	// Every other GET needs read.
	expectedByRoute := map[string]string{
		"PUT /v1/payments/{uetr}": "pay", "DELETE /v1/payments/{uetr}": "pay", "POST /v1/payment-files": "pay", "POST /v1/matches": "receive",
		"POST /v1/instant-payments": "pay", "PUT /v1/incoming/{uetr}/returns/{number}": "pay", "POST /v1/messages": "pay or receive",
		"GET /v1/inbox": "receive", "PUT /v1/inbox/{id}": "receive", "POST /v1/instant-outcomes": "receive",
	}
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		f := newTreasuryFixture(t, network, 0)
		for _, name := range scopeNames {
			f.Tokens = readTokens(t, callerToken+" "+name)
			for _, r := range f.listRoutes() {
				expected, isListed := expectedByRoute[r.method+" "+r.path]
				if !isListed && r.method == "GET" {
					expected = "read"
				}
				// The unknown parameter stops a request that has passed the check of its scope.
				line := r.method + " " + strings.NewReplacer("{", "", "}", "").Replace(r.path) + "?unknown=1"
				if strings.Contains(expected, name) {
					f.checkResponse(line, "", 400, "unknown")
				} else {
					f.checkResponse(line, "", 403, `"forbidden"`, "scopes="+name+", expected "+expected)
				}
			}
		}
	})
}
