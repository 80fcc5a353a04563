package ssz

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/golang/snappy"

	"puddlewick.example/puddlewick/protocol/internal/publicvectors"
)

type fixedStruct struct {
	A uint8
	B uint64
	C uint32
}

type variableStruct struct {
	A uint16
	B []uint16 `limit:"1024"`
	C uint8
}

type complexStruct struct {
	A uint16
	B []uint16 `limit:"128"`
	C uint8
	D []byte `limit:"256"`
	E variableStruct
	F [4]fixedStruct
	G [2]variableStruct
}

type bitsStruct struct {
	A []Bit `limit:"5"`
	B [2]Bit
	C [1]Bit
	D []Bit `limit:"6"`
	E [8]Bit
}

type nestedStruct struct {
	Flag     bool             `json:"flag"`
	Bits     []Bit            `json:"bits" limit:"300"`
	Fixed    []fixedStruct    `json:"fixed" limit:"1048576"`
	Variable []variableStruct `json:"variable" limit:"4"`
	Strings  [][]byte         `json:"strings" limit:"2,3"`
	Numbers  []uint64         `json:"numbers" limit:"100"`
}

var (
	publicTypes = map[string]any{
		"boolean": false, "uint8": uint8(0), "uint16": uint16(0), "uint32": uint32(0), "uint64": uint64(0),
		"uint128": [16]byte{}, "uint256": [32]byte{},
		"SingleFieldTestStruct": struct{ A uint8 }{}, "SmallTestStruct": struct{ A, B uint16 }{},
		"FixedTestStruct": fixedStruct{}, "VarTestStruct": variableStruct{},
		"ComplexTestStruct": complexStruct{}, "BitsStruct": bitsStruct{},
	}
	sequencePattern = regexp.MustCompile(`^(\w+)\[(?:(\w+),)?(\d+)\]$`)
)

// parsePublicType returns nil for an illegal type. The protocol has no integer
// wider than 64 bits; those are tested as byte vectors, which encode and hash alike.
func parsePublicType(name string) (t *Type, goType reflect.Type) {
	defer func() { _ = recover() }()
	match := sequencePattern.FindStringSubmatch(name)
	if match == nil {
		goType = reflect.TypeOf(publicTypes[name])
		return describeType(goType, ""), goType
	}
	length, _ := strconv.Atoi(match[3])
	switch element := reflect.TypeOf(publicTypes[match[2]]); {
	case match[1] == "Bitlist":
		goType = reflect.TypeFor[[]Bit]()
	case match[1] == "Bitvector":
		goType = reflect.ArrayOf(length, reflect.TypeFor[Bit]())
	case element.Kind() == reflect.Array:
		goType = reflect.ArrayOf(length*element.Len(), element.Elem())
	default:
		goType = reflect.ArrayOf(length, element)
	}
	return describeType(goType, match[3]), goType
}

func TestPublicVectors(t *testing.T) {
	var cases []struct {
		File, Type string
		Valid      bool
		Root       Root
	}
	publicvectors.ReadJSON(t, publicvectors.GetPath(t, "ssz-generic/index.json"), &cases)
	if len(cases) == 0 {
		t.Fatal("index.json lists no cases")
	}
	for _, c := range cases {
		data, err := snappy.Decode(nil, publicvectors.ReadFile(t, publicvectors.GetPath(t, "ssz-generic/"+c.File)))
		if err != nil {
			t.Fatal(err)
		}
		sszType, goType := parsePublicType(c.Type)
		if sszType == nil {
			if c.Valid || !strings.HasSuffix(c.Type, "0]") {
				t.Errorf("%s: type %s was refused", c.File, c.Type)
			}
			continue
		}
		value := reflect.New(goType).Elem()
		if err := decodeValue(data, sszType, value); (err == nil) != c.Valid {
			t.Errorf("%s: error=%v, expected valid=%t", c.File, err, c.Valid)
		} else if c.Valid {
			if !bytes.Equal(appendValue(nil, sszType, value), data) {
				t.Errorf("%s: encoding differs from the input", c.File)
			}
			if root := new(hasher).hashValue(sszType, value); root != c.Root {
				t.Errorf("%s: root=%s, expected %s", c.File, root, c.Root)
			}
		}
	}
}

func newNestedStruct(fixedCount int) *nestedStruct {
	value := &nestedStruct{
		Flag: true, Bits: []Bit{true, false, true},
		Variable: []variableStruct{{A: 1}, {B: []uint16{2, 3}}},
		Strings:  [][]byte{nil, {1, 2, 3}},
		Numbers:  []uint64{1, 2, 3, 4, 1<<64 - 1},
	}
	for index := range fixedCount {
		value.Fixed = append(value.Fixed, fixedStruct{B: uint64(index)})
	}
	return value
}

func TestLongListRootMatchesSequentialRoot(t *testing.T) {
	for _, count := range []int{1024, 1025, 2048, 5000} {
		value := newNestedStruct(count)
		var leaves []Root
		for _, element := range value.Fixed {
			leaves = append(leaves, HashTreeRoot(element))
		}
		if actual, expected := GetLeaves(value)[2], MixInLength(Merkleize(leaves, 20), uint64(count)); actual != expected {
			t.Errorf("count=%d: root=%s, expected %s", count, actual, expected)
		}
	}
}

func TestProve(t *testing.T) {
	value := newNestedStruct(7)
	for _, path := range [][]any{{}, {"flag"}, {"fixed", 6}, {"fixed", 2, "B"}, {"variable", 1, "B", 1}, {"numbers", 4}} {
		proof, err := Prove(value, path...)
		if err != nil {
			t.Fatal(err)
		}
		if root := ComputeBranchRoot(proof.Leaf, proof.Branch, proof.Index); root != HashTreeRoot(value) {
			t.Errorf("path=%v: root=%s, expected %s", path, root, HashTreeRoot(value))
		}
	}
	for _, path := range [][]any{{"missing"}, {"fixed", 7}, {"fixed", "B"}, {"flag", 0}, {0}} {
		if _, err := Prove(value, path...); err == nil {
			t.Errorf("path=%v: expected an error", path)
		}
	}
}

func TestCloneSharesNoList(t *testing.T) {
	original := newNestedStruct(1)
	clone := Clone(original)
	clone.Bits[0], clone.Fixed[0].A, clone.Variable[1].B[0], clone.Strings[1][0] = false, 9, 9, 9
	if !reflect.DeepEqual(original, newNestedStruct(1)) {
		t.Errorf("original=%+v changed with its clone", original)
	}
}

func TestMarshalRejectsListPastLimit(t *testing.T) {
	value := &nestedStruct{Strings: [][]byte{{1, 2, 3, 4}}}
	const expected = "strings: [0]: length=4, expected at most 3"
	if _, err := Marshal(value); fmt.Sprint(err) != expected {
		t.Errorf("error=%v, expected %s", err, expected)
	}
	if err := Unmarshal(MarshalUnchecked(value), value); !strings.HasSuffix(fmt.Sprint(err), expected) {
		t.Errorf("error=%v, expected %s", err, expected)
	}
}

func TestJSON(t *testing.T) {
	const expected = `{"flag":true,"bits":"0x0d","fixed":[],"variable":[{"A":"1","B":[],"C":"0"},{"A":"0","B":["2","3"],"C":"0"}],` +
		`"strings":["0x","0x010203"],"numbers":["1","2","3","4","18446744073709551615"]}`
	if actual := string(MarshalJSON(newNestedStruct(0))); actual != expected {
		t.Errorf("JSON=%s, expected %s", actual, expected)
	}
	var decoded nestedStruct
	if err := UnmarshalJSON([]byte(expected), &decoded); err != nil || !reflect.DeepEqual(&decoded, newNestedStruct(0)) {
		t.Errorf("decoded=%+v, error=%v", decoded, err)
	}
	for _, edit := range [][2]string{
		{`"flag":true,`, ``}, {`"flag"`, `"extra":1,"flag"`}, {`"A":"1"`, `"A":1`}, {`"A":"1"`, `"A":"01"`},
		{`"A":"1"`, `"A":"65536"`}, {`0x0d`, `0d`}, {`0x0d`, `0x00`}, {`0x010203`, `0x01020304`}, {`"fixed":[]`, `"fixed":null`},
	} {
		if UnmarshalJSON([]byte(strings.Replace(expected, edit[0], edit[1], 1)), &decoded) == nil {
			t.Errorf("%s replaced by %s: expected an error", edit[0], edit[1])
		}
	}
}

func FuzzUnmarshal(f *testing.F) {
	f.Add(MarshalUnchecked(newNestedStruct(2)))
	f.Fuzz(func(t *testing.T, data []byte) {
		var value nestedStruct
		if Unmarshal(data, &value) == nil && !bytes.Equal(MarshalUnchecked(&value), data) {
			t.Fatalf("non-canonical input %x was accepted", data)
		}
	})
}

func FuzzUnmarshalJSON(f *testing.F) {
	f.Add(MarshalJSON(newNestedStruct(2)))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second nestedStruct
		if UnmarshalJSON(data, &first) != nil {
			return
		}
		if err := UnmarshalJSON(MarshalJSON(&first), &second); err != nil || HashTreeRoot(&first) != HashTreeRoot(&second) {
			t.Fatalf("input %s does not survive a round trip: error=%v", data, err)
		}
	})
}

func BenchmarkHashTreeRoot100000(b *testing.B) {
	value := newNestedStruct(100_000)
	for b.Loop() {
		HashTreeRoot(value)
	}
}

type baseShape struct {
	A uint16
	B []byte `limit:"8"`
}

type extendedShape struct {
	A uint16
	B []byte `limit:"8"`
	C uint64
	D []byte `limit:"8"`
}

type twoShapes struct {
	A     uint16
	B     []byte `limit:"8"`
	Shape Shape
	C     uint64 `shape:"1"`
	D     []byte `limit:"8" shape:"1"`
}

func TestEachShapeEqualsItsPlainContainer(t *testing.T) {
	for _, c := range []struct {
		value twoShapes
		plain any
	}{
		{twoShapes{}, baseShape{}},
		{twoShapes{A: 1, B: []byte{18, 0, 0, 0}}, baseShape{1, []byte{18, 0, 0, 0}}},
		{twoShapes{Shape: 1}, extendedShape{}},
		{twoShapes{1, []byte{2}, 1, 3, []byte{4}}, extendedShape{1, []byte{2}, 3, []byte{4}}},
	} {
		data, text := MarshalUnchecked(c.plain), MarshalJSON(c.plain)
		if !bytes.Equal(MarshalUnchecked(c.value), data) || !bytes.Equal(MarshalJSON(c.value), text) || HashTreeRoot(c.value) != HashTreeRoot(c.plain) {
			t.Errorf("value=%+v, expected the encodings and the root of %+v", c.value, c.plain)
		}
		fromSSZ := twoShapes{Shape: 1 - c.value.Shape, C: 9}
		fromJSON := fromSSZ
		err := errors.Join(Unmarshal(data, &fromSSZ), UnmarshalJSON(text, &fromJSON))
		if err != nil || !reflect.DeepEqual(fromSSZ, c.value) || !reflect.DeepEqual(fromJSON, c.value) {
			t.Errorf("decoded=%+v and %+v (error=%v), expected %+v", fromSSZ, fromJSON, err, c.value)
		}
	}
	data := MarshalUnchecked(extendedShape{})
	data[2] = 14 // The size of the fixed part without D.
	if Unmarshal(data, new(twoShapes)) == nil {
		t.Error("first offset=14 was accepted, expected only 6 or 18")
	}
}

func TestListHasherFollowsEditsAndResizes(t *testing.T) {
	var hasher ListHasher[fixedStruct]
	random, value := rand.New(rand.NewPCG(1, 2)), new(nestedStruct)
	for _, length := range []int{0, 1, 1, 2, 7, 7, 8, 9, 1500, 1500, 1501, 600, 0, 3} {
		value.Fixed = append(value.Fixed, make([]fixedStruct, length)...)[:length]
		for range min(length, random.IntN(6)) {
			value.Fixed[random.IntN(length)].B = random.Uint64()
		}
		if actual, expected := hasher.HashList(value.Fixed, 20), GetLeaves(value)[2]; actual != expected {
			t.Fatalf("length=%d: root=%s, expected %s", length, actual, expected)
		}
	}
}
