package vectors

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"
)

func TestFindMismatch(t *testing.T) {
	c := Case{Expected: json.RawMessage(`{"steps":[{"head":"a","result":"ok"},{"head":"b","result":"ok"}]}`)}
	if output := ` {"steps":[{"result":"ok","head":"a"},{"head":"b","result":"ok"}]}`; !c.IsExpected([]byte(output)) {
		t.Errorf("output=%s differs only in key order, expected it to match", output)
	}
	for output, expected := range map[string]Mismatch{
		`{"steps":[{"head":"a","result":"ok"},{"head":"a","result":"duplicate"}]}`:    {Path: ".steps[1].result", Index: 1},
		`{"steps":[{"head":"a","result":"ok","extra":1},{"head":"b","result":"ok"}]}`: {Path: ".steps[0]", Index: 0},
		`{"steps":[{"head":"a","result":"ok"}]}`:                                      {Path: ".steps", Index: -1},
		`{"unsupported":true}`:                                                        {Index: -1},
		`not JSON`:                                                                    {Index: -1},
	} {
		if actual := c.FindMismatch(Answer{Output: []byte(output)}); actual == nil || actual.Path != expected.Path || actual.Index != expected.Index {
			t.Errorf("output=%s: mismatch=%#v, expected %#v", output, actual, expected)
		}
	}
}

func FuzzBytesRoundTrip(f *testing.F) {
	f.Add([]byte{1, 2}, []byte{3, 4, 5}, uint16(5000))
	f.Add([]byte{}, []byte{0}, uint16(4096))
	f.Fuzz(func(t *testing.T, literal, pattern []byte, count uint16) {
		original := Bytes(slices.Concat(literal, bytes.Repeat(pattern[:min(len(pattern), 64)], int(count)), literal))
		var decoded Bytes
		if err := json.Unmarshal(encodeJSON(original), &decoded); err != nil || !bytes.Equal(decoded, original) {
			t.Fatalf("%d bytes decode as %d (error=%v)", len(original), len(decoded), err)
		}
	})
}

func FuzzDecodeInput(f *testing.F) {
	f.Add("ssz", []byte(`{"type":"Attach","bytes":[{"hex":"0x00","repeat":"8"}]}`))
	f.Add("fork_choice", []byte(`{"genesis":"0x","steps":[{"propose":"1"},{"topic":"block","data":"0x01"}]}`))
	f.Fuzz(func(t *testing.T, kind string, data []byte) {
		input, err := Case{Kind: kind, Input: data}.DecodeInput()
		if err != nil {
			return
		}
		cases, err := DecodeFile(bytes.NewReader(EncodeFile([]Case{AssembleCase("name", input, Object{}, nil)})))
		if err != nil {
			t.Fatal(err)
		}
		if again, err := cases[0].DecodeInput(); err != nil || !bytes.Equal(encodeJSON(again), encodeJSON(input)) {
			t.Fatalf("input=%s does not survive a file: error=%v", data, err)
		}
	})
}
