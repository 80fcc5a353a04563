package pool_test

import (
	"slices"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/pool"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

func TestPredecessorsAreHeld(t *testing.T) {
	f := newFixture(t, 100)
	own := signMany(f.NewSender(0), 7)
	tip := f.importBlock(f.Genesis, 1, own[:3]...)
	f.expectSubmission("pending", own[3])
	f.importBlock(tip, 2, own[3:5]...)
	f.expectSubmission("pending pending", own[5:]...)
	var logged []types.SignedTransfer
	f.restartNode()
	f.log.Scan(0, func(entry *pool.LogEntry) bool {
		logged = append(logged, entry.Signed)
		return true
	})
	if !slices.Equal(logged, own) {
		t.Fatalf("HOLD-5: entry_count=%d, expected the %d transfers once each and in order", len(logged), len(own))
	}
	tip = f.importBlock(f.importBlock(f.Genesis, 3), 4)
	f.expectSelection(own...)
	f.finalizeBlock(f.importBlock(tip, 5, f.NewSender(0).SignTransfer(2, 5)))
	f.expectStatuses("rejected/superseded rejected/superseded", own[3], own[6])
}

func TestSupersededStaleTransfersFreeTheirRoom(t *testing.T) {
	f := newFixture(t, 8)
	f.expectSubmission("pending pending pending pending", signMany(f.NewSender(0), 4)...)
	tip := f.ExtendChain(f.Genesis, 1, types.BlockBody{Operations: []types.SignedOperation{f.SignKeyRotation(0, 99)}})
	f.ImportBlocks(f.chain, tip)
	rotated := f.NewSender(0)
	rotated.Key = testchain.GetKey(99)
	f.finalizeBlock(f.importBlock(tip, 2, rotated.SignTransfer(2, 5)))
	f.expectSubmission("pending pending pending pending", signMany(f.NewSender(4), 4)...)
}

func TestEverySenderIsServedUnderABacklog(t *testing.T) {
	const senderCount, blockLimit, slotCount = 12, 4, 20
	f := &fixture{Network: testchain.New(t, senderCount*testchain.MemberCount, blockLimit), t: t, log: new(memstore.HeldLog)}
	f.chain = f.OpenChain(new(memstore.Store), chain.Options{})
	f.restartNode()
	for index := range uint64(senderCount) {
		f.expectSubmission(strings.TrimSpace(strings.Repeat("pending ", slotCount)), signMany(f.NewSender(index*testchain.MemberCount), slotCount)...)
	}
	tip := f.Genesis
	for slot := uint64(1); slot <= slotCount; slot++ {
		tip = f.importBlock(tip, slot, f.takeUnsent(pool.ForwardingWindow{Slot: slot, IsResendDue: true, IsLate: true})...)
	}
	for index := range uint64(senderCount) {
		if sender := index * testchain.MemberCount; tip.State.Accounts.Get(sender).Nonce == 0 {
			t.Errorf("FORWARD-5: sender=%d has nonce=0 after %d blocks, expected an inclusion", sender, slotCount)
		}
	}
}

func TestHaltedNodeForwardsWhatItsHeadIncludes(t *testing.T) {
	f := newFixture(t, 100)
	own := signMany(f.NewSender(0), 3)
	f.expectSubmission("pending pending pending", own...)
	next := f.ExtendCertified(f.importBlock(f.Genesis, 1, own[0]), own[1:]...)
	f.ImportBlocks(f.chain, next, f.ExtendCertified(next))
	if actual := f.takeUnsent(pool.ForwardingWindow{Slot: 4, IsHalted: true}); !slices.Equal(actual, own[1:]) {
		t.Fatalf("FORWARD-3: transfer_count=%d, expected the 2 unfinalized ones", len(actual))
	}
}

func TestTransferOfAnotherBranchIsNotPendingInABacklog(t *testing.T) {
	for _, isFinalized := range []bool{false, true} {
		f := newFixture(t, 200)
		losing, sender := signMany(f.NewSender(0), 30), f.NewSender(0)
		f.expectSubmission(strings.TrimSpace(strings.Repeat("pending ", len(losing))), losing...)
		tip := f.importBlock(f.Genesis, 1, sender.SignTransfer(2, 5))
		if isFinalized {
			f.finalizeBlock(tip)
		}
		backlog := signMany(sender, 40)
		f.expectSubmission(strings.TrimSpace(strings.Repeat("pending ", len(backlog))), backlog...)
		f.expectSubmission("nonce_conflict pending nonce_conflict pending", losing[25], backlog[24], losing[29], backlog[39])
	}
}

func TestSupersededTransfersKeepNoSettledOnes(t *testing.T) {
	f := newFixture(t, 100)
	losing, settled := signMany(f.NewSender(0), 4), signMany(f.NewSender(1), 6)
	f.expectSubmission("pending pending pending pending pending", slices.Concat(losing[:2], settled[:3])...)
	f.log.Rotate()
	f.expectSubmission("pending pending pending pending pending", slices.Concat(losing[2:], settled[3:])...)
	f.finalizeBlock(f.importBlock(f.Genesis, 1, append(settled, f.NewSender(0).SignTransfer(2, 5))...))
	f.restartNode()
	var logged []types.SignedTransfer
	for _, volume := range f.log.ListVolumes() {
		f.log.Scan(volume, func(entry *pool.LogEntry) bool {
			logged = append(logged, entry.Signed)
			return true
		})
	}
	if !slices.Equal(logged, losing[1:]) {
		t.Errorf("HOLD-2: entry_count=%d, expected only the 3 superseded transfers, in order", len(logged))
	}
	f.expectStatuses("rejected/superseded rejected/superseded rejected/superseded", losing[1:]...)
}

func TestCompactionKeepsASupersededChainInOrder(t *testing.T) {
	f := newFixture(t, 100)
	losing, settled := signMany(f.NewSender(0), 3), f.NewSender(1).SignTransfer(2, 1)
	f.expectSubmission("pending pending pending", losing[0], losing[1], settled)
	f.log.Rotate()
	f.expectSubmission("pending pending", losing[2], f.NewSender(2).SignTransfer(1, 1)) // The queued transfer keeps this volume.
	f.finalizeBlock(f.importBlock(f.Genesis, 1, settled, f.NewSender(0).SignTransfer(2, 5)))
	f.restartNode()
	f.expectStatuses("rejected/superseded rejected/superseded", losing[1:]...)
}
