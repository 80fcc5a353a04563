package nodeconfig

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"go.yaml.in/yaml/v3"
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

func readNodeYAML(nodePath string, target any) error {
	path := filepath.Join(nodePath, NodeFileName)
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := yaml.Unmarshal(content, target); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// EnableTLS makes node.yaml serve the API on httpAddress with the certificate in nodePath. Its
// other keys and its comments stay.
func EnableTLS(nodePath, httpAddress string) error {
	var document yaml.Node
	if err := readNodeYAML(nodePath, &document); err != nil {
		return err
	}
	if len(document.Content) != 1 || document.Content[0].Kind != yaml.MappingNode {
		return fmt.Errorf("%s: expected a YAML mapping", filepath.Join(nodePath, NodeFileName))
	}
	setKey(document.Content[0], "http-address", httpAddress)
	setKey(document.Content[0], "http-tls-cert", CertificateFileName)
	setKey(document.Content[0], "http-tls-key", CertificateKeyFileName)
	content, err := yaml.Marshal(&document)
	if err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(nodePath, NodeFileName), content, 0o644)
}

func setKey(mapping *yaml.Node, key, value string) {
	for index := 0; index < len(mapping.Content); index += 2 {
		if mapping.Content[index].Value == key {
			mapping.Content[index+1].SetString(value)
			return
		}
	}
	var keyNode, valueNode yaml.Node
	keyNode.SetString(key)
	valueNode.SetString(value)
	mapping.Content = append(mapping.Content, &keyNode, &valueNode)
}
