package health

import (
	"errors"

	"puddlewick.example/puddlewick/sdk"
)

// UnreadyNodeAdvice says how to read the finalized data of a node that will not become ready.
const UnreadyNodeAdvice = "A node that is not ready serves only finalized data, and none with TLS. " +
	"To examine it, restart it with --http-address=127.0.0.1 --http-tls-cert= --http-tls-key= and use its http URL on that host."

// IsNotReady reports whether err is the refusal of a node that is not ready (API-AUTH-2).
func IsNotReady(err error) bool {
	return errors.Is(err, sdk.ErrSyncing) || errors.Is(err, sdk.ErrDiverged) || errors.Is(err, sdk.ErrUpgradeRequired)
}
