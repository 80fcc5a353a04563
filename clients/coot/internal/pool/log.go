package pool

import (
	"maps"
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// LogEntry is a held transfer on disk.
type LogEntry struct {
	Signed types.SignedTransfer
	Hash   types.Root
	// Key is the key under which the signature has verified, or zero.
	Key types.EdKey
}

func (e *LogEntry) getID() types.TransferID {
	return types.TransferID{Sender: e.Signed.Transfer.GetSender(), Nonce: e.Signed.Transfer.Nonce, Hash: e.Hash}
}

// Log keeps held transfers in the order of acceptance, in volumes. It is safe for concurrent use, and does not return if the disk fails.
type Log interface {
	Append([]LogEntry)
	// Sync makes all earlier appends durable.
	Sync()
	// Rotate starts a new volume unless the last one is empty.
	Rotate()
	// ListVolumes returns the ascending volume numbers. Only the last volume grows.
	ListVolumes() []uint32
	// Scan reports whether visit returned true for every entry of a volume. An entry is valid during the call only.
	Scan(volume uint32, visit func(*LogEntry) bool) bool
	DeleteVolume(volume uint32)
}

// markedLog knows the volumes that the head has passed, so that reading the queues does not cost more as a stall goes on.
type markedLog struct {
	Log
	// mutex is taken after Pool.mutex. It guards passedBy, and keeps the positions of scanUnpassedLocked stable.
	mutex sync.Mutex
	// passedBy has, for each such volume, a block of the head's chain that has passed all its nonces.
	passedBy map[uint32]*chain.Entry
}

// scanVolumes visits the entries of volumes until visit returns false. One transfer may have several.
func (l *markedLog) scanVolumes(volumes []uint32, visit func(*LogEntry) bool) {
	for _, volume := range volumes {
		if !l.Scan(volume, visit) {
			return
		}
	}
}

// orderFromBothEnds alternates between the newest and the oldest volumes, whose transfers a bank asks for most.
func orderFromBothEnds(volumes []uint32) (ordered []uint32) {
	for index, volume := range volumes {
		ordered = append(ordered, volumes[len(volumes)-1-index], volume)
	}
	return ordered[:len(volumes)]
}

func (l *markedLog) listUnpassed() []uint32 {
	defer l.lock()()
	return l.listUnpassedLocked()
}

func (l *markedLog) listUnpassedLocked() []uint32 {
	return slices.DeleteFunc(l.ListVolumes(), func(volume uint32) bool { return l.passedBy[volume] != nil })
}

// scanUnpassedLocked visits at least the entries that the head has not passed. The caller holds both locks.
func (l *markedLog) scanUnpassedLocked(visit func(*LogEntry)) {
	l.scanVolumes(l.listUnpassedLocked(), func(entry *LogEntry) bool {
		visit(entry)
		return true
	})
}

func (l *markedLog) lock() (unlock func()) {
	l.mutex.Lock()
	return l.mutex.Unlock
}

func (l *markedLog) forgetOrphanedMarks(blockChain *chain.Chain) {
	defer l.lock()()
	maps.DeleteFunc(l.passedBy, func(_ uint32, block *chain.Entry) bool {
		isCanonical, _ := blockChain.Tree.ClassifyEntry(block)
		return !isCanonical
	})
}

func (l *markedLog) isPassedBy(volume uint32, post *state.State) bool {
	return l.Scan(volume, func(entry *LogEntry) bool {
		return isPassed(post, entry.Signed.Transfer.GetSender(), entry.Signed.Transfer.Nonce)
	})
}

// deletePassedVolume first hides the volume from scanUnpassedLocked, so that it need not hold the lock during the deletion.
func (l *markedLog) deletePassedVolume(volume uint32, finalized *chain.Entry) {
	unlock := l.lock()
	l.passedBy[volume] = finalized
	unlock()
	l.DeleteVolume(volume)
	defer l.lock()()
	delete(l.passedBy, volume)
}

// CompactLog marks the volumes that the head has passed, and deletes those that the finalized nonces have passed (HOLD-2).
// Call it about once an epoch, from one goroutine.
func (p *Pool) CompactLog() {
	p.log.Rotate()
	volumes := p.log.ListVolumes()
	for _, volume := range volumes[:len(volumes)-1] {
		var view *chain.View
		var mark *chain.Entry
		p.withLock(func() {
			defer p.log.lock()()
			view, mark = p.view, p.log.passedBy[volume]
		})
		if p.log.isPassedBy(volume, view.FinalizedState) {
			p.log.deletePassedVolume(volume, view.Finalized)
		} else if mark == nil && p.log.isPassedBy(volume, view.HeadState) {
			p.withLock(func() {
				defer p.log.lock()()
				if p.view.ReorgCount == view.ReorgCount {
					p.log.passedBy[volume] = view.Head
				}
			})
		}
	}
	p.moveIdleEntries()
}
