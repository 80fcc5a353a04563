// Package ssz encodes, decodes and hashes Go values as Simple Serialize (SSZ-1 to SSZ-3).
//
// Structs are containers, arrays are vectors and slices are lists. A slice field names its
// limit in the tag `limit:"N"`, or `limit:"N,M"` for a list of lists. A list with the tag
// `alias:"true"` shares memory with the decoder's input. Types whose memory layout is their
// encoding ("flat" types) are copied as bytes and hashed in batches.
//
// A container with two shapes (SSZ-4) ends with a bool that has the tag `extends:"Field"`. That bool
// is not encoded: it says whether Field and the fields after it are present.
package ssz

import (
	"encoding/binary"
	"fmt"
	"reflect"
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
	count     int
	element   *schema
	fields    []*schema
	name      string
	isFlat    bool
	isAliased bool
	// base is the base shape of a container that has two, or nil.
	base *schema
}

// schemas memoizes compile, a pure function of the type.
var schemas sync.Map

func getSchema(goType reflect.Type) *schema {
	cached, isCached := schemas.Load(goType)
	if !isCached {
		cached, _ = schemas.LoadOrStore(goType, compile(goType, goType.Name(), ""))
	}
	return cached.(*schema)
}

func compile(goType reflect.Type, name, limits string) *schema {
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
		s.kind, s.count, s.element = kindVector, goType.Len(), compile(goType.Elem(), name, limits)
		s.size, s.isFlat = s.count*s.element.size, s.element.isFlat
	case reflect.Slice:
		limit, innerLimits, _ := strings.Cut(limits, ",")
		var err error
		s.count, err = strconv.Atoi(limit)
		if err != nil {
			panic(fmt.Sprintf("ssz: field %s has limit=%q, expected an integer", name, limit))
		}
		s.kind, s.element = kindList, compile(goType.Elem(), name, innerLimits)
		if goType == reflect.TypeFor[Bitlist]() {
			s.kind = kindBitlist
		}
	case reflect.Struct:
		fieldCount := goType.NumField()
		if first, hasShapes := goType.FieldByName(goType.Field(fieldCount - 1).Tag.Get("extends")); hasShapes {
			fieldCount--
			s.base = &schema{name: name}
			compileContainer(s.base, goType, first.Index[0])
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
		field := compile(goField.Type, goType.Name()+"."+goField.Name, goField.Tag.Get("limit"))
		field.isAliased = goField.Tag.Get("alias") == "true"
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

func inspect(pointer any) (*schema, reflect.Value) {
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
	if s.base != nil && !value.Field(len(s.fields)).Bool() {
		return s.base
	}
	return s
}

// isExtendedEncoding reports whether the first offset in data is that of the extended shape.
func (s *schema) isExtendedEncoding(data []byte) bool {
	position := 0
	for index := 0; s.fields[index].size != 0; index++ {
		position += s.fields[index].size
	}
	return len(data) >= position+offsetBytes && int(binary.LittleEndian.Uint32(data[position:])) == s.fixedPartSize
}
