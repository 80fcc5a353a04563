package member

import (
	"fmt"
	"path/filepath"

	"puddlewick.example/puddlewick/internal/genesis"
	"puddlewick.example/puddlewick/internal/governance"
	"puddlewick.example/puddlewick/internal/nodeconfig"
	"puddlewick.example/puddlewick/internal/signer/signerconfig"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/types"
)

const (
	// metricsPortOffset separates a signer's metrics port from its node's peer port. The next
	// port is not free, because nodes on one host may be nodeconfig.PortsPerNode apart.
	metricsPortOffset = 10_000
	// firstEphemeralPort starts the range from which Linux takes the ports of outgoing connections.
	firstEphemeralPort = 32_768
)

func chooseMetricsPort(peerPort int) int {
	if peerPort+metricsPortOffset < firstEphemeralPort {
		return peerPort + metricsPortOffset
	}
	return peerPort - metricsPortOffset
}

// configureSigner sets the signer's fields of result, which describes the node at nodeIndex.
func (c *configurator) configureSigner(result *ConfiguredNode, nodeIndex int, validators []types.NewValidator, movedPath string) error {
	groupKey, _, err := genesis.SumValidators(validators)
	if err != nil {
		return err
	}
	groupID, isRegistered := governance.FindGroup(c.Head, groupKey)
	if !isRegistered {
		result.IsGroupUnregistered = true
		return nil
	}
	result.GroupID = &groupID
	if _, isInCommittee := consensus.FindEntry(consensus.GetCommittee(c.Head.Sets), groupID); !isInCommittee {
		result.addWarning("group %d has left the validator set, so its signer is not configured. Keep that signer stopped", groupID)
		return nil
	}
	if groupID >= uint64(len(c.Finalized.Groups)) {
		result.addWarning("group %d is not finalized yet. Start its signer now, and run this command again once the set change is finalized", groupID)
	}
	if err := c.configureSignerFiles(result, nodeIndex, groupID); err != nil {
		return err
	}
	moved := ConfiguredNode{Path: movedPath}
	err = c.configureSignerFiles(&moved, nodeIndex, groupID)
	for _, warning := range moved.Warnings {
		result.addWarning("%s: %s", movedPath, warning)
	}
	return err
}

// configureSignerFiles writes nothing if result.Path has neither signer.key nor signer.yaml.
func (c *configurator) configureSignerFiles(result *ConfiguredNode, nodeIndex int, groupID uint64) error {
	result.IsSignerKeyMissing = !isPresent(filepath.Join(result.Path, nodeconfig.SignerKeyFileName))
	if !result.IsSignerKeyMissing {
		err := c.ensureSignerCredential(result)
		if err != nil {
			return err
		}
	}

	config := nodeconfig.NewSigner(networkDirectoryName, "signer-data", groupID, nodeconfig.OrderFailover(c.nodeKeys.candidates, nodeIndex, nodeconfig.OwnNodes))
	config.MetricsPort = chooseMetricsPort(c.specs[nodeIndex].PeerPort)
	path := filepath.Join(result.Path, nodeconfig.SignerFileName)
	switch {
	case hasContent(path):
		return c.updateSignerFile(result, path, config)
	case result.IsSignerKeyMissing:
		return nil
	case c.nodeKeys.unknownKeyErr != nil:
		return c.nodeKeys.unknownKeyErr
	case c.nodeKeys.uncheckedKeyErr != nil:
		return c.nodeKeys.uncheckedKeyErr
	}
	return nodeconfig.WriteDurableFile(path, config)
}

func (c *configurator) ensureSignerCredential(result *ConfiguredNode) error {
	signerKey, err := genesis.ReadKeyFile(filepath.Join(result.Path, nodeconfig.SignerKeyFileName), c.Network.Config)
	if err != nil {
		return err
	}
	return c.ensureCredential(result, nodeconfig.SignerCredentialFileName, nodeconfig.SignerFileName, types.RoleSigner, keys.GetPublicKey(signerKey))
}

// updateSignerFile compares the existing file at path with the one that would be written now.
func (c *configurator) updateSignerFile(result *ConfiguredNode, path string, expected signerconfig.File) error {
	isRewritten, err := c.restrictSignerFile(path, expected)
	if err != nil {
		return err
	}
	existing, err := signerconfig.ReadFile(path)
	if err != nil {
		return err
	}
	if isRewritten {
		result.addWarning("%s now lists only this member's nodes, with required-clients=%d; %[1]s.old has its previous content",
			nodeconfig.SignerFileName, existing.RequiredClients)
	}
	if existing.GroupID != nil && *existing.GroupID != *expected.GroupID {
		return fmt.Errorf("%s has group-id=%d, expected %d; correct it and restart the signer", path, *existing.GroupID, *expected.GroupID)
	}
	for _, node := range existing.Nodes {
		if c.isKeyRetired(node) {
			result.addWarning("%s lists %s with the replaced or revoked public-key=%s. Correct it and restart the signer",
				nodeconfig.SignerFileName, node, node.PublicKey)
		}
	}
	clientCount, expectedCount := signerconfig.CountClients(existing.Nodes), signerconfig.CountClients(expected.Nodes)
	if clientCount < expectedCount {
		result.addWarning("%s requires %d of %d clients, but could require %d of %d. Delete it and run this command again",
			nodeconfig.SignerFileName, existing.RequiredClients, clientCount, expected.RequiredClients, expectedCount)
	}
	return nil
}
