package outbox_test

import (
	"bytes"
	"encoding/hex"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// writeAccountKey writes the current key of account to path.
func (f *fixture) writeAccountKey(path string, account uint64) {
	f.requireNoError(os.WriteFile(path, []byte(hex.EncodeToString(f.GetAccountKey(account).Seed())), 0o600))
}

// openWithKeyFiles opens an outbox of member that has only the keys in directory.
func (f *fixture) openWithKeyFiles(directory string, member uint64) *outbox.Outbox {
	files, err := sdk.OpenKeyFiles(directory)
	f.requireNoError(err)
	f.keys = files
	return f.openMember(f.newPath(), member)
}

func TestAddedRetiredKeyConfirmsAnAcceptance(t *testing.T) {
	runFixture(t, func(f *fixture) {
		directory, retiredPath, payment := f.t.TempDir(), filepath.Join(f.t.TempDir(), "retired.key"), newInstantPayment(1, 1)
		f.writeAccountKey(filepath.Join(directory, "first.key"), 1)
		f.RotateAccountKey(1)
		f.writeAccountKey(retiredPath, 1)
		payer, accepting := f.openMember(f.newPath(), 0), f.openMember(f.newPath(), 1)
		defer f.runHealthySlots()()
		f.payAccepted(payer, accepting, payment)
		f.RotateAccountKey(1)
		f.writeAccountKey(filepath.Join(directory, "third.key"), 1)
		sibling := f.openWithKeyFiles(directory, 1)
		f.requireStates(payer, sibling, payment, outbox.InstantSettled, outbox.InstantUnverified)

		addedPath := filepath.Join(directory, "second.key")
		f.requireNoError(os.WriteFile(addedPath, []byte("incomplete"), 0o600))
		if outcome, err := sibling.WaitForBeneficiaryOutcome(f.t.Context(), payment, time.Now().Add(time.Second)); err == nil {
			f.t.Errorf("outcome=%+v, expected the error of the file that may have the key", outcome)
		}
		f.requireNoError(os.Rename(retiredPath, addedPath))
		f.requireStates(payer, sibling, payment, outbox.InstantSettled, outbox.InstantSettled)
	})
}

func TestFalseHeadKeyCannotHideAnAddedKey(t *testing.T) {
	runFixture(t, func(f *fixture) {
		directory, payment := f.t.TempDir(), newInstantPayment(1, 1)
		f.writeAccountKey(filepath.Join(directory, "first.key"), 1)
		payer, accepting, sibling := f.openMember(f.newPath(), 0), f.openMember(f.newPath(), 1), f.openWithKeyFiles(directory, 1)
		oldKey := keys.GetPublicKey(f.GetAccountKey(1))
		f.RotateAccountKey(1)
		newKey := keys.GetPublicKey(f.GetAccountKey(1))
		f.writeAccountKey(filepath.Join(directory, "second.key"), 1)
		stopSlots := f.runHealthySlots()
		f.payAccepted(payer, accepting, payment)
		f.requireStates(payer, accepting, payment, outbox.InstantSettled, outbox.InstantSettled)
		stopSlots()
		f.Nodes[0].SetBehavior(sdktest.Behavior{AlterResponse: func(path string, body []byte) []byte {
			if !strings.HasSuffix(path, "/accounts/1") {
				return body
			}
			return bytes.ReplaceAll(body, []byte(newKey.String()), []byte(oldKey.String()))
		}})
		f.requireStates(payer, sibling, payment, outbox.InstantSettled, outbox.InstantSettled)
	})
}
