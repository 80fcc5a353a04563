package sdk

import "math"

// InstantClaimPrefix is in the two most significant bits of an instant claim's expiry_slot.
const InstantClaimPrefix = 0b11

// IsInstantClaim reports whether a transfer is the claim that precedes an instant payment (docs/implementer/payment-encodings.md).
// It moves no money. The two highest values of expirySlot are those of a transfer without an expiry, and of a cancellation.
func IsInstantClaim(amount, expirySlot uint64) bool {
	return amount == 0 && expirySlot>>62 == InstantClaimPrefix && expirySlot < math.MaxUint64-1
}
