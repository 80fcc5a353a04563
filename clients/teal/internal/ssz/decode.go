package ssz

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"
)

// Decode sets *pointer from data and accepts only the canonical encoding. A Records field aliases
// data; everything else is copied.
func Decode(data []byte, pointer any) error {
	schema, value := resolvePointer(pointer)
	if err := schema.decodeValue(data, value); err != nil {
		return fmt.Errorf("decode %s: %w", value.Type().Name(), err)
	}
	return nil
}

func (s *schema) decodeValue(data []byte, value reflect.Value) error {
	if s.size > 0 && len(data) != s.size {
		return fmt.Errorf("size=%d, expected %d", len(data), s.size)
	}
	if s.isPlain {
		copy(s.getMemory(value), data)
		return nil
	}
	switch s.kind {
	case kindBool:
		if data[0] > 1 {
			return fmt.Errorf("boolean=%d, expected 0 or 1", data[0])
		}
		value.SetBool(data[0] == 1)
	case kindUint:
		var encoded [8]byte
		copy(encoded[:], data)
		value.SetUint(binary.LittleEndian.Uint64(encoded[:]))
	case kindBitvector:
		if s.length%8 != 0 && data[len(data)-1]>>(s.length%8) != 0 {
			return fmt.Errorf("bitvector has a set bit beyond length=%d", s.length)
		}
		copy(value.Bytes(), data)
	case kindBitlist:
		if len(data) == 0 || data[len(data)-1] == 0 {
			return errors.New("bitlist has no delimiter bit")
		}
		if length := Bitlist(data).Len(); length > s.length {
			return fmt.Errorf("bitlist length=%d, expected at most %d", length, s.length)
		}
		value.SetBytes(bytes.Clone(data))
	case kindRecords:
		if _, err := s.countElements(len(data), s.recordSize); err != nil {
			return err
		}
		value.SetBytes(data[:len(data):len(data)])
	case kindList:
		return s.decodeList(data, value)
	case kindVector:
		return s.decodeChildren(data, value)
	case kindContainer:
		s.decodeExtensions(data, value)
		if err := s.decodeChildren(data, value); err != nil || !s.hasShapeCheck {
			return err
		}
		return value.Addr().Interface().(ShapeChecker).CheckShape()
	}
	return nil
}

func (s *schema) countElements(size, elementSize int) (int, error) {
	if size%elementSize != 0 {
		return 0, fmt.Errorf("list size=%d, expected a multiple of %d", size, elementSize)
	}
	if size/elementSize > s.length {
		return 0, fmt.Errorf("list length=%d, expected at most %d", size/elementSize, s.length)
	}
	return size / elementSize, nil
}

func (s *schema) decodeList(data []byte, value reflect.Value) error {
	value.SetZero()
	if len(data) == 0 {
		return nil
	}
	headSize := len(data)
	if s.element.size == 0 {
		if len(data) < offsetSize {
			return fmt.Errorf("list size=%d, expected at least %d", len(data), offsetSize)
		}
		headSize = int(binary.LittleEndian.Uint32(data))
		if headSize == 0 || headSize > len(data) {
			return fmt.Errorf("first offset=%d, expected %d to %d", headSize, offsetSize, len(data))
		}
	}
	count, err := s.countElements(headSize, s.element.getHeadSize())
	if err != nil {
		return err
	}
	if s.hasByteElements() {
		value.SetBytes(bytes.Clone(data))
		return nil
	}
	value.Set(reflect.MakeSlice(value.Type(), count, count))
	return s.decodeChildren(data, value)
}

func (s *schema) decodeChildren(data []byte, value reflect.Value) error {
	type variablePart struct{ index, offset int }
	parts := make([]variablePart, 0, 8) // The constant capacity keeps it on the stack.
	position := 0
	for index := range s.countChildren(value) {
		child := s.getChildSchema(index)
		end := position + child.getHeadSize()
		if end > len(data) {
			return fmt.Errorf("size=%d, expected at least %d", len(data), end)
		}
		if child.size == 0 {
			parts = append(parts, variablePart{index, int(binary.LittleEndian.Uint32(data[position:]))})
		} else if err := s.decodeChild(data[position:end], value, index); err != nil {
			return err
		}
		position = end
	}
	for number, part := range parts {
		end := len(data)
		if number+1 < len(parts) {
			end = parts[number+1].offset
		}
		if part.offset != position || end < position || end > len(data) {
			return fmt.Errorf("offsets=[%d, %d), expected a range from %d to at most %d", part.offset, end, position, len(data))
		}
		if err := s.decodeChild(data[position:end], value, part.index); err != nil {
			return err
		}
		position = end
	}
	return nil
}

func (s *schema) decodeChild(data []byte, value reflect.Value, index int) error {
	child, childValue := s.getChild(value, index)
	err := child.decodeValue(data, childValue)
	if err == nil {
		return nil
	}
	if s.kind == kindContainer {
		return fmt.Errorf("%s: %w", s.fields[index].name, err)
	}
	return fmt.Errorf("element %d: %w", index, err)
}

// decodeExtensions selects a container's shape. decodeChildren rejects an offset that fits no shape.
func (s *schema) decodeExtensions(data []byte, value reflect.Value) {
	if len(s.extensions) == 0 || len(data) < s.firstOffsetPosition+offsetSize {
		return
	}
	value.SetZero()
	firstOffset := int(binary.LittleEndian.Uint32(data[s.firstOffsetPosition:]))
	for _, current := range s.extensions {
		value.Field(current.index).SetBool(firstOffset > current.fixedSize)
	}
}
