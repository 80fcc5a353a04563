package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/big"
	"math/rand/v2"
	"slices"
	"time"
)

// manifestFixedBytes stands for a signed header and a certificate.
const manifestFixedBytes = 800

// pullScheme implements spec/broadcast.md, apart from scoring and the fallback to sync.
type pullScheme struct {
	*node
	assemblies map[uint32]*assembly
	// slowUntil has, for each slow peer, the first block at which it is no longer slow. A block stands for a slot.
	slowUntil map[int]uint32
}

type assembly struct {
	block           uint32
	manifest        []byte
	parts           [][]byte
	verified        big.Int
	missingCount    int
	isHaveScheduled bool
	sources         map[int]*source
}

// source is one peer's state in one assembly.
type source struct {
	announced big.Int
	// outstanding has the time of the request for each part.
	outstanding          map[int]time.Time
	progressAt, failedAt time.Time
}

func newPullScheme(n *node) scheme {
	return &pullScheme{n, map[uint32]*assembly{}, map[int]uint32{}}
}

func (s *pullScheme) getAssembly(block uint32) *assembly {
	if s.assemblies[block] == nil {
		s.assemblies[block] = &assembly{block: block, sources: map[int]*source{}}
		for index := range s.peers {
			s.assemblies[block].sources[index] = &source{outstanding: map[int]time.Time{}}
		}
		delete(s.assemblies, block-2)
	}
	return s.assemblies[block]
}

// getResultBytes returns the size of the results, one byte in 129, which travel in the manifest.
func (s *pullScheme) getResultBytes() int { return s.options.blockBytes / 129 }

func (s *pullScheme) publishBlock(block uint32, data []byte) {
	a, prefixBytes := s.getAssembly(block), manifestFixedBytes+s.getResultBytes()
	binary.LittleEndian.PutUint32(data, block)
	a.manifest, a.parts = slices.Clone(data[:prefixBytes]), slices.Collect(slices.Chunk(data[prefixBytes:], s.options.partKiB<<10))
	for index, part := range a.parts {
		a.manifest = append(a.manifest, computeHash(part)...)
		a.verified.SetBit(&a.verified, index, 1)
	}
	s.recordDelivery(block, computeHash(a.manifest))
	s.publishGossip(a.manifest)
	s.announceParts(a)
}

func (s *pullScheme) getPartHashes(a *assembly) []byte {
	return a.manifest[manifestFixedBytes+s.getResultBytes():]
}

func (s *pullScheme) handleGossip(manifest []byte) {
	a := s.getAssembly(binary.LittleEndian.Uint32(manifest))
	if a.manifest != nil {
		return
	}
	a.manifest = manifest
	a.missingCount = len(s.getPartHashes(a)) / sha256.Size
	a.parts = make([][]byte, a.missingCount)
	if !s.isWithholding {
		s.pollTimeouts(a)
		return
	}
	for index := range a.parts {
		a.verified.SetBit(&a.verified, index, 1)
	}
	s.announceParts(a)
}

// pollTimeouts implements PART-REQUEST-2.
func (s *pullScheme) pollTimeouts(a *assembly) {
	if a.missingCount == 0 || s.assemblies[a.block] != a {
		return
	}
	now := time.Now()
	for index, peer := range a.sources {
		for _, requestedAt := range peer.outstanding {
			if now.Sub(peer.progressAt) >= s.options.timeout || now.Sub(requestedAt) >= 2*s.options.timeout {
				peer.failedAt, s.slowUntil[index] = now, a.block+1+uint32(s.options.slowSlots)
			}
		}
	}
	s.requestParts(a)
	s.startTimer(slotDuration/120, func() { s.pollTimeouts(a) })
}

func (s *pullScheme) handleFrame(sender int, f frame) {
	a := s.getAssembly(f.Block)
	switch f.Kind {
	case kindHave:
		a.sources[sender].announced.SetBytes(f.payload)
	case kindRequest:
		requested := new(big.Int).SetBytes(f.payload)
		for index, part := range a.parts {
			if part != nil && requested.Bit(index) == 1 {
				s.sendFrame(sender, kindPart, a.block, index, part)
			}
		}
		return
	case kindPart:
		s.addPart(a, sender, int(f.Index), f.payload)
	}
	s.requestParts(a)
}

func (s *pullScheme) addPart(a *assembly, sender, index int, part []byte) {
	if index >= len(a.parts) || a.parts[index] != nil || !bytes.HasPrefix(s.getPartHashes(a)[index*sha256.Size:], computeHash(part)) {
		return
	}
	a.parts[index], a.sources[sender].progressAt = part, time.Now()
	a.verified.SetBit(&a.verified, index, 1)
	for _, peer := range a.sources {
		delete(peer.outstanding, index)
	}
	if a.missingCount--; a.missingCount == 0 {
		s.recordDelivery(a.block, computeHash(a.manifest))
		s.announceParts(a)
	} else if !a.isHaveScheduled {
		a.isHaveScheduled = true
		s.startTimer(s.options.haveDelay, func() {
			if a.isHaveScheduled {
				s.announceParts(a)
			}
		})
	}
}

// announceParts implements PART-HAVE-1.
func (s *pullScheme) announceParts(a *assembly) {
	a.isHaveScheduled = false
	for index, peer := range a.sources {
		if new(big.Int).AndNot(&a.verified, &peer.announced).Sign() != 0 {
			s.sendFrame(index, kindHave, a.block, 0, a.verified.Bytes())
		}
	}
}

// requestParts implements PART-REQUEST-1.
func (s *pullScheme) requestParts(a *assembly) {
	if a.missingCount == 0 {
		return
	}
	now, requests := time.Now(), map[int]*big.Int{}
	for _, part := range rand.Perm(len(a.parts)) {
		if a.parts[part] != nil {
			continue
		}
		index := s.chooseSource(a, part, now)
		if index < 0 {
			continue
		}
		peer := a.sources[index]
		if len(peer.outstanding) == 0 {
			peer.progressAt = now
		}
		peer.outstanding[part] = now
		if requests[index] == nil {
			requests[index] = new(big.Int)
		}
		requests[index].SetBit(requests[index], part, 1)
	}
	for index, parts := range requests {
		s.sendFrame(index, kindRequest, a.block, 0, parts.Bytes())
	}
}

// chooseSource returns the peer from which to request a missing part now, or -1.
func (s *pullScheme) chooseSource(a *assembly, part int, now time.Time) int {
	best, bestCost := -1, 0
	for index, peer := range a.sources {
		isSlow := a.block < s.slowUntil[index]
		if requestedAt, isOutstanding := peer.outstanding[part]; isOutstanding {
			if isOverdue := peer.failedAt.After(requestedAt) || isSlow && now.Sub(requestedAt) >= slotDuration/24; !isOverdue {
				return -1
			}
			continue
		}
		cost := len(peer.outstanding)
		if isSlow {
			cost += s.options.maxOutstanding + 1
		}
		if peer.announced.Bit(part) == 1 && (best < 0 || cost < bestCost) {
			best, bestCost = index, cost
		}
	}
	if best >= 0 && len(a.sources[best].outstanding) >= s.options.maxOutstanding {
		return -1
	}
	return best
}
