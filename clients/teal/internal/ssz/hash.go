package ssz

import (
	"reflect"

	"puddlewick.example/puddlewick/clients/teal/internal/merkle"
)

// ComputeRoot returns the hash tree root of *pointer.
func ComputeRoot(pointer any) merkle.Node {
	schema, value := resolvePointer(pointer)
	return schema.hashValue(value)
}

// ComputeFieldRoots returns the root of each field of the container *pointer. It copies the entries
// of known, which is keyed by Go field name, instead of hashing those fields.
func ComputeFieldRoots(pointer any, known map[string]merkle.Node) []merkle.Node {
	schema, value := resolvePointer(pointer)
	roots := make([]merkle.Node, schema.countChildren(value))
	for index, member := range schema.fields[:len(roots)] {
		root, found := known[member.name]
		if !found {
			root = member.schema.hashValue(value.Field(member.index))
		}
		roots[index] = root
	}
	return roots
}

// CombineFieldRoots returns the root of a container from its field roots, which it overwrites.
func CombineFieldRoots(roots []merkle.Node) merkle.Node {
	return merkle.ComputeRoot(roots, merkle.GetDepth(uint64(len(roots))))
}

func hashPacked(data []byte, maxSize int) merkle.Node {
	if maxSize <= 32 {
		var chunk merkle.Node
		copy(chunk[:], data)
		return chunk
	}
	chunks := make([]merkle.Node, (len(data)+31)/32)
	for index := range chunks {
		copy(chunks[index][:], data[32*index:])
	}
	return merkle.ComputeRoot(chunks, merkle.GetDepth(uint64(maxSize+31)/32))
}

func (s *schema) hashValue(value reflect.Value) merkle.Node {
	switch s.kind {
	case kindUint:
		return merkle.PackUint(value.Uint())
	case kindBool, kindBitvector:
		return hashPacked(s.appendValue(nil, value), s.size)
	case kindBitlist:
		data := s.appendValue(nil, value)
		length := Bitlist(data).Len()
		data[length/8] &^= 1 << (length % 8)
		return merkle.MixLength(hashPacked(data[:(length+7)/8], (s.length+7)/8), length)
	case kindRecords:
		roots := value.Interface().(Records).ComputeRecordRoots()
		return merkle.MixLength(merkle.ComputeRoot(roots, merkle.GetDepth(uint64(s.length))), len(roots))
	case kindList:
		return merkle.MixLength(s.hashElements(value), value.Len())
	case kindVector:
		return s.hashElements(value)
	}
	return CombineFieldRoots(s.hashChildren(value))
}

func (s *schema) hashElements(value reflect.Value) merkle.Node {
	switch {
	case s.hasByteElements():
		return hashPacked(value.Bytes(), s.length)
	case s.element.isBasic():
		return hashPacked(s.appendValue(nil, value), s.length*s.element.size)
	case s.isHashedByLength:
		return CombineFieldRoots(s.hashChildren(value))
	}
	return merkle.ComputeRoot(s.hashChildren(value), merkle.GetDepth(uint64(s.length)))
}

func (s *schema) hashChildren(value reflect.Value) []merkle.Node {
	roots := make([]merkle.Node, s.countChildren(value))
	for index := range roots {
		child, childValue := s.getChild(value, index)
		roots[index] = child.hashValue(childValue)
	}
	return roots
}
