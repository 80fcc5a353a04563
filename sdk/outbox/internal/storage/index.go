package storage

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/sdk"
)

const (
	// Each level of the index consumes fanOutBits of a hash.
	fanOutBits = 2
	fanOut     = 1 << fanOutBits
	maxDepth   = 64 / fanOutBits
	// maxNodeEntries keeps a node within readAheadBytes.
	maxNodeEntries = 250
	// maxCachedNodes take about 8 MiB.
	maxCachedNodes = 4096
)

// indexEntry points from the hash of a UETR to a frame with a record that has that UETR.
type indexEntry struct {
	hash   uint64
	offset int64
}

// indexNode is immutable once written. A child's offset is 0 if it has none.
type indexNode struct {
	children [fanOut]int64
	entries  []indexEntry // Sorted by hash.
}

// recordIndex finds records by UETR. On disk it is a copy-on-write trie in which every node buffers entries
// until it overflows into its children, so an insertion writes a few hundred bytes, not a page. A lookup reads a
// whole path of checksummed nodes from the snapshot's root: damage can fail it, but cannot hide a record.
type recordIndex struct {
	log  *logFile
	root int64
	// recent has the entries since the last snapshot, and repeated those whose hash is already in recent.
	recent   map[uint64]int64
	repeated map[uint64][]int64
	nodes    *simplelru.LRU[int64, indexNode]
}

func newRecordIndex(log *logFile) *recordIndex {
	nodes, _ := simplelru.NewLRU[int64, indexNode](maxCachedNodes, nil) // It fails only for a size below 1.
	index := &recordIndex{log: log, nodes: nodes}
	index.setRoot(0)
	return index
}

// setRoot adopts a trie that has every entry so far.
func (x *recordIndex) setRoot(root int64) {
	x.root, x.recent, x.repeated = root, map[uint64]int64{}, map[uint64][]int64{}
}

// hashUETR is keyed, because other members choose the UETRs of incoming payments.
func (x *recordIndex) hashUETR(uetr sdk.UETR) uint64 {
	var input [32]byte
	copy(input[:], x.log.salt[:])
	copy(input[len(x.log.salt):], uetr[:])
	hash := ssz.HashBytes(input[:])
	return binary.LittleEndian.Uint64(hash[:])
}

func (x *recordIndex) addRecord(uetr sdk.UETR, offset int64) {
	hash := x.hashUETR(uetr)
	if _, exists := x.recent[hash]; exists {
		x.repeated[hash] = append(x.repeated[hash], offset)
	} else {
		x.recent[hash] = offset
	}
}

// findOffsets returns, in ascending order, the offset of every frame that may have a record with uetr.
func (x *recordIndex) findOffsets(uetr sdk.UETR) (offsets []int64, err error) {
	hash := x.hashUETR(uetr)
	if offset, exists := x.recent[hash]; exists {
		offsets = append(append(offsets, offset), x.repeated[hash]...)
	}
	for offset, depth := x.root, 0; offset != 0; depth++ {
		node, err := x.readNode(offset)
		if err != nil {
			return nil, err
		}
		position, _ := slices.BinarySearchFunc(node.entries, hash, func(entry indexEntry, hash uint64) int { return cmp.Compare(entry.hash, hash) })
		for ; position < len(node.entries) && node.entries[position].hash == hash; position++ {
			offsets = append(offsets, node.entries[position].offset)
		}
		offset = node.children[getChildIndex(hash, depth)]
	}
	slices.Sort(offsets)
	return slices.Compact(offsets), nil
}

// getChildIndex is 0 from maxDepth on.
func getChildIndex(hash uint64, depth int) int {
	return int(hash << (depth * fanOutBits) >> (64 - fanOutBits))
}

// writeRecent moves the recent entries into the trie.
func (x *recordIndex) writeRecent() error {
	entries := make([]indexEntry, 0, len(x.recent))
	for hash, offset := range x.recent {
		entries = append(entries, indexEntry{hash, offset})
		for _, offset := range x.repeated[hash] {
			entries = append(entries, indexEntry{hash, offset})
		}
	}
	root, err := x.insertEntries(x.root, 0, entries)
	if err == nil {
		x.setRoot(root)
	}
	return err
}

// insertEntries returns the offset of a copy of the node at offset that also has added.
func (x *recordIndex) insertEntries(offset int64, depth int, added []indexEntry) (int64, error) {
	if len(added) == 0 {
		return offset, nil
	}
	if depth == maxDepth { // One UETR was used hundreds of times. Its entries form a list.
		return x.writeNode(indexNode{children: [fanOut]int64{offset}, entries: added}), nil
	}
	node, err := x.readNode(offset)
	if err != nil {
		return 0, err
	}
	x.nodes.Remove(offset)
	entries := slices.Concat(node.entries, added)
	slices.SortFunc(entries, func(a, b indexEntry) int { return cmp.Compare(a.hash, b.hash) })
	if len(entries) <= maxNodeEntries {
		return x.writeNode(indexNode{node.children, entries}), nil
	}
	for childIndex, childOffset := range node.children {
		count := 0
		for count < len(entries) && getChildIndex(entries[count].hash, depth) == childIndex {
			count++
		}
		node.children[childIndex], err = x.insertEntries(childOffset, depth+1, entries[:count])
		if err != nil {
			return 0, err
		}
		entries = entries[count:]
	}
	return x.writeNode(indexNode{children: node.children}), nil
}

func (x *recordIndex) writeNode(node indexNode) int64 {
	x.log.flushLargeBuffer()
	return x.log.appendFrame(indexFrame, 8*fanOut+16*len(node.entries), func(output []byte) []byte {
		for _, child := range node.children {
			output = appendIntegers(output, uint64(child))
		}
		for _, entry := range node.entries {
			output = appendIntegers(output, entry.hash, uint64(entry.offset))
		}
		return output
	})
}

func (x *recordIndex) readNode(offset int64) (indexNode, error) {
	node, isCached := x.nodes.Get(offset)
	if isCached || offset == 0 {
		return node, nil
	}
	payload, err := x.log.readPayload(offset, indexFrame)
	if err != nil {
		return node, err
	}
	input := decoder(payload)
	for childIndex := range node.children {
		node.children[childIndex] = int64(input.readInteger())
	}
	node.entries = make([]indexEntry, len(input)/16)
	for position := range node.entries {
		node.entries[position] = indexEntry{input.readInteger(), int64(input.readInteger())}
	}
	x.nodes.Add(offset, node)
	return node, nil
}
