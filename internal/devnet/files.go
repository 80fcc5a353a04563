package devnet

import (
	"cmp"
	"encoding/json"
	"errors"
	"math"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"puddlewick.example/puddlewick/internal/credential"
	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/internal/nodeconfig"
	"puddlewick.example/puddlewick/protocol/bls"
	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/networkdir"
	"puddlewick.example/puddlewick/protocol/types"
)

// WriteManifest atomically replaces devnet.json. The file has mode 0600 because it holds the seed.
func WriteManifest(directory *devnetdir.Directory) error {
	for index := range directory.Nodes {
		directory.Nodes[index].Datadir = directory.GetDataPath(index, devnetdir.NodeProcess)
	}
	content, err := json.MarshalIndent(directory.Manifest, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(directory.GetManifestPath(), append(content, '\n'), 0o600, renameio.WithTempDir(directory.Path))
}

// NewIssuer returns the issuer of a genesis member's credentials. They expire in 2106.
func NewIssuer(directory *devnetdir.Directory, member uint64) credential.Issuer {
	return credential.Issuer{Member: member, Key: directory.Seed.DeriveMemberKey(member), GenesisRoot: directory.GenesisRoot, ExpiryTime: math.MaxUint32}
}

func getPeerAddress(directory *devnetdir.Directory, node devnetdir.Node) networkdir.NodeAddress {
	node.Host = cmp.Or(directory.AdvertisedHost, node.Host)
	return networkdir.NodeAddress{PublicKey: node.PublicKey, Address: node.GetAddress(node.PeerPort)}
}

// getConfigPath returns how a configuration file in a node directory names a path inside the
// devnet directory: relatively, so that the directory can be moved.
func getConfigPath(directory *devnetdir.Directory, path string) string {
	if relativePath, err := filepath.Rel(directory.GetNodePath(0), path); err == nil {
		return relativePath
	}
	return path
}

// writeNodeFiles writes a node's key, credential and configuration. Its credential's serial is
// 2*index+1. bootNodes, if not nil, replaces the network's.
func writeNodeFiles(directory *devnetdir.Directory, index int, bootNodes []networkdir.NodeAddress) error {
	node, nodePath := directory.Nodes[index], directory.GetNodePath(index)
	// The manifest is written last, so files at a new index are left over from an interrupted call.
	if err := errors.Join(os.RemoveAll(nodePath), os.MkdirAll(nodePath, 0o700)); err != nil {
		return err
	}
	config := nodeconfig.NewNode(getConfigPath(directory, directory.GetNetworkPath()),
		getConfigPath(directory, directory.GetDataPath(index, devnetdir.NodeProcess)))
	config.PeerPort, config.DirectPort, config.HTTPPort = node.PeerPort, node.DirectPort, node.HTTPPort
	config.BootNodes, config.RetainEpochs = bootNodes, node.RetainEpochs
	config.AdvertiseAddress = directory.AdvertisedHost
	if directory.IsDeployment {
		config.ListenAddress, config.AdvertiseAddress = nodeconfig.ChooseListenAddress(node.Host), node.Host
		config.HTTPAddress, config.TLSCertificate, config.TLSKey = config.ListenAddress, nodeconfig.CertificateFileName, nodeconfig.CertificateKeyFileName
	}
	signed := NewIssuer(directory, node.Member).Issue(types.RoleNode, node.PublicKey, 2*uint64(index)+1)
	return errors.Join(
		keys.WriteEd25519File(filepath.Join(nodePath, config.NodeKey), directory.Seed.DeriveProcessKey(index, devnetdir.NodeProcess), keys.Unsynced),
		keys.WriteCredentialFile(filepath.Join(nodePath, config.Credential), signed, keys.Unsynced),
		nodeconfig.WriteNode(nodePath, config),
	)
}

// writeSignerFiles writes a signer's keys, credential and configuration. Its credential's serial is 2*index+2.
func writeSignerFiles(directory *devnetdir.Directory, index int, signingKey *bls.SecretKey) error {
	node, nodePath := directory.Nodes[index], directory.GetNodePath(index)
	config := nodeconfig.NewSigner(
		getConfigPath(directory, directory.GetNetworkPath()), getConfigPath(directory, directory.GetDataPath(index, devnetdir.SignerProcess)),
		*node.GroupID, nodeconfig.OrderFailover(listCandidates(directory), index, ChooseFailoverScope(directory)))
	config.SignatureLog = getConfigPath(directory, directory.GetSignatureLogPath(index))

	key := directory.Seed.DeriveProcessKey(index, devnetdir.SignerProcess)
	signed := NewIssuer(directory, node.Member).Issue(types.RoleSigner, ed25519.GetPublicKey(key), 2*uint64(index)+2)
	return errors.Join(
		keys.WriteEd25519File(filepath.Join(nodePath, config.SignerKey), key, keys.Unsynced),
		keys.WriteCredentialFile(filepath.Join(nodePath, config.Credential), signed, keys.Unsynced),
		keys.WriteKeystoreWithGeneratedPassword(filepath.Join(nodePath, config.Keystore), filepath.Join(nodePath, config.PasswordFile), signingKey, keys.Unsynced),
		nodeconfig.WriteSigner(nodePath, config),
	)
}
