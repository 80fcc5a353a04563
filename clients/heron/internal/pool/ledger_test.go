package pool

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

func newTestPoolOfVersion(t *testing.T, version types.Version) *testPool {
	shape := fixture.Shape{MemberCount: fixture.MemberCount, GroupCount: fixture.GroupCount, AccountCount: 8, Version: version}
	p := &testPool{Network: fixture.NewNetworkOf(t, fixture.NewConfig(), shape), t: t, fs: vfs.NewCrashableMem()}
	p.Pool = New(p.OpenChain(t, p.fs, chain.Options{}), 100)
	return p
}

// makePayment returns a transfer to account 0 with a writer, a checked height and a fixed reference.
func (p *testPool) makePayment(sender uint64, previous *types.SignedTransfer, writer, checkedHeight uint64) types.SignedTransfer {
	return p.signEdited(p.MakeTransfers(sender, previous, 1, 5)[0], "account", func(transfer *types.Transfer) {
		transfer.SenderWord, transfer.RecipientWord, transfer.Reference = sender|writer<<32, checkedHeight<<32, types.Reference{1}
	})
}

func TestWriterAndCheckedHeightAreRefusedBeforeVersion3(t *testing.T) {
	p := newTestPoolOfVersion(t, 2)
	payments := []types.SignedTransfer{p.makePayment(1, nil, 7, 0), p.makePayment(1, nil, 0, 1)}
	p.checkStatuses(p.Submit(payments), "unknown_sender", "unknown_recipient")
}

func TestDuplicateIsHeldAndIncludedLikeAnyTransfer(t *testing.T) {
	p := newTestPoolOfVersion(t, 3)
	payments := []types.SignedTransfer{p.makePayment(1, nil, 7, 0)}
	payments = append(payments, p.makePayment(1, &payments[0], 8, 0))
	p.checkStatuses(p.Submit(payments), "pending", "pending")
	p.losePower()
	p.checkSelected(payments)
	block := p.ExtendChain(p.Genesis, 1, false, payments...)[0]
	p.importBlocks(block)
	p.chain.AddCertificate(p.MakeBlockProof(block), block.State.Committee)
	p.checkSelected(nil)
	statuses := p.queryStatuses(payments...)
	p.checkStatuses(statuses, "finalized", "finalized")
	if first, second := statuses[0].Inclusion.Result, statuses[1].Inclusion.Result; first != types.ResultSettled || second != types.ResultDuplicate {
		t.Fatalf("results=%d and %d, expected settled and duplicate", first, second)
	}
}
