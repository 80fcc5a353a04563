// Package ssz is a generic Simple Serialize codec with Merkleization, Merkle
// branches and the canonical JSON mapping. Go types map to SSZ types as follows:
//
//	bool, uint8 ... uint64   boolean, uintN
//	struct{ hidden uint64 }  uint64; the one unexported field keeps arithmetic from compiling
//	[N]T                     Vector[T, N]
//	[]T                      List[T, limit]
//	[N]Bit, []Bit            Bitvector[N], Bitlist[limit]
//	struct                   Container; the `json` tag gives the field name
//
// A list takes its limit from the field's `limit:"N"` tag (`limit:"N,M"` for a
// list of lists) or from its type's Limit method. A list of containers whose limit was raised keeps
// its old roots with `treelimit:"N"`: it is hashed with limit N while it fits. Functions accept a value or a
// pointer to one. A Go type without an SSZ equivalent is a programming error
// and causes a panic. A struct may have several shapes (Shape), and may replace
// reflection with its own code (Codec).
package ssz

import (
	"cmp"
	"fmt"
	"reflect"
	"strconv"
	"strings"
	"sync"
)

// Bit is an element of a bitlist or bitvector.
type Bit bool

// Codec is implemented by pointers to fixed-size containers and vectors that are too frequent for reflection.
// Every byte string of the right size must be a valid encoding. A field with the tag `packed:"true"` is one
// that the codec stores in spare bits of other fields; JSON has it only if it is not zero.
type Codec interface {
	AppendSSZ(output []byte) []byte
	DecodeSSZ(data []byte)
	HashSSZ() Root
	// AppendRootsSSZ appends the root of each of elements, which is a slice of the receiver's type.
	AppendRootsSSZ(roots []Root, elements any) []Root
}

// Limited is implemented by named slice types that carry their own list limit.
type Limited interface{ Limit() uint64 }

// Kind classifies an SSZ type.
type Kind int

// The kinds of SSZ type.
const (
	KindBoolean Kind = iota
	KindUint
	KindVector
	KindList
	KindBitvector
	KindBitlist
	KindContainer
)

const offsetSize = 4

// Type describes an SSZ type. It is immutable.
type Type struct {
	Kind Kind
	// Size is the encoded size in bytes, or 0 for a variable-size type.
	Size int
	// Capacity is the length of a vector or bitvector, or the limit of a list or bitlist.
	Capacity uint64
	// treeCapacity is the limit with which a list is hashed while it has at most that many elements, or 0.
	treeCapacity uint64
	// Element is the element type of a vector or list.
	Element *Type
	// Fields are the fields of a container, in order, including those that only later shapes have.
	Fields       []Field
	packedFields []Field
	// shapePath leads to the Shape field of a container that has several shapes.
	shapePath []int
	hasCodec  bool
}

// Field is a named field of a container.
type Field struct {
	Name string
	Type *Type
	// Index is the field's index in the Go struct.
	Index int
	// FirstShape is the lowest shape that has the field.
	FirstShape Shape
}

// UnwrapUint returns the settable integer of an addressable value whose Kind is KindUint.
func UnwrapUint(value reflect.Value) reflect.Value {
	if value.Kind() == reflect.Struct {
		return reflect.NewAt(reflect.TypeFor[uint64](), value.Addr().UnsafePointer()).Elem()
	}
	return value
}

func getCodec(value reflect.Value) Codec { return value.Addr().Interface().(Codec) }

// IsBytes reports whether t is a vector or list of uint8.
func (t *Type) IsBytes() bool {
	return t.Element != nil && t.Element.Kind == KindUint && t.Element.Size == 1
}

func (t *Type) isBasic() bool { return t.Kind == KindBoolean || t.Kind == KindUint }

// getHeadSize is the number of bytes that t occupies in the fixed part of its parent.
func (t *Type) getHeadSize() int {
	if t.Size == 0 {
		return offsetSize
	}
	return t.Size
}

// getChild returns the type and value of the field or element at index.
func (t *Type) getChild(value reflect.Value, index int) (*Type, reflect.Value) {
	if t.Kind == KindContainer {
		return t.Fields[index].Type, value.Field(t.Fields[index].Index)
	}
	return t.Element, value.Index(index)
}

// countChildren returns the number of fields or elements of a composite value.
func (t *Type) countChildren(value reflect.Value) int {
	if t.Kind == KindContainer {
		return len(t.GetFields(value))
	}
	return value.Len()
}

// wrapChildError prefixes err with the name of the field or element at index.
func (t *Type) wrapChildError(index int, err error) error {
	if t.Kind == KindContainer {
		return fmt.Errorf("%s: %w", t.Fields[index].Name, err)
	}
	return fmt.Errorf("[%d]: %w", index, err)
}

func (t *Type) checkLength(length int) error {
	if t.Kind == KindVector || t.Kind == KindBitvector {
		if uint64(length) != t.Capacity {
			return fmt.Errorf("length=%d, expected %d", length, t.Capacity)
		}
	} else if uint64(length) > t.Capacity {
		return fmt.Errorf("length=%d, expected at most %d", length, t.Capacity)
	}
	return nil
}

var typesByGoType sync.Map

// Inspect returns the SSZ type of value and an addressable reflect.Value for it.
// If value is a pointer, the reflect.Value refers to the pointed-to variable.
func Inspect(value any) (*Type, reflect.Value) {
	reflected := reflect.ValueOf(value)
	if reflected.Kind() == reflect.Pointer {
		reflected = reflected.Elem()
	} else {
		addressable := reflect.New(reflected.Type()).Elem()
		addressable.Set(reflected)
		reflected = addressable
	}
	t, ok := typesByGoType.Load(reflected.Type())
	if !ok {
		t, _ = typesByGoType.LoadOrStore(reflected.Type(), describeType(reflected.Type(), ""))
	}
	return t.(*Type), reflected
}

func describeType(goType reflect.Type, limits string) *Type {
	isBits := func() bool { return goType.Elem() == reflect.TypeFor[Bit]() }
	switch goType.Kind() {
	case reflect.Bool:
		return &Type{Kind: KindBoolean, Size: 1}
	case reflect.Uint8, reflect.Uint16, reflect.Uint32, reflect.Uint64:
		return &Type{Kind: KindUint, Size: int(goType.Size())}
	case reflect.Array:
		length := goType.Len()
		if length == 0 {
			break
		}
		if isBits() {
			return &Type{Kind: KindBitvector, Size: (length + 7) / 8, Capacity: uint64(length)}
		}
		element := describeType(goType.Elem(), limits)
		return &Type{Kind: KindVector, Size: length * element.Size, Capacity: uint64(length), Element: element, hasCodec: implementsCodec(goType)}
	case reflect.Slice:
		limit, innerLimits := parseLimit(goType, limits)
		if isBits() {
			return &Type{Kind: KindBitlist, Capacity: limit}
		}
		return &Type{Kind: KindList, Capacity: limit, Element: describeType(goType.Elem(), innerLimits)}
	case reflect.Struct:
		if goType.NumField() == 1 && !goType.Field(0).IsExported() && goType.Field(0).Type.Kind() == reflect.Uint64 {
			return &Type{Kind: KindUint, Size: 8}
		}
		if goType.NumField() > 0 {
			return describeContainer(goType)
		}
	}
	panic(fmt.Sprintf("ssz: Go type %s has no SSZ equivalent", goType))
}

func parseLimit(goType reflect.Type, limits string) (limit uint64, innerLimits string) {
	if limited, ok := reflect.Zero(goType).Interface().(Limited); ok {
		return limited.Limit(), limits
	}
	text, innerLimits, _ := strings.Cut(limits, ",")
	limit, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		panic(fmt.Sprintf("ssz: list type %s has limit tag %q, expected a decimal number", goType, text))
	}
	return limit, innerLimits
}

func implementsCodec(goType reflect.Type) bool {
	return reflect.PointerTo(goType).Implements(reflect.TypeFor[Codec]())
}

func describeContainer(goType reflect.Type) *Type {
	t := &Type{Kind: KindContainer, hasCodec: implementsCodec(goType)}
	isVariable := false
	for index := range goType.NumField() {
		goField := goType.Field(index)
		if goField.Type == reflect.TypeFor[Shape]() {
			t.shapePath = []int{index}
			continue
		}
		if goField.Anonymous {
			t.hasCodec = false // The methods may be those of the embedded field.
		}
		field := describeField(goField)
		if goField.Tag.Get("packed") != "" {
			t.packedFields = append(t.packedFields, field)
			continue
		}
		if field.FirstShape > 0 && !isVariable {
			panic(fmt.Sprintf("ssz: %s.%s has a shape tag, expected a variable-size field before it", goType, goField.Name))
		}
		t.Fields = append(t.Fields, field)
		t.Size += field.Type.Size
		isVariable = isVariable || field.Type.Size == 0
	}
	if isVariable {
		t.Size = 0
	}
	if first := t.Fields[0]; t.shapePath == nil && t.GetLastShape() > 0 {
		t.shapePath = append([]int{first.Index}, first.Type.shapePath...)
	}
	return t
}

func describeField(goField reflect.StructField) Field {
	name, _, _ := strings.Cut(goField.Tag.Get("json"), ",")
	fieldType := describeType(goField.Type, goField.Tag.Get("limit"))
	fieldType.treeCapacity = parseOptionalTag(goField, "treelimit")
	return Field{Name: cmp.Or(name, goField.Name), Type: fieldType, Index: goField.Index[0], FirstShape: Shape(parseOptionalTag(goField, "shape"))}
}

func parseOptionalTag(goField reflect.StructField, key string) uint64 {
	number, err := strconv.ParseUint(cmp.Or(goField.Tag.Get(key), "0"), 10, 64)
	if err != nil {
		panic(fmt.Sprintf("ssz: field %s has %s tag %q, expected a decimal number", goField.Name, key, goField.Tag.Get(key)))
	}
	return number
}

// Clone returns a deep copy of *value.
func Clone[T any](value *T) *T {
	clone := *value
	detachLists(Inspect(&clone))
	return &clone
}

// detachLists replaces every slice reachable from value with a copy.
func detachLists(t *Type, value reflect.Value) {
	if t.Size != 0 {
		return
	}
	if t.Kind == KindList || t.Kind == KindBitlist {
		value.Set(reflect.AppendSlice(reflect.Zero(value.Type()), value))
		if t.Kind == KindBitlist || t.Element.Size != 0 {
			return
		}
	}
	for index := range t.countChildren(value) {
		detachLists(t.getChild(value, index))
	}
}
