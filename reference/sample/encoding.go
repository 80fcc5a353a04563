package sample

import (
	"encoding/binary"
	"math"
	"slices"

	"puddlewick.example/puddlewick/protocol/ssz"
)

// Corruption is an edit that makes an encoding invalid, or nearly so.
type Corruption struct {
	Name string
	// Replacement overwrites the encoding from Position on.
	Position    int
	Replacement []byte
}

// Apply returns an edited copy of data.
func (c Corruption) Apply(data []byte) []byte {
	data = slices.Clone(data)
	copy(data[c.Position:], c.Replacement)
	return data
}

// ListCorruptions returns edits of every offset, boolean and bitlist delimiter in the encoding of *pointer.
func ListCorruptions(pointer any) []Corruption {
	t, value := ssz.Inspect(pointer)
	var corruptions []Corruption
	findCorruptions(Node{Type: t, Value: value}, 0, &corruptions)
	return corruptions
}

// findCorruptions visits a node that is encoded at start, and returns where its encoding ends.
func findCorruptions(node Node, start int, corruptions *[]Corruption) (end int) {
	add := func(name string, position int, replacement ...byte) {
		*corruptions = append(*corruptions, Corruption{name, position, replacement})
	}
	switch {
	case node.Type.Kind == ssz.KindBoolean:
		add("boolean_2"+node.Path, start, 2)
		add("boolean_255"+node.Path, start, 255)
		return start + 1
	case node.Type.Kind == ssz.KindUint:
		return start + node.Type.Size
	case node.Type.Kind == ssz.KindBitlist:
		add("no_delimiter"+node.Path, start+node.Value.Len()/8, 0)
		return start + node.Value.Len()/8 + 1
	case node.Type.IsBytes():
		return start + node.Value.Len()
	}
	var variableChildren []Node
	var offsetPositions []int
	end = start
	for _, child := range node.listChildren() {
		if child.Type.Size != 0 {
			end = findCorruptions(child, end, corruptions)
			continue
		}
		variableChildren, offsetPositions = append(variableChildren, child), append(offsetPositions, end)
		end += 4
	}
	for index, child := range variableChildren {
		offset := uint32(end - start)
		for _, edit := range []struct {
			name   string
			offset uint32
		}{{"offset_plus_1", offset + 1}, {"offset_minus_1", offset - 1}, {"offset_plus_4", offset + 4}, {"offset_zero", 0}, {"offset_maximum", math.MaxUint32}} {
			add(edit.name+child.Path, offsetPositions[index], binary.LittleEndian.AppendUint32(nil, edit.offset)...)
		}
		end = findCorruptions(child, end, corruptions)
	}
	return end
}

// CorruptEncoding returns the encoding of *pointer after one random edit. The result may still be valid.
func (r Random) CorruptEncoding(pointer any) []byte {
	data := ssz.MarshalUnchecked(pointer)
	if corruptions := ListCorruptions(pointer); len(corruptions) > 0 && !r.OneIn(3) {
		corruption := Choose(r, corruptions...)
		if len(corruption.Replacement) == 4 && r.OneIn(3) {
			// Move the offset by the size of a typical element, which can leave both neighbours decodable.
			offset := binary.LittleEndian.Uint32(data[corruption.Position:]) + uint32(Choose(r, -1, 1)*Choose(r, 4, 8, 16, 32, 64, 72, 128))
			corruption.Replacement = binary.LittleEndian.AppendUint32(nil, offset)
		}
		return corruption.Apply(data)
	}
	position, size := r.IntN(len(data)), Choose(r, 1, 1, 4, 8, 32)
	switch r.IntN(5) {
	case 0:
		return data[:Choose(r, position, max(0, len(data)-size))]
	case 1:
		return append(data, make([]byte, size)...)
	case 2:
		return slices.Insert(data, position, make([]byte, size)...)
	case 3:
		return slices.Delete(data, position, min(position+size, len(data)))
	}
	data[position] ^= 1 << r.IntN(8)
	return data
}
