package outbox_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// payAfterBackup finalizes a payment after paidAfterSlot, and returns a backup that lacks it.
// repeated has that payment's UETR and another sender of the same member.
func (f *fixture) payAfterBackup() (backupPath string, repeated []outbox.Payment, paidAfterSlot uint64) {
	path := f.newPath()
	box := f.openWith(path, outbox.Options{AllowHistoryGap: true})
	f.sendUntilFinalized(box, newPayments(0, 0, 1))
	backupPath = f.copyFile(path, f.newPath())
	f.advanceSlots(4)
	chain := f.GetFinalizedChain()
	f.sendUntilFinalized(box, newPayments(0, 1, 1))
	return backupPath, newPayments(sdktest.MemberCount, 1, 1), chain[len(chain)-1].Block.Header.Position.GetSlot()
}

func (f *fixture) requireConflict(box *outbox.Outbox, batch []outbox.Payment) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	_, err := box.Enqueue(ctx, batch)
	if !errors.Is(err, outbox.ErrConflict) {
		f.t.Fatalf("error=%v for a UETR that another account has paid, expected ErrConflict", err)
	}
}

func TestRestoredFileDetectsOmittedFeedItem(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		idleSlotCount int
		isPruned      bool
	}{"recent": {0, false}, "before_checkpoint": {40, false}, "pruned_nodes": {40, true}} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				backupPath, repeated, paidAfterSlot := f.payAfterBackup()
				f.advanceSlots(test.idleSlotCount)
				omitting := replaceInResponses("/members/", `"data":\[.*\]`, `"data":[]`)
				if test.isPruned {
					omitting.EarliestSlot = paidAfterSlot
				}
				for _, node := range f.Nodes {
					node.SetBehavior(sdktest.Behavior{EarliestSlot: omitting.EarliestSlot})
				}
				f.Nodes[0].SetBehavior(omitting)
				f.requireConflict(f.openOutbox(backupPath, 0), repeated)
			})
		})
	}
}

// An old proof is valid, and omits every later block.
func TestRestoredFileDetectsStaleFinalityProof(t *testing.T) {
	t.Parallel()
	runOnVersion2(t, func(f *fixture) {
		f.advanceSlots(3)
		withholding := f.withholdLaterProofs()
		backupPath, repeated, _ := f.payAfterBackup()
		f.Nodes[0].SetBehavior(withholding)
		f.requireConflict(f.openOutbox(backupPath, 0), repeated)
	})
}

// openWithOneOwnNode uses a pool in which only node 0 belongs to the bank's member.
func (f *fixture) openWithOneOwnNode(path string) *outbox.Outbox {
	var clients []*sdk.Client
	for _, node := range f.Nodes {
		clients = append(clients, node.NewClient())
	}
	nodes, err := sdk.NewPoolFromClients(clients, sdk.Options{GenesisRoot: f.GenesisRoot, Verifier: f.NewPool(0, f.Network).GetVerifier(), OwnNodeCount: 1})
	f.requireNoError(err)
	return f.openWith(path, outbox.Options{Nodes: nodes, AllowHistoryGap: true})
}

func (f *fixture) sleepUntilSlot(slot uint64) {
	time.Sleep(time.Until(time.UnixMilli(f.Config.SlotStartMs(slot))))
}

func (f *fixture) requireEnqueueTimeout(box *outbox.Outbox, batch []outbox.Payment) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), 10*time.Second)
	defer cancel()
	if _, err := box.Enqueue(ctx, batch); !errors.Is(err, context.DeadlineExceeded) {
		f.t.Fatalf("error=%v, expected Enqueue to wait until its timeout", err)
	}
}

func TestOtherMembersCannotSimulateAStall(t *testing.T) {
	t.Parallel()
	for name, ownBehavior := range map[string]sdktest.Behavior{"own_node_down": {IsDown: true}, "own_node_syncing": {IsSyncing: true}} {
		t.Run(name, func(t *testing.T) {
			runOnVersion2(t, func(f *fixture) {
				f.sleepUntilSlot(100)
				f.advanceSlots(3)
				oldProof, _, err := f.Nodes[0].NewClient().GetBytes(f.t.Context(), "/puddlewick/v1/finality_proofs/latest")
				f.requireNoError(err)
				backupPath, repeated, _ := f.payAfterBackup()
				ownBehavior.AlterResponse = func(path string, body []byte) []byte {
					if strings.Contains(path, "/finality_proofs/") {
						return oldProof
					}
					return body
				}
				f.setEveryBehavior(sdktest.Behavior{AlterResponse: ownBehavior.AlterResponse})
				f.Nodes[0].SetBehavior(ownBehavior)
				box := f.openWithOneOwnNode(backupPath)
				f.requireEnqueueTimeout(box, repeated)

				// The latest proof is still far behind the clock, so this stall is real.
				f.Nodes[0].SetBehavior(sdktest.Behavior{})
				f.requireConflict(box, repeated)
				f.sendUntilAcknowledged(box, newPayments(0, 2, 1))
			})
		})
	}
}

func TestCurrentProofNeedsNoOwnNode(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		f.advanceSlots(5)
		f.sleepUntilSlot(5)
		f.Nodes[0].SetBehavior(sdktest.Behavior{IsDown: true})
		f.sendUntilFinalized(f.openWithOneOwnNode(f.newPath()), newPayments(0, 0, 1))
	})
}

func TestOtherMembersCannotWidenAGapInTheHistory(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		const stoppedSender = 2 * sdktest.MemberCount
		f.sendUntilFinalized(f.openOutbox(f.newPath(), 0), newPayments(stoppedSender, 20, 1))
		f.advanceSlots(8) // A node keeps its latest checkpoint.
		f.setEveryBehavior(sdktest.Behavior{EarliestSlot: 5})
		backupPath, repeated, _ := f.payAfterBackup()
		f.advanceSlots(40)
		f.setEveryBehavior(sdktest.Behavior{EarliestSlot: 45})
		f.Nodes[0].SetBehavior(sdktest.Behavior{IsDown: true})
		box := f.openWithOneOwnNode(backupPath)
		f.requireEnqueueTimeout(box, repeated)
		f.Nodes[0].SetBehavior(sdktest.Behavior{EarliestSlot: 5})
		f.requireConflict(box, repeated)
	})
}
