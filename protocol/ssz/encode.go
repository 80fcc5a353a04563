package ssz

import (
	"encoding/binary"
	"reflect"
	"slices"
)

// Validate returns an error if a list in value is longer than its limit.
func Validate(value any) error { return validateValue(Inspect(value)) }

func validateValue(t *Type, value reflect.Value) error {
	if t.Size != 0 {
		return nil
	}
	if t.Kind == KindList || t.Kind == KindBitlist {
		if err := t.checkLength(value.Len()); err != nil || t.Kind == KindBitlist || t.Element.Size != 0 {
			return err
		}
	}
	for index := range t.countChildren(value) {
		if err := validateValue(t.getChild(value, index)); err != nil {
			return t.wrapChildError(index, err)
		}
	}
	return nil
}

// Marshal returns the SSZ encoding of value. It fails only as Validate does.
func Marshal(value any) ([]byte, error) {
	if err := Validate(value); err != nil {
		return nil, err
	}
	return MarshalUnchecked(value), nil
}

// MarshalUnchecked is Marshal without the check of list limits. Use it for
// fixed-size and decoded values, and to build over-limit test inputs.
func MarshalUnchecked(value any) []byte {
	t, reflected := Inspect(value)
	return appendValue(make([]byte, 0, t.Size), t, reflected)
}

func appendValue(output []byte, t *Type, value reflect.Value) []byte {
	if t.Kind == KindList {
		output = slices.Grow(output, value.Len()*t.Element.getHeadSize())
	}
	switch {
	case t.hasCodec:
		return getCodec(value).AppendSSZ(output)
	case t.Kind == KindBoolean:
		if value.Bool() {
			return append(output, 1)
		}
		return append(output, 0)
	case t.Kind == KindUint:
		var encoded [8]byte
		binary.LittleEndian.PutUint64(encoded[:], UnwrapUint(value).Uint())
		return append(output, encoded[:t.Size]...)
	case t.Kind == KindBitvector || t.Kind == KindBitlist:
		return appendBits(output, value, t.Kind == KindBitlist)
	case t.IsBytes():
		return append(output, value.Bytes()...)
	}
	start := len(output)
	type variableChild struct{ index, offsetPosition int }
	var variableChildren []variableChild
	for index := range t.countChildren(value) {
		childType, child := t.getChild(value, index)
		if childType.Size != 0 {
			output = appendValue(output, childType, child)
			continue
		}
		variableChildren = append(variableChildren, variableChild{index, len(output)})
		output = append(output, 0, 0, 0, 0)
	}
	for _, variable := range variableChildren {
		binary.LittleEndian.PutUint32(output[variable.offsetPosition:], uint32(len(output)-start))
		childType, child := t.getChild(value, variable.index)
		output = appendValue(output, childType, child)
	}
	return output
}

func appendBits(output []byte, value reflect.Value, hasDelimiter bool) []byte {
	for index := 0; index < value.Len() || hasDelimiter && index == value.Len(); index++ {
		if index%8 == 0 {
			output = append(output, 0)
		}
		if index == value.Len() || value.Index(index).Bool() {
			output[len(output)-1] |= 1 << (index % 8)
		}
	}
	return output
}
