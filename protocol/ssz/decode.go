package ssz

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"reflect"
)

// Unmarshal decodes data into *target. It accepts only the canonical encoding,
// and allocates in proportion to len(data). An empty list decodes as nil.
func Unmarshal[T any](data []byte, target *T) error { return UnmarshalAny(data, target) }

// UnmarshalAny is Unmarshal for a pointer whose type is known only at run time.
func UnmarshalAny(data []byte, pointer any) error {
	t, value := Inspect(pointer)
	if err := decodeValue(data, t, value); err != nil {
		return fmt.Errorf("decode %s: %w", value.Type().Name(), err)
	}
	return nil
}

func decodeValue(data []byte, t *Type, value reflect.Value) error {
	if t.Size != 0 && len(data) != t.Size {
		return fmt.Errorf("size=%d bytes, expected %d", len(data), t.Size)
	}
	switch t.Kind {
	case KindBoolean:
		if data[0] > 1 {
			return fmt.Errorf("boolean byte=%d, expected 0 or 1", data[0])
		}
		value.SetBool(data[0] == 1)
		return nil
	case KindUint:
		var padded [8]byte
		copy(padded[:], data)
		UnwrapUint(value).SetUint(binary.LittleEndian.Uint64(padded[:]))
		return nil
	case KindBitvector, KindBitlist:
		return decodeBits(data, t, value)
	case KindContainer:
		if t.hasCodec {
			getCodec(value).DecodeSSZ(data)
			return nil
		}
		if t.HasShapes() {
			return t.decodeShape(value, t.detectShape(data), func() error { return decodeChildren(data, t, value) })
		}
	case KindList:
		length, err := getListLength(data, t)
		if err != nil {
			return err
		}
		if err := resizeSequence(t, value, length); err != nil {
			return err
		}
		if t.Element.hasCodec && len(data) == length*t.Element.Size {
			decodeCodecElements(data, t.Element.Size, value)
			return nil
		}
	}
	if t.IsBytes() {
		copy(value.Bytes(), data)
		return nil
	}
	return decodeChildren(data, t, value)
}

func decodeCodecElements(data []byte, elementSize int, list reflect.Value) {
	list.Clear() // A nil check would read each fresh page before it is written, which costs a second page fault.
	for index := range list.Len() {
		getCodec(list.Index(index)).DecodeSSZ(data[index*elementSize:][:elementSize])
	}
}

// resizeSequence checks length against t and, for a list or bitlist, allocates that many elements.
func resizeSequence(t *Type, value reflect.Value, length int) error {
	if err := t.checkLength(length); err != nil {
		return err
	}
	value.SetZero()
	if value.Kind() == reflect.Slice && length > 0 {
		value.Set(reflect.MakeSlice(value.Type(), length, length))
	}
	return nil
}

// getListLength derives the element count; decodeChildren rejects any remainder.
func getListLength(data []byte, t *Type) (int, error) {
	if t.Element.Size != 0 {
		return len(data) / t.Element.Size, nil
	}
	if len(data) < offsetSize {
		return 0, nil
	}
	firstOffset := int(binary.LittleEndian.Uint32(data))
	if firstOffset > len(data) {
		return 0, fmt.Errorf("first offset=%d, expected at most size=%d", firstOffset, len(data))
	}
	return firstOffset / offsetSize, nil
}

func decodeChildren(data []byte, t *Type, value reflect.Value) error {
	type variableChild struct{ index, offset int }
	var variableChildren []variableChild
	position := 0
	for index := range t.countChildren(value) {
		childType, child := t.getChild(value, index)
		end := position + childType.getHeadSize()
		if end > len(data) {
			return fmt.Errorf("size=%d bytes, expected at least %d", len(data), end)
		}
		if childType.Size == 0 {
			variableChildren = append(variableChildren, variableChild{index, int(binary.LittleEndian.Uint32(data[position:]))})
		} else if err := decodeValue(data[position:end], childType, child); err != nil {
			return t.wrapChildError(index, err)
		}
		position = end
	}
	for order, variable := range variableChildren {
		end := len(data)
		if order+1 < len(variableChildren) {
			end = variableChildren[order+1].offset
		}
		if variable.offset != position {
			return t.wrapChildError(variable.index, fmt.Errorf("offset=%d, expected %d", variable.offset, position))
		}
		if end < position || end > len(data) {
			return t.wrapChildError(variable.index, fmt.Errorf("end offset=%d, expected %d to %d", end, position, len(data)))
		}
		childType, child := t.getChild(value, variable.index)
		if err := decodeValue(data[position:end], childType, child); err != nil {
			return t.wrapChildError(variable.index, err)
		}
		position = end
	}
	if position != len(data) {
		return fmt.Errorf("size=%d bytes, expected %d", len(data), position)
	}
	return nil
}

func decodeBits(data []byte, t *Type, value reflect.Value) error {
	if len(data) == 0 {
		return errors.New("bitlist size=0 bytes, expected a delimiter bit")
	}
	significantBits := 8*(len(data)-1) + bits.Len8(data[len(data)-1])
	length := int(t.Capacity)
	if t.Kind == KindBitlist {
		if data[len(data)-1] == 0 {
			return errors.New("bitlist last byte=0, expected a delimiter bit")
		}
		length = significantBits - 1
	} else if significantBits > length {
		return fmt.Errorf("bitvector bit %d is set, expected only bits below %d", significantBits-1, length)
	}
	if err := resizeSequence(t, value, length); err != nil {
		return err
	}
	for index := range length {
		value.Index(index).SetBool(data[index/8]>>(index%8)&1 == 1)
	}
	return nil
}
