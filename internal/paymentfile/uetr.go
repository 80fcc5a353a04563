package paymentfile

import (
	"errors"

	"github.com/google/uuid"
)

// UETR is a unique end-to-end transaction reference: a transfer's 16-byte reference.
type UETR [16]byte

// NewUETR returns a random version 4 UUID.
func NewUETR() UETR { return UETR(uuid.New()) }

// ParseUETR accepts any UUID except the nil UUID, in either letter case.
func ParseUETR(text string) (UETR, error) {
	// uuid.Parse alone ignores the first and last byte of a 38-byte string.
	value, err := uuid.Parse(text)
	if err != nil || len(text) == 38 && uuid.Validate(text) != nil || value == uuid.Nil {
		return UETR{}, describeValue("uetr", text, errNotUETR)
	}
	return UETR(value), nil
}

var errNotUETR = errors.New("expected a non-nil UUID of the form xxxxxxxx-xxxx-4xxx-xxxx-xxxxxxxxxxxx")

// String returns the lowercase form with hyphens.
func (u UETR) String() string { return uuid.UUID(u).String() }

// formatISO returns the string form, or "" if u is not the version 4 UUID that
// ISO 20022 requires. The ledger permits any reference.
func (u UETR) formatISO() string {
	if value := uuid.UUID(u); value.Version() != 4 || value.Variant() != uuid.RFC4122 {
		return ""
	}
	return u.String()
}
