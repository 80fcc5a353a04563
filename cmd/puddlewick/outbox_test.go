package main

import (
	"testing"

	"puddlewick.example/puddlewick/sdk/outbox"
)

func TestDroppedPaymentIsListedWithExpiryAndDetails(t *testing.T) {
	for suffix, payment := range map[string]outbox.Payment{
		"":                                 {},
		" expiry_slot=25":                  {ExpirySlot: 25},
		" expiry_slot=25 has_details=true": {ExpirySlot: 25, Digest: outbox.Digest{1}},
		" has_details=true":                {ExpirySlot: 1 << 63, Digest: outbox.Digest{1}},
	} {
		payment.UETR, payment.Sender, payment.Recipient, payment.Amount = outbox.NewUETR(), 1, 2, 777
		expected := "dropped: uetr=" + payment.UETR.String() + " sender=1 recipient=2 amount=777" + suffix
		if actual := formatDroppedPayment(payment); actual != expected {
			t.Errorf("line=%q, expected %q", actual, expected)
		}
	}
}
