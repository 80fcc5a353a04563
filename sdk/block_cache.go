package sdk

import (
	"context"
	"net/url"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
)

// A block is read as the head and again when it is final, may span many pages of a feed, and has
// the transfers of every member. The limit on transfers is about 12 MiB.
const (
	minCachedBlocks    = 2
	maxCachedBlocks    = 64
	maxCachedTransfers = 100_000
)

// downloadHedgeDelay, and the time for a recent block's size, a caller waits for a download from another node.
const downloadHedgeDelay = 50 * time.Millisecond

// blockCache has the latest blocks whose bodies were verified. It is safe for concurrent use.
type blockCache struct {
	mutex         sync.Mutex
	blocks        []Block // In order of insertion.
	transferCount int
	downloads     map[types.Root]*blockDownload
}

type blockDownload struct {
	client *Client
	// hedgeTime ends the wait of callers that use another node. It is zero for a download of Pool.CallHedge.
	hedgeTime time.Time
	done      chan struct{} // Closed when the download has ended.
	err       error         // Nil also if its caller has cancelled it.
}

// findBlock does not wait for a download.
func (c *blockCache) findBlock(root types.Root) (block Block, exists bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.findBlockLocked(root)
}

func (c *blockCache) findBlockLocked(root types.Root) (block Block, exists bool) {
	index := slices.IndexFunc(c.blocks, func(block Block) bool { return block.Root == root })
	if index < 0 {
		return Block{}, false
	}
	return c.blocks[index], true
}

// getBlock waits for another caller's download of root. If there is none, or it fails or is slow at another node, it calls download.
func (c *blockCache) getBlock(ctx context.Context, client *Client, root types.Root, download func() (Block, error)) (Block, error) {
	session := client.getSession()
	c.mutex.Lock()
	for c.downloads[root] != nil {
		other := c.downloads[root]
		var hedge <-chan time.Time
		if other.client != client {
			if !time.Now().Before(other.hedgeTime) {
				break
			}
			hedge = time.After(time.Until(other.hedgeTime))
		}
		c.mutex.Unlock()
		select {
		case <-other.done:
		case <-hedge:
		case <-ctx.Done():
			return Block{}, context.Cause(ctx)
		}
		if other.client == client && other.err != nil {
			return Block{}, other.err
		}
		if session.Err() != nil { // The pool left client's node during the wait.
			return Block{}, &url.Error{Op: "fetch", URL: client.URL(), Err: context.Cause(session)}
		}
		c.mutex.Lock()
	}
	if block, exists := c.findBlockLocked(root); exists {
		c.mutex.Unlock()
		return block, nil
	}
	if c.downloads == nil {
		c.downloads = map[types.Root]*blockDownload{}
	}
	own := &blockDownload{client: client, done: make(chan struct{})}
	if ctx.Value(hedgeCallKey{}) == nil {
		own.hedgeTime = time.Now().Add(downloadHedgeDelay + time.Duration(c.getLargestTransferCountLocked())*importTimePerTransfer)
	}
	c.downloads[root] = own
	c.mutex.Unlock()

	block, err := download()
	if ctx.Err() == nil {
		own.err = err
	}

	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.downloads[root] == own {
		delete(c.downloads, root)
	}
	close(own.done)
	if _, exists := c.findBlockLocked(root); err == nil && !exists {
		c.addBlockLocked(block)
	}
	return block, err
}

func (c *blockCache) addBlockLocked(block Block) {
	c.blocks = append(c.blocks, block)
	c.transferCount += len(block.Body.Transfers)
	for len(c.blocks) > maxCachedBlocks || len(c.blocks) > minCachedBlocks && c.transferCount > maxCachedTransfers {
		c.transferCount -= len(c.blocks[0].Body.Transfers)
		c.blocks = slices.Delete(c.blocks, 0, 1)
	}
}

// getLargestTransferCount covers the latest minCachedBlocks blocks.
func (c *blockCache) getLargestTransferCount() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getLargestTransferCountLocked()
}

func (c *blockCache) getLargestTransferCountLocked() (count int) {
	for _, block := range c.blocks[max(len(c.blocks)-minCachedBlocks, 0):] {
		count = max(count, len(block.Body.Transfers))
	}
	return count
}
