package paymentfile

import "puddlewick.example/puddlewick/sdk"

// UETR is a payment's unique end-to-end transaction reference.
type UETR = sdk.UETR

func isUETR(text string) bool {
	_, err := sdk.ParseUETR(text)
	return err == nil
}
