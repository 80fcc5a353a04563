package main

import (
	"strings"
	"testing"

	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

func TestSecondRunPaysNothing(t *testing.T) {
	network := sdktest.NewNetwork(1, 1)
	network.Nodes[0].AdvanceOnSubmission()
	bank := network.ServeBank(t)
	s := settings{networkPath: bank.NetworkPath, nodeURLs: bank.NodeURLs[0], keyPath: bank.KeyPath, outboxPath: bank.OutboxPath, ownNodeCount: 1}
	for _, balance := range []string{"slot 1: 999995", "slot 9: 999995"} {
		var output strings.Builder
		if err := settlePayment(t.Context(), s, outbox.Payment{UETR: outbox.UETR{1}, Recipient: 1, Amount: 5}, &output); err != nil {
			t.Fatal(err)
		}
		for _, expected := range []string{"settled in slot 1", "proves: settled", balance, "cursor 1-1"} {
			if !strings.Contains(output.String(), expected) {
				t.Errorf("output=%q, expected %q", output.String(), expected)
			}
		}
		for range 8 {
			network.Advance()
		}
	}
}
