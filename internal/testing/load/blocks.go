package load

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// block is what the banks need of a block. It is immutable.
type block struct {
	root, parentRoot types.Root
	slot             uint64
	transfers        []types.Transfer
	results          []uint8
	operations       []types.SignedOperation
	// indicesByMember lists the transfers that each member's accounts send.
	indicesByMember map[uint64][]uint32
}

// getStatus returns the status of a transfer of the block (STATUS-1).
func (b *block) getStatus(id types.TransferID, index uint32, isFinalized bool) sdk.TransferStatus {
	status := sdk.TransferStatus{ID: id, Status: sdk.StatusIncluded, Finalized: isFinalized, BlockSlot: b.slot, BlockRoot: b.root, Index: new(uint64(index))}
	if isFinalized {
		name, reason := types.DescribeResult(b.results[index])
		status.Status, status.Reason = sdk.Status(name), reason
	}
	return status
}

// blockCache downloads each block once for all banks.
type blockCache struct {
	accounts []types.Account // Of the initial state.

	mutex     sync.Mutex
	blocks    map[types.Root]*block
	downloads map[types.Root]chan struct{} // Closed when the download has ended.
}

func newBlockCache(accounts []types.Account) *blockCache {
	return &blockCache{accounts: accounts, blocks: map[types.Root]*block{}, downloads: map[types.Root]chan struct{}{}}
}

// getBlock waits for another bank's download. If that fails, it uses the caller's node.
func (c *blockCache) getBlock(ctx context.Context, client *sdk.Client, root types.Root) (*block, error) {
	c.mutex.Lock()
	for c.downloads[root] != nil {
		done := c.downloads[root]
		c.mutex.Unlock()
		<-done
		c.mutex.Lock()
	}
	if cached := c.blocks[root]; cached != nil {
		c.mutex.Unlock()
		return cached, nil
	}
	done := make(chan struct{})
	c.downloads[root] = done
	c.mutex.Unlock()

	downloaded, err := c.downloadBlock(ctx, client, root)

	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil {
		c.blocks[root] = downloaded
	}
	delete(c.downloads, root)
	close(done)
	return downloaded, err
}

func (c *blockCache) downloadBlock(ctx context.Context, client *sdk.Client, root types.Root) (*block, error) {
	signed, err := client.GetBlockByRoot(ctx, root)
	if err != nil {
		return nil, err
	}
	body := &signed.Body
	if len(body.Results) != len(body.Transfers) {
		return nil, fmt.Errorf("STF-TRANSFER-2: block=%s has %d results, expected %d", root, len(body.Results), len(body.Transfers))
	}
	b := &block{
		root: root, parentRoot: signed.Header.ParentRoot, slot: signed.Header.Slot, results: body.Results, operations: body.Operations,
		transfers: make([]types.Transfer, len(body.Transfers)), indicesByMember: map[uint64][]uint32{},
	}
	for index := range body.Transfers {
		b.transfers[index] = body.Transfers[index].Transfer
		if sender := b.transfers[index].Sender; sender < uint64(len(c.accounts)) {
			member := c.accounts[sender].Member
			b.indicesByMember[member] = append(b.indicesByMember[member], uint32(index))
		}
	}
	return b, nil
}

var errNotDescendant = errors.New("the block does not descend from the finalized block")

// getBranch returns the blocks after base, up to tip, oldest first.
func (c *blockCache) getBranch(ctx context.Context, client *sdk.Client, tip, base types.Root, baseSlot uint64) (branch []*block, err error) {
	for root := tip; root != base; {
		b, err := c.getBlock(ctx, client, root)
		if err != nil {
			return nil, err
		}
		if b.slot <= baseSlot {
			return nil, errNotDescendant
		}
		branch, root = append(branch, b), b.parentRoot
	}
	slices.Reverse(branch)
	return branch, nil
}

func (c *blockCache) evictThrough(slot uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.blocks, func(_ types.Root, b *block) bool { return b.slot <= slot })
}
