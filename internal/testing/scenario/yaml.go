package scenario

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

func newLineError(node *yaml.Node, format string, arguments ...any) error {
	return fmt.Errorf("line %d: %w", node.Line, fmt.Errorf(format, arguments...))
}

// mapping has the value of each key of a YAML mapping.
type mapping map[string]*yaml.Node

// decodeMapping decodes each value into its key's target. A nil target leaves the value to the caller.
func decodeMapping(node *yaml.Node, name string, targets map[string]any) (mapping, error) {
	if node.Kind != yaml.MappingNode {
		return nil, newLineError(node, "%s is not a mapping, expected keys with values", name)
	}
	values := mapping{}
	for pair := range slices.Chunk(node.Content, 2) {
		key, value := pair[0], pair[1]
		target, isKnown := targets[key.Value]
		if !isKnown {
			return nil, newLineError(key, "%s has the unknown key %q, expected one of %s", name, key.Value, joinKeys(targets))
		}
		if values[key.Value] != nil {
			return nil, newLineError(key, "%s has the key %q twice", name, key.Value)
		}
		values[key.Value] = value
		if err := decodeScalar(value, key.Value, target); err != nil {
			return nil, err
		}
	}
	return values, nil
}

func decodeScalar(node *yaml.Node, key string, target any) error {
	expected, isInteger := "", false
	switch target.(type) {
	case nil:
		return nil
	case *uint64, **uint64:
		expected, isInteger = "a whole number of at least 0", true
	case *int, *int64:
		expected, isInteger = "a whole number", true
	case *float64:
		expected = "a number"
	case *bool:
		expected = "true or false"
	case *time.Duration:
		expected = "a duration such as 6s or 500ms"
	case *[]string:
		expected = "a list such as [heron, coot]"
	default:
		expected = "a single text value"
	}
	// The library would round 1.5 to an integer, and ignore an empty value.
	if tag := node.ShortTag(); tag == "!!null" || isInteger && tag != "!!int" || node.Decode(target) != nil {
		return newLineError(node, "%s=%q, expected %s", key, node.Value, expected)
	}
	return nil
}

// getItems returns the items of a list, which may be absent or empty.
func getItems(node *yaml.Node, name string) ([]*yaml.Node, error) {
	if node == nil || node.ShortTag() == "!!null" {
		return nil, nil
	}
	if node.Kind != yaml.SequenceNode {
		return nil, newLineError(node, "%s is not a list, expected items that start with a dash", name)
	}
	return node.Content, nil
}

func joinKeys[K ~string, V any](values map[K]V) string {
	var keys []string
	for _, key := range slices.Sorted(maps.Keys(values)) {
		keys = append(keys, string(key))
	}
	return strings.Join(keys, ", ")
}
