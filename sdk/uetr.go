package sdk

import (
	"fmt"

	"github.com/google/uuid"
)

// UETR is a payment's unique end-to-end transaction reference: a UUID, which its transfer carries as the reference.
type UETR [16]byte

// NewUETR returns a random version 4 UUID. Store it before paying, so that a retry can use it again.
func NewUETR() UETR { return UETR(uuid.New()) }

// ParseUETR accepts any UUID except the nil UUID, in either letter case.
func ParseUETR(text string) (UETR, error) {
	// uuid.Parse alone ignores the first and last byte of a 38-byte string.
	value, err := uuid.Parse(text)
	if err != nil || len(text) == 38 && uuid.Validate(text) != nil || value == uuid.Nil {
		return UETR{}, fmt.Errorf("uetr=%.60q: expected a non-nil UUID of the form xxxxxxxx-xxxx-4xxx-xxxx-xxxxxxxxxxxx", text)
	}
	return UETR(value), nil
}

// String returns the lowercase form with hyphens.
func (u UETR) String() string { return uuid.UUID(u).String() }

// IsVersion4 reports whether u is the version 4 UUID that ISO 20022 requires. The ledger permits any reference.
func (u UETR) IsVersion4() bool {
	value := uuid.UUID(u)
	return value.Version() == 4 && value.Variant() == uuid.RFC4122
}
