package ssz

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/golang/snappy"

	"puddlewick.example/puddlewick/clients/heron/internal/publicvectors"
)

type fixedTestStruct struct {
	A uint8
	B uint64
	C uint32
}

type varTestStruct struct {
	A uint16
	B []uint16 `limit:"1024"`
	C uint8
}

type complexTestStruct struct {
	A uint16
	B []uint16 `limit:"128"`
	C uint8
	D []uint8 `limit:"256"`
	E varTestStruct
	F [4]fixedTestStruct
	G [2]varTestStruct
}

var genericTypes = map[string]any{
	"boolean": false, "bool": false, "uint8": uint8(0), "uint16": uint16(0), "uint32": uint32(0), "uint64": uint64(0),
	"SingleFieldTestStruct": struct{ A uint8 }{}, "SmallTestStruct": struct{ A, B uint16 }{},
	"FixedTestStruct": fixedTestStruct{}, "VarTestStruct": varTestStruct{}, "ComplexTestStruct": complexTestStruct{},
}

// parseGenericType returns nil for the types that SSZ-1 excludes.
func parseGenericType(name string) (goType reflect.Type, limit string) {
	if value, isKnown := genericTypes[name]; isKnown {
		return reflect.TypeOf(value), ""
	}
	if match := regexp.MustCompile(`^Bitlist\[(\d+)\]$`).FindStringSubmatch(name); match != nil {
		return reflect.TypeFor[Bitlist](), match[1]
	}
	if match := regexp.MustCompile(`^Vector\[(\w+), ?(\d+)\]$`).FindStringSubmatch(name); match != nil {
		element, _ := parseGenericType(match[1])
		if length, _ := strconv.Atoi(match[2]); element != nil && length > 0 {
			return reflect.ArrayOf(length, element), ""
		}
	}
	return nil, ""
}

func TestPublicVectors(t *testing.T) {
	index, err := os.ReadFile(publicvectors.GetPath(t, "ssz-generic", "index.json"))
	if err != nil {
		t.Fatal(err)
	}
	var cases []struct {
		File, Type, Root string
		Valid            bool
	}
	if err := json.Unmarshal(index, &cases); err != nil {
		t.Fatal(err)
	}
	runCount := 0
	for _, testCase := range cases {
		goType, limit := parseGenericType(testCase.Type)
		if goType == nil {
			continue
		}
		runCount++
		compressed, err := os.ReadFile(publicvectors.GetPath(t, "ssz-generic", testCase.File))
		if err != nil {
			t.Fatal(err)
		}
		data, err := snappy.Decode(nil, compressed)
		if err != nil {
			t.Fatal(err)
		}
		s, value := compileSchema(goType, testCase.Type, limit), reflect.New(goType).Elem()
		if err := s.decodeValue(data, value); (err == nil) != testCase.Valid {
			t.Fatalf("%s: error=%v, expected valid=%t", testCase.File, err, testCase.Valid)
		}
		if !testCase.Valid {
			continue
		}
		if root := fmt.Sprintf("%x", s.computeRoot(value)); root != strings.TrimPrefix(testCase.Root, "0x") || !bytes.Equal(s.encodeValue(nil, value), data) {
			t.Fatalf("%s: root=%s, expected %s and the same encoding", testCase.File, root, testCase.Root)
		}
	}
	if runCount < 1300 {
		t.Fatalf("ran %d of %d cases, expected at least 1300", runCount, len(cases))
	}
}

func TestBatchHashingMatchesSingleHashing(t *testing.T) {
	type record struct {
		Key     [48]byte
		A, B    uint64
		Nested  struct{ A, B, C uint64 }
		Roots   [5]Hash
		Wrapper struct{ Signature [96]byte }
	}
	values := make([]record, 2*batchValueCount+3)
	_, _ = rand.NewChaCha8([32]byte{}).Read(AsBytes(values))
	roots := make([]Hash, len(values))
	HashEach(roots, values)
	for i := range values {
		if expected := Root(&values[i]); roots[i] != expected {
			t.Fatalf("roots[%d]=%x, expected %x", i, roots[i], expected)
		}
	}
}

func FuzzDecodeIsCanonical(f *testing.F) {
	type container struct {
		Flag  bool
		Bits  Bitlist             `limit:"20"`
		Items []complexTestStruct `limit:"3"`
		Lists [][]byte            `limit:"3,5"`
		Words []uint64            `limit:"4" alias:"true"`
	}
	f.Add(Marshal(&container{Bits: NewBitlist(9), Items: make([]complexTestStruct, 2), Lists: [][]byte{{1}, nil}, Words: []uint64{7}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		value, err := Decode[container](data)
		if err != nil {
			return
		}
		Root(value)
		if encoded := Marshal(value); !bytes.Equal(encoded, data) || GetSize(value) != len(data) {
			t.Fatalf("encoding=%x, expected %x", encoded, data)
		}
	})
}
