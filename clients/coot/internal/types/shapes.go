package types

import (
	"encoding/binary"
	"reflect"
	"slices"
)

// shapes describes a container with a base and an extended shape (SSZ-4). Each shape is a struct type with a prefix of
// T's fields, so it has their layout in memory, and the codec handles it like any other container. T's last field is IsExtended.
type shapes[T any] struct {
	base, extended reflect.Type
	// An encoding of the extended shape has extendedOffset at offsetPosition.
	offsetPosition int
	extendedOffset uint32
}

var (
	genesisShapes = describeShapes[Genesis]("ProtocolVersion")
	coreShapes    = describeShapes[StateCore]("UpgradeVersion")
)

func describeShapes[T any](firstExtendedField string) *shapes[T] {
	fields := reflect.VisibleFields(reflect.TypeFor[T]())
	baseCount := slices.IndexFunc(fields, func(field reflect.StructField) bool { return field.Name == firstExtendedField })
	described := &shapes[T]{base: reflect.StructOf(fields[:baseCount]), extended: reflect.StructOf(fields[:len(fields)-1])}
	// The encodings of the two zero values first differ in the first offset.
	base, extended := Encode(reflect.New(described.base).Interface()), Encode(reflect.New(described.extended).Interface())
	for base[described.offsetPosition] == extended[described.offsetPosition] {
		described.offsetPosition++
	}
	described.extendedOffset = binary.LittleEndian.Uint32(extended[described.offsetPosition:])
	return described
}

// viewShape returns a pointer to one shape that aliases value.
func (s *shapes[T]) viewShape(value *T, isExtended bool) any {
	shape := s.base
	if isExtended {
		shape = s.extended
	}
	return reflect.NewAt(shape, reflect.ValueOf(value).UnsafePointer()).Interface()
}

func (s *shapes[T]) isExtended(encoded []byte) bool {
	return len(encoded) >= s.offsetPosition+offsetBytes && binary.LittleEndian.Uint32(encoded[s.offsetPosition:]) == s.extendedOffset
}

// The codec calls the following methods in place of its own reflection.

func (g *Genesis) viewShape() any { return genesisShapes.viewShape(g, g.IsExtended) }

func (g *Genesis) SizeSSZ() int { return len(Encode(g.viewShape())) }

func (g *Genesis) MarshalSSZ() ([]byte, error) { return codec.MarshalSSZ(g.viewShape()) }

func (g *Genesis) MarshalSSZTo(output []byte) ([]byte, error) {
	return append(output, Encode(g.viewShape())...), nil
}

func (g *Genesis) HashTreeRoot() ([32]byte, error) { return codec.HashTreeRoot(g.viewShape()) }

func (g *Genesis) UnmarshalSSZ(encoded []byte) error {
	g.IsExtended = genesisShapes.isExtended(encoded)
	return codec.UnmarshalSSZ(g.viewShape(), encoded)
}

func (c *StateCore) viewShape() any { return coreShapes.viewShape(c, c.IsExtended) }

func (c *StateCore) SizeSSZ() int { return len(Encode(c.viewShape())) }

func (c *StateCore) MarshalSSZ() ([]byte, error) { return codec.MarshalSSZ(c.viewShape()) }

func (c *StateCore) MarshalSSZTo(output []byte) ([]byte, error) {
	return append(output, Encode(c.viewShape())...), nil
}

func (c *StateCore) HashTreeRoot() ([32]byte, error) { return codec.HashTreeRoot(c.viewShape()) }

func (c *StateCore) UnmarshalSSZ(encoded []byte) error {
	c.IsExtended = coreShapes.isExtended(encoded)
	return codec.UnmarshalSSZ(c.viewShape(), encoded)
}
