package ssz

import (
	"bytes"
	"fmt"
	"reflect"
	"regexp"
	"strconv"
	"testing"

	"github.com/golang/snappy"

	"puddlewick.example/puddlewick/clients/teal/internal/testvectors"
)

type fixedStruct struct {
	A uint8
	B uint64
	C uint32
}

type variableStruct struct {
	A uint16
	B []uint16 `max:"1024"`
	C uint8
}

type complexStruct struct {
	A uint16
	B []uint16 `max:"128"`
	C uint8
	D []byte `max:"256"`
	E variableStruct
	F [4]fixedStruct
	G [2]variableStruct
}

type bitsStruct struct {
	A Bitlist `max:"5"`
	B [1]byte `bits:"2"`
	C [1]byte `bits:"1"`
	D Bitlist `max:"6"`
	E [1]byte `bits:"8"`
}

var namedTypes = map[string]reflect.Type{
	"boolean": reflect.TypeFor[bool](), "uint8": reflect.TypeFor[uint8](), "uint16": reflect.TypeFor[uint16](),
	"uint32": reflect.TypeFor[uint32](), "uint64": reflect.TypeFor[uint64](),
	"SingleFieldTestStruct": reflect.TypeFor[struct{ A uint8 }](),
	"SmallTestStruct":       reflect.TypeFor[struct{ A, B uint16 }](),
	"FixedTestStruct":       reflect.TypeFor[fixedStruct](), "VarTestStruct": reflect.TypeFor[variableStruct](),
	"ComplexTestStruct": reflect.TypeFor[complexStruct](), "BitsStruct": reflect.TypeFor[bitsStruct](),
}

var typePattern = regexp.MustCompile(`^(\w+)\[(?:(\w+),)?(\d+)\]$`)

// buildVectorSchema returns a nil schema for an illegal type. Integers wider than 64 bits have
// the encoding and the root of their bytes.
func buildVectorSchema(name string) (*schema, reflect.Value) {
	wideSizes := map[string]int{"uint128": 16, "uint256": 32}
	byteType := namedTypes["uint8"]
	goType, tag := namedTypes[name], ""
	if size := wideSizes[name]; size > 0 {
		goType = reflect.ArrayOf(size, byteType)
	} else if match := typePattern.FindStringSubmatch(name); match != nil {
		length, _ := strconv.Atoi(match[3])
		switch {
		case match[1] == "Bitlist":
			goType, tag = reflect.TypeFor[Bitlist](), fmt.Sprintf(`max:"%d"`, length)
		case length == 0:
			return nil, reflect.Value{}
		case match[1] == "Bitvector":
			goType, tag = reflect.ArrayOf((length+7)/8, byteType), fmt.Sprintf(`bits:"%d"`, length)
		case wideSizes[match[2]] > 0:
			goType = reflect.ArrayOf(length*wideSizes[match[2]], byteType)
		default:
			goType = reflect.ArrayOf(length, namedTypes[match[2]])
		}
	}
	return buildSchema(goType, reflect.StructTag(tag)), reflect.New(goType).Elem()
}

func TestPublicVectors(t *testing.T) {
	var cases []struct {
		File, Type, Root string
		Valid            bool
	}
	testvectors.ReadJSON(t, testvectors.GetPath(t, "ssz-generic", "index.json"), &cases)
	if len(cases) == 0 {
		t.Fatal("index.json has no cases")
	}
	for _, vector := range cases {
		data, err := snappy.Decode(nil, testvectors.ReadFile(t, testvectors.GetPath(t, "ssz-generic", vector.File)))
		if err != nil {
			t.Fatal(err)
		}
		schema, value := buildVectorSchema(vector.Type)
		if isValid := schema != nil && schema.decodeValue(data, value) == nil; isValid != vector.Valid {
			t.Errorf("%s: valid=%t, expected %t", vector.File, isValid, vector.Valid)
		} else if isValid {
			root := schema.hashValue(value)
			if !bytes.Equal(root[:], testvectors.DecodeHex(t, vector.Root)) {
				t.Errorf("%s: root=%x, expected %s", vector.File, root, vector.Root)
			}
			if !bytes.Equal(schema.appendValue(nil, value), data) || schema.measureValue(value) != len(data) {
				t.Errorf("%s: encoding differs from the input", vector.File)
			}
		}
	}
}

func FuzzDecodeAcceptsOnlyCanonicalEncodings(f *testing.F) {
	type nestedStruct struct {
		A []complexStruct `max:"3"`
		B bitsStruct
		C bool
	}
	f.Add(Encode(&nestedStruct{}))
	f.Add(Encode(&nestedStruct{A: make([]complexStruct, 2), C: true}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var value nestedStruct
		if Decode(data, &value) == nil && !bytes.Equal(Encode(&value), data) {
			t.Fatalf("accepted the non-canonical encoding %x", data)
		}
	})
}
