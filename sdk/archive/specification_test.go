package archive

import (
	"fmt"
	"maps"
	"math/bits"
	"os"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/protocol/ssz"
)

// formatField writes a field as the specification does, which names the containers of other chapters and omits uint64.
func formatField(field ssz.Field, goType reflect.Type) string {
	switch {
	case field.Type.Kind == ssz.KindUint && field.Type.Size == 8:
		return field.Name
	case field.Type.Kind == ssz.KindBoolean:
		return field.Name + ": boolean"
	case field.Type.Kind == ssz.KindList:
		limit := fmt.Sprint(field.Type.Capacity)
		if field.Type.Capacity > 1 && bits.OnesCount64(field.Type.Capacity) == 1 {
			limit = fmt.Sprintf("2^%d", bits.TrailingZeros64(field.Type.Capacity))
		}
		return fmt.Sprintf("%s: List[%s, %s]", field.Name, goType.Elem().Name(), limit)
	}
	return field.Name + ": " + goType.Name()
}

func TestContainersMatchTheSpecification(t *testing.T) {
	text, err := os.ReadFile("../../spec/archive.md")
	if err != nil {
		t.Fatal(err)
	}
	expected, actual := map[string]string{}, map[string]string{}
	for _, container := range regexp.MustCompile(`(?m)^(\w+) +\{ (.*) \}`).FindAllStringSubmatch(string(text), -1) {
		expected[container[1]] = container[2]
	}
	for _, container := range []any{&Range{}, &FileEntry{}, &Manifest{}, &BlockEntry{}, &Index{}} {
		sszType, _ := ssz.Inspect(container)
		goType := reflect.TypeOf(container).Elem()
		var fields []string
		for index, field := range sszType.Fields {
			fields = append(fields, formatField(field, goType.Field(index).Type))
		}
		actual[goType.Name()] = strings.Join(fields, ", ")
	}
	if !maps.Equal(actual, expected) {
		t.Errorf("containers=%q, expected %q", actual, expected)
	}
}
