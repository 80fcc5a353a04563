package signerconfig

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"go.yaml.in/yaml/v3"
)

// CheckMembership refuses a file that does not show every node to be of the signer's own member.
// A signer believes its nodes, so another member's could make it sign anything. A development
// network is exempt, because one operator runs all of it.
func (f *File) CheckMembership(isDevelopment bool) error {
	if isDevelopment {
		return nil
	}
	if err := f.checkOwnNodes(); err != nil {
		return fmt.Errorf("SIGNER-NODES-1: %w: a signer uses only its own member's nodes; `puddlewick member configure` rewrites the file", err)
	}
	return nil
}

func (f *File) checkOwnNodes() error {
	if f.FormatVersion != FormatVersion {
		return fmt.Errorf("format-version=%d, expected %d", max(f.FormatVersion, 1), FormatVersion)
	}
	if f.Member == nil {
		return errors.New("member is required")
	}
	for index, node := range f.Nodes {
		if node.Member == nil {
			return fmt.Errorf("nodes[%d]: member is required", index)
		}
		if *node.Member != *f.Member {
			return fmt.Errorf("nodes[%d]: member=%d, expected the signer's member %d", index, *node.Member, *f.Member)
		}
	}
	return nil
}

// CountClients returns the number of different clients among nodes.
func CountClients(nodes []Node) int {
	clients := map[string]bool{}
	for _, node := range nodes {
		clients[node.Client] = true
	}
	return len(clients)
}

// RestrictToMember returns the content of a configuration file that passes CheckMembership for
// member, or nil if content already does. The entries that are among ownNodes keep their order and
// addresses, the rest of ownNodes follow, and all other entries are removed. required-clients is
// lowered if too few clients remain. Other keys and their comments stay.
func RestrictToMember(content []byte, member uint64, ownNodes []Node) ([]byte, error) {
	file, err := parseFile(content)
	if err != nil {
		return nil, err
	}
	if err := file.checkFormatVersion(); err != nil {
		return nil, err
	}
	if file.checkOwnNodes() == nil && *file.Member == member {
		return nil, nil
	}
	var document, nodeList yaml.Node
	if err := yaml.Unmarshal(content, &document); err != nil {
		return nil, err
	}
	if len(document.Content) == 0 || document.Content[0].Kind != yaml.MappingNode {
		return nil, errors.New("the file has no keys, expected a signer's configuration")
	}
	nodes := mergeOwnNodes(file.Nodes, member, ownNodes)
	if err := nodeList.Encode(nodes); err != nil {
		return nil, err
	}
	mapping := document.Content[0]
	setKey(mapping, "nodes", &nodeList)
	setKey(mapping, "required-clients", newInteger(uint64(max(1, min(file.RequiredClients, CountClients(nodes))))))
	setKey(mapping, "member", newInteger(member))
	setKey(mapping, "format-version", newInteger(FormatVersion))
	return yaml.Marshal(&document)
}

func mergeOwnNodes(listed []Node, member uint64, ownNodes []Node) []Node {
	var merged []Node
	for _, node := range slices.Concat(listed, ownNodes) {
		hasSameKey := func(other Node) bool { return other.PublicKey == node.PublicKey }
		if slices.ContainsFunc(ownNodes, hasSameKey) && !slices.ContainsFunc(merged, hasSameKey) {
			node.Member = &member
			merged = append(merged, node)
		}
	}
	return merged
}

func newInteger(value uint64) *yaml.Node {
	return &yaml.Node{Kind: yaml.ScalarNode, Value: strconv.FormatUint(value, 10)}
}

// setKey replaces the value of a key, or adds the key before all others.
func setKey(mapping *yaml.Node, key string, value *yaml.Node) {
	for index := 0; index < len(mapping.Content); index += 2 {
		if mapping.Content[index].Value == key {
			value.LineComment = mapping.Content[index+1].LineComment
			mapping.Content[index+1] = value
			return
		}
	}
	mapping.Content = slices.Insert(mapping.Content, 0, &yaml.Node{Kind: yaml.ScalarNode, Value: key}, value)
}
