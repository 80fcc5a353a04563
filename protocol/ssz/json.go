package ssz

import (
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
)

// JSON wraps an SSZ value so that encoding/json uses the canonical mapping for it.
type JSON[T any] struct{ Value T }

// MarshalJSON implements json.Marshaler.
func (j JSON[T]) MarshalJSON() ([]byte, error) { return MarshalJSON(&j.Value), nil }

// UnmarshalJSON implements json.Unmarshaler.
func (j *JSON[T]) UnmarshalJSON(data []byte) error { return UnmarshalJSON(data, &j.Value) }

// MarshalJSON returns the canonical JSON of value: integers are decimal strings;
// byte sequences, bitlists and bitvectors are the 0x hex of their encoding;
// other sequences are arrays; containers are objects with every field in order.
func MarshalJSON(value any) []byte {
	t, reflected := Inspect(value)
	return t.AppendJSON(nil, reflected)
}

func (t *Type) isHex() bool { return t.IsBytes() || t.Kind == KindBitlist || t.Kind == KindBitvector }

// AppendJSON appends the canonical JSON of an addressable value of type t.
func (t *Type) AppendJSON(output []byte, value reflect.Value) []byte {
	switch {
	case t.Kind == KindBoolean:
		return strconv.AppendBool(output, value.Bool())
	case t.Kind == KindUint:
		return append(strconv.AppendUint(append(output, '"'), UnwrapUint(value).Uint(), 10), '"')
	case t.isHex():
		return append(append(append(output, '"'), FormatHex(appendValue(nil, t, value))...), '"')
	}
	brackets := "[]"
	if t.Kind == KindContainer {
		brackets = "{}"
	}
	output = append(output, brackets[0])
	for index := range t.countChildren(value) {
		if index > 0 {
			output = append(output, ',')
		}
		if t.Kind == KindContainer {
			output = append(strconv.AppendQuote(output, t.Fields[index].Name), ':')
		}
		childType, child := t.getChild(value, index)
		output = childType.AppendJSON(output, child)
	}
	for _, field := range t.packedFields {
		if child := value.Field(field.Index); !child.IsZero() {
			output = append(strconv.AppendQuote(append(output, ','), field.Name), ':')
			output = field.Type.AppendJSON(output, child)
		}
	}
	return append(output, brackets[1])
}

// UnmarshalJSON decodes canonical JSON into *target. Every field but a packed one is required,
// an unknown field is an error, and list limits apply.
func UnmarshalJSON[T any](data []byte, target *T) error { return UnmarshalJSONAny(data, target) }

// UnmarshalJSONAny is UnmarshalJSON for a pointer whose type is known only at run time.
func UnmarshalJSONAny(data []byte, pointer any) error {
	t, value := Inspect(pointer)
	var document any
	err := json.Unmarshal(data, &document)
	if err == nil {
		err = decodeJSON(document, t, value)
	}
	if err != nil {
		return fmt.Errorf("decode %s from JSON: %w", value.Type().Name(), err)
	}
	return nil
}

func decodeJSON(document any, t *Type, value reflect.Value) error {
	switch node := document.(type) {
	case bool:
		if t.Kind == KindBoolean {
			value.SetBool(node)
			return nil
		}
	case string:
		if t.Kind == KindUint {
			number, err := strconv.ParseUint(node, 10, 8*t.Size)
			if err != nil || strconv.FormatUint(number, 10) != node {
				return fmt.Errorf("value=%.40q, expected a decimal uint%d without leading zeros", node, 8*t.Size)
			}
			UnwrapUint(value).SetUint(number)
			return nil
		}
		if t.isHex() {
			data, err := ParseHex(node)
			if err != nil {
				return err
			}
			return decodeValue(data, t, value)
		}
	case []any:
		if t.Element != nil && !t.isHex() {
			if err := resizeSequence(t, value, len(node)); err != nil {
				return err
			}
			for index, element := range node {
				if err := decodeJSON(element, t.Element, value.Index(index)); err != nil {
					return t.wrapChildError(index, err)
				}
			}
			return nil
		}
	case map[string]any:
		if t.HasShapes() {
			return t.decodeShape(value, t.detectJSONShape(node), func() error { return decodeJSONObject(node, t, value) })
		}
		if t.Kind == KindContainer {
			return decodeJSONObject(node, t, value)
		}
	}
	return fmt.Errorf("value=%.40s, expected %s", fmt.Sprint(document), t.describeJSON())
}

func decodeJSONObject(object map[string]any, t *Type, value reflect.Value) error {
	for _, field := range t.packedFields {
		value.Field(field.Index).SetZero()
		if member, ok := object[field.Name]; ok {
			if err := decodeJSON(member, field.Type, value.Field(field.Index)); err != nil {
				return fmt.Errorf("%s: %w", field.Name, err)
			}
			delete(object, field.Name)
		}
	}
	for index, field := range t.GetFields(value) {
		member, ok := object[field.Name]
		if !ok {
			return fmt.Errorf("field %q is missing", field.Name)
		}
		if err := decodeJSON(member, field.Type, value.Field(field.Index)); err != nil {
			return t.wrapChildError(index, err)
		}
		delete(object, field.Name)
	}
	if len(object) > 0 {
		return fmt.Errorf("field %.40q is unknown", slices.Sorted(maps.Keys(object))[0])
	}
	return nil
}

func (t *Type) describeJSON() string {
	switch {
	case t.Kind == KindBoolean:
		return "a boolean"
	case t.Kind == KindUint:
		return "a decimal string"
	case t.isHex():
		return "a 0x hex string"
	case t.Kind == KindContainer:
		return "an object"
	}
	return "an array"
}
