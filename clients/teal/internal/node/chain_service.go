package node

import (
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/gossip"
	"puddlewick.example/puddlewick/clients/teal/internal/pool"
	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

var errStopped = gossip.Ignore("GOSSIP-3", types.CodeSyncing, "the node is shutting down")

// ChainService owns the chain and everything that must change together with it. Its unexported methods other
// than withLock, withLockAndPublish, checkTransferSignatures and stop require its lock. It implements syncer.Node.
type ChainService struct {
	node *Node

	mutex     sync.Mutex // Guards the fields below, and those of other services that name this lock.
	isStopped bool
	chain     *chain.Chain
	validator *gossip.Validator
	pool      *pool.Pool
	state     syncer.State
	// assumesSynced is --assume-synced, until the node is first ready.
	assumesSynced  bool
	isPinned       bool
	divergence     *chain.Failure
	upgradeWarning warning
	orphans        orphanBuffer
	// lastImportedSlot is the highest slot of a block imported on any branch.
	lastImportedSlot uint64
	// publishedHead is the block of the last head event, and publishedChain its chain from a finalized block on.
	publishedHead  *chain.Entry
	publishedChain []*chain.Entry
	// sampledAt is when NET-PEERS-6 last caused dials.
	sampledAt time.Time
	// wasSampleAhead tells whether most of the sampled stake was ahead a slot ago.
	wasSampleAhead bool
}

// withLock calls action with the lock, after ending a readiness that has expired. action must not change
// the chain or the sync state. Timers and connections may outlive Close, after which nothing is called.
func (c *ChainService) withLock(action func()) {
	requestSlot := c.node.GetClockSlot()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isStopped {
		return
	}
	hasExpired := c.followExpiry()
	if hasExpired {
		c.publishChanges()
	}
	c.node.lastLockedSlot.Store(requestSlot)
	action()
}

// withLockAndPublish is withLock for an action that may change the chain or the sync state. It then publishes the changes.
func (c *ChainService) withLockAndPublish(action func()) {
	c.withLock(func() {
		action()
		c.publishChanges()
	})
}

func (c *ChainService) stopUpdates() { c.withLock(func() { c.isStopped = true }) }

// UpdateChain calls update with exclusive access to the chain and returns its rejection, if any.
func (c *ChainService) UpdateChain(update func(*chain.Chain) error) (err error) {
	c.withLockAndPublish(func() {
		err = update(c.chain)
		c.node.exitUnlessRejection(err)
	})
	return err
}

// ReadChain calls read with exclusive access to the chain, and with the snapshot of that moment.
func (c *ChainService) ReadChain(read func(*chain.Chain, *Snapshot)) {
	c.withLock(func() { read(c.chain, c.node.loadSnapshot()) })
}

// HasAllEntries reports whether no entry of view has left the block tree. It asks the tree under the lock, because blocks
// are deleted before the next snapshot is published. A block that is deleted and imported again has a new entry.
func (c *ChainService) HasAllEntries(view *chain.View) (hasAll bool) {
	c.withLock(func() {
		hasAll = c.chain.GetFinalized() == view.GetFinalized() && c.chain.GetEntry(view.GetHead().Root) == view.GetHead()
	})
	return hasAll
}

// addCertificate takes a verified certificate or block proof, unless its sets were retired meanwhile.
func (c *ChainService) addCertificate(certificate *types.Certificate) {
	n := c.node
	if voters := c.GetView().FindVoters(&certificate.Data); voters != nil {
		n.addTargets(certificate, voters)
	}
	c.withLockAndPublish(func() {
		if voters := n.snapshot.Load().FindVoters(&certificate.Data); voters != nil {
			n.ExitOnError(c.chain.AddCertificate(certificate, voters, n.GetTimeMs()))
			n.segmentLinks.fallback.noteCertificate(&certificate.Data, n.Network.GetDuration(1))
			n.segments.noteCertificate(&certificate.Data)
			n.echoes.noteCertificate()
			c.noteMissedBlock(certificate.Data.BlockRoot, certificate.Data.GetBlockPosition())
		}
	})
}

// noteMissedBlock tells the syncer of a block at or before maxPosition that should have been pushed, unless it has arrived.
func (c *ChainService) noteMissedBlock(root types.Root, maxPosition types.Position) {
	if !maxPosition.IsInitial() && maxPosition.IsAfter(c.chain.GetHead().Header.Position) && c.isReady() && c.GetSyncDelay(root) == 0 {
		c.node.Syncer.NoteMissedBlock(root, maxPosition)
	}
}
