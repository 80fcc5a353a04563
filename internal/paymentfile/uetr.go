package paymentfile

import "puddlewick.example/puddlewick/sdk"

// UETR is a payment's unique end-to-end transaction reference.
type UETR = sdk.UETR
