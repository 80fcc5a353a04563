package ssz

import (
	"encoding/binary"
	"fmt"
	"reflect"
)

// Shape is the type of a marker field, which is not encoded, in a container to which later protocol versions append fields.
// A field with the tag `shape:"N"` is part of the container only from shape N, and is zero otherwise. A variable-size field
// must precede it, because a decoder tells the shapes apart by the first offset. A container with such tags and no marker
// has the shape of its first field, so that the two cannot disagree.
type Shape uint8

// GetLastShape returns the shape of a container that has all its fields.
func (t *Type) GetLastShape() Shape { return t.Fields[len(t.Fields)-1].FirstShape }

// HasShapes reports whether t is a container with several shapes.
func (t *Type) HasShapes() bool { return t.shapePath != nil }

// GetFields returns the fields of the shape that value has.
func (t *Type) GetFields(value reflect.Value) []Field {
	if !t.HasShapes() {
		return t.Fields
	}
	return t.getShapeFields(Shape(value.FieldByIndex(t.shapePath).Uint()))
}

func (t *Type) getShapeFields(shape Shape) []Field {
	fields := t.Fields
	for fields[len(fields)-1].FirstShape > shape {
		fields = fields[:len(fields)-1]
	}
	return fields
}

// ResetToShape makes value the zero value of one shape of a container that has several.
func (t *Type) ResetToShape(value reflect.Value, shape Shape) {
	value.SetZero()
	value.FieldByIndex(t.shapePath).SetUint(uint64(shape))
}

// decodeShape resets value to shape and calls decodeFields, which may overwrite an inherited shape with one that has other fields.
func (t *Type) decodeShape(value reflect.Value, shape Shape, decodeFields func() error) error {
	t.ResetToShape(value, shape)
	if err := decodeFields(); err != nil {
		return err
	}
	if actual, expected := len(t.getShapeFields(shape)), len(t.GetFields(value)); actual != expected {
		return fmt.Errorf("field count=%d, expected %d for the shape of %s", actual, expected, t.Fields[0].Name)
	}
	return nil
}

// detectShape returns the shape whose fixed part has the size that the first offset in data gives, or else the first shape.
func (t *Type) detectShape(data []byte) Shape {
	offsetIndex, fixedSize := -1, 0
	for index, field := range t.Fields {
		if field.Type.Size == 0 && offsetIndex < 0 {
			offsetIndex = fixedSize
		}
		fixedSize += field.Type.getHeadSize()
		endsShape := index+1 == len(t.Fields) || t.Fields[index+1].FirstShape > field.FirstShape
		if endsShape && len(data) >= fixedSize && int(binary.LittleEndian.Uint32(data[offsetIndex:])) == fixedSize {
			return field.FirstShape
		}
	}
	return 0
}

// detectJSONShape returns the lowest shape that has every known field of object.
func (t *Type) detectJSONShape(object map[string]any) (shape Shape) {
	for _, field := range t.Fields {
		if _, isPresent := object[field.Name]; isPresent {
			shape = field.FirstShape
		}
	}
	return shape
}
