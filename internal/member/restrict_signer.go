package member

import (
	"fmt"
	"os"
	"slices"

	"puddlewick.example/puddlewick/internal/durable"
	"puddlewick.example/puddlewick/internal/nodeconfig"
	"puddlewick.example/puddlewick/internal/signer/signerconfig"
)

// restrictSignerFile rewrites a signer.yaml that the signer would refuse for the nodes that it
// trusts, and keeps the previous content in signer.yaml.old. Other keys and their comments stay.
func (c *configurator) restrictSignerFile(path string, expected signerconfig.File) (isRewritten bool, err error) {
	previous, err := signerconfig.ReadFile(path)
	if err != nil {
		return false, err
	}
	if previous.CheckTrust(false) == nil && *previous.Member == *expected.Member {
		return false, nil
	}
	if c.nodeKeys.unknownKeyErr != nil {
		return false, c.nodeKeys.unknownKeyErr
	}
	// The upgrade from the first format runs while the member's nodes are stopped.
	if c.nodeKeys.uncheckedKeyErr != nil && previous.FormatVersion >= signerconfig.FormatVersion {
		return false, c.nodeKeys.uncheckedKeyErr
	}
	values := map[string]any{
		"format-version": signerconfig.FormatVersion, "member": *expected.Member, "nodes": mergeOwnNodes(previous.Nodes, expected.Nodes),
		"required-clients": max(expected.RequiredClients, min(previous.RequiredClients, signerconfig.CountClients(expected.Nodes))),
	}
	if previous.FormatVersion < signerconfig.FormatVersion && previous.MetricsPort == 0 {
		values["metrics-port"] = expected.MetricsPort
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return false, err
	}
	restricted, err := nodeconfig.SetKeys(content, values)
	if err != nil {
		return false, fmt.Errorf("%s: %w", path, err)
	}
	if err := durable.WriteFile(path+".old", content, 0o644); err != nil {
		return false, err
	}
	return true, durable.UpdateFile(path, restricted, 0o644)
}

// mergeOwnNodes returns the listed entries that are among ownNodes, in their order and with their
// addresses, followed by the rest of ownNodes.
func mergeOwnNodes(listed, ownNodes []signerconfig.Node) (merged []signerconfig.Node) {
	for _, node := range slices.Concat(listed, ownNodes) {
		hasSameKey := func(other signerconfig.Node) bool { return other.PublicKey == node.PublicKey }
		ownIndex := slices.IndexFunc(ownNodes, hasSameKey)
		if ownIndex >= 0 && !slices.ContainsFunc(merged, hasSameKey) {
			node.Member = ownNodes[ownIndex].Member
			merged = append(merged, node)
		}
	}
	return merged
}
