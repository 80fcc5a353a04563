package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"
)

const configFileFlagName = "config-file"

// addConfigFileFlag lets a YAML file set every other flag of command, as a node's file does.
func addConfigFileFlag(command *cobra.Command) {
	path := command.Flags().String(configFileFlagName, "", "YAML `file` whose keys are these flags, which override it; paths are relative to it")
	command.PreRunE = func(*cobra.Command, []string) error { // Cobra checks the required flags afterwards.
		if !command.Flags().Changed(configFileFlagName) {
			return nil
		}
		content, err := os.ReadFile(*path)
		if err == nil {
			err = applyConfigFile(command.Flags(), content, filepath.Dir(*path))
		}
		if err != nil {
			return fmt.Errorf("--config-file=%s: %w", *path, err)
		}
		return nil
	}
}

// applyConfigFile gives each flag the text of its value, so that YAML's own reading of numbers and booleans has no effect.
func applyConfigFile(flags *pflag.FlagSet, content []byte, directoryPath string) error {
	var document struct {
		Values map[string]yaml.Node `yaml:",inline"`
	}
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	err := decoder.Decode(&document)
	if errors.Is(err, io.EOF) {
		return errors.New("the file is empty, expected one YAML document of flags and their values")
	}
	if err != nil || !errors.Is(decoder.Decode(new(yaml.Node)), io.EOF) {
		return fmt.Errorf("expected one YAML document of flags and their values: %w", cmp.Or(err, errors.New("text follows it")))
	}
	for _, name := range slices.Sorted(maps.Keys(document.Values)) {
		value := document.Values[name]
		if err := applyConfigValue(flags, name, &value, directoryPath); err != nil {
			return fmt.Errorf("line %d: key=%.40q: %w", value.Line, name, err)
		}
	}
	return nil
}

func applyConfigValue(flags *pflag.FlagSet, name string, value *yaml.Node, directoryPath string) error {
	flag := flags.Lookup(name)
	if flag == nil || name == configFileFlagName || name == "help" {
		return errors.New("unknown key, expected a flag of --help without its dashes")
	}
	if flag.Changed {
		return nil
	}
	items := []*yaml.Node{value}
	if _, isRepeatable := flag.Value.(pflag.SliceValue); isRepeatable && value.Kind == yaml.SequenceNode {
		items = value.Content
	}
	valueName, _ := pflag.UnquoteUsage(flag)
	isPath := slices.Contains([]string{"file", "directory", "path"}, valueName)
	for _, item := range items {
		text := item.Value
		if item.Kind != yaml.ScalarNode || item.Tag == "!!null" || text == "" { // An empty policy, for example, would lift every block.
			return fmt.Errorf("the value is empty, a list or a mapping, expected one %s", cmp.Or(valueName, "boolean"))
		}
		if isPath && !filepath.IsAbs(text) && !strings.Contains(text, "://") {
			text = filepath.Join(directoryPath, text)
		}
		if err := flags.Set(name, text); err != nil {
			return err
		}
	}
	return nil
}
