package pool

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

type testPool struct {
	*Pool
	*fixture.Network
	t  *testing.T
	fs *vfs.MemFS
}

func newTestPool(t *testing.T, capacity int) *testPool {
	p := &testPool{Network: fixture.NewNetwork(t, fixture.NewConfig(), 8), t: t, fs: vfs.NewCrashableMem()}
	p.Pool = New(p.OpenChain(t, p.fs, chain.Options{}), capacity)
	return p
}

func (p *testPool) losePower() {
	p.fs = p.fs.CrashClone(vfs.CrashCloneCfg{})
	p.Pool = New(p.OpenChain(p.t, p.fs, chain.Options{}), p.capacity)
}

func (p *testPool) importBlocks(blocks ...*fixture.Node) {
	for _, block := range blocks {
		fixture.ImportBlocks(p.t, p.chain, block)
		p.ReleaseFinalized()
	}
}

func (p *testPool) checkStatuses(statuses []Status, expected ...string) {
	p.t.Helper()
	var actual []string
	for _, status := range statuses {
		name := [...]string{"pending", "included", "finalized", "superseded"}[status.Stage]
		if status.Err != nil {
			name = string(rule.GetCode(status.Err))
		} else if status.IsStale {
			name = "stale"
		}
		actual = append(actual, name)
	}
	if !slices.Equal(actual, expected) {
		p.t.Fatalf("statuses=%v, expected %v", actual, expected)
	}
}

func (p *testPool) queryStatuses(transfers ...types.SignedTransfer) []Status {
	var ids []types.TransferID
	for i := range transfers {
		ids = append(ids, fixture.GetID(&transfers[i]))
	}
	return p.GetStatuses(ids, nil)
}

func (p *testPool) checkSelected(expected []types.SignedTransfer) {
	p.t.Helper()
	selected, _ := p.SelectTransfers(Selection{Prefix: NewPrefix(p.chain.GetView().HeadState), Limit: p.chain.GetBlockLimit()})
	if !slices.Equal(selected, expected) {
		p.t.Fatalf("selected %d transfers, expected %d others", len(selected), len(expected))
	}
}

func (p *testPool) signEdited(transfer types.SignedTransfer, keyName string, edit func(*types.Transfer)) types.SignedTransfer {
	edit(&transfer.Transfer)
	transfer.Signature = fixture.Sign(p.GetKey(keyName, transfer.Transfer.GetSender()), p.Rules.Domains.Transfer, &transfer.Transfer)
	return transfer
}

func TestSubmissionChecks(t *testing.T) {
	p := newTestPool(t, 6)
	own := p.MakeTransfers(1, nil, 4, 5)
	forged := own[1]
	forged.Signature[0]++
	p.checkStatuses(p.Submit([]types.SignedTransfer{
		p.MakeTransfers(8, nil, 1, 5)[0], own[0], own[0], forged, p.MakeTransfers(1, nil, 1, 6)[0], own[2],
		p.signEdited(own[1], "account", func(transfer *types.Transfer) { transfer.RecipientWord = 8 }),
		p.signEdited(own[1], "account", func(transfer *types.Transfer) { transfer.PreviousHash[0]++ }),
		own[1], own[2], own[3], p.MakeTransfers(2, nil, 1, 5)[0],
	}), "unknown_sender", "pending", "pending", "bad_signature", "nonce_conflict", "nonce_gap",
		"unknown_recipient", "wrong_previous_hash", "pending", "pending", "pool_full", "pending")
}

func TestAcknowledgedTransfersSurvivePowerLossAndReorgUntilFinal(t *testing.T) {
	p := newTestPool(t, 100)
	own := p.MakeTransfers(1, nil, 3, 5)
	p.checkStatuses(p.Submit(own), "pending", "pending", "pending")
	p.losePower()
	p.checkSelected(own)
	p.importBlocks(p.ExtendChain(p.Genesis, 1, false, own[:2]...)...)
	p.checkStatuses(p.queryStatuses(own...), "included", "included", "pending")
	p.checkSelected(own[2:])
	branch := p.ExtendChain(p.Genesis, 2, false)
	p.importBlocks(branch...)
	p.checkSelected(own)
	p.importBlocks(p.ExtendChain(branch[1], 3, true, own...)...)
	p.losePower()
	p.ReleaseFinalized()
	p.checkStatuses(append(p.queryStatuses(own[2]), p.Submit([]types.SignedTransfer{own[0], p.MakeTransfers(1, nil, 1, 6)[0]})...),
		"finalized", "finalized", "nonce_reused")
	p.chain.Store.HeldLog.Index(p.chain.Store.HeldLog.ListSenders(), func(uint64) uint64 { return 0 })
	cursor := p.chain.Store.NewHeldCursor()
	defer cursor.Close()
	if held := cursor.Seek(types.TransferID{}); held != nil {
		t.Fatalf("transfer %+v is still held, expected none", held.GetID())
	}
}

// HOLD-2: what a reorg returns past the limit is read from disk as the queue drains.
func TestReorgPastTheLimitLosesNothing(t *testing.T) {
	p := newTestPool(t, 4)
	own, parent := p.MakeTransfers(1, nil, 7, 5), p.Genesis
	for part := range slices.Chunk(own[:6], 2) {
		p.checkStatuses(p.Submit(part), "pending", "pending")
		parent = p.ExtendChain(parent, 1, false, part...)[0]
		p.importBlocks(parent)
	}
	branch := p.ExtendChain(p.Genesis, 4, false)
	p.importBlocks(branch...)
	p.checkSelected(own[:4])
	p.checkStatuses(p.Submit(own[5:]), "pending", "pool_full")
	p.importBlocks(p.ExtendChain(branch[3], 1, false, own[:3]...)...)
	p.checkSelected(own[3:6])
}

func TestFinalizedCompetitorSupersedesTheWholeChain(t *testing.T) {
	p := newTestPool(t, 100)
	own, competitor := p.MakeTransfers(1, nil, 3, 5), p.MakeTransfers(1, nil, 2, 6)
	p.Submit(own)
	blocks := p.ExtendChain(p.Genesis, 3, true, competitor[0])
	p.importBlocks(blocks[0])
	p.checkStatuses(p.queryStatuses(own...), "pending", "pending", "pending")
	p.checkSelected(nil)
	p.importBlocks(blocks[1:]...)
	p.checkStatuses(p.queryStatuses(append(own, competitor...)...), "superseded", "superseded", "superseded", "finalized", "transfer_not_found")
	p.checkStatuses(p.Submit(competitor[1:]), "pending")
	p.checkSelected(competitor[1:])
}

func TestKeyRotationMakesTransfersStaleUntilTheyAreSignedAgain(t *testing.T) {
	p := newTestPool(t, 100)
	own := p.MakeTransfers(1, nil, 2, 5)
	p.Submit(own)
	rotation := p.proposeRotation()
	p.importBlocks(rotation)
	p.checkStatuses(p.queryStatuses(own...), "stale", "stale")
	if unverified := p.ListUnverified(rotation.State, own); len(unverified) != 2 {
		t.Fatalf("unverified=%v, expected both transfers under the new key", unverified)
	}
	resigned := p.signEdited(own[0], "rotated", func(*types.Transfer) {})
	p.checkStatuses(p.Submit([]types.SignedTransfer{own[0], resigned}), "bad_signature", "pending")
	p.checkStatuses(p.queryStatuses(own...), "pending", "stale")
	p.checkSelected([]types.SignedTransfer{resigned})
}

func TestForwardingIsIncrementalVerifiedAndFair(t *testing.T) {
	p := newTestPool(t, 100)
	bulk, other := p.MakeTransfers(1, nil, 30, 5), p.MakeTransfers(2, nil, 3, 5)
	p.Submit(bulk[:2])
	sent := p.AppendUnsent(nil, getLateRequest(1))
	p.Submit(bulk[2:])
	sent = p.AppendUnsent(sent, getLateRequest(1))
	if !slices.Equal(sent, bulk[:16]) || !slices.Equal(p.AppendUnsent(nil, getLateRequest(2)), sent) {
		t.Fatalf("sent %d transfers, expected the first 16 once for each slot", len(sent))
	}
	other[2].Signature[0]++
	p.ReceiveBatch(0, &wire.TransferBatch{Slot: 3, Transfers: other})
	p.checkSelected(bulk[:16])
	p.ReceiveBatch(0, &wire.TransferBatch{Slot: 1, Transfers: other})
	p.checkSelected(slices.Concat(other[:2], bulk[:14]))
	if unverified := p.ListUnverified(p.Genesis.State, slices.Concat(other, bulk)); !slices.Equal(unverified, []int{2}) {
		t.Fatalf("unverified=%v, expected only the forged transfer", unverified)
	}
	p.Clock.Advance(p.Rules.Config.Slots(3))
	p.FollowChain()
	p.checkSelected(bulk[:16])
}

func TestShareEvenlyEqualsRoundRobin(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		counts, limit := make([]int, 1+random.IntN(6)), random.IntN(25)
		for i := range counts {
			counts[i] = random.IntN(9)
		}
		expected, firstIndex := make([]int, len(counts)), random.IntN(len(counts))
		for turn, takenCount := 0, 0; turn < 9*len(counts) && takenCount < limit; turn++ {
			if index := (firstIndex + turn) % len(counts); expected[index] < counts[index] {
				expected[index]++
				takenCount++
			}
		}
		shareEvenly(counts, limit, firstIndex)
		if !slices.Equal(counts, expected) {
			t.Fatalf("limit=%d: shares=%v, expected %v", limit, counts, expected)
		}
	}
}

func TestCandidatesMayArriveInAnyOrderAndTwice(t *testing.T) {
	p := newTestPool(t, 100)
	transfers := p.MakeTransfers(1, nil, 8, 5)
	for _, indices := range [][]int{{7, 5, 5}, {6, 0, 2}, {4, 3, 1, 2}} {
		batch := &wire.TransferBatch{Slot: 1}
		for _, index := range indices {
			batch.Transfers = append(batch.Transfers, transfers[index])
		}
		p.ReceiveBatch(0, batch)
		p.SelectTransfers(Selection{Prefix: NewPrefix(p.Genesis.State), Slot: 1})
	}
	p.checkSelected(transfers)
	if p.candidates.count != len(transfers) {
		t.Fatalf("candidate count=%d, expected %d", p.candidates.count, len(transfers))
	}
}

func (p *testPool) countTransfersInMemory() (count int) {
	p.runLocked(func(*chain.View) {
		for _, q := range p.queues {
			count += len(q.transfers)
		}
	})
	return count
}

func TestBacklogStaysOnDiskAndDrainsInOrder(t *testing.T) {
	p := newTestPool(t, 1000)
	blockLength := int(p.Rules.Config.MaxTransfersPerBlock)
	own, parent := p.MakeTransfers(1, nil, 6*blockLength, 1), p.Genesis
	p.Submit(own[:len(own)-1])
	if count := p.countTransfersInMemory(); count != backlogBlocks*blockLength {
		t.Fatalf("%d transfers are in memory, expected %d", count, backlogBlocks*blockLength)
	}
	p.losePower()
	p.checkStatuses(p.Submit(own[len(own)-2:]), "pending", "pending")
	for part := range slices.Chunk(own, blockLength) {
		p.checkSelected(part)
		if sent := p.AppendUnsent(nil, getLateRequest(parent.Header.GetSlot()+1)); !slices.Equal(sent, part) || p.countTransfersInMemory() != blockLength {
			t.Fatalf("sent %d transfers with %d in memory, expected the next %d for both", len(sent), p.countTransfersInMemory(), blockLength)
		}
		parent = p.ExtendChain(parent, 1, true, part...)[0]
		p.importBlocks(parent)
	}
	p.checkSelected(nil)
}

func TestFullCandidateSetIsSharedAmongValidTransfersOnly(t *testing.T) {
	p := newTestPool(t, 100)
	p.candidates.getCapacity = func() int { return 8 }
	bulk, other := p.MakeTransfers(1, nil, 12, 5), p.MakeTransfers(2, nil, 6, 5)
	forged := slices.Clone(other)
	for i := range forged {
		forged[i].Signature[0]++
	}
	for _, step := range []struct{ received, expected []types.SignedTransfer }{
		{bulk[4:], nil}, {bulk[:4], bulk[:8]}, {forged, bulk[:8]}, {other, slices.Concat(other[:4], bulk[:4])},
	} {
		p.ReceiveBatch(uint64(len(step.received)), &wire.TransferBatch{Slot: 1, Transfers: step.received})
		p.checkSelected(step.expected)
	}
}

func getLateRequest(slot uint64) ForwardRequest { return ForwardRequest{Slot: slot, IsResendDue: true} }

func TestTransfersSentForThePreviousSlotWaitForItsBlock(t *testing.T) {
	p := newTestPool(t, 100)
	own := p.MakeTransfers(1, nil, 20, 5)
	p.Submit(own[:10])
	p.AppendUnsent(nil, getLateRequest(1))
	p.Submit(own[10:])
	sent := p.AppendUnsent(nil, ForwardRequest{Slot: 2})
	if !slices.Equal(sent, own[10:16]) {
		t.Fatalf("sent %d transfers early, expected the 6 that leave room for the first 10", len(sent))
	}
	p.importBlocks(p.ExtendChain(p.Genesis, 1, false, own[:8]...)...)
	sent = p.AppendUnsent(sent, getLateRequest(2))
	if !slices.Equal(sent, slices.Concat(own[10:16], own[8:10], own[16:])) {
		t.Fatalf("sent %d transfers in all, expected each of the 12 that the block left once", len(sent))
	}
}

func TestReorgForwardsOnlyTheOrphanedTransfersAgain(t *testing.T) {
	p := newTestPool(t, 100)
	own := p.MakeTransfers(1, nil, 10, 5)
	p.Submit(own)
	p.importBlocks(p.ExtendChain(p.Genesis, 1, false, own[:4]...)...)
	sent := p.AppendUnsent(nil, getLateRequest(3))
	p.importBlocks(p.ExtendChain(p.Genesis, 2, false)...)
	sent = p.AppendUnsent(sent, getLateRequest(3))
	if !slices.Equal(sent, slices.Concat(own[4:], own[:4])) {
		t.Fatalf("sent %d transfers in all, expected each of the 10 once", len(sent))
	}
}

func TestSubmissionOfSeveralLockedStepsSurvivesPowerLoss(t *testing.T) {
	p := newTestPool(t, 10_000)
	own := p.MakeTransfers(1, nil, 2*maxLockedSubmissions+1, 5)
	p.Submit(own)
	p.losePower()
	if queued := p.ListQueue(1, 0, 10_000); !slices.Equal(queued, own) {
		t.Fatalf("the queue has %d transfers, expected %d", len(queued), len(own))
	}
}

// The submission has queued and logged the transfer, and has not reached its fsync.
func TestQueriedTransferSurvivesPowerLoss(t *testing.T) {
	for name, query := range map[string]func(*testPool, types.SignedTransfer){
		"status": func(p *testPool, transfer types.SignedTransfer) {
			p.checkStatuses(p.queryStatuses(transfer), "pending")
		},
		"queue": func(p *testPool, _ types.SignedTransfer) { p.ListQueue(1, 0, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			p := newTestPool(t, 100)
			transfer := p.MakeTransfers(1, nil, 1, 5)[0]
			p.chain.Store.HeldLog.Append([]store.LoggedTransfer{{SignedTransfer: transfer, VerifiedKey: p.GetPublicKey("account", 1)}})
			query(p, transfer)
			p.losePower()
			p.checkStatuses(p.queryStatuses(transfer), "pending")
		})
	}
}

// proposeRotation returns a block of slot 1 that rotates the key of account 1.
func (p *testPool) proposeRotation() *fixture.Node {
	operation := types.Operation{Kind: types.KindRotateAccountKey, Member: 1, ExpirySlot: 9,
		Payload: ssz.Marshal(&types.RotateAccountKey{Account: 1, PublicKey: p.GetPublicKey("rotated", 1)})}
	approval := types.Approval{Member: 1, Signature: fixture.Sign(p.GetKey("member", 1), p.Rules.Domains.Operation, &operation)}
	return p.ProposeBlock(p.Genesis, 1,
		transition.Proposal{Operations: []*types.SignedOperation{{Operation: operation, Approvals: []types.Approval{approval}}}})
}

func TestSupersededStaleTransfersFreeTheirRoom(t *testing.T) {
	p := newTestPool(t, 8)
	own := p.MakeTransfers(1, nil, 4, 5)
	p.Submit(own)
	rotation := p.proposeRotation()
	p.importBlocks(rotation)
	p.importBlocks(p.ExtendChain(rotation, 3, true, p.signEdited(own[0], "rotated", func(transfer *types.Transfer) { transfer.Amount++ }))...)
	p.checkStatuses(p.Submit(p.MakeTransfers(3, nil, 5, 5)), "pending", "pending", "pending", "pending", "pool_full")
}

func TestIncludedPredecessorsAreHeldWithATransfer(t *testing.T) {
	for _, hasHeldCompetitor := range []bool{false, true} {
		p := newTestPool(t, 100)
		own := p.MakeTransfers(1, nil, 4, 5)
		if hasHeldCompetitor {
			p.Submit(p.MakeTransfers(1, nil, 3, 7))
		}
		p.importBlocks(p.ExtendChain(p.Genesis, 1, false, own[:3]...)...)
		p.checkStatuses(p.Submit(own[3:]), "pending")
		p.losePower()
		branch := p.ExtendChain(p.Genesis, 2, false)
		p.importBlocks(branch...)
		p.checkSelected(own)
		p.importBlocks(p.ExtendChain(branch[1], 3, true, p.MakeTransfers(1, nil, 1, 6)...)...)
		p.checkStatuses(p.queryStatuses(own[3]), "superseded")
	}
}

func TestBacklogServesEverySenderSoon(t *testing.T) {
	const senderCount, limit, slotCount = 150, 50, 30
	isServed := map[uint64]bool{}
	for slot := range uint64(slotCount) {
		var runs []senderRun
		for sender := range uint64(senderCount) {
			runs = append(runs, senderRun{sender: sender, count: 4})
		}
		shareFairly(runs, limit, slot, 1)
		for _, r := range runs {
			if r.count > 0 {
				isServed[r.sender] = true
			}
		}
	}
	if len(isServed) != senderCount {
		t.Fatalf("%d senders were served in %d slots, expected %d", len(isServed), slotCount, senderCount)
	}
}

func TestDivergedNodeForwardsWhatItsOrphanedHeadIncludes(t *testing.T) {
	p := newTestPool(t, 100)
	own := p.MakeTransfers(1, nil, 3, 5)
	p.Submit(own)
	p.importBlocks(p.ExtendChain(p.Genesis, 1, false, own[:2]...)...)
	rejected := p.ExtendChain(p.Genesis, 1, false)[0]
	p.chain.Rules.DistortStateRoot = func(*state.State, types.Root) types.Root { return types.Root{1} }
	err := p.chain.ImportBlock(rejected.Block)
	p.chain.AddCertificate(p.MakeCertificate(rejected), rejected.State.Committee)
	if !p.chain.Failures.IsDiverged() {
		t.Fatalf("import error=%v without a divergence, expected one", err)
	}
	if sent := p.AppendUnsent(nil, ForwardRequest{Slot: 2, IsResendDue: true, IsHeadFrozen: true}); !slices.Equal(sent, own) {
		t.Fatalf("sent %d transfers, expected all 3", len(sent))
	}
}

// HOLD-5: a reorg would leave an acknowledged transfer without its predecessor.
func TestTransferIsRefusedUntilItsDamagedPredecessorIsRepaired(t *testing.T) {
	p := newTestPool(t, 100)
	own := p.MakeTransfers(1, nil, 2, 5)
	block := p.ExtendChain(p.Genesis, 1, false, own[0])[0]
	p.importBlocks(block)
	file, err := p.fs.OpenReadWrite("/node/blocks/000000000000", vfs.WriteCategoryUnspecified)
	fixture.CheckError(t, err)
	_, err = file.WriteAt(make([]byte, len(block.GetEncoding())), 0)
	fixture.CheckError(t, err)
	fixture.CheckError(t, file.Close())
	p.checkStatuses(p.Submit([]types.SignedTransfer{own[1], own[1]}), "history_unavailable", "history_unavailable")
	fixture.CheckError(t, p.chain.Archive.RepairBlock(block.Root, block.Block))
	p.checkStatuses(p.Submit(own[1:]), "pending")
	p.importBlocks(p.ExtendChain(p.Genesis, 2, false)...)
	p.checkSelected(own)
}

func TestDroppedCandidatesAreAcceptedAgainAfterAReorg(t *testing.T) {
	p := newTestPool(t, 100)
	transfers := p.MakeTransfers(1, nil, 4, 5)
	orphaned, branch := p.ExtendChain(p.Genesis, 1, false, transfers[:2]...), p.ExtendChain(p.Genesis, 2, false)
	p.importBlocks(orphaned...)
	slot := p.chain.GetCurrentSlot() + 1
	p.ReceiveBatch(0, &wire.TransferBatch{Slot: slot, Transfers: transfers})
	p.checkSelected(transfers[2:])
	p.importBlocks(branch...)
	p.checkSelected(nil)
	resent := slices.Clone(transfers)
	resent[3].Signature[0]++ // A verification of this duplicate would raise invalidCount.
	p.ReceiveBatch(0, &wire.TransferBatch{Slot: slot, Transfers: resent})
	p.checkSelected(transfers)
	if usage := *p.candidates.getUsage(quotaKey{0, slot}); usage != (quotaUsage{receivedCount: 4}) {
		t.Fatalf("usage=%+v, expected receivedCount=4 and invalidCount=0", usage)
	}
}
