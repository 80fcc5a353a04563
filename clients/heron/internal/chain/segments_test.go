package chain_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/gossip"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

func newVersion3Network(t testing.TB) *fixture.Network {
	return fixture.NewNetworkOf(t, fixture.NewConfig(), fixture.Shape{MemberCount: 2, GroupCount: 4, AccountCount: 4, Version: 3})
}

// makePayment returns a transfer of sender with a reference, which follows previous or has nonce 0.
func makePayment(network *fixture.Network, sender uint64, previous *types.SignedTransfer, reference byte) types.SignedTransfer {
	payment := network.MakeTransfers(sender, previous, 1, 5)[0]
	payment.Transfer.Reference, payment.Transfer.SenderWord = types.Reference{reference}, sender|7<<32
	payment.Signature = fixture.Sign(network.GetKey("account", sender), network.Rules.Domains.Transfer, &payment.Transfer)
	return payment
}

func TestOnlyTwoBlocksAtOnePositionAreEvidence(t *testing.T) {
	network := newVersion3Network(t)
	c := network.OpenChain(t, vfs.NewMem(), chain.Options{})
	validator := gossip.NewValidator(c)
	var importEvidence *types.BlockEvidence
	c.Hooks.OnChange = func(_, _ *chain.View, imported *chain.Import) {
		if imported != nil {
			importEvidence = imported.Evidence
		}
	}
	segments := network.ExtendInSegments(network.Genesis, 1, 3)
	second := network.ContinueSlot(segments[1], makePayment(network, 1, nil, 1))
	for _, block := range append(segments, second) {
		message, err := validator.ValidateBlock(gossip.TopicBlock, block.Block)
		fixture.CheckError(t, err)
		fixture.ImportBlocks(t, c, block)
		if isExpected := block == second; (message.Evidence != nil) != isExpected || (importEvidence != nil) != isExpected {
			t.Fatalf("position=%d gave evidence=%v on gossip and %v on import, expected is_evidence=%t", block.Header.Position, message.Evidence,
				importEvidence, isExpected)
		}
	}
}

func TestIndexFindsEachSegmentsTransfersAndResultsAcrossAReorgAndARestart(t *testing.T) {
	network, fs := newVersion3Network(t), vfs.NewCrashableMem()
	first := makePayment(network, 1, nil, 1)
	repeated, other := makePayment(network, 1, &first, 1), makePayment(network, 1, &first, 2)
	initial := network.ExtendChain(network.Genesis, 1, true, first)[0]
	orphan, winner := network.ContinueSlot(initial, other), network.ContinueSlot(initial, repeated)
	// Account 3 has the same member. Reference 2 was decided only on the orphaned branch.
	last := network.ContinueSlot(winner, makePayment(network, 3, nil, 2))
	c := network.OpenChain(t, fs, chain.Options{})
	fixture.ImportBlocks(t, c, initial, orphan, winner, last)
	c.Store.Sync()
	for _, c := range []*chain.Chain{c, network.OpenChain(t, fs.CrashClone(vfs.CrashCloneCfg{}), chain.Options{})} {
		checkHead(t, c, last)
		for _, expected := range []struct {
			sender, nonce uint64
			block         *fixture.Node
			result        uint8
		}{{1, 0, initial, types.ResultSettled}, {1, 1, winner, types.ResultDuplicate}, {3, 0, last, types.ResultSettled}} {
			found := findInclusion(c, expected.sender, expected.nonce)
			if found == nil || found.BlockRoot != expected.block.Root || found.BlockPosition != expected.block.Header.Position ||
				found.Result != expected.result {
				t.Fatalf("sender=%d and nonce=%d gave %+v, expected result=%d at position=%d", expected.sender, expected.nonce, found,
					expected.result, expected.block.Header.Position)
			}
		}
	}
}

func TestIndexRefusesAResultThatDoesNotFit(t *testing.T) {
	network := newVersion3Network(t)
	c := network.OpenChain(t, vfs.NewMem(), chain.Options{})
	block := network.ExtendChain(network.Genesis, 1, false, makePayment(network, 1, nil, 1))[0]
	block.Body.Results[0] = types.ResultCount
	defer func() {
		if cause := recover(); !strings.Contains(fmt.Sprint(cause), "result=8") {
			t.Fatalf("fatal error=%v, expected one that names result=8", cause)
		}
	}()
	c.Store.Write(func(batch *store.Batch) { batch.PutCanonical(c.Store.AppendBlock(block.Block), block.Block) })
}

// The upgrades are in slots 24 and 40. One chain has all three shapes of the state, each of which a restart reads from a snapshot.
func TestChainRestartsInEachShapeOfTheState(t *testing.T) {
	network, fs := fixture.NewNetwork(t, fixture.NewConfig(), 4), vfs.NewCrashableMem()
	head := network.Genesis
	payment := makePayment(network, 1, nil, 1)
	for slot := uint64(1); slot <= 60; slot++ {
		var proposal transition.Proposal
		if slot > 1 {
			proposal.Certificates = []*types.Certificate{network.MakeCertificate(head)}
		}
		switch slot {
		case 10, 25:
			upgrade := &types.ScheduleUpgrade{Version: uint64(head.State.GetParameters().GetVersion(slot) + 1), Epoch: slot/8 + 2}
			operation := types.Operation{Kind: types.KindScheduleUpgrade, Nonce: head.State.Core.GovernanceNonce, ExpirySlot: slot,
				Payload: ssz.Marshal(upgrade)}
			proposal.Operations = []*types.SignedOperation{network.SignOperation(operation, "member", 0, 1)}
		case 41:
			proposal.Transfers = []types.SignedTransfer{payment}
		case 60:
			proposal.Transfers = []types.SignedTransfer{makePayment(network, 1, &payment, 1)}
		}
		head = network.ProposeBlock(head, slot, proposal)
		c := network.OpenChain(t, fs, chain.Options{})
		fixture.ImportBlocks(t, c, head)
		c.Store.Sync()
		fs = fs.CrashClone(vfs.CrashCloneCfg{})
	}
	if results := head.Body.Results; !head.Header.Position.IsSegment() || !slices.Equal(results, []uint8{types.ResultDuplicate}) {
		t.Fatalf("position=%d has results=%v, expected a segment with a duplicate", head.Header.Position, results)
	}
}

// blockingFS delays the fsync of each block until the test receives from syncs.
type blockingFS struct {
	vfs.FS
	syncs chan struct{}
}

type blockingFile struct {
	vfs.File
	syncs chan struct{}
}

func (f blockingFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path, category, options...)
	if err == nil && strings.Contains(path, "/blocks/") {
		file = blockingFile{file, f.syncs}
	}
	return file, err
}

func (f blockingFile) SyncData() error {
	f.syncs <- struct{}{} // The fsync has begun.
	f.syncs <- struct{}{}
	return f.File.SyncData()
}

func TestFsyncOfABlockDelaysItsVisibilityButNoOtherTransition(t *testing.T) {
	network, fs := newVersion3Network(t), blockingFS{vfs.NewMem(), make(chan struct{})}
	c := network.OpenChain(t, fs, chain.Options{StartJob: func(job func()) { go job() }})
	block, sibling := network.ProposeBlock(network.Genesis, 1, transition.Proposal{}), network.ProposeBlock(network.Genesis, 2, transition.Proposal{})
	result := make(chan error)
	go func() { result <- c.ImportBlock(block.Block) }()
	<-fs.syncs
	fixture.CheckError(t, c.Proposals.ConfirmBlock(sibling.Block))
	checkHead(t, c, network.Genesis)
	<-fs.syncs
	fixture.CheckError(t, <-result)
	checkHead(t, c, block)
}

// The slots are above RecentRootCount, where a slot below the head's once overwrote every recent root.
func TestCertifiedAncestorIsNotStrandedForASlotBelowTheHead(t *testing.T) {
	network := newVersion3Network(t)
	c := network.OpenChain(t, vfs.NewMem(), chain.Options{})
	certified := network.ProposeBlock(network.Genesis, 70, transition.Proposal{})
	fixture.ImportBlocks(t, c, certified)
	c.AddCertificate(network.MakePlainCertificate(certified), certified.State.Committee)
	head := network.ProposeBlock(certified, 76, transition.Proposal{})
	fixture.ImportBlocks(t, c, head)
	if c.GetView().GetUnincludedCertificate() == nil {
		t.Fatal("the certificate is included")
	}
	if parent := c.Proposals.FindParent(75); parent.Root != head.Root {
		t.Fatalf("the build parent has position=%d, expected the head's %d", parent.Header.Position, head.Header.Position)
	}
}

func TestFinalityThatLagsByFourSegmentsNeedsNoReplay(t *testing.T) {
	network := newVersion3Network(t)
	c := network.OpenChain(t, vfs.NewMem(), chain.Options{})
	head := network.ExtendChain(network.Genesis, 1, false)[0]
	fixture.ImportBlocks(t, c, head)
	first, firstState := head, c.GetView().HeadState
	for _, position := range []types.Position{
		types.NewSegmentPosition(1, 0, 2), types.NewSegmentPosition(1, 0, 3), types.NewSegmentPosition(2, 0, 1), types.NewSegmentPosition(2, 0, 2),
	} {
		head = network.ProposeAt(head, position, transition.Proposal{Certificates: []*types.Certificate{network.MakePlainCertificate(head)}})
		fixture.ImportBlocks(t, c, head)
	}
	c.AddCertificate(network.MakeBlockProof(first), first.State.Committee)
	if view := c.GetView(); view.Finalized.Root != first.Root || view.FinalizedState != firstState {
		t.Fatalf("finalized position=%d, expected %d with the state of its import", view.Finalized.Header.Position, first.Header.Position)
	}
}
