package main

import (
	"bytes"
	"crypto/sha256"
	"math"
	"math/bits"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"github.com/klauspost/reedsolomon"
)

const (
	// signedRootBytes stands for a signed header. It starts with the Merkle root of the coded parts.
	signedRootBytes = 288
	// repairDelay is how long a node receives nothing before it pulls the rest: a little over one round trip.
	repairDelay = 120 * time.Millisecond
)

// codedScheme pushes each Reed-Solomon part along its own spanning tree. A part carries its Merkle
// branch, so it is verified and forwarded without a manifest. A node that has enough parts stops its
// peers' pushes with a have, rebuilds the other parts and pushes those. A stalled node pulls what it
// lacks from peers that have sent a have.
type codedScheme struct {
	*node
	encoder               reedsolomon.Encoder
	dataCount, totalCount int
	branchLength          int
	blocks                map[uint32]*codedBlock
}

type codedBlock struct {
	root []byte
	// payloads has, for each verified part, the signed root, the branch and the shard.
	payloads                [][]byte
	leaves                  [][]byte
	verifiedCount           int
	completePeers           []int
	progressAt, requestedAt time.Time
}

// countCodedParts keeps parts above 8 kB, and their number within the 256 of GF(2^8) at a redundancy of 2.
func countCodedParts(o options) (dataCount, totalCount int) {
	dataCount = min(max(o.blockBytes/40_000, 32), 128)
	return dataCount, int(math.Ceil(float64(dataCount) * o.redundancy))
}

func newCodedScheme(n *node) scheme {
	dataCount, totalCount := countCodedParts(n.options)
	encoder := must(reedsolomon.New(dataCount, totalCount-dataCount, reedsolomon.WithInversionCache(false)))
	return &codedScheme{n, encoder, dataCount, totalCount, bits.Len(uint(totalCount - 1)), map[uint32]*codedBlock{}}
}

func (s *codedScheme) getBlock(block uint32) *codedBlock {
	if s.blocks[block] == nil {
		b := &codedBlock{payloads: make([][]byte, s.totalCount), leaves: make([][]byte, s.totalCount), progressAt: time.Now()}
		s.blocks[block] = b
		delete(s.blocks, block-2)
		s.pollRepair(block, b)
	}
	return s.blocks[block]
}

func (s *codedScheme) getShardOffset() int { return signedRootBytes + s.branchLength*sha256.Size }

func (s *codedScheme) getShardBytes() int {
	return (s.options.blockBytes + s.dataCount - 1) / s.dataCount
}

func (s *codedScheme) publishBlock(block uint32, data []byte) {
	b := s.getBlock(block)
	for index := range s.dataCount {
		b.payloads[index] = make([]byte, s.getShardOffset()+s.getShardBytes())
		copy(b.payloads[index][s.getShardOffset():], data[index*s.getShardBytes():])
		b.leaves[index] = computeHash(b.payloads[index][s.getShardOffset():])
	}
	b.verifiedCount = s.dataCount
	s.completeBlock(block, b)
}

func (*codedScheme) handleGossip([]byte) {}

func (s *codedScheme) handleFrame(sender int, f frame) {
	b, index := s.getBlock(f.Block), int(f.Index)
	switch {
	case f.Kind == kindHave:
		b.completePeers = append(b.completePeers, sender)
	case f.Kind == kindRequest && b.payloads[index] != nil:
		s.sendFrame(sender, kindPart, f.Block, index, b.payloads[index])
	case f.Kind == kindPart && b.payloads[index] == nil:
		leaf := computeHash(f.payload[s.getShardOffset():])
		root := leaf
		for height := range s.branchLength {
			pair := [][]byte{root, f.payload[signedRootBytes+height*sha256.Size:][:sha256.Size]}
			root = computeHash(pair[index>>height&1], pair[1-index>>height&1])
		}
		if !bytes.HasPrefix(f.payload, root) {
			return
		}
		b.root, b.payloads[index], b.leaves[index], b.progressAt = root, f.payload, leaf, time.Now()
		s.pushPart(f.Block, b, index)
		if b.verifiedCount++; b.verifiedCount == s.dataCount {
			s.completeBlock(f.Block, b)
		}
	}
}

func (s *codedScheme) pushPart(block uint32, b *codedBlock, index int) {
	for _, child := range s.children[block][index] {
		if !slices.Contains(b.completePeers, child) {
			s.sendFrame(child, kindPart, block, index, b.payloads[index])
		}
	}
}

// completeBlock rebuilds the missing parts and their Merkle tree, whose root shows that the proposer encoded one block.
func (s *codedScheme) completeBlock(block uint32, b *codedBlock) {
	for index := range s.peers {
		s.sendFrame(index, kindHave, block, 0, nil)
	}
	offset, shards := s.getShardOffset(), make([][]byte, s.totalCount)
	var unsentIndices []int
	for index, payload := range b.payloads {
		if payload == nil || b.root == nil {
			unsentIndices = append(unsentIndices, index)
		}
		if payload == nil {
			b.payloads[index] = make([]byte, offset+s.getShardBytes())
			payload = b.payloads[index][:offset] // The encoder fills the capacity of an empty shard.
		}
		shards[index] = payload[offset:]
	}
	runtime.Gosched() // The haves leave before the decoding starts.
	check(s.encoder.Reconstruct(shards))
	leafCount := 1 << s.branchLength
	tree := slices.Repeat([][]byte{make([]byte, sha256.Size)}, 2*leafCount)
	for index, leaf := range b.leaves {
		if leaf == nil {
			leaf = computeHash(shards[index])
		}
		tree[leafCount+index] = leaf
	}
	for index := leafCount - 1; index > 0; index-- {
		tree[index] = computeHash(tree[2*index], tree[2*index+1])
	}
	s.recordDelivery(block, tree[1])
	for _, index := range unsentIndices {
		copy(b.payloads[index], tree[1])
		for height := range s.branchLength {
			copy(b.payloads[index][signedRootBytes+height*sha256.Size:], tree[(leafCount+index)>>height^1])
		}
		s.pushPart(block, b, index)
	}
}

func (s *codedScheme) pollRepair(block uint32, b *codedBlock) {
	missingCount := s.dataCount - b.verifiedCount
	if s.options.isPushOnly || missingCount <= 0 || s.blocks[block] != b {
		return
	}
	if len(b.completePeers) > 0 && time.Since(b.progressAt) >= repairDelay && time.Since(b.requestedAt) >= s.options.timeout {
		b.requestedAt = time.Now()
		for _, index := range rand.Perm(s.totalCount) {
			if b.payloads[index] == nil && missingCount > 0 {
				missingCount--
				s.sendFrame(b.completePeers[missingCount%len(b.completePeers)], kindRequest, block, index, nil)
			}
		}
	}
	s.startTimer(repairDelay/3, func() { s.pollRepair(block, b) })
}
