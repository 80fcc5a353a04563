package vectors

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"path/filepath"
	"reflect"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/testvectors"
)

func TestSpecificationVectors(t *testing.T) {
	paths, _ := filepath.Glob("../../../../spec/vectors/*.jsonl.gz")
	if len(paths) == 0 {
		t.Fatal("spec/vectors has no files")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			reader, err := gzip.NewReader(bytes.NewReader(testvectors.ReadFile(t, path)))
			if err != nil {
				t.Fatal(err)
			}
			scanner := bufio.NewScanner(reader)
			scanner.Buffer(nil, maxLineBytes)
			for scanner.Scan() {
				checkCase(t, scanner.Bytes())
			}
			if err := scanner.Err(); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func checkCase(t *testing.T, line []byte) {
	var vector struct {
		Name, Kind string
		Expected   any
	}
	if err := json.Unmarshal(line, &vector); err != nil {
		t.Fatal(err)
	}
	if vector.Kind == "receipt" { // Only receipt verifiers are given this kind.
		return
	}
	var output bytes.Buffer
	var actual any
	if err := Run(bytes.NewReader(line), &output); err != nil {
		t.Errorf("%s: %v", vector.Name, err)
	} else if err := json.Unmarshal(output.Bytes(), &actual); err != nil || !reflect.DeepEqual(actual, vector.Expected) {
		t.Errorf("%s: output=%v, expected %v", vector.Name, actual, vector.Expected)
	}
}

func FuzzContainersAcceptOnlyCanonicalEncodings(f *testing.F) {
	for name, goType := range containers {
		f.Add(name, ssz.Encode(reflect.New(goType).Interface()))
	}
	f.Fuzz(func(t *testing.T, name string, data []byte) {
		if goType, found := containers[name]; found {
			if pointer := reflect.New(goType).Interface(); ssz.Decode(data, pointer) == nil && !bytes.Equal(ssz.Encode(pointer), data) {
				t.Fatalf("type=%s accepted the non-canonical encoding %x", name, data)
			}
		}
	})
}
