package types

import (
	"encoding/binary"
	"fmt"
	"reflect"
	"slices"
)

// Shape says which fields a container has (SSZ-4). Each shape appends fields to the previous one.
type Shape uint8

// The shapes of versions 1, 2 and 3.
const (
	ShapeBase Shape = iota
	ShapeExtended
	ShapeLedger
)

// shapes describes a container that has several. Each is a struct type with a prefix of T's fields,
// so it has their layout in memory, and the codec handles it like any other container.
type shapes[T any] struct {
	prefixes [ShapeLedger + 1]reflect.Type
	// An encoding has its shape's element of firstOffsets at offsetIndex.
	firstOffsets [ShapeLedger + 1]uint32
	offsetIndex  int
}

var (
	genesisShapes  = describeShapes[Genesis]("Accounts", "ProtocolVersion", "SegmentIntervalMs")
	coreShapes     = describeShapes[StateCore]("Revocations", "AccountAllowances", "Ledgers")
	stateShapes    = describeShapes[FlatState]("Accounts", "Accounts", "References")
	manifestShapes = describeShapes[StateManifest]("AccountChunkRoots", "AccountChunkRoots", "ReferenceChunkRoots")
)

// describeShapes takes the name of each shape's last field.
func describeShapes[T any](lastFields ...string) *shapes[T] {
	fields, described := reflect.VisibleFields(reflect.TypeFor[T]()), new(shapes[T])
	for shape, name := range lastFields {
		prefix := fields[:1+slices.IndexFunc(fields, func(field reflect.StructField) bool { return field.Name == name })]
		described.prefixes[shape] = reflect.StructOf(prefix)
		described.offsetIndex = countFixedBytes(prefix[:slices.IndexFunc(prefix, isVariableSize)])
		described.firstOffsets[shape] = uint32(countFixedBytes(prefix))
	}
	return described
}

func isVariableSize(field reflect.StructField) bool {
	kind := field.Type.Kind()
	return kind == reflect.Slice || kind == reflect.Struct && slices.ContainsFunc(reflect.VisibleFields(field.Type), isVariableSize)
}

// countFixedBytes returns the size of the fixed part of a container with these fields.
func countFixedBytes(fields []reflect.StructField) (byteCount int) {
	for _, field := range fields {
		if isVariableSize(field) {
			byteCount += offsetBytes
		} else {
			byteCount += binary.Size(reflect.New(field.Type).Interface())
		}
	}
	return byteCount
}

// selectView returns a pointer to one shape that aliases value.
func (s *shapes[T]) selectView(value *T, shape Shape) any {
	return reflect.NewAt(s.prefixes[shape], reflect.ValueOf(value).UnsafePointer()).Interface()
}

// findShape returns the first shape with the encoding's first offset. If there is none it returns ShapeBase, whose decoder then fails.
func (s *shapes[T]) findShape(encoded []byte) Shape {
	if len(encoded) < s.offsetIndex+offsetBytes {
		return ShapeBase
	}
	return Shape(max(0, slices.Index(s.firstOffsets[:], binary.LittleEndian.Uint32(encoded[s.offsetIndex:]))))
}

// decodeWithCore decodes a container whose shape must be that of its field core.
func (s *shapes[T]) decodeWithCore(value *T, core *StateCore, encoded []byte) error {
	shape := s.findShape(encoded)
	if err := codec.UnmarshalSSZ(s.selectView(value, shape), encoded); err != nil {
		return err
	}
	if s.firstOffsets[shape] != s.firstOffsets[core.Shape] {
		return fmt.Errorf("first_offset=%d, expected %d for the shape of the core", s.firstOffsets[shape], s.firstOffsets[core.Shape])
	}
	return nil
}

// The codec calls the following methods in place of its own reflection.

func (g *Genesis) viewShape() any                  { return genesisShapes.selectView(g, g.Shape) }
func (g *Genesis) SizeSSZ() int                    { return len(Encode(g.viewShape())) }
func (g *Genesis) MarshalSSZ() ([]byte, error)     { return codec.MarshalSSZ(g.viewShape()) }
func (g *Genesis) HashTreeRoot() ([32]byte, error) { return codec.HashTreeRoot(g.viewShape()) }
func (g *Genesis) MarshalSSZTo(output []byte) ([]byte, error) {
	return append(output, Encode(g.viewShape())...), nil
}

func (g *Genesis) UnmarshalSSZ(encoded []byte) error {
	g.Shape = genesisShapes.findShape(encoded)
	return codec.UnmarshalSSZ(g.viewShape(), encoded)
}

func (c *StateCore) viewShape() any                  { return coreShapes.selectView(c, c.Shape) }
func (c *StateCore) SizeSSZ() int                    { return len(Encode(c.viewShape())) }
func (c *StateCore) MarshalSSZ() ([]byte, error)     { return codec.MarshalSSZ(c.viewShape()) }
func (c *StateCore) HashTreeRoot() ([32]byte, error) { return codec.HashTreeRoot(c.viewShape()) }
func (c *StateCore) MarshalSSZTo(output []byte) ([]byte, error) {
	return append(output, Encode(c.viewShape())...), nil
}

func (c *StateCore) UnmarshalSSZ(encoded []byte) error {
	c.Shape = coreShapes.findShape(encoded)
	return codec.UnmarshalSSZ(c.viewShape(), encoded)
}

func (f *FlatState) viewShape() any                  { return stateShapes.selectView(f, f.Core.Shape) }
func (f *FlatState) SizeSSZ() int                    { return len(Encode(f.viewShape())) }
func (f *FlatState) MarshalSSZ() ([]byte, error)     { return codec.MarshalSSZ(f.viewShape()) }
func (f *FlatState) HashTreeRoot() ([32]byte, error) { return codec.HashTreeRoot(f.viewShape()) }
func (f *FlatState) MarshalSSZTo(output []byte) ([]byte, error) {
	return append(output, Encode(f.viewShape())...), nil
}

func (f *FlatState) UnmarshalSSZ(encoded []byte) error {
	return stateShapes.decodeWithCore(f, &f.Core, encoded)
}

func (m *StateManifest) viewShape() any                  { return manifestShapes.selectView(m, m.Core.Shape) }
func (m *StateManifest) SizeSSZ() int                    { return len(Encode(m.viewShape())) }
func (m *StateManifest) MarshalSSZ() ([]byte, error)     { return codec.MarshalSSZ(m.viewShape()) }
func (m *StateManifest) HashTreeRoot() ([32]byte, error) { return codec.HashTreeRoot(m.viewShape()) }
func (m *StateManifest) MarshalSSZTo(output []byte) ([]byte, error) {
	return append(output, Encode(m.viewShape())...), nil
}

func (m *StateManifest) UnmarshalSSZ(encoded []byte) error {
	return manifestShapes.decodeWithCore(m, &m.Core, encoded)
}
