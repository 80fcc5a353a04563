package load

import (
	"encoding/binary"
	"slices"
	"testing"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
	"puddlewick.example/puddlewick/sdk"
)

// The results come from the reference implementation. One replay starts at each block, and so from each stored window.
func TestLedgerReplaysEveryResultOfVersion3(t *testing.T) {
	layout := builder.NewSmallLayout()
	layout.ProtocolVersion, layout.MemberCount = types.Version3, 2
	layout.Balances, layout.Config.MaxTransfersPerBlock = slices.Repeat([]uint64{1_000_000}, 4), 10_000
	b := builder.New(1, layout)
	head := b.Origin
	ledgers := []*ledger{newLedger(&head)}
	counts := map[uint8]int{}
	addBlock := func(transfers []types.Transfer, operations ...types.SignedOperation) {
		t.Helper()
		body := types.BlockBody{Transfers: b.ChainTransfers(head.State, transfers...), Operations: operations}
		head = b.Extend(head, head.Block.Header.Position.GetSlot()+1, body)
		header := &head.Block.Header
		id := sdk.BlockID{Position: header.Position, Root: header.Root()}
		block := sdk.Block{BlockID: id, ParentRoot: header.ParentRoot, Height: header.Height, Body: &head.Block.Body}
		for index, l := range ledgers {
			if err := l.applyBlock(block); err != nil {
				t.Fatalf("the replay from height=%d: %v", index, err)
			}
		}
		ledgers = append(ledgers, newLedger(&head))
		for _, result := range block.Body.Results {
			counts[result]++
		}
	}
	newTransfer := func(sender, recipient, number uint64, writer, checkedHeight uint32) types.Transfer {
		transfer := types.Transfer{Sender: sender, Recipient: recipient, Amount: 1, ExpirySlot: 100, Writer: writer, CheckedHeight: checkedHeight}
		binary.BigEndian.PutUint64(transfer.Reference[:], number)
		return transfer
	}
	addBlock([]types.Transfer{newTransfer(0, 1, 1, 7, 0), newTransfer(2, 1, 1, 8, 0), newTransfer(1, 0, 1, 8, 0)})
	var filling []types.Transfer
	for number := range uint64(types.ReferenceWindow + 1) {
		filling = append(filling, newTransfer(2, 1, 100+number, 8, 1))
	}
	addBlock(filling)
	addBlock([]types.Transfer{newTransfer(0, 1, 2, 8, 0), newTransfer(0, 1, 3, 8, 1), newTransfer(0, 1, 4, 7, 1), newTransfer(0, 1, 1, 7, 2)})
	addBlock(nil, b.BuildOperation(head.State, 0, types.BlockAccounts{DebitBlocked: []uint64{0, 1}, CreditBlocked: []uint64{2}}))
	addBlock([]types.Transfer{newTransfer(0, 1, 5, 7, 4), newTransfer(1, 2, 6, 7, 4), newTransfer(1, 0, 7, 7, 4)})
	addBlock(nil, b.BuildOperation(head.State, 0, types.SuspendMember{Member: 1, Suspension: types.SuspendCredits}))
	addBlock([]types.Transfer{newTransfer(2, 3, 8, 7, 6), newTransfer(3, 0, 9, 7, 6)})
	if counts[types.ResultDuplicate] != 1 || counts[types.ResultUnchecked] != 2 || counts[types.ResultBlocked] != 3 {
		t.Errorf("result counts=%v, expected 1 duplicate, 2 unchecked and 3 blocked", counts)
	}
	if err := ledgers[0].compareAccounts(head.State.Accounts); err != nil {
		t.Error(err)
	}
}
