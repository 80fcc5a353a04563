package options

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"
)

// pathFlags are resolved relative to the configuration file.
var pathFlags = []string{"network-dir", "datadir", "node-key", "credential", "http-tls-cert", "http-tls-key", "checkpoint-bundle", "fault-file"}

var (
	listFlags      = []string{"boot-nodes", "deny-members", "http-members"}
	decimalPattern = regexp.MustCompile(`^(0|-?[1-9][0-9]*)$`)
	booleans       = map[string]string{"true": "true", "yes": "true", "on": "true", "false": "false", "no": "false", "off": "false"}
)

// strictValue applies NODE-FLAGS-1 to a flag. pflag alone would read 021062 as an octal number.
type strictValue struct{ pflag.Value }

func (v strictValue) Set(text string) error {
	switch boolean := booleans[strings.ToLower(text)]; {
	case v.Type() == "bool" && boolean == "":
		return errors.New("expected true, false, yes, no, on or off")
	case v.Type() == "bool":
		return v.Value.Set(boolean)
	case strings.Contains(v.Type(), "int") && !decimalPattern.MatchString(text):
		return errors.New("expected a decimal number without a leading zero")
	}
	return v.Value.Set(text)
}

// decodeDocument decodes the only YAML document of data that is not empty.
func decodeDocument(data []byte) (values map[string]yaml.Node, err error) {
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	err = decoder.Decode(&values)
	for err == nil {
		var extra any
		err = decoder.Decode(&extra)
		if extra != nil {
			return nil, errors.New("the file has a second YAML document, expected one")
		}
	}
	if !errors.Is(err, io.EOF) {
		return nil, err
	}
	return values, nil
}

func applyConfig(flags *pflag.FlagSet, data []byte, directory string) error {
	values, err := decodeDocument(data)
	if err != nil {
		return err
	}
	for name, value := range values {
		if flags.Lookup(name) == nil || name == "config-file" {
			return fmt.Errorf("line %d: unknown key %q", value.Line, name)
		}
		text := value.Value
		if value.Kind != yaml.ScalarNode {
			var items []string
			if err := value.Decode(&items); err != nil || !slices.Contains(listFlags, name) {
				return fmt.Errorf("line %d: %s is not a single value or, for %s, a list", value.Line, name, strings.Join(listFlags, ", "))
			}
			text = strings.Join(items, ",")
		}
		if flags.Changed(name) || value.ShortTag() == "!!null" {
			continue
		}
		if slices.Contains(pathFlags, name) && text != "" && !filepath.IsAbs(text) && !IsURL(text) {
			text = filepath.Join(directory, text)
		}
		if err := flags.Set(name, text); err != nil {
			return fmt.Errorf("line %d: %w", value.Line, err)
		}
	}
	return nil
}
