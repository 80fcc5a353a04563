// Package ssz encodes, decodes and hashes Go values as Simple Serialize (SSZ-1 to SSZ-3).
//
// Structs are containers, arrays are vectors and slices are lists. A slice field names its
// limit in the tag `limit:"N"`, or `limit:"N,M"` for a list of lists. A list with the tag
// `alias:"true"` shares memory with the decoder's input. Types whose memory layout is their
// encoding ("flat" types) are copied as bytes and hashed in batches. The tag `hashlimit:"N"` names an
// earlier, lower limit, with which a list that fits it is still hashed (SSZ-5).
//
// A container with several shapes (SSZ-4) ends with a bool or a uint8 that has the tag `extends:"A,B"`.
// It is not encoded, and counts the groups of fields that are present: those from A on, then those
// from B on. A struct whose only field is an unexported integer is that integer.
package ssz

import (
	"encoding/binary"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unsafe"
)

const offsetBytes = 4

type kind uint8

const (
	kindUint kind = iota
	kindBool
	kindVector
	kindList
	kindBitlist
	kindContainer
)

// schema is the SSZ type of a Go type.
type schema struct {
	kind kind
	// size is the encoded size, or 0 for a variable-size type.
	size int
	// fixedPartSize is the size of a container's fixed part.
	fixedPartSize int
	// count is a vector's length or a list's limit.
	count int
	// hashLimit, if not 0, replaces the limit in the root of a list that is not longer.
	hashLimit int
	element   *schema
	fields    []*schema
	name      string
	isFlat    bool
	isAliased bool
	// shapes lists a container's earlier shapes, from the one with the fewest fields.
	shapes []*schema
}

// ShapeChecker is a container whose shape depends on that of a field.
type ShapeChecker interface {
	// CheckShape reports whether the shapes agree.
	CheckShape() bool
}

// schemas memoizes compile, a pure function of the type.
var schemas sync.Map

func getSchema(goType reflect.Type) *schema {
	cached, isCached := schemas.Load(goType)
	if !isCached {
		cached, _ = schemas.LoadOrStore(goType, compileSchema(goType, goType.Name(), ""))
	}
	return cached.(*schema)
}

func compileSchema(goType reflect.Type, name, limits string) *schema {
	s := &schema{name: name}
	switch goType.Kind() {
	case reflect.Uint8, reflect.Uint16, reflect.Uint32, reflect.Uint64:
		if binary.NativeEndian.Uint16([]byte{1, 0}) != 1 {
			panic("ssz: the processor is big-endian, expected little-endian")
		}
		s.kind, s.size, s.isFlat = kindUint, int(goType.Size()), true
	case reflect.Bool:
		s.kind, s.size = kindBool, 1
	case reflect.Array:
		s.kind, s.count, s.element = kindVector, goType.Len(), compileSchema(goType.Elem(), name, limits)
		s.size, s.isFlat = s.count*s.element.size, s.element.isFlat
	case reflect.Slice:
		limit, innerLimits, _ := strings.Cut(limits, ",")
		var err error
		s.count, err = strconv.Atoi(limit)
		if err != nil {
			panic(fmt.Sprintf("ssz: field %s has limit=%q, expected an integer", name, limit))
		}
		s.kind, s.element = kindList, compileSchema(goType.Elem(), name, innerLimits)
		if goType == reflect.TypeFor[Bitlist]() {
			s.kind = kindBitlist
		}
	case reflect.Struct:
		fieldCount := goType.NumField()
		last := goType.Field(fieldCount - 1)
		if fieldCount == 1 && !last.IsExported() {
			return compileSchema(last.Type, name, limits)
		}
		if firstNames, hasShapes := last.Tag.Lookup("extends"); hasShapes {
			fieldCount--
			for firstName := range strings.SplitSeq(firstNames, ",") {
				first, _ := goType.FieldByName(firstName)
				shape := &schema{name: name}
				compileContainer(shape, goType, first.Index[0])
				s.shapes = append(s.shapes, shape)
			}
		}
		compileContainer(s, goType, fieldCount)
	default:
		panic(fmt.Sprintf("ssz: field %s has unsupported type %s", name, goType))
	}
	return s
}

func compileContainer(s *schema, goType reflect.Type, fieldCount int) {
	s.kind, s.isFlat = kindContainer, true
	isFixed := true
	for i := range fieldCount {
		goField := goType.Field(i)
		field := compileSchema(goField.Type, goType.Name()+"."+goField.Name, goField.Tag.Get("limit"))
		field.isAliased = goField.Tag.Get("alias") == "true"
		field.hashLimit, _ = strconv.Atoi(goField.Tag.Get("hashlimit"))
		s.fields = append(s.fields, field)
		s.fixedPartSize += field.getInlineSize()
		isFixed, s.isFlat = isFixed && field.size != 0, s.isFlat && field.isFlat
	}
	if isFixed {
		s.size = s.fixedPartSize
	}
	s.isFlat = s.isFlat && s.size == int(goType.Size())
}

// getInlineSize returns the bytes that a value takes in its parent's fixed part.
func (s *schema) getInlineSize() int {
	if s.size == 0 {
		return offsetBytes
	}
	return s.size
}

func (s *schema) isBasic() bool { return s.kind == kindUint || s.kind == kindBool }

// getChild returns field or element index of a container, vector or list.
func (s *schema) getChild(value reflect.Value, index int) (*schema, reflect.Value) {
	if s.kind == kindContainer {
		return s.fields[index], value.Field(index)
	}
	return s.element, value.Index(index)
}

func (s *schema) getChildCount(value reflect.Value) int {
	if s.kind == kindContainer {
		return len(s.fields)
	}
	return value.Len()
}

// getMemory returns the bytes of a value whose memory is its encoding, and false for others.
func (s *schema) getMemory(value reflect.Value) ([]byte, bool) {
	switch {
	case s.isFlat || s.kind == kindBool:
		return unsafe.Slice((*byte)(value.Addr().UnsafePointer()), s.size), true
	case s.kind == kindBitlist || s.kind == kindList && s.element.isFlat:
		return unsafe.Slice((*byte)(value.UnsafePointer()), value.Len()*s.element.size), true
	}
	return nil, false
}

func inspectPointer(pointer any) (*schema, reflect.Value) {
	value := reflect.ValueOf(pointer).Elem()
	return getSchema(value.Type()), value
}

func getFlatSchema[T any]() *schema {
	s := getSchema(reflect.TypeFor[T]())
	if !s.isFlat {
		panic("ssz: type " + s.name + " is not flat")
	}
	return s
}

// AsBytes returns the concatenated encodings of flat values, sharing their memory.
func AsBytes[T any](values []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), len(values)*getFlatSchema[T]().size)
}

// FromBytes returns the complete flat values in data, sharing its memory.
func FromBytes[T any](data []byte) []T {
	count := len(data) / getFlatSchema[T]().size
	if count == 0 {
		return nil
	}
	return unsafe.Slice((*T)(unsafe.Pointer(&data[0])), count)
}

// selectShape returns the schema of the shape that value has.
func (s *schema) selectShape(value reflect.Value) *schema {
	if s.shapes != nil {
		if index := int(*s.getShapeIndex(value)); index < len(s.shapes) {
			return s.shapes[index]
		}
	}
	return s
}

// getShapeIndex returns the memory of the field with the tag "extends".
func (s *schema) getShapeIndex(value reflect.Value) *uint8 {
	return (*uint8)(value.Field(len(s.fields)).Addr().UnsafePointer())
}

// findEncodedShape returns the index of the shape whose first offset data has. Without one it returns 0, which then fails to decode.
func (s *schema) findEncodedShape(data []byte) uint8 {
	start := 0
	for index := 0; s.fields[index].size != 0; index++ {
		start += s.fields[index].size
	}
	if len(data) < start+offsetBytes {
		return 0
	}
	firstOffset := int(binary.LittleEndian.Uint32(data[start:]))
	if firstOffset == s.fixedPartSize {
		return uint8(len(s.shapes))
	}
	return uint8(max(0, slices.IndexFunc(s.shapes, func(shape *schema) bool { return shape.fixedPartSize == firstOffset })))
}
