package main

import (
	"strings"
	"testing"
	"time"

	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

func TestSecondRunPaysNothing(t *testing.T) {
	network := sdktest.New(sdktest.Options{GenesisTime: time.Now(), SlotDuration: 100 * time.Millisecond})
	defer network.FollowClock()()
	bank := network.ServeBank(t)
	s := settings{networkPath: bank.NetworkPath, nodeURLs: bank.NodeURLs[0], keyPath: bank.KeyPath, outboxPath: bank.OutboxPath, ownNodeCount: 1}
	for range 2 {
		var output strings.Builder
		if err := settlePayment(t.Context(), s, outbox.Payment{UETR: outbox.UETR{1}, Recipient: 1, Amount: 5}, &output); err != nil {
			t.Fatal(err)
		}
		for _, expected := range []string{"settled in slot", "proves: settled", ": 999995", "-1-" + sdk.NewChainID(network.GenesisRoot).String()} {
			if !strings.Contains(output.String(), expected) {
				t.Errorf("output=%q, expected %q", output.String(), expected)
			}
		}
	}
}
