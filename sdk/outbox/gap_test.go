package outbox_test

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/bbolt"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// prunedSlot is after the payments of payAndAge, and before its latest checkpoint.
const prunedSlot = 20

// Member 0 pays outgoingPayments and receives incomingPayments. repeatedPayments has the first UETR and its other account.
var (
	outgoingPayments = newPayments(0, 1, 1)
	incomingPayments = newPayments(1, 4, 1)
	repeatedPayments = newPayments(sdktest.MemberCount, 1, 1)
	unpaidPayments   = newPayments(sdktest.MemberCount, 7, 1)
)

func (f *fixture) payAndAge() {
	box := f.openOutbox(f.newPath(), 0)
	f.sendUntilFinalized(box, slices.Concat(outgoingPayments, incomingPayments))
	f.requireNoError(box.Close())
	f.advanceSlots(30)
}

func (f *fixture) requireLookup(box *outbox.Outbox, batch []outbox.Payment, expected error) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	if results, err := box.Lookup(ctx, batch[0].UETR); !errors.Is(err, expected) {
		f.t.Fatalf("results=%+v and error=%v, expected error=%v", results, err, expected)
	}
}

func (f *fixture) requireGapRefusal(box *outbox.Outbox, batch []outbox.Payment) {
	f.t.Helper()
	_, err := f.trySend(box, batch, outbox.StageAcknowledged)
	if !errors.Is(err, sdk.ErrHistoryUnavailable) || !strings.Contains(err.Error(), "add a node") {
		f.t.Fatalf("error=%v, expected ErrHistoryUnavailable with its remediation", err)
	}
}

func (f *fixture) newPoolWithoutOwnNode() *sdk.Pool {
	nodes, err := sdk.NewPoolFromClients([]*sdk.Client{f.Nodes[0].NewClient()},
		sdk.Options{GenesisRoot: f.GenesisRoot, Verifier: f.NewPool(0, f.Network).GetVerifier()})
	f.requireNoError(err)
	return nodes
}

func TestBackfillingNodeIsAwaited(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		f.payAndAge()
		f.setEveryBehavior(sdktest.Behavior{EarliestSlot: prunedSlot, IsBackfilling: true})
		box := f.openWith(f.newPath(), outbox.Options{AllowHistoryGap: true})
		if results, err := box.Check(f.t.Context(), outgoingPayments); !errors.Is(err, sdk.ErrInconclusive) {
			f.t.Errorf("results=%+v and error=%v, expected ErrInconclusive", results, err)
		}
		f.requireEnqueueTimeout(box, repeatedPayments)
		f.Nodes[1].SetBehavior(sdktest.Behavior{})
		f.requireConflict(box, repeatedPayments)
		f.sendUntilFinalized(box, slices.Concat(outgoingPayments, unpaidPayments))
	})
}

func TestPrunedTransferBlocksNewPaymentsUntilItIsRead(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		f.payAndAge()
		current := f.openOutbox(f.newPath(), 0)
		f.requireConflict(current, repeatedPayments)
		f.setEveryBehavior(sdktest.Behavior{EarliestSlot: prunedSlot})
		box := f.openOutbox(f.newPath(), 0)
		f.requireGapRefusal(box, repeatedPayments)

		// A transfer after the gap has its result, and continues the tip once the gap is read.
		later := newPayments(0, 2, 1)
		f.sendUntilFinalized(current, later)
		f.sendUntilFinalized(box, later)
		f.Nodes[2].SetBehavior(sdktest.Behavior{})
		f.requireConflict(box, repeatedPayments)
		f.sendUntilFinalized(box, slices.Concat(newPayments(0, 1, 3), unpaidPayments))
	})
}

func TestQueuedPaymentWaitsUntilAGapIsReadOrAccepted(t *testing.T) {
	t.Parallel()
	runOnBothVersions(t, func(f *fixture) {
		path := f.newPath()
		box := f.openOutbox(path, 0)
		_, err := box.Enqueue(f.t.Context(), unpaidPayments)
		f.requireNoError(errors.Join(err, box.Close()))
		repeatedPath, otherMemberPayments := f.newPath(), newPayments(2, 31, 1)
		box = f.openOutbox(repeatedPath, 0)
		_, err = box.Enqueue(f.t.Context(), slices.Concat(repeatedPayments, otherMemberPayments))
		f.requireNoError(errors.Join(err, box.Close()))
		f.payAndAge()
		f.setEveryBehavior(sdktest.Behavior{EarliestSlot: prunedSlot})
		box = f.openOutbox(repeatedPath, 0)
		for range 2 {
			f.requireGapRefusal(box, repeatedPayments)
		}
		f.sendUntilFinalized(box, otherMemberPayments)
		f.sendUntilFinalized(f.openWith(path, outbox.Options{AllowHistoryGap: true}), unpaidPayments)
		f.Nodes[2].SetBehavior(sdktest.Behavior{})
		f.requireConflictResult(box, repeatedPayments)
	})
}

func TestNodeAtTheGenesisDoesNotClearAGap(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		f.payAndAge()
		f.setEveryBehavior(sdktest.Behavior{EarliestSlot: prunedSlot})
		path := f.newPath()
		box := f.openWith(path, outbox.Options{AllowHistoryGap: true})
		f.sendUntilFinalized(box, unpaidPayments)
		f.requireNoError(box.Close())

		empty := sdktest.NewNetwork(1, 1)
		empty.Nodes[0].SetBehavior(sdktest.Behavior{IsSyncing: true})
		box = f.openWith(path, outbox.Options{Nodes: empty.NewPool(0, empty)})
		f.requireLookup(box, outgoingPayments, sdk.ErrInconclusive)
		f.requireNoError(box.Close())
		f.setEveryBehavior(sdktest.Behavior{})
		f.requireConflict(f.openOutbox(path, 0), repeatedPayments)
	})
}

func TestFirstNodeIsNotOwnByDefault(t *testing.T) {
	t.Parallel()
	runOnVersion2(t, func(f *fixture) {
		f.advanceSlots(3)
		withholding := f.withholdLaterProofs()
		first := f.openOutbox(f.newPath(), 0)
		f.sendUntilFinalized(first, outgoingPayments)
		f.requireNoError(first.Close())
		f.sleepUntilSlot(uint64(len(f.GetFinalizedChain())) - 1)
		f.Nodes[0].SetBehavior(withholding)
		defer f.runHealthySlots()()
		box := f.openWith(f.newPath(), outbox.Options{Nodes: f.newPoolWithoutOwnNode()})
		f.requireEnqueueTimeout(box, repeatedPayments)
		f.Nodes[0].SetBehavior(sdktest.Behavior{})
		f.requireConflict(box, repeatedPayments)
		f.sendUntilAcknowledged(box, unpaidPayments)
	})
}

// withholdLaterProofs returns the behavior of a node whose latest finality proof stays the present one.
func (f *fixture) withholdLaterProofs() sdktest.Behavior { return f.withholdProofsAfter(f.Nodes[0]) }

func (f *fixture) withholdProofsAfter(source *sdktest.Node) sdktest.Behavior {
	oldProof, _, err := source.NewClient().GetBytes(f.t.Context(), "/puddlewick/v1/finality_proofs/latest")
	f.requireNoError(err)
	return sdktest.Behavior{AlterResponse: func(path string, body []byte) []byte {
		if strings.Contains(path, "/finality_proofs/") {
			return oldProof
		}
		return body
	}}
}

// Version 1 has no trace of an account whose transfers it skipped.
func TestFormat1WithSkippedHistoryIsRepaired(t *testing.T) {
	t.Parallel()
	runOnVersion(t, types.Version1, func(f *fixture) {
		path, finalized, _ := f.restoreFormat1()
		database, err := bbolt.Open(path, 0o600, nil)
		f.requireNoError(err)
		err = database.Update(func(tx *bbolt.Tx) error {
			senderKey := binary.BigEndian.AppendUint64(nil, 4)
			err := tx.Bucket([]byte("accounts")).Delete(senderKey)
			for _, payment := range finalized[60:] {
				err = errors.Join(err, tx.Bucket([]byte("records")).Delete(slices.Concat(payment.UETR[:], senderKey)))
			}
			return err
		})
		f.requireNoError(errors.Join(err, database.Close()))
		f.requireConflict(f.openOutbox(path, 0), newPayments(8, 60, 1))
	})
}

// The program of format version 2 wrote the file for member 0, on nodes that had pruned the payments of
// payAndAge, with unpaidPayments in its queue. A node at the genesis then made it lose its outgoing gap.
func TestFormat2WithGapsIsRepaired(t *testing.T) {
	t.Parallel()
	runOnVersion(t, types.Version1, func(f *fixture) {
		f.payAndAge()
		path := f.copyFile("testdata/format-2-gaps.outbox", f.newPath())
		for range 2 {
			box := f.openWith(path, outbox.Options{Members: []uint64{0}})
			if queued, err := box.ListQueued(); err != nil || !slices.Equal(queued, unpaidPayments) {
				f.t.Fatalf("queued=%v and error=%v, expected %v", queued, err, unpaidPayments)
			}
			f.requireConflict(box, repeatedPayments)
			f.requireLookup(box, incomingPayments, nil)
			f.requireNoError(box.Close())
		}
		f.sendUntilFinalized(f.openOutbox(path, 0), unpaidPayments)
	})
}

func TestIncomingGapIsReadOnceANodeHasIt(t *testing.T) {
	t.Parallel()
	for expected, isBackfilling := range map[sdk.Code]bool{sdk.ErrInconclusive: true, sdk.ErrHistoryUnavailable: false} {
		runFixture(t, func(f *fixture) {
			f.sendUntilFinalized(f.openOutbox(f.newPath(), 0), incomingPayments)
			f.advanceSlots(30)
			f.setEveryBehavior(sdktest.Behavior{EarliestSlot: prunedSlot, IsBackfilling: isBackfilling})
			path, options := f.newPath(), outbox.Options{Members: []uint64{0}}
			box := f.openWith(path, options)
			later := newPayments(2, 8, 1)
			f.sendUntilFinalized(f.openOutbox(f.newPath(), 0), later)
			time.Sleep(time.Minute)
			_, err := box.LookupFiltered(f.t.Context(), later[0].UETR, outbox.Filter{IsIncoming: true, Sender: &later[0].Sender})
			f.requireNoError(err)
			f.requireLookup(box, incomingPayments, expected)
			f.requireNoError(box.Close())

			box = f.openWith(path, options)
			f.requireLookup(box, incomingPayments, expected)
			f.Nodes[2].SetBehavior(sdktest.Behavior{})
			f.requireLookup(box, incomingPayments, nil)
			f.requireLookup(box, unpaidPayments, outbox.ErrUnknownUETR)
		})
	}
}

func TestFalseEarliestSlotSkipsNoIncomingPayment(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		f.advanceSlots(5)
		f.Nodes[0].SetBehavior(sdktest.Behavior{EarliestSlot: 1_000_000})
		path := f.newPath()
		box := f.openWith(path, outbox.Options{Members: []uint64{0}, Nodes: f.newPoolWithoutOwnNode()})
		time.Sleep(time.Minute)
		f.requireNoError(box.Close())
		f.Nodes[0].SetBehavior(sdktest.Behavior{})
		f.sendUntilFinalized(f.openOutbox(f.newPath(), 0), incomingPayments)
		f.requireLookup(f.openWith(path, outbox.Options{Members: []uint64{0}}), incomingPayments, nil)
	})
}

func TestTransferAfterAGapIsKnownAndEndsItsQueuedPayment(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		f.payAndAge()
		current, later := f.openOutbox(f.newPath(), 0), newPayments(0, 2, 2)
		f.requireConflict(current, repeatedPayments)
		f.setEveryBehavior(sdktest.Behavior{EarliestSlot: prunedSlot})
		path := f.newPath()
		box := f.openWith(path, outbox.Options{AllowHistoryGap: true})
		_, err := box.Enqueue(f.t.Context(), later[1:])
		f.requireNoError(err)
		f.sendUntilFinalized(current, later)
		f.requireNoError(box.CatchUp(f.t.Context()))
		f.requireConflict(box, newPayments(sdktest.MemberCount, 2, 1))
		for _, box := range []*outbox.Outbox{box, f.openOutbox(path, 0)} {
			if queued, err := box.ListQueued(); err != nil || len(queued) > 0 {
				f.t.Fatalf("queued=%v and error=%v, expected an empty queue", queued, err)
			}
			f.sendUntilFinalized(box, later)
		}
	})
}

func TestAcceptedGapSurvivesRestartWithUnreachableNode(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		f.payAndAge()
		f.setEveryBehavior(sdktest.Behavior{EarliestSlot: prunedSlot})
		path, options := f.newPath(), outbox.Options{AllowHistoryGap: true}
		for index := range 3 {
			box := f.openWith(path, options)
			f.sendUntilFinalized(box, newPayments(sdktest.MemberCount, 7+index, 1))
			if index == 1 {
				f.requireNoError(box.WriteSnapshot())
			}
			f.requireNoError(box.Close())
			f.Nodes[2].SetBehavior(sdktest.Behavior{IsDown: true})
		}
		f.requireEnqueueTimeout(f.openWith(f.newPath(), options), repeatedPayments) // No node has confirmed this file's gap.
		f.requireEnqueueTimeout(f.openOutbox(f.copyFile(path, f.newPath()), 0), repeatedPayments)
		f.Nodes[2].SetBehavior(sdktest.Behavior{EarliestSlot: prunedSlot, IsBackfilling: true})
		box := f.openWith(path, options)
		f.requireEnqueueTimeout(box, repeatedPayments)
		f.Nodes[2].SetBehavior(sdktest.Behavior{})
		f.requireConflict(box, repeatedPayments)
	})
}

func TestQueuedPaymentOfAnAccountInTheGapIsNotPending(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		f.payAndAge()
		f.setEveryBehavior(sdktest.Behavior{EarliestSlot: prunedSlot})
		path, later := f.newPath(), newPayments(0, 2, 1)
		box := f.openWith(path, outbox.Options{AllowHistoryGap: true})
		if _, err := f.trySend(box, outgoingPayments, outbox.StageAcknowledged); !errors.Is(err, sdk.ErrHistoryUnavailable) {
			f.t.Fatalf("error=%v, expected ErrHistoryUnavailable", err)
		}
		if _, err := box.Enqueue(f.t.Context(), later); !errors.Is(err, sdk.ErrHistoryUnavailable) {
			f.t.Errorf("error=%v for a further payment of that account, expected ErrHistoryUnavailable", err)
		}
		f.enqueuePayments(box, unpaidPayments)
		for _, reader := range []*outbox.Outbox{box, f.openOutbox(path, 0)} {
			f.requireLookup(reader, outgoingPayments, sdk.ErrHistoryUnavailable)
			f.requireLookup(reader, unpaidPayments, nil)
		}
		f.Nodes[2].SetBehavior(sdktest.Behavior{})
		f.sendUntilFinalized(box, slices.Concat(outgoingPayments, later))
	})
}

func TestQueuedPaymentOfAnAccountOpenedAfterTheGapIsPending(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		f.payAndAge()
		f.ApplyOperation(0, types.OpenAccounts{PublicKeys: []types.EdKey{f.Genesis.Accounts[0].PublicKey}})
		f.FinalizeHead()
		f.setEveryBehavior(sdktest.Behavior{EarliestSlot: prunedSlot})
		box, batch := f.openWith(f.newPath(), outbox.Options{AllowHistoryGap: true}), newPayments(sdktest.AccountCount, 9, 1)
		f.enqueuePayments(box, batch)
		f.requireLookup(box, batch, nil)
	})
}
