package sdk

import (
	"crypto/ed25519"
	"fmt"
	"math"
	"math/rand/v2"

	"puddlewick.example/puddlewick/protocol/types"
)

// NewWriter returns a random, nonzero Transfer.Writer. Draw one at each start of a process, and never restore it from a file (spec/paying-once.md).
func NewWriter() uint32 { return 1 + rand.Uint32N(math.MaxUint32) }

// NewCheckedHeight returns the Transfer.CheckedHeight of a signer that has found the UETR undecided in every finalized block up to height.
func NewCheckedHeight(height uint64) (uint32, error) {
	if height >= math.MaxUint32 { // The ledger stores every later height as this value, and so could not order them.
		return 0, fmt.Errorf("finalized height=%d, expected less than %d", height, uint64(math.MaxUint32))
	}
	return uint32(height), nil
}

// CheckTransfer refuses an account index whose high bits version 3 would read as a writer or a height, and its low bits as another account.
func CheckTransfer(transfer types.Transfer) error {
	if max(transfer.Sender, transfer.Recipient) > types.MaxAccountIndex {
		return fmt.Errorf("%w: sender=%d and recipient=%d, expected at most %d",
			ErrMalformedTransfer, transfer.Sender, transfer.Recipient, uint64(types.MaxAccountIndex))
	}
	return nil
}

// SignTransfer signs transfer, with its Writer and CheckedHeight, under its sender's key for the chain that genesisRoot names.
// Both must be zero until a version 3 block is finalized. A transfer that fails CheckTransfer gets no signature, and SubmitTransfers refuses it.
func SignTransfer(key ed25519.PrivateKey, transfer types.Transfer, genesisRoot types.Root) types.SignedTransfer {
	if CheckTransfer(transfer) != nil {
		return types.SignedTransfer{Transfer: transfer}
	}
	return types.SignedTransfer{Transfer: transfer, Signature: types.SignEd(key, transfer, genesisRoot)}
}
