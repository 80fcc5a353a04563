package outbox

import (
	"context"
	"slices"
	"sync"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox/internal/storage"
)

// memberSet has one element for each member index.
type memberSet [types.MaxMembers]bool

func (s *memberSet) listMembers() (members []uint64) {
	for member, isPresent := range s {
		if isPresent {
			members = append(members, uint64(member))
		}
	}
	return members
}

// blockView has the transfers of a block that concern the outbox, in order. It is immutable.
type blockView struct {
	id         *sdk.BlockID // Pending transfers share it, and so do not retain the view.
	parentRoot types.Root
	transfers  []types.SignedTransfer
	// For each transfer, its hash, its index in the block and its result.
	hashes  []types.Root
	indices []uint32
	results []uint8

	// The next fields are set in a view of outgoing transfers.
	members memberSet
	// isComplete is false if the owner of a sender was not known.
	isComplete bool
	// offsetsBySender has indices of transfers.
	offsetsBySender map[uint64][]int32
}

func newBlockView(block sdk.Block, isSelected func(transfer *types.Transfer, result uint8) bool) *blockView {
	view := &blockView{id: new(block.BlockID), parentRoot: block.ParentRoot}
	for index := range block.Body.Transfers {
		if isSelected(&block.Body.Transfers[index].Transfer, block.Body.Results[index]) {
			view.indices = append(view.indices, uint32(index))
		}
	}
	view.transfers, view.results = make([]types.SignedTransfer, len(view.indices)), make([]uint8, len(view.indices))
	for offset, index := range view.indices {
		view.transfers[offset], view.results[offset] = block.Body.Transfers[index], block.Body.Results[index]
		if block.Position.GetSlot() <= voidExpirySlot && view.results[offset] == types.ResultSettled && isVoidTransfer(&view.transfers[offset].Transfer) {
			view.results[offset] = types.ResultExpired // Version 0.4.0 sent voids in the first slot, where they settle. They end their UETRs all the same.
		}
	}
	view.hashes = types.HashTransfers(view.transfers)
	return view
}

func newOutgoingView(block sdk.Block, owners *sdk.Owners, members *memberSet) *blockView {
	isComplete := true
	view := newBlockView(block, func(transfer *types.Transfer, _ uint8) bool {
		isKnown := transfer.Sender < owners.GetAccountCount()
		isComplete = isComplete && isKnown
		return isKnown && members[owners.GetMember(transfer.Sender)]
	})
	view.members, view.isComplete, view.offsetsBySender = *members, isComplete, map[uint64][]int32{}
	for offset := range view.transfers {
		sender := view.transfers[offset].Transfer.Sender
		view.offsetsBySender[sender] = append(view.offsetsBySender[sender], int32(offset))
	}
	return view
}

func (v *blockView) getRecord(offset int) storage.Record {
	transfer := &v.transfers[offset].Transfer
	payment, _ := decodeTransfer(transfer)
	_, payment.Recipient = transfer.GetAccounts(v.id.Position)
	return storage.Record{
		Payment: storage.Payment(payment), ID: types.NewTransferID(transfer.Sender, transfer.Nonce, v.hashes[offset]),
		Block: v.id, Index: uint64(v.indices[offset]), Result: v.results[offset],
	}
}

// viewCache keeps the views of unfinalized blocks, so that their finality costs no download. It is safe for concurrent use.
type viewCache struct {
	mutex  sync.Mutex
	branch []*blockView // Consecutive blocks, oldest first. It is replaced, and never changed.
	latest *blockView   // That of the last call of buildView.
}

// buildView is newOutgoingView, once for the readers of the head and of the finalized chain, which often need a block together.
func (c *viewCache) buildView(block sdk.Block, owners *sdk.Owners, members *memberSet) *blockView {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if view := c.latest; view == nil || *view.id != block.BlockID || view.members != *members || !view.isComplete {
		c.latest = newOutgoingView(block, owners, members)
	}
	return c.latest
}

// listViews returns the consecutive views from the position from on, if they are for exactly members.
func (c *viewCache) listViews(from types.Position, members *memberSet) []*blockView {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.branch) == 0 || c.branch[0].members != *members {
		return nil
	}
	index, _ := slices.BinarySearchFunc(c.branch, from, func(view *blockView, position types.Position) int { return view.id.Position.Compare(position) })
	return c.branch[index:]
}

// setViews replaces the content with views for one set of members.
func (c *viewCache) setViews(branch []*blockView) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.branch = branch
}

// visitFinalizedViews passes the complete view of each finalized block to visit, until it returns false.
func (r *outgoingReader) visitFinalizedViews(
	ctx context.Context, client *sdk.Client, ids []sdk.BlockID, members *memberSet, visit func(*blockView) (bool, error),
) error {
	for ; len(ids) > 0; ids = ids[1:] {
		views := r.views.listViews(ids[0].Position, members)
		if len(views) == 0 || *views[0].id != ids[0] || !views[0].isComplete {
			break
		}
		isContinued, err := visit(views[0])
		if !isContinued || err != nil {
			return err
		}
	}
	for block, err := range r.verifier.ReadBlocks(ctx, client, ids) {
		if err != nil {
			return err
		}
		view := r.views.buildView(block, r.verifier.GetOwners(), members)
		if !view.isComplete {
			owners, err := r.verifier.GetBlockOwners(ctx, client, block)
			if err != nil {
				return err
			}
			view = newOutgoingView(block, owners, members)
		}
		isContinued, err := visit(view)
		if !isContinued || err != nil {
			return err
		}
	}
	return nil
}
