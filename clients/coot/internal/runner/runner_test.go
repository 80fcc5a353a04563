package runner

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"maps"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/testvectors"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

func TestSpecVectors(t *testing.T) {
	paths, err := filepath.Glob("../../../../spec/vectors/*.jsonl.gz")
	if err != nil || len(paths) == 0 {
		t.Fatalf("vector_file_count=%d, error=%v", len(paths), err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			reader, err := gzip.NewReader(bytes.NewReader(testvectors.ReadFile(t, path)))
			if err != nil {
				t.Fatal(err)
			}
			for decoder := json.NewDecoder(reader); decoder.More(); {
				var line json.RawMessage
				if err := decoder.Decode(&line); err != nil {
					t.Fatal(err)
				}
				checkVector(t, line)
			}
		})
	}
}

func checkVector(t *testing.T, line []byte) {
	var vector struct {
		Name, Kind string
		Expected   map[string]any
	}
	if err := json.Unmarshal(line, &vector); err != nil {
		t.Fatal(err)
	}
	if vector.Kind == "receipt" {
		return // vectors.md: nodes are not given this kind.
	}
	var output bytes.Buffer
	var actual map[string]any
	if err := Run(bytes.NewReader(line), &output); err != nil {
		t.Fatal(err)
	}
	if err := json.Unmarshal(output.Bytes(), &actual); err != nil {
		t.Fatal(err)
	}
	if reflect.DeepEqual(actual, vector.Expected) {
		return
	}
	for key, expected := range vector.Expected {
		expectedList, _ := expected.([]any)
		actualList, _ := actual[key].([]any)
		for index := range min(len(actualList), len(expectedList)) {
			if !reflect.DeepEqual(actualList[index], expectedList[index]) {
				t.Errorf("%s: %s[%d]=%v, expected %v", vector.Name, key, index, actualList[index], expectedList[index])
				return
			}
		}
	}
	t.Errorf("%s: output=%.300s, expected %.300v", vector.Name, output.Bytes(), vector.Expected)
}

// FuzzDecode checks SSZ-2 on every container: whatever decodes must encode to the same bytes.
func FuzzDecode(f *testing.F) {
	names := slices.Sorted(maps.Keys(containers))
	for index, name := range names {
		if value := reflect.New(containers[name]).Interface(); name != "Aggregate" {
			f.Add(uint8(index), types.Encode(value))
		}
	}
	f.Fuzz(func(t *testing.T, index uint8, encoded []byte) {
		name := names[int(index)%len(names)]
		value := reflect.New(containers[name]).Interface()
		if types.DecodeInto(value, encoded) != nil {
			return
		}
		if again := types.Encode(value); !bytes.Equal(again, encoded) {
			t.Fatalf("%s decodes from %x and encodes to %x", name, encoded, again)
		}
		output, err := runSSZ(&input{Type: name, Bytes: encoded})
		if expected := types.ComputeRoot(value); err != nil || output["root"] != expected {
			t.Fatalf("%s has root=%v (error=%v), expected %s", name, output["root"], err, expected)
		}
	})
}
