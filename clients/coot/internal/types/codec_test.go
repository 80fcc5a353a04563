package types

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"regexp"
	"strconv"
	"testing"

	"github.com/golang/snappy"

	"puddlewick.example/puddlewick/clients/coot/internal/testvectors"
)

var compositeName = regexp.MustCompile(`^(Vector|Bitlist)\[(?:(\w+),)?(\d+)\]$`)

type variableTestStruct struct {
	A uint16
	B []uint16 `ssz-max:"1024"`
	C uint8
}

type fixedTestStruct struct {
	A uint8
	B uint64
	C uint32
}

// findGenericField returns a field of a public vector's type, or false for a type that SSZ-1 does not have.
func findGenericField(name string) (field reflect.StructField, isVariable, isUsed bool) {
	field.Name = "Value"
	if parts := compositeName.FindStringSubmatch(name); parts != nil {
		length, _ := strconv.Atoi(parts[3])
		if parts[1] == "Bitlist" {
			field.Type, field.Tag = reflect.TypeFor[Bits](), reflect.StructTag(fmt.Sprintf(`ssz-type:"bitlist" ssz-max:"%d"`, length))
			return field, true, true
		}
		field, _, isUsed = findGenericField(parts[2])
		if isUsed {
			field.Type = reflect.ArrayOf(length, field.Type)
		}
		return field, false, isUsed && length > 0
	}
	value, isUsed := map[string]any{
		"boolean": false, "uint8": uint8(0), "uint16": uint16(0), "uint32": uint32(0), "uint64": uint64(0),
		"SingleFieldTestStruct": struct{ A uint8 }{}, "SmallTestStruct": struct{ A, B uint16 }{},
		"FixedTestStruct": fixedTestStruct{}, "VarTestStruct": variableTestStruct{},
		"ComplexTestStruct": struct {
			A uint16
			B []uint16 `ssz-max:"128"`
			C uint8
			D []byte `ssz-max:"256"`
			E variableTestStruct
			F [4]fixedTestStruct
			G [2]variableTestStruct
		}{},
	}[name]
	field.Type = reflect.TypeOf(value)
	return field, name == "VarTestStruct" || name == "ComplexTestStruct", isUsed
}

func TestPublicVectors(t *testing.T) {
	var vectors []struct {
		File, Type string
		Valid      bool
		Root       string
	}
	if err := json.Unmarshal(testvectors.ReadFile(t, testvectors.GetPath(t, "ssz-generic", "index.json")), &vectors); err != nil {
		t.Fatal(err)
	}
	checkedCount := 0
	for _, vector := range vectors {
		field, isVariable, isUsed := findGenericField(vector.Type)
		if !isUsed {
			continue
		}
		checkedCount++
		encoded, err := snappy.Decode(nil, testvectors.ReadFile(t, testvectors.GetPath(t, "ssz-generic", vector.File)))
		if err != nil {
			t.Fatal(err)
		}
		// A container with one field has that field's root, and its encoding after an offset if its size varies.
		if isVariable {
			encoded = append([]byte{4, 0, 0, 0}, encoded...)
		}
		value := reflect.New(reflect.StructOf([]reflect.StructField{field})).Interface()
		if err := DecodeInto(value, encoded); (err == nil) != vector.Valid {
			t.Errorf("%s: error=%v, expected valid=%t", vector.File, err, vector.Valid)
		} else if vector.Valid && (!bytes.Equal(Encode(value), encoded) || ComputeRoot(value) != Root(testvectors.DecodeHex(t, vector.Root))) {
			t.Errorf("%s: encoding=%x root=%s, expected %x and %s", vector.File, Encode(value), ComputeRoot(value), encoded, vector.Root)
		}
	}
	if checkedCount < 1000 {
		t.Fatalf("checked_count=%d, expected at least 1000", checkedCount)
	}
	t.Logf("checked %d of %d vectors", checkedCount, len(vectors))
}

func FuzzTransferCodec(f *testing.F) {
	f.Add(bytes.Repeat([]byte{1, 2, 3}, 43))
	f.Fuzz(func(t *testing.T, input []byte) {
		input = append(input, make([]byte, SignedTransferBytes)...)[:SignedTransferBytes]
		actual := DecodeTransfer(input)
		if expected, err := Decode[SignedTransfer](input); err != nil || actual != *expected || !bytes.Equal(actual.AppendTo(nil), input) {
			t.Fatalf("input=%x gives %+v, expected %+v (error=%v)", input, actual, expected, err)
		}
	})
}
