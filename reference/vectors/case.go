// Package vectors implements spec/vectors.md: the case format, its files, and
// the executable spec's own vector runner.
package vectors

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
)

// Case is one line of a vector file.
type Case struct {
	Name     string          `json:"name"`
	Kind     string          `json:"kind"`
	Passes   []string        `json:"passes"`
	Fails    []string        `json:"fails"`
	Input    json.RawMessage `json:"input"`
	Expected json.RawMessage `json:"expected"`
}

// NewCase runs input through the executable spec and returns it as a case.
// Fails lists the rules that rejected something; Passes is empty.
func NewCase(name string, input Input) Case {
	var failures Failures
	expected := input.Run(&failures)
	return AssembleCase(name, input, expected, failures)
}

// AssembleCase is NewCase for an input that has already been run.
func AssembleCase(name string, input Input, expected any, failures Failures) Case {
	return Case{Name: name, Kind: input.Kind(), Passes: []string{}, Fails: append([]string{}, failures...),
		Input: encodeJSON(input), Expected: encodeJSON(expected)}
}

func encodeJSON(value any) json.RawMessage {
	data, err := json.Marshal(value)
	if err != nil {
		panic(err) // Inputs and outputs contain only types that always encode.
	}
	return data
}

// EncodeFile returns the contents of a .jsonl.gz file that holds cases.
func EncodeFile(cases []Case) []byte {
	var buffer bytes.Buffer
	// The level is valid and a bytes.Buffer does not fail.
	writer, _ := gzip.NewWriterLevel(&buffer, gzip.BestCompression)
	for _, c := range cases {
		_, _ = writer.Write(append(encodeJSON(c), '\n'))
	}
	_ = writer.Close()
	return buffer.Bytes()
}

// DecodeFile reads the cases of a .jsonl.gz file.
func DecodeFile(file io.Reader) (cases []Case, err error) {
	reader, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	for decoder := json.NewDecoder(reader); ; {
		var c Case
		if err := decoder.Decode(&c); errors.Is(err, io.EOF) {
			return cases, nil
		} else if err != nil {
			return nil, fmt.Errorf("case %d: %w", len(cases)+1, err)
		}
		cases = append(cases, c)
	}
}
