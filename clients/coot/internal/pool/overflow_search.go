package pool

import (
	"cmp"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// findInOverflow returns the hashes of the submissions that are queued on disk only.
// A regular sender's entries in the log are its queue. An irregular one's may be of other branches, so its queue is traced from the tail.
func (p *Pool) findInOverflow(submissions []submission) map[types.Root]bool {
	isOnDisk, edgesBySender := map[types.Root]bool{}, map[uint64][]edge{}
	var soughtOfIrregular []*submission
	for index := range submissions {
		transfer := &submissions[index].Signed.Transfer
		if !p.queues.overflows[transfer.GetSender()].hasNonce(transfer.Nonce) {
			continue
		}
		isOnDisk[submissions[index].Hash] = false
		if _, isIrregular := p.irregular[transfer.GetSender()]; isIrregular {
			edgesBySender[transfer.GetSender()], soughtOfIrregular = nil, append(soughtOfIrregular, &submissions[index])
		}
	}
	if len(isOnDisk) == 0 {
		return isOnDisk
	}
	p.isScanningLog.Store(true)
	defer p.isScanningLog.Store(false)
	defer p.log.lock()()
	missingCount := len(isOnDisk)
	p.log.scanVolumes(orderFromBothEnds(p.log.listUnpassedLocked()), func(entry *LogEntry) bool {
		if isFound, isSought := isOnDisk[entry.Hash]; isSought && !isFound {
			isOnDisk[entry.Hash] = true
			missingCount--
		}
		transfer := &entry.Signed.Transfer
		if edges, isTraced := edgesBySender[transfer.GetSender()]; isTraced && p.queues.overflows[transfer.GetSender()].hasNonce(transfer.Nonce) {
			edgesBySender[transfer.GetSender()] = append(edges, edge{from: getLink(transfer), to: getSuccessorLink(transfer, entry.Hash)})
		}
		return missingCount > 0 || len(edgesBySender) > 0
	})
	for sender, edges := range edgesBySender {
		edgesBySender[sender] = traceChain(edges, p.queues.overflows[sender].tail)
	}
	for _, sought := range soughtOfIrregular {
		transfer := &sought.Signed.Transfer
		queued, distance := edgesBySender[transfer.GetSender()], p.queues.overflows[transfer.GetSender()].tail.nonce-transfer.Nonce-1
		isOnDisk[sought.Hash] = isOnDisk[sought.Hash] && distance < uint64(len(queued)) && queued[distance].to == getSuccessorLink(transfer, sought.Hash)
	}
	return isOnDisk
}

// hasNonce reports whether one of the transfers has nonce. o may be nil.
func (o *overflow) hasNonce(nonce uint64) bool {
	return o != nil && nonce < o.tail.nonce && o.tail.nonce-nonce <= uint64(o.count)
}

// traceChain returns the chain of edges that ends at tail, last first. It overwrites edges.
func traceChain(edges []edge, tail link) []edge {
	slices.SortFunc(edges, func(left, right edge) int { return cmp.Compare(right.to.nonce, left.to.nonce) })
	traced := edges[:0]
	for _, current := range edges {
		if current.to == tail {
			traced, tail = append(traced, current), current.from
		}
	}
	return traced
}
