package broadcast

import (
	"fmt"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// assembly is a manifest with the verified parts of its block (PART-ASSEMBLE-1). All its times are monotonic.
type assembly struct {
	root     types.Root
	manifest *types.BlockManifest
	// encoded and hashes are those of the whole block, and nil before the first part. A verified part's range never changes.
	encoded  []byte
	hashes   []types.Root
	verified types.Bits
	// requests has, for each missing part, its request that is not overdue, or the zero value.
	requests []partRequest
	links    map[*Peer]*link
	// granted has the parts that were queued for each node key (PART-SERVE-1).
	granted   map[types.EdKey]types.Bits
	hasFailed bool

	acceptedAt, progressAt, servedAt time.Duration
	// nextHaveAt is the earliest time of the next announcement, which is needed if hasUnannouncedParts.
	nextHaveAt          time.Duration
	hasUnannouncedParts bool
}

type partRequest struct {
	peer      *Peer
	overdueAt time.Duration
	wasSlow   bool
}

// link is the state of one assembly and one peer.
type link struct {
	// requested has all parts that were asked of the peer, and unsent those that TakePartSets has not returned, or is nil.
	requested, unsent types.Bits
	// deadline is when the peer times out unless it delivers a part.
	deadline time.Duration
	// queued has the indices that TakePart has not returned.
	queued []int
	// announcedCount is the number of parts in the last have that was sent.
	announcedCount int
	isHaveDue      bool
}

func (a *assembly) countParts() int  { return len(a.manifest.PartRoots) }
func (a *assembly) isComplete() bool { return a.verified.Count() == a.countParts() }

func (a *assembly) getLink(peer *Peer) *link {
	if a.links[peer] == nil {
		a.links[peer] = &link{requested: types.NewBits(a.countParts())}
	}
	return a.links[peer]
}

// getPartRange returns the indices of a part's transfers.
func (a *assembly) getPartRange(index int) (start, end int) {
	return index * types.PartTransfers, min((index+1)*types.PartTransfers, int(a.manifest.TransferCount))
}

func (a *assembly) slicePart(index int) []byte {
	transfers, _ := types.SliceTransfers(a.encoded)
	start, end := a.getPartRange(index)
	return transfers[start*types.SignedTransferBytes : end*types.SignedTransferBytes]
}

// verifyPart implements the check of PART-VERIFY-1 and returns the transfers' hashes. It needs no lock.
func (a *assembly) verifyPart(part *types.EncodedPart) ([]types.Root, error) {
	transfers := types.ViewTransfers(part.Transfers)
	if start, end := a.getPartRange(int(part.Index)); len(transfers) != end-start {
		return nil, fmt.Errorf("PART-VERIFY-1: part index=%d of block_root=%s has %d transfers, expected %d", part.Index, a.root, len(transfers), end-start)
	}
	hashes := types.HashTransfers(transfers)
	if root, expected := types.ComputePartRoots(transfers, hashes)[0], a.manifest.PartRoots[part.Index]; root != expected {
		return nil, fmt.Errorf("PART-VERIFY-1: part index=%d of block_root=%s has root=%s, expected %s", part.Index, a.root, root, expected)
	}
	return hashes, nil
}

func (a *assembly) addPart(index int, transfers []byte, hashes []types.Root) {
	if a.encoded == nil {
		a.encoded, a.hashes = a.manifest.AllocateEncoding(), make([]types.Root, a.manifest.TransferCount)
	}
	copy(a.slicePart(index), transfers)
	copy(a.hashes[index*types.PartTransfers:], hashes)
	a.verified.Set(index)
	a.requests[index] = partRequest{}
}

// getBlock returns the block of a complete assembly, without copying or hashing a transfer.
func (a *assembly) getBlock() *types.Block {
	block := &types.Block{SignedBlock: a.manifest.Block, Root: a.root, TransferHashes: a.hashes, ActualBodyRoot: a.manifest.ComputeBodyRoot(), Encoded: a.encoded}
	transfers, _ := types.SliceTransfers(a.encoded)
	block.Body.Transfers = types.ViewTransfers(transfers)
	return block
}
