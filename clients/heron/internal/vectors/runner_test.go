package vectors

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
)

func readLines(t *testing.T, path string) [][]byte {
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	reader, err := gzip.NewReader(file)
	if err != nil {
		t.Fatal(err)
	}
	data, err := io.ReadAll(reader)
	if err != nil {
		t.Fatal(err)
	}
	return bytes.Split(bytes.TrimSpace(data), []byte("\n"))
}

// findDifference returns the first differing part of two JSON values, or nils.
func findDifference(path string, actual, expected any) (string, any, any) {
	if reflect.DeepEqual(actual, expected) {
		return "", nil, nil
	}
	actualMap, _ := actual.(map[string]any)
	expectedMap, _ := expected.(map[string]any)
	for _, key := range []string{"steps", "results"} {
		actualList, _ := actualMap[key].([]any)
		expectedList, _ := expectedMap[key].([]any)
		for i := range min(len(actualList), len(expectedList)) {
			if !reflect.DeepEqual(actualList[i], expectedList[i]) {
				return path + " " + key + "[" + formatNumber(int64(i)) + "]", actualList[i], expectedList[i]
			}
		}
	}
	return path, actual, expected
}

func TestSpecificationVectors(t *testing.T) {
	paths, _ := filepath.Glob("../../../../spec/vectors/*.jsonl.gz")
	if len(paths) == 0 {
		t.Fatal("spec/vectors has no vectors")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			for _, line := range readLines(t, path) {
				var vector struct {
					Name, Kind string
					Expected   any
				}
				if err := json.Unmarshal(line, &vector); err != nil {
					t.Fatal(err)
				}
				if vector.Kind == "receipt" { // Nodes are not given this kind.
					continue
				}
				var output bytes.Buffer
				var actual any
				if err := Run(bytes.NewReader(line), &output); err != nil || json.Unmarshal(output.Bytes(), &actual) != nil {
					t.Fatalf("%s: output=%q, error=%v", vector.Name, output.Bytes(), err)
				}
				if name, actual, expected := findDifference(vector.Name, actual, vector.Expected); name != "" {
					t.Errorf("%s:\n  actual %.500v\nexpected %.500v", name, actual, expected)
				}
			}
		})
	}
}

func TestUnknownKindAndTypeAreUnsupported(t *testing.T) {
	var output strings.Builder
	err := Run(strings.NewReader(`{"kind":"other","input":{}}`+"\n"+`{"kind":"ssz","input":{"type":"Other","bytes":"0x"}}`), &output)
	if expected := strings.Repeat(`{"unsupported":true}`+"\n", 2); err != nil || output.String() != expected {
		t.Fatalf("output=%q, error=%v, expected %q", output.String(), err, expected)
	}
}

func FuzzContainersAreCanonical(f *testing.F) {
	for index, container := range containers {
		f.Add(uint8(index), ssz.Marshal(newContainer(reflect.TypeOf(container).Name())))
	}
	f.Fuzz(func(t *testing.T, index uint8, data []byte) {
		value := newContainer(reflect.TypeOf(containers[int(index)%len(containers)]).Name())
		if ssz.Unmarshal(data, value) != nil {
			return
		}
		ssz.Root(value)
		if encoded := ssz.Marshal(value); !bytes.Equal(encoded, data) {
			t.Fatalf("%T encodes as %x, expected %x", value, encoded, data)
		}
	})
}

func FuzzRunCase(f *testing.F) {
	f.Add([]byte(`{"kind":"ssz","input":{"type":"Attach","bytes":[{"hex":"0x00","repeat":"8"}]}}`))
	f.Add([]byte(`{"kind":"ed25519","input":{"items":[{"public_key":"0x00"}]}}`))
	f.Fuzz(func(t *testing.T, line []byte) {
		if output, err := RunCase(line); err == nil && len(output) == 0 {
			t.Fatalf("line %q has neither an output nor an error", line)
		}
	})
}
