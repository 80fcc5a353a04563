// Package sample produces seeded random and edge-case values, encodings, keys
// and signatures for the vector generator and the differential fuzzer.
package sample

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"reflect"
	"strconv"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// Random is a seeded generator.
type Random struct{ *rand.Rand }

// NewRandom returns the generator for one stream of a seed.
func NewRandom(seed, stream uint64) Random {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	binary.LittleEndian.PutUint64(key[8:], stream)
	return Random{rand.New(rand.NewChaCha8(key))}
}

// Choose returns one of values.
func Choose[T any](r Random, values ...T) T { return values[r.IntN(len(values))] }

// OneIn is true with probability 1/n.
func (r Random) OneIn(n int) bool { return r.IntN(n) == 0 }

// FillBytes overwrites data with random bytes.
func (r Random) FillBytes(data []byte) {
	for index := range data {
		data[index] = byte(r.Uint32())
	}
}

// NewRoot returns 32 random bytes.
func (r Random) NewRoot() (root types.Root) {
	r.FillBytes(root[:])
	return root
}

// NewEdgeUint returns a small integer, a random one, or one beside a power of two at which code may overflow.
func (r Random) NewEdgeUint() uint64 {
	switch r.IntN(4) {
	case 0:
		return r.Uint64N(10)
	case 1:
		return r.Uint64()
	}
	return uint64(1)<<Choose(r, 8, 16, 31, 32, 40, 63, 64) + r.Uint64N(3) - 1
}

// Filler chooses the contents of a value.
type Filler struct {
	// GetLength returns the length of a list or bitlist of type t.
	GetLength func(t *ssz.Type) int
	// GetUint returns an integer, which is truncated to its type. Its lowest bit serves as a boolean.
	GetUint func() uint64
}

// NewMaximumFiller returns a filler that sets every bit and gives each list up to two elements.
func NewMaximumFiller() Filler {
	return Filler{GetLength: func(t *ssz.Type) int { return int(min(t.Capacity, 2)) }, GetUint: func() uint64 { return math.MaxUint64 }}
}

// NewFiller returns a filler with random contents. Lists of containers have minLength to maxLength elements;
// lists of basic values may be longer, so that they cross chunk boundaries.
func (r Random) NewFiller(minLength, maxLength int) Filler {
	return Filler{GetUint: r.Uint64, GetLength: func(t *ssz.Type) int {
		length := minLength + r.IntN(maxLength-minLength+1)
		switch {
		case t.Kind == ssz.KindBitlist:
			length += Choose(r, 0, 0, 6, 7, 254, 255, 511)
		case t.Element.Kind == ssz.KindUint:
			length += Choose(r, 0, 0, 31, 63) / t.Element.Size
		}
		return int(min(uint64(length), t.Capacity))
	}}
}

// Fill overwrites the value that pointer refers to.
func (f Filler) Fill(pointer any) { f.fillValue(ssz.Inspect(pointer)) }

func (f Filler) fillValue(t *ssz.Type, value reflect.Value) {
	switch t.Kind {
	case ssz.KindBoolean:
		value.SetBool(f.GetUint()&1 == 1)
	case ssz.KindUint:
		ssz.UnwrapUint(value).SetUint(f.GetUint() & (math.MaxUint64 >> (64 - 8*t.Size)))
	case ssz.KindContainer:
		if t.HasShapes() {
			t.ResetToShape(value, t.GetLastShape()-ssz.Shape(^f.GetUint()%uint64(t.GetLastShape()+1)))
		}
		for index := 0; index < len(t.GetFields(value)); index++ { // The first field may change an inherited shape.
			f.fillValue(t.Fields[index].Type, value.Field(t.Fields[index].Index))
		}
	default:
		if value.Kind() == reflect.Slice {
			length := f.GetLength(t)
			value.Set(reflect.MakeSlice(value.Type(), length, length))
		}
		element := t.Element
		if element == nil {
			element = &ssz.Type{Kind: ssz.KindBoolean}
		}
		for index := range value.Len() {
			f.fillValue(element, value.Index(index))
		}
	}
}

// Node is a field or element of a value.
type Node struct {
	Path  string
	Type  *ssz.Type
	Value reflect.Value
}

// ListNodes returns every field and element reachable from pointer, parents first. It does not descend into byte sequences or bits.
func ListNodes(pointer any) []Node {
	t, value := ssz.Inspect(pointer)
	return appendNodes(nil, Node{Type: t, Value: value})[1:]
}

func appendNodes(nodes []Node, node Node) []Node {
	nodes = append(nodes, node)
	for _, child := range node.listChildren() {
		nodes = appendNodes(nodes, child)
	}
	return nodes
}

func (n Node) listChildren() (children []Node) {
	for _, field := range n.Type.GetFields(n.Value) {
		children = append(children, Node{n.Path + "." + field.Name, field.Type, n.Value.Field(field.Index)})
	}
	if n.Type.Element != nil && !n.Type.IsBytes() {
		for index := range n.Value.Len() {
			children = append(children, Node{n.Path + "." + strconv.Itoa(index), n.Type.Element, n.Value.Index(index)})
		}
	}
	return children
}

// Resize sets the length of a list or bitlist, even past its limit. New elements are zero.
func (n Node) Resize(length int) {
	resized := reflect.MakeSlice(n.Value.Type(), length, length)
	reflect.Copy(resized, n.Value)
	n.Value.Set(resized)
}

// MutateValue changes one field or element reachable from pointer, and keeps every list within its limit.
// It picks at random among the children at each level, so a long list does not dominate.
func (r Random) MutateValue(pointer any) {
	t, value := ssz.Inspect(pointer)
	node := Node{Type: t, Value: value}
	for children := node.listChildren(); len(children) > 0 && (node.Type.Kind != ssz.KindList || !r.OneIn(4)); children = node.listChildren() {
		node = Choose(r, children...)
	}
	value = node.Value
	switch {
	case node.Type.Kind == ssz.KindBoolean:
		value.SetBool(!value.Bool())
	case node.Type.Kind == ssz.KindUint:
		value = ssz.UnwrapUint(value)
		changed := Choose(r, value.Uint()+1, value.Uint()-1, value.Uint()^1<<r.IntN(64), value.Uint()+1<<32, r.NewEdgeUint())
		Filler{GetUint: func() uint64 { return changed }}.fillValue(node.Type, value)
	case node.Type.IsBytes() && value.Len() > 0 && (value.Kind() == reflect.Array || !r.OneIn(3)):
		value.Bytes()[r.IntN(value.Len())] ^= 1 << r.IntN(8)
	case node.Type.Kind == ssz.KindBitlist && value.Len() > 0 && !r.OneIn(3):
		bit := value.Index(r.IntN(value.Len()))
		bit.SetBool(!bit.Bool())
	default:
		r.mutateList(node)
	}
}

// mutateList removes, appends, duplicates or swaps elements.
func (r Random) mutateList(node Node) {
	length := node.Value.Len()
	switch {
	case length > 1 && r.OneIn(3):
		reflect.Swapper(node.Value.Interface())(r.IntN(length), r.IntN(length))
	case uint64(length) >= node.Type.Capacity || length > 0 && r.OneIn(2):
		start := r.IntN(2)
		node.Value.Set(node.Value.Slice(start, start+length-1))
	default:
		node.Resize(length + 1)
		if length > 0 && !r.OneIn(4) {
			node.Value.Index(length).Set(node.Value.Index(r.IntN(length)))
		}
	}
}
