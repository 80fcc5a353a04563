// Package ssz encodes, decodes and hashes Go values as Simple Serialize.
//
// Unsigned integers and bool are basic types, arrays are vectors, structs are containers of their
// exported fields, a slice field tagged `max:"N"` is a list (`max:"N,M"` a list of lists), a
// Bitlist field tagged `max:"N"` is a bitlist, and a byte array tagged `bits:"N"` is a bitvector.
// A list of containers that is also tagged `hash:"length"` is hashed as if its length were its limit.
// A malformed type definition is a programming error and panics.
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

	"puddlewick.example/puddlewick/clients/teal/internal/merkle"
)

const offsetSize = 4

type kind int

const (
	kindUint kind = iota
	kindBool
	kindVector
	kindList
	kindBitvector
	kindBitlist
	kindContainer
	kindRecords
)

// Records is implemented by a byte slice type that holds a list of fixed-size containers in
// encoded form, so that decoding it copies nothing. Every byte pattern must be a valid record.
type Records interface {
	// GetRecordSize returns the encoded size of one element.
	GetRecordSize() int
	// ComputeRecordRoots returns the hash tree root of each element.
	ComputeRecordRoots() []merkle.Node
}

// Extension is a field that is not encoded. The fields after it belong to the container only if it is
// true. A variable-size field must precede it, because the first offset tells a decoder the shape.
type Extension bool

// ShapeChecker is implemented by a container whose Extension must agree with that of a field. Decode calls it.
type ShapeChecker interface{ CheckShape() error }

// extension locates an Extension in its container.
type extension struct {
	index int // In the Go struct.
	// fieldCount and fixedSize describe the shape without the fields that follow.
	fieldCount, fixedSize int
}

type field struct {
	name   string
	index  int
	schema *schema
}

type schema struct {
	kind       kind
	size       int // The encoded size, or 0 for a variable-size type.
	length     int // The length of a vector or the limit of a list, in elements or bits.
	recordSize int
	// isHashedByLength makes a list's length its limit in hashing.
	isHashedByLength bool
	hasShapeCheck    bool
	element          *schema
	fields           []field
	extensions       []extension
	// isPlain is true if the memory of a Go value is its encoding, and every byte pattern is valid.
	isPlain bool
	// firstOffsetPosition is the position of a variable-size container's first offset.
	firstOffsetPosition int
}

// getHeadSize returns the bytes that the type takes in the fixed part of its parent.
func (s *schema) getHeadSize() int {
	if s.size == 0 {
		return offsetSize
	}
	return s.size
}

func (s *schema) isBasic() bool { return s.kind == kindUint || s.kind == kindBool }

func (s *schema) hasByteElements() bool { return s.element.kind == kindUint && s.element.size == 1 }

var isLittleEndian = binary.NativeEndian.Uint16([]byte{1, 0}) == 1

// getMemory returns the bytes of an addressable value whose schema is plain.
func (s *schema) getMemory(value reflect.Value) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(value.UnsafeAddr())), s.size)
}

var schemas sync.Map // From reflect.Type to *schema; derived from immutable type information.

func resolvePointer(pointer any) (*schema, reflect.Value) {
	value := reflect.ValueOf(pointer).Elem()
	cached, found := schemas.Load(value.Type())
	if !found {
		cached, _ = schemas.LoadOrStore(value.Type(), buildSchema(value.Type(), ""))
	}
	return cached.(*schema), value
}

func parseTag(goType reflect.Type, tag reflect.StructTag, key string) int {
	first, _, _ := strings.Cut(tag.Get(key), ",")
	number, err := strconv.Atoi(first)
	if err != nil {
		panic(fmt.Sprintf("ssz: field of type %s has tag %q, expected an integer for %q", goType, tag, key))
	}
	return number
}

func buildSchema(goType reflect.Type, tag reflect.StructTag) *schema {
	switch goType.Kind() {
	case reflect.Bool:
		return &schema{kind: kindBool, size: 1}
	case reflect.Uint8, reflect.Uint16, reflect.Uint32, reflect.Uint64:
		return &schema{kind: kindUint, size: int(goType.Size()), isPlain: isLittleEndian || goType.Size() == 1}
	case reflect.Array:
		if tag.Get("bits") != "" {
			return &schema{kind: kindBitvector, size: goType.Len(), length: parseTag(goType, tag, "bits")}
		}
		element := buildSchema(goType.Elem(), "")
		return &schema{kind: kindVector, size: element.size * goType.Len(), length: goType.Len(), element: element, isPlain: element.isPlain}
	case reflect.Slice:
		limit := parseTag(goType, tag, "max")
		switch zero := reflect.Zero(goType).Interface().(type) {
		case Bitlist:
			return &schema{kind: kindBitlist, length: limit}
		case Records:
			return &schema{kind: kindRecords, length: limit, recordSize: zero.GetRecordSize()}
		}
		_, innerLimits, _ := strings.Cut(tag.Get("max"), ",")
		innerTag := reflect.StructTag(fmt.Sprintf("max:%q", innerLimits))
		return &schema{kind: kindList, length: limit, element: buildSchema(goType.Elem(), innerTag), isHashedByLength: tag.Get("hash") == "length"}
	case reflect.Struct:
		return buildContainerSchema(goType)
	}
	panic(fmt.Sprintf("ssz: type %s has no SSZ equivalent", goType))
}

func buildContainerSchema(goType reflect.Type) *schema {
	container := &schema{kind: kindContainer, hasShapeCheck: reflect.PointerTo(goType).Implements(reflect.TypeFor[ShapeChecker]())}
	fixedSize, isFixed := 0, true
	for index := range goType.NumField() {
		member := goType.Field(index)
		if member.Type == reflect.TypeFor[Extension]() {
			container.extensions = append(container.extensions, extension{index, len(container.fields), fixedSize})
		} else if member.IsExported() {
			child := buildSchema(member.Type, member.Tag)
			container.fields = append(container.fields, field{member.Name, index, child})
			if isFixed && child.size == 0 {
				container.firstOffsetPosition, isFixed = fixedSize, false
			}
			fixedSize += child.getHeadSize()
		}
	}
	if isFixed {
		container.size = fixedSize
		container.isPlain = fixedSize == int(goType.Size()) && !container.hasShapeCheck &&
			!slices.ContainsFunc(container.fields, func(member field) bool { return !member.schema.isPlain })
	}
	return container
}

// countChildren returns the number of fields or elements of a composite value.
func (s *schema) countChildren(value reflect.Value) int {
	if s.kind != kindContainer {
		return value.Len()
	}
	for _, current := range s.extensions {
		if !value.Field(current.index).Bool() {
			return current.fieldCount
		}
	}
	return len(s.fields)
}

func (s *schema) getChildSchema(index int) *schema {
	if s.kind == kindContainer {
		return s.fields[index].schema
	}
	return s.element
}

// getChild returns a field or an element of a composite value.
func (s *schema) getChild(value reflect.Value, index int) (*schema, reflect.Value) {
	if s.kind == kindContainer {
		return s.fields[index].schema, value.Field(s.fields[index].index)
	}
	return s.element, value.Index(index)
}
