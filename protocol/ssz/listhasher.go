package ssz

import "slices"

// ListHasher computes the roots of successive versions of a long list of containers,
// and hashes only what differs from the previous version. The zero value is ready for use.
type ListHasher[Element comparable] struct {
	elements []Element
	// levels[h] holds the nodes at height h that cover an element.
	levels [][]Root
}

type unlimitedList[Element any] []Element

func (unlimitedList[Element]) Limit() uint64 { return 1 << 32 }

// HashList returns the root of list as a List[Element, 2^depth]. depth is the same in all calls.
func (h *ListHasher[Element]) HashList(list []Element, depth int) Root {
	if h.levels == nil || len(list) < len(h.elements) {
		*h = ListHasher[Element]{levels: make([][]Root, depth+1)}
	}
	indices, changed := h.listChanges(list)
	return h.HashChanges(indices, changed, depth)
}

// HashChanges is HashList for the previous version with changed[i] at indices[i], and follows a call of HashList.
// indices ascend, and extend that version without a gap. It overwrites them.
func (h *ListHasher[Element]) HashChanges(indices []int, changed []Element, depth int) Root {
	for position, index := range indices {
		if index == len(h.elements) {
			h.elements = append(h.elements, changed[position:]...)
			break
		}
		h.elements[index] = changed[position]
	}
	if len(h.elements) == 0 {
		return MixInLength(zeroRoots[depth], 0)
	}
	nodes := GetLeaves(unlimitedList[Element](changed))
	for height := range depth {
		h.storeNodes(height, indices, nodes)
		indices, nodes = h.hashParents(height, indices)
	}
	h.storeNodes(depth, indices, nodes)
	return MixInLength(h.levels[depth][0], uint64(len(h.elements)))
}

// listChanges returns the new and changed elements of list with their ascending indices.
func (h *ListHasher[Element]) listChanges(list []Element) (indices []int, changed []Element) {
	for index := range list {
		if index >= len(h.elements) || h.elements[index] != list[index] {
			indices, changed = append(indices, index), append(changed, list[index])
		}
	}
	return indices, changed
}

func (h *ListHasher[Element]) storeNodes(height int, indices []int, nodes []Root) {
	for position, index := range indices {
		if index == len(h.levels[height]) {
			h.levels[height] = append(h.levels[height], Root{})
		}
		h.levels[height][index] = nodes[position]
	}
}

// hashParents returns the parents of the nodes at indices, with their indices. It overwrites indices.
func (h *ListHasher[Element]) hashParents(height int, indices []int) ([]int, []Root) {
	for position := range indices {
		indices[position] /= 2
	}
	indices = slices.Compact(indices)
	level, pairs := h.levels[height], make([]Root, 0, 2*len(indices))
	for _, parent := range indices {
		right := zeroRoots[height]
		if 2*parent+1 < len(level) {
			right = level[2*parent+1]
		}
		pairs = append(pairs, level[2*parent], right)
	}
	return indices, HashPairs(pairs)
}
