package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/sdk"
)

// startIncomingGateway returns the command line that asks a gateway whose outgoing lookup gives outgoingCode.
// Its list is complete unless that code is ErrUnavailable.
func startIncomingGateway(t *testing.T, f *bankFixture, outgoingCode gatewayapi.Code) string {
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var body any = gatewayapi.IncomingList{IsComplete: outgoingCode != gatewayapi.ErrUnavailable, Data: []gatewayapi.Payment{
			{Sender: 1, TransferStatus: sdk.TransferStatus{Status: sdk.StatusRejected, Finalized: true}},
			{Sender: 2, TransferStatus: sdk.TransferStatus{Status: sdk.StatusSettled, Finalized: true}},
		}}
		if strings.HasPrefix(request.URL.Path, "/v1/payments/") {
			writer.WriteHeader(http.StatusNotFound)
			body = gatewayapi.NewError(outgoingCode, "no outgoing payment")
		}
		_ = json.NewEncoder(writer).Encode(body)
	}))
	t.Cleanup(gateway.Close)
	return "transfer status 11111111-1111-4111-8111-111111111111 --gateway " + gateway.URL + " --caller-token-file " + f.writeFile(strings.Repeat("a", 32))
}

func TestStatusOfIncomingTransferNeedsItsSender(t *testing.T) {
	f := newBankFixture(t)
	line := startIncomingGateway(t, f, gatewayapi.ErrPaymentNotFound)
	for option, expected := range map[string]int{"": exitFailure, " --sender 1": exitRejected, " --sender 3": exitFailure} {
		if err := f.executeLine(t.Context(), &bytes.Buffer{}, line+option); err == nil || getExitStatus(err) != expected {
			t.Errorf("option=%q gave error=%v, expected exit status %d", option, err, expected)
		}
	}
	if err := f.executeLine(t.Context(), &bytes.Buffer{}, line+" --sender 2"); err != nil {
		t.Error(err)
	}
}

func TestStatusWaitsForOutgoingPaymentWithoutSender(t *testing.T) {
	f := newBankFixture(t)
	const uetr = "11111111-1111-4111-8111-111111111111"
	f.runCommand("transfer send --from 0 --to 1 --amount 7 --uetr " + uetr)
	f.runCommand("transfer status --wait finalized "+uetr, "settled")
}

func TestIncomingTransferIsFoundIfTheOutgoingLookupIsInconclusive(t *testing.T) {
	f := newBankFixture(t)
	for _, code := range []gatewayapi.Code{gatewayapi.ErrNoHistory, gatewayapi.ErrUnavailable} {
		line := startIncomingGateway(t, f, code)
		if err := f.executeLine(t.Context(), &bytes.Buffer{}, line+" --sender 2"); err != nil {
			t.Errorf("error=%v, expected the incoming transfer", err)
		}
		if err := f.executeLine(t.Context(), &bytes.Buffer{}, line+" --sender 3"); !errors.Is(err, code) {
			t.Errorf("error=%v for a sender without an incoming transfer, expected %s", err, code)
		}
	}
}

func TestRejectionInAnIncompleteListIsNoResult(t *testing.T) {
	f := newBankFixture(t)
	line := startIncomingGateway(t, f, gatewayapi.ErrUnavailable) + " --sender 1"
	if err := f.executeLine(t.Context(), &bytes.Buffer{}, line); err == nil || getExitStatus(err) != exitFailure {
		t.Errorf("error=%v, expected exit status %d", err, exitFailure)
	}
}
