package outbox_test

import (
	"errors"
	"testing"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

func TestNodeThatIsBehindDoesNotShowThatAUETRIsUnknown(t *testing.T) {
	t.Parallel()
	for _, isSyncing := range []bool{true, false} {
		runFixture(t, func(f *fixture) {
			f.sleepUntilSlot(100)
			f.advanceSlots(3)
			box, behind := f.openWith(f.newPath(), outbox.Options{Members: []uint64{0}}), f.withholdLaterProofs()
			f.requireLookup(box, outgoingPayments, outbox.ErrUnknownUETR) // An own node confirms the stall.
			f.sendUntilAcknowledged(f.openOutbox(f.newPath(), 0), outgoingPayments)
			behind.IsSyncing, behind.IsPartitioned = isSyncing, true
			f.setEveryBehavior(behind)
			f.advanceSlots(3)
			time.Sleep(time.Second)
			f.requireLookup(box, outgoingPayments, sdk.ErrInconclusive)
			f.setEveryBehavior(sdktest.Behavior{})
			f.requireLookup(box, outgoingPayments, nil)
		})
	}
}

func TestIncomingPaymentDoesNotHideAnOutgoingGap(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		f.payAndAge()
		received := []outbox.Payment{{UETR: outgoingPayments[0].UETR, Sender: 2, Amount: 5}}
		f.sendUntilFinalized(f.openOutbox(f.newPath(), 0), received)
		f.setEveryBehavior(sdktest.Behavior{EarliestSlot: prunedSlot})
		box := f.openWith(f.newPath(), outbox.Options{Members: []uint64{0}})
		time.Sleep(time.Minute)
		f.requireLookup(box, outgoingPayments, sdk.ErrHistoryUnavailable)
	})
}

// payFromNewAccount opens an account of member 0, and pays member 1 from it. lagging has a syncing node at the genesis.
func (f *fixture) payFromNewAccount() (batch []outbox.Payment, lagging *sdktest.Network) {
	f.ApplyOperation(0, types.OpenAccounts{PublicKeys: []types.EdKey{f.Genesis.Accounts[0].PublicKey}})
	f.FinalizeHead()
	batch, lagging = newPayments(sdktest.AccountCount, 1, 1), sdktest.NewNetwork(1, 1)
	f.sendUntilFinalized(f.openOutbox(f.newPath(), 0), batch)
	lagging.Nodes[0].SetBehavior(sdktest.Behavior{IsSyncing: true})
	return batch, lagging
}

func TestSyncingNodeDoesNotShowThatAnAccountIsUnknown(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		batch, lagging := f.payFromNewAccount()
		path := f.newPath()
		f.requireEnqueueTimeout(f.openWith(path, outbox.Options{Nodes: lagging.NewPool(0, lagging)}), batch)
		f.sendUntilFinalized(f.openOutbox(path, 0), batch)
	})
}

func TestOutageDoesNotShowThatAKeyIsMissing(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		keys := &keysWithout{Keys: f.Network}
		keys.hidden.Store(f.Genesis.Accounts[0].PublicKey)
		f.keys = keys
		f.RotateAccountKey(0)
		box := f.openOutbox(f.newPath(), 0)
		f.sendUntilFinalized(box, unpaidPayments)
		f.setEveryBehavior(sdktest.Behavior{IsDown: true})
		f.requireEnqueueTimeout(box, outgoingPayments)
		f.setEveryBehavior(sdktest.Behavior{})
		f.sendUntilFinalized(box, outgoingPayments)
	})
}

func TestPaymentOfAnUnknownSenderIsNotIncoming(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		batch, lagging := f.payFromNewAccount()
		path := f.newPath()
		f.requireLookup(f.openWith(path, outbox.Options{Members: []uint64{0}}), batch, nil)
		f.requireLookup(f.openWith(path, outbox.Options{Members: []uint64{0}, Nodes: lagging.NewPool(0, lagging)}), batch, sdk.ErrInconclusive)
	})
}

func TestOtherMemberIsNeverAdopted(t *testing.T) {
	t.Parallel()
	foreign := newPayments(2, 6, 1) // Between two accounts of member 2.
	for name, trigger := range map[string]func(*fixture, *outbox.Outbox){
		"refused_request": func(f *fixture, box *outbox.Outbox) {
			if _, err := box.Check(f.t.Context(), foreign); !errors.Is(err, sdk.ErrKeyNotFound) {
				f.t.Fatalf("error=%v, expected ErrKeyNotFound", err)
			}
		},
		"lying_node": func(f *fixture, box *outbox.Outbox) {
			refuse, misattribute := replaceInResponses("/v1/transfers", `"status":"pending"`, `"error":"nonce_reused"`),
				replaceInResponses("/accounts/0", `"member":"0"`, `"member":"2"`)
			f.setEveryBehavior(sdktest.Behavior{AlterResponse: func(path string, body []byte) []byte {
				return misattribute.AlterResponse(path, refuse.AlterResponse(path, body))
			}})
			f.sendUntilFinalized(box, outgoingPayments)
			f.setEveryBehavior(sdktest.Behavior{})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				other, keys := f.openOutbox(f.newPath(), 0), &keysWithout{Keys: f.Network}
				keys.hidden.Store(f.Genesis.Accounts[2].PublicKey)
				f.keys = keys
				path, options := f.newPath(), outbox.Options{Members: []uint64{0}}
				box := f.openWith(path, options)
				trigger(f, box)
				f.sendUntilFinalized(other, foreign)
				f.requireLookup(box, foreign, outbox.ErrUnknownUETR)
				f.requireLookup(f.openOutbox(path, 0), foreign, outbox.ErrUnknownUETR)
			})
		})
	}
}

// Other software may repeat a UETR after a rejection.
func TestRejectedIncomingTransferDoesNotHideASettledOne(t *testing.T) {
	t.Parallel()
	runOnVersion2(t, func(f *fixture) {
		transfer := types.Transfer{Sender: 1, Amount: 2 * sdktest.InitialBalance, ExpirySlot: 1000, Reference: outbox.UETR{1}}
		submitTransfer := func() {
			_, err := f.Nodes[0].NewClient().SubmitTransfers(f.t.Context(), []types.SignedTransfer{sdk.SignTransfer(f.GetAccountKey(1), transfer, f.GenesisRoot)})
			f.requireNoError(err)
			f.advanceSlots(2)
		}
		submitTransfer()
		box := f.openWith(f.newPath(), outbox.Options{Members: []uint64{0}})
		requireStatus := func(expected sdk.Status, expectedError error) {
			f.t.Helper()
			for _, sender := range []*uint64{&transfer.Sender, nil} {
				results, err := box.LookupFiltered(f.t.Context(), transfer.Reference, outbox.Filter{IsIncoming: true, Sender: sender})
				if !errors.Is(err, expectedError) || err == nil && results[0].Status != expected {
					f.t.Fatalf("results=%+v and error=%v, expected status=%q and error=%v", results, err, expected, expectedError)
				}
			}
		}
		requireStatus(sdk.StatusRejected, nil)
		_, err := box.Check(f.t.Context(), unpaidPayments) // The outgoing transfers are current from here on.
		f.requireNoError(err)
		partitioned := f.withholdLaterProofs()
		partitioned.IsPartitioned = true
		f.setEveryBehavior(partitioned)
		transfer.Nonce, transfer.PreviousHash, transfer.Amount = 1, transfer.ID().NextPreviousHash(), 5
		submitTransfer()
		requireStatus("", sdk.ErrInconclusive)
		f.setEveryBehavior(sdktest.Behavior{})
		requireStatus(sdk.StatusSettled, nil)
	})
}
