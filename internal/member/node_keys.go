package member

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"puddlewick.example/puddlewick/internal/credential"
	"puddlewick.example/puddlewick/internal/nodeconfig"
	"puddlewick.example/puddlewick/internal/signer/signerconfig"
	credentialrules "puddlewick.example/puddlewick/protocol/credential"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/types"
)

// unissuedSuffix follows the name of a credential file. That empty file exists from the generation of a key until its first credential.
const unissuedSuffix = ".unissued"

var (
	errNodeKeyMissing    = errors.New("it has neither node.key nor node.credential; copy node.credential from the node's host")
	errNodeKeyRevoked    = errors.New("its node.credential is revoked; copy the current node.key and node.credential from the node's host, or replace the key")
	errCredentialDeleted = errors.New("its credential file is missing, and may have had one of the member's revoked serials; " +
		"copy that file from its host, replace a revoked key, or else run `credential issue --never-revoked` for the key")
	errNodeKeyUnchecked = errors.New("it may have been revoked since the genesis; add --node or a recent --checkpoint-bundle")
)

// nodeKeys is what the member directory shows about the keys that its signers should trust.
type nodeKeys struct {
	candidates []nodeconfig.Candidate
	// retired has the keys that are known to be replaced or revoked.
	retired map[types.EdKey]bool
	// unknownKeyErr is set if a node's current key is unknown. Then candidates must not be written.
	// Omitting that node would be unsafe too, because it can lower required-clients.
	unknownKeyErr error
	// uncheckedKeyErr is set if the state is too old to show whether a key is revoked.
	uncheckedKeyErr error
}

// isKeyRetired reports whether an entry of a signer's file has a key that is revoked, or that its node no longer has.
func (c *configurator) isKeyRetired(entry signerconfig.Node) bool {
	serial := credentialrules.GetKeySerial(c.issuer.Member, entry.PublicKey, c.issuer.GenesisRoot)
	return c.nodeKeys.retired[entry.PublicKey] || credentialrules.IsSerialRevoked(c.issuer.Member, serial, c.Head) ||
		slices.ContainsFunc(c.nodeKeys.candidates, func(node nodeconfig.Candidate) bool {
			return node.Address == entry.Address && node.PublicKey != types.EdKey{} && node.PublicKey != entry.PublicKey
		})
}

// readNodeKeys takes no key from the contribution, which keeps a compromised key after it was replaced.
func (d *Directory) readNodeKeys(issuer credential.Issuer, options ConfigureOptions) (nodeKeys, error) {
	result := nodeKeys{retired: map[types.EdKey]bool{}}
	for index, node := range d.Contribution.Nodes {
		publicKey, err := readNodePublicKey(d.GetNodePath(index), issuer, options)
		isMissing, isRevoked := errors.Is(err, errNodeKeyMissing), errors.Is(err, errNodeKeyRevoked)
		const errorFormat = nodeconfig.SignerFileName + " needs the current key of %s, but %w"
		switch {
		case isMissing || isRevoked || errors.Is(err, errCredentialDeleted):
			result.unknownKeyErr = fmt.Errorf(errorFormat, d.GetNodePath(index), err)
		case errors.Is(err, errNodeKeyUnchecked):
			result.uncheckedKeyErr = fmt.Errorf(errorFormat, d.GetNodePath(index), err)
		case err != nil:
			return nodeKeys{}, err
		}
		if isRevoked {
			result.retired[publicKey] = true
		}
		if !isMissing && publicKey != node.PublicKey {
			result.retired[node.PublicKey] = true
		}
		result.candidates = append(result.candidates,
			nodeconfig.Candidate{Member: issuer.Member, Node: signerconfig.Node{Client: node.Client, Address: node.DirectAddress, PublicKey: publicKey}})
	}
	return result, nil
}

// readCurrentKey uses the key file, or else the credential's subject.
func readCurrentKey(nodePath string) (publicKey types.EdKey, hasCredential bool, err error) {
	credentials, err := keys.ReadCredentialFile(filepath.Join(nodePath, nodeconfig.NodeCredentialFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return publicKey, false, err
	}
	key, err := keys.ReadEd25519File(filepath.Join(nodePath, nodeconfig.NodeKeyFileName))
	switch {
	case err == nil:
		return keys.GetPublicKey(key), len(credentials) > 0, nil
	case !errors.Is(err, fs.ErrNotExist):
		return publicKey, false, err
	case len(credentials) == 0:
		return publicKey, false, errNodeKeyMissing
	}
	return credentials[len(credentials)-1].Credential.Subject, true, nil
}

// readNodePublicKey also returns the key with errNodeKeyRevoked and errNodeKeyUnchecked.
func readNodePublicKey(nodePath string, issuer credential.Issuer, options ConfigureOptions) (types.EdKey, error) {
	publicKey, hasCredential, err := readCurrentKey(nodePath)
	if err != nil {
		return publicKey, err
	}
	credentialPath := filepath.Join(nodePath, nodeconfig.NodeCredentialFileName)
	err = issuer.CheckKey(credentialPath, publicKey, options.Head)
	if errors.Is(err, credential.ErrKeyRevoked) {
		return publicKey, errNodeKeyRevoked
	}
	if mayHaveBeenRevoked(credentialPath, nodeconfig.NodeFileName, issuer, options.Head) {
		return publicKey, errCredentialDeleted
	}
	if err == nil && options.MayLackRevocations && hasCredential {
		return publicKey, errNodeKeyUnchecked
	}
	return publicKey, err
}

// mayHaveBeenRevoked reports whether a key that is not known to be new lacks the only file that could tie it to a revocation in core.
func mayHaveBeenRevoked(credentialPath, configFileName string, issuer credential.Issuer, core *types.StateCore) bool {
	isNewKey := isPresent(credentialPath+unissuedSuffix) && !isPresent(filepath.Join(filepath.Dir(credentialPath), configFileName))
	return !isPresent(credentialPath) && !isNewKey && issuer.HasUnattributedRevocation(core)
}
