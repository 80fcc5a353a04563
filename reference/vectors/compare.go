package vectors

import (
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
)

// Mismatch is the first place where an answer differs from the expected output.
type Mismatch struct {
	// Path names the differing value, such as ".steps[3].head".
	Path string `json:"path"`
	// Index is the first array index in Path, or -1: the block or step at which a sequence diverges.
	Index    int    `json:"index"`
	Actual   string `json:"actual"`
	Expected string `json:"expected"`
}

func (m Mismatch) String() string {
	return fmt.Sprintf("output%s=%.300s, expected %.300s", m.Path, m.Actual, m.Expected)
}

// FindMismatch returns nil if answer has the JSON value of c.Expected.
func (c Case) FindMismatch(answer Answer) *Mismatch {
	var actual, expected any
	err := answer.Err
	if err == nil {
		err = json.Unmarshal(answer.Output, &actual)
	}
	if err == nil {
		err = json.Unmarshal(c.Expected, &expected)
	}
	if err != nil {
		return &Mismatch{Index: -1, Actual: err.Error(), Expected: string(c.Expected)}
	}
	return findMismatch(actual, expected)
}

// IsExpected reports whether output has the JSON value of c.Expected.
func (c Case) IsExpected(output []byte) bool { return c.FindMismatch(Answer{Output: output}) == nil }

func findMismatch(actual, expected any) *Mismatch {
	if reflect.DeepEqual(actual, expected) {
		return nil
	}
	switch expected := expected.(type) {
	case []any:
		actual, _ := actual.([]any)
		for index := range min(len(actual), len(expected)) {
			if mismatch := findMismatch(actual[index], expected[index]); mismatch != nil {
				mismatch.Path, mismatch.Index = fmt.Sprintf("[%d]%s", index, mismatch.Path), index
				return mismatch
			}
		}
	case map[string]any:
		actual, _ := actual.(map[string]any)
		keys := slices.Sorted(maps.Keys(expected))
		if !slices.Equal(keys, slices.Sorted(maps.Keys(actual))) {
			break
		}
		// A step's result explains its other fields, so it is compared first.
		for _, key := range append([]string{"result"}, keys...) {
			if mismatch := findMismatch(actual[key], expected[key]); mismatch != nil {
				mismatch.Path = "." + key + mismatch.Path
				return mismatch
			}
		}
	}
	return &Mismatch{Index: -1, Actual: string(encodeJSON(actual)), Expected: string(encodeJSON(expected))}
}
