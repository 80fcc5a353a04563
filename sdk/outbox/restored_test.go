package outbox_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// payAfterBackup finalizes a payment after paidAfterSlot, and returns a backup that lacks it.
// repeated has that payment's UETR and another sender of the same member.
func (f *fixture) payAfterBackup() (backupPath string, repeated []outbox.Payment, paidAfterSlot uint64) {
	path := f.newPath()
	box := f.open(path, 0)
	f.finalize(box, newPayments(0, 0, 1))
	backupPath = f.copyFile(path, f.newPath())
	f.advanceSlots(4)
	chain := f.GetFinalizedChain()
	f.finalize(box, newPayments(0, 1, 1))
	return backupPath, newPayments(sdktest.MemberCount, 1, 1), chain[len(chain)-1].Block.Header.Slot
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
				f.requireConflict(f.open(backupPath, 0), repeated)
			})
		})
	}
}

// An old proof is valid, and omits every later block.
func TestRestoredFileDetectsStaleFinalityProof(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.advanceSlots(3)
		oldProof, _, err := f.Nodes[0].NewClient().GetBytes(f.t.Context(), "/puddlewick/v1/finality_proofs/latest")
		f.requireNoError(err)
		backupPath, repeated, _ := f.payAfterBackup()
		f.Nodes[0].SetBehavior(sdktest.Behavior{AlterResponse: func(path string, body []byte) []byte {
			if strings.Contains(path, "/finality_proofs/") {
				return oldProof
			}
			return body
		}})
		f.requireConflict(f.open(backupPath, 0), repeated)
	})
}
