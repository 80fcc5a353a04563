package ssz

import (
	"encoding/binary"
	"reflect"
	"slices"
)

// Encode returns the SSZ bytes of *pointer.
func Encode(pointer any) []byte { return Append([]byte{}, pointer) }

// Append appends the SSZ bytes of *pointer to output, which it grows at most once.
func Append(output []byte, pointer any) []byte {
	schema, value := resolvePointer(pointer)
	return schema.appendValue(slices.Grow(output, schema.measureValue(value)), value)
}

// Measure returns the length of Encode(pointer).
func Measure(pointer any) int {
	schema, value := resolvePointer(pointer)
	return schema.measureValue(value)
}

func (s *schema) measureValue(value reflect.Value) int {
	switch {
	case s.size > 0:
		return s.size
	case s.kind == kindBitlist:
		return max(1, value.Len())
	case s.kind == kindRecords:
		return value.Len()
	case s.kind == kindList && s.element.size > 0:
		return value.Len() * s.element.size
	}
	size := 0
	for index := range s.countChildren(value) {
		child, childValue := s.getChild(value, index)
		size += child.getHeadSize()
		if child.size == 0 {
			size += child.measureValue(childValue)
		}
	}
	return size
}

func (s *schema) appendValue(output []byte, value reflect.Value) []byte {
	if s.isPlain {
		return append(output, s.getMemory(value)...)
	}
	switch s.kind {
	case kindBool:
		if value.Bool() {
			return append(output, 1)
		}
		return append(output, 0)
	case kindUint:
		var encoded [8]byte
		binary.LittleEndian.PutUint64(encoded[:], value.Uint())
		return append(output, encoded[:s.size]...)
	case kindBitlist:
		if value.Len() == 0 {
			return append(output, 1)
		}
		return append(output, value.Bytes()...)
	case kindBitvector, kindRecords:
		return append(output, value.Bytes()...)
	case kindList:
		if s.hasByteElements() {
			return append(output, value.Bytes()...)
		}
	}
	return s.appendChildren(output, value)
}

func (s *schema) appendChildren(output []byte, value reflect.Value) []byte {
	start, count := len(output), s.countChildren(value)
	for index := range count {
		if child, childValue := s.getChild(value, index); child.size > 0 {
			output = child.appendValue(output, childValue)
		} else {
			output = append(output, 0, 0, 0, 0)
		}
	}
	if s.size > 0 {
		return output
	}
	position := start
	for index := range count {
		child, childValue := s.getChild(value, index)
		if child.size == 0 {
			binary.LittleEndian.PutUint32(output[position:], uint32(len(output)-start))
			output = child.appendValue(output, childValue)
		}
		position += child.getHeadSize()
	}
	return output
}
