package gateway

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/internal/statement"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

func TestFinalIncomingResultsNeedNoCurrentProof(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		payer, payee := newFixture(t, network, 0, defaultLimits), newFixture(t, network, 1, defaultLimits)
		payer.settleOrder(1, 0, 1, 10)
		payer.settleOrder(2, 0, 1, 2*sdktest.InitialBalance)
		network.Nodes[0].SetBehavior(sdktest.Behavior{IsFrozen: true})
		time.Sleep(5 * time.Second)
		for number, status := range map[int]string{1: "settled", 2: "rejected"} {
			payee.checkResponse("GET /v1/incoming/"+formatUETR(number), "", 200, status, `"is_complete":false`)
			for _, query := range []string{"", "?sender=0"} {
				header := payee.checkResponse("GET /v1/receipts/"+formatUETR(number)+query, "", 200).Header()
				if actual := header.Get("Puddlewick-Transfer-Status"); actual != status {
					t.Errorf("the receipt has status=%q, expected %s", actual, status)
				}
			}
		}
		// Only a current proof shows that the sender has not settled the UETR since.
		payee.checkResponse("POST /v1/matches", formatMessage(formatUETR(1), formatUETR(2), "12.50", "20000.00"), 503)
	})
}

func TestIncomingListWithPrunedBlocksIsNotComplete(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		newFixture(t, network, 2, defaultLimits).settleOrder(1, 2, 1, 7)
		time.Sleep(30 * time.Second)
		newFixture(t, network, 0, defaultLimits).settleOrder(1, 0, 1, 10)
		network.Nodes[0].SetBehavior(sdktest.Behavior{EarliestSlot: 20})
		f := newFixture(t, network, 1, defaultLimits)
		f.checkResponse("GET /v1/incoming/"+formatUETR(1), "", 200, `"amount":"10"`, `"is_complete":false`)
		network.Nodes[0].SetBehavior(sdktest.Behavior{})
		time.Sleep(3 * time.Second)
		f.checkResponse("GET /v1/incoming/"+formatUETR(1), "", 200, `"amount":"10"`, `"amount":"7"`, `"is_complete":true`)
	})
}

func TestReceiptIsNotPrunedDuringABackfill(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		f := newFixture(t, network, 0, defaultLimits)
		f.settleOrder(1, 0, 1, 10)
		time.Sleep(30 * time.Second)
		for isBackfilling, status := range map[bool]int{true: 503, false: 410} {
			network.Nodes[0].SetBehavior(sdktest.Behavior{EarliestSlot: 20, IsBackfilling: isBackfilling})
			f.checkResponse("GET /v1/receipts/"+formatUETR(1), "", status)
		}
	})
}

// includeTransfers signs transfers of account 0, which has sent none, and adds them in one block.
func includeTransfers(network *sdktest.Network, transfers ...types.Transfer) {
	var signed []types.SignedTransfer
	for index, transfer := range transfers {
		if index > 0 {
			transfer.Nonce, transfer.PreviousHash = uint64(index), signed[index-1].Transfer.ID().NextPreviousHash()
		}
		signed = append(signed, sdk.SignTransfer(network.GetAccountKey(0), transfer, network.GenesisRoot))
	}
	network.IncludeTransfers(signed...)
}

func TestExpiredTransferMatchesAsRejected(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		time.Sleep(5500 * time.Millisecond)
		uetr, err := sdk.ParseUETR(formatUETR(1))
		requireNoError(t, err)
		includeTransfers(network, types.Transfer{Recipient: 1, Amount: 1250, ExpirySlot: 2, Reference: uetr},
			types.Transfer{Recipient: 999, Amount: 1, ExpirySlot: 2})
		time.Sleep(3 * time.Second)
		newFixture(t, network, 1, defaultLimits).checkResponse("POST /v1/matches", formatMessage(), 200, `"match":"rejected"`, `"status":"expired"`)
	})
}

// Account 0 sends payments, rejections, claims, voids and transfers of zero to account 1.
func TestEveryReportHasTheSameBookings(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		time.Sleep(5500 * time.Millisecond)
		random := rand.New(rand.NewPCG(1, 0))
		var transfers []types.Transfer
		var expected []uint64
		for number := range uint64(60) {
			transfer := types.Transfer{Recipient: 1, Reference: sdk.UETR{1, byte(number)}}
			transfer.Amount = []uint64{0, number + 1, 2 * sdktest.InitialBalance}[random.IntN(3)]
			transfer.ExpirySlot = []uint64{1, 1000, sdk.InstantClaimPrefix<<62 | number, math.MaxUint64}[random.IntN(4)]
			if transfer.Amount == number+1 && transfer.ExpirySlot > 1 {
				expected = append(expected, transfer.Amount)
			}
			transfers = append(transfers, transfer)
		}
		includeTransfers(network, transfers...)
		time.Sleep(5 * time.Second)
		f, amountsByReport := newTreasuryFixture(t, network, 1), map[string][]uint64{}
		var page gatewayapi.CreditPage
		requireNoError(t, json.Unmarshal(f.checkResponse("GET /v1/incoming", "", 200).Body.Bytes(), &page))
		for _, credit := range page.Data {
			amountsByReport["/v1/incoming"] = append(amountsByReport["/v1/incoming"], credit.Amount)
		}
		for name, account := range map[string]uint64{"the sender's statement": 0, "the recipient's statement": 1} {
			request := statement.Request{Account: account, Period: statement.Period{IsOpenEnded: true}}
			statements, _, err := statement.Build(t.Context(), network.Config, f.Nodes.GetVerifier(), f.Nodes.GetCurrent(), request)
			requireNoError(t, err)
			for _, entry := range statements[0].Entries {
				amountsByReport[name] = append(amountsByReport[name], entry.Amount)
			}
		}
		for name, amounts := range amountsByReport {
			if !slices.Equal(amounts, expected) {
				t.Errorf("%s has amounts=%v, expected %v", name, amounts, expected)
			}
		}
		var account gatewayapi.Response[gatewayapi.Account]
		requireNoError(t, json.Unmarshal(f.checkResponse("GET /v1/accounts/1", "", 200).Body.Bytes(), &account))
		entryCount := strings.Count(f.checkResponse("GET /v1/incoming?format=camt.054", "", 200).Body.String(), "<Ntry>")
		if count := len(expected); len(amountsByReport) != 3 || entryCount != count || account.Data.Today.CreditCount != uint64(count) {
			t.Errorf("%d reports have entries, camt.054 has %d and today=%+v, expected 3 reports and %d credits",
				len(amountsByReport), entryCount, account.Data.Today, count)
		}
	})
}

// The mapping has moved the sending agent from account 4 to account 0 since the payment.
func TestTransferFromAnotherAccountOfTheSenderIsAMismatch(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		newFixture(t, network, 0, defaultLimits).settleOrder(1, 4, 1, 1250)
		newFixture(t, network, 1, defaultLimits).checkResponse("POST /v1/matches", formatMessage(), 200, `"match":"mismatch"`, `"sender":"4"`)
	})
}
