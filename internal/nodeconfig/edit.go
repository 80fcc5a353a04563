package nodeconfig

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

	"go.yaml.in/yaml/v3"

	"puddlewick.example/puddlewick/internal/durable"
	"puddlewick.example/puddlewick/sdk"
)

// ReadNode reads node.yaml in nodePath, and resolves its relative paths. It ignores the keys that Node lacks.
func ReadNode(nodePath string) (Node, error) {
	config := NewNode("", "")
	config.NodeKey, config.Credential = "", ""
	if err := readNodeYAML(nodePath, &config); err != nil {
		return Node{}, err
	}
	for _, path := range []*string{&config.NetworkDirectory, &config.DataDirectory, &config.NodeKey, &config.Credential, &config.TLSCertificate, &config.TLSKey} {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(nodePath, *path)
		}
	}
	return config, nil
}

func readNodeYAML(nodePath string, config *Node) error {
	path := filepath.Join(nodePath, NodeFileName)
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	document, err := parseDocument(content)
	if err == nil {
		err = document.Decode(config)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// EnableTLS makes node.yaml serve the API on httpAddress with the certificate in nodePath. It keeps
// an http-address other than loopback, so that renewing a certificate opens no further interface.
func EnableTLS(nodePath, httpAddress string) error {
	config, err := ReadNode(nodePath)
	if err != nil {
		return err
	}
	if config.HTTPAddress != "" && !sdk.IsLoopback(config.HTTPAddress) {
		httpAddress = config.HTTPAddress
	}
	path := filepath.Join(nodePath, NodeFileName)
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	content, err = SetKeys(content, map[string]any{"http-address": httpAddress, "http-tls-cert": CertificateFileName, "http-tls-key": CertificateKeyFileName})
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return durable.UpdateFile(path, content, 0o644)
}

// SetKeys sets top-level keys in the content of a YAML file. Its other keys and its comments stay.
func SetKeys(content []byte, values map[string]any) ([]byte, error) {
	document, err := parseDocument(content)
	if err != nil {
		return nil, err
	}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		valueNode := findOrAppendKey(document.Content[0], key)
		comment := valueNode.LineComment
		if err := valueNode.Encode(values[key]); err != nil {
			return nil, err
		}
		valueNode.LineComment = comment
	}
	return yaml.Marshal(document)
}

func findOrAppendKey(mapping *yaml.Node, key string) (valueNode *yaml.Node) {
	for pair := range slices.Chunk(mapping.Content, 2) {
		if pair[0].Value == key {
			return pair[1]
		}
	}
	valueNode = &yaml.Node{}
	mapping.Content = append(mapping.Content, &yaml.Node{Kind: yaml.ScalarNode, Value: key}, valueNode)
	return valueNode
}

// parseDocument refuses what YAML allows and a node does not (NODE-FLAGS-1): a second document,
// which an edit would drop, and a number with a leading zero, which YAML reads as octal.
func parseDocument(content []byte) (*yaml.Node, error) {
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	var document yaml.Node
	err := decoder.Decode(&document)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if len(document.Content) != 1 || document.Content[0].Kind != yaml.MappingNode {
		return nil, errors.New("expected a YAML mapping")
	}
	for pair := range slices.Chunk(document.Content[0].Content, 2) {
		key, value := pair[0].Value, pair[1].Value
		if len(value) > 1 && value[0] == '0' && strings.Trim(value, "0123456789") == "" && pair[1].Tag != "!!str" {
			return nil, fmt.Errorf("%s=%s, expected a number without a leading zero", key, value)
		}
	}
	for {
		var laterDocument any
		err := decoder.Decode(&laterDocument)
		if errors.Is(err, io.EOF) {
			return &document, nil
		}
		if err != nil || laterDocument != nil {
			return nil, cmp.Or(err, errors.New("the file has a second YAML document, expected one"))
		}
	}
}
