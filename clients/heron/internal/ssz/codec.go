package ssz

import (
	"encoding/binary"
	"reflect"
	"slices"
	"unsafe"

	fastssz "github.com/ferranbt/fastssz"

	"puddlewick.example/puddlewick/clients/heron/internal/rule"
)

// Marshal returns the encoding of the value that pointer points to.
func Marshal(pointer any) []byte {
	s, value := inspectPointer(pointer)
	return s.encodeValue(make([]byte, 0, s.getSize(value)), value)
}

// GetSize returns len(Marshal(pointer)).
func GetSize(pointer any) int {
	s, value := inspectPointer(pointer)
	return s.getSize(value)
}

// Unmarshal decodes the canonical encoding in data (SSZ-2). Any other has the code "malformed".
func Unmarshal(data []byte, pointer any) error {
	s, value := inspectPointer(pointer)
	return s.decodeValue(data, value)
}

// Decode is Unmarshal into a new value.
func Decode[T any](data []byte) (*T, error) {
	value := new(T)
	if err := Unmarshal(data, value); err != nil {
		return nil, err
	}
	return value, nil
}

// DecodeThen returns the error of Decode, or else that of handle.
func DecodeThen[T any](data []byte, handle func(*T) error) error {
	value, err := Decode[T](data)
	if err != nil {
		return err
	}
	return handle(value)
}

func (s *schema) getSize(value reflect.Value) int {
	s = s.selectShape(value)
	if s.size != 0 {
		return s.size
	}
	if s.kind != kindContainer && s.element.size != 0 {
		return value.Len() * s.element.size
	}
	size := 0
	for i := range s.getChildCount(value) {
		child, childValue := s.getChild(value, i)
		size += child.getSize(childValue)
		if child.size == 0 {
			size += offsetBytes
		}
	}
	return size
}

func (s *schema) encodeValue(output []byte, value reflect.Value) []byte {
	s = s.selectShape(value)
	if memory, isMemory := s.getMemory(value); isMemory {
		return append(output, memory...)
	}
	start, childCount := len(output), s.getChildCount(value)
	for i := range childCount {
		if child, childValue := s.getChild(value, i); child.size != 0 {
			output = child.encodeValue(output, childValue)
		} else {
			output = append(output, 0, 0, 0, 0)
		}
	}
	position := start
	for i := range childCount {
		child, childValue := s.getChild(value, i)
		if child.size == 0 {
			binary.LittleEndian.PutUint32(output[position:], uint32(len(output)-start))
			output = child.encodeValue(output, childValue)
		}
		position += child.getInlineSize()
	}
	return output
}

func (s *schema) newMalformedError(format string, arguments ...any) error {
	return rule.NewError("SSZ-2", rule.CodeMalformed, s.name+": "+format, arguments...)
}

func (s *schema) decodeValue(data []byte, value reflect.Value) error {
	if s.shapes == nil {
		return s.decodeShape(data, value)
	}
	*s.getShapeIndex(value) = s.findEncodedShape(data)
	err := s.selectShape(value).decodeShape(data, value)
	if checker, isChecked := value.Addr().Interface().(ShapeChecker); err == nil && isChecked && !checker.CheckShape() {
		return s.newMalformedError("shape=%d, expected that of its fields (SSZ-4)", *s.getShapeIndex(value))
	}
	return err
}

func (s *schema) decodeShape(data []byte, value reflect.Value) error {
	if s.size != 0 && len(data) != s.size {
		return s.newMalformedError("size=%d, expected %d", len(data), s.size)
	}
	switch {
	case s.kind == kindBool && data[0] > 1:
		return s.newMalformedError("bool=%d, expected 0 or 1", data[0])
	case s.isFlat || s.kind == kindBool:
		memory, _ := s.getMemory(value)
		copy(memory, data)
		return nil
	case s.kind == kindBitlist:
		if err := fastssz.ValidateBitlist(data, uint64(s.count)); err != nil {
			return s.newMalformedError("bitlist with limit=%d: %v", s.count, err)
		}
		value.SetBytes(slices.Clone(data))
		return nil
	case s.kind == kindList:
		return s.decodeList(data, value)
	case s.kind == kindVector:
		return s.decodeChildren(data, value, s.count*s.element.getInlineSize())
	}
	return s.decodeChildren(data, value, s.fixedPartSize)
}

func (s *schema) decodeList(data []byte, value reflect.Value) error {
	if len(data) == 0 {
		value.SetZero()
		return nil
	}
	fixedPartSize, inlineSize := len(data), s.element.getInlineSize()
	if s.element.size == 0 && len(data) >= offsetBytes {
		fixedPartSize = int(binary.LittleEndian.Uint32(data))
	}
	count := fixedPartSize / inlineSize
	if count == 0 || count > s.count || fixedPartSize > len(data) || fixedPartSize%inlineSize != 0 {
		return s.newMalformedError("list has size=%d and a fixed part of %d bytes, expected at most %d elements of %d bytes",
			len(data), fixedPartSize, s.count, inlineSize)
	}
	if s.isAliased && s.element.isFlat {
		value.Set(reflect.SliceAt(value.Type().Elem(), unsafe.Pointer(&data[0]), count))
		return nil
	}
	value.Set(reflect.MakeSlice(value.Type(), count, count))
	if memory, isMemory := s.getMemory(value); isMemory {
		copy(memory, data)
		return nil
	}
	return s.decodeChildren(data, value, fixedPartSize)
}

// decodeChildren walks the fixed part backward, so that each offset is the end of the
// variable-size child before it.
func (s *schema) decodeChildren(data []byte, value reflect.Value, fixedPartSize int) error {
	if len(data) < fixedPartSize {
		return s.newMalformedError("size=%d, expected at least %d", len(data), fixedPartSize)
	}
	position, end := fixedPartSize, len(data)
	for i := s.getChildCount(value) - 1; i >= 0; i-- {
		child, childValue := s.getChild(value, i)
		position -= child.getInlineSize()
		childData := data[position : position+child.getInlineSize()]
		if child.size == 0 {
			offset := int(binary.LittleEndian.Uint32(childData))
			if offset < fixedPartSize || offset > end {
				return child.newMalformedError("offset=%d, expected %d..%d", offset, fixedPartSize, end)
			}
			childData, end = data[offset:end], offset
		}
		if err := child.decodeValue(childData, childValue); err != nil {
			return err
		}
	}
	if end != fixedPartSize {
		return s.newMalformedError("first offset=%d, expected %d", end, fixedPartSize)
	}
	return nil
}
