package doctor

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"puddlewick.example/puddlewick/internal/genesis"
	"puddlewick.example/puddlewick/internal/nodeconfig"
	"puddlewick.example/puddlewick/internal/signer/signerconfig"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/credential"
	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/networkdir"
	"puddlewick.example/puddlewick/protocol/types"
)

const (
	expiryWarning    = 30 * 24 * time.Hour
	diskWarningBytes = 10 << 30
	diskFailureBytes = 1 << 30
)

// fileExaminer checks one node directory against the state core.
type fileExaminer struct {
	network *networkdir.Network
	// core is nil if the node did not answer; then nothing is checked against the state.
	core *types.StateCore
	now  time.Time
}

func examineFiles(network *networkdir.Network, core *types.StateCore, nodePath string, now time.Time) []Finding {
	examiner := fileExaminer{network, core, now}
	config, err := nodeconfig.ReadNode(nodePath)
	if err != nil {
		return []Finding{newFinding("configuration", Failure, "Correct the file; `puddlewick member configure` writes one that is missing.", "%v", err)}
	}
	findings := []Finding{examiner.checkIdentity("node credential", types.RoleNode, config.NodeKey, config.Credential), checkDisk(config.DataDirectory)}
	if config.TLSCertificate != "" {
		findings = append(findings, examiner.checkCertificate(config))
	}
	signer, err := signerconfig.ReadFile(filepath.Join(nodePath, nodeconfig.SignerFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return findings
	}
	if err == nil {
		err = signer.Validate()
	}
	if err != nil {
		return append(findings, newFinding("configuration", Failure, "Correct the signer's file.", "%v", err))
	}
	return append(findings, examiner.checkIdentity("signer credential", types.RoleSigner, signer.SignerKey, signer.Credential), examiner.checkGroup(signer), checkFailover(signer))
}

func checkSecretMode(paths ...string) error {
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil {
			return err
		}
		if info.Mode().Perm()&0o077 != 0 {
			return fmt.Errorf("%s has mode %04o, expected 0600", path, info.Mode().Perm())
		}
	}
	return nil
}

func (e fileExaminer) checkIdentity(check string, role uint8, keyPath, credentialPath string) Finding {
	const advice = "Issue a new one with `puddlewick credential issue`."
	key, err := genesis.ReadKeyFile(keyPath, e.network.Config)
	if err == nil {
		err = checkSecretMode(keyPath)
	}
	if err != nil {
		return newFinding(check, Failure, "Restore the member's own key file, with mode 0600.", "%v", err)
	}
	credentials, err := keys.ReadCredentialFile(credentialPath)
	if err != nil {
		return newFinding(check, Failure, advice, "%v", err)
	}
	for _, signed := range credentials {
		if e.core != nil {
			err = credential.Verify(signed, credential.Holder{Role: role, Subject: ed25519.GetPublicKey(key)}, uint64(e.now.UnixMilli()), e.core, e.network.GenesisRoot)
		}
		if err == nil {
			finding := e.checkExpiry(check, advice, time.Unix(int64(min(signed.Credential.ExpiryTime, types.MaxSlot)), 0))
			if e.core == nil {
				finding.Message += "; without the node, nothing else was checked"
			}
			return finding
		}
	}
	return newFinding(check, Failure, advice, "%s: %v", credentialPath, err)
}

func (e fileExaminer) checkExpiry(check, advice string, expiryTime time.Time) Finding {
	date := expiryTime.UTC().Format(time.RFC3339)
	switch remaining := expiryTime.Sub(e.now); {
	case remaining < 0:
		return newFinding(check, Failure, advice, "expired at %s", date)
	case remaining < expiryWarning:
		return newFinding(check, Warning, advice, "expires soon, at %s", date)
	}
	return newFinding(check, Passed, "", "expires at %s", date)
}

func (e fileExaminer) checkCertificate(config nodeconfig.Node) Finding {
	const advice = "Delete the certificate and its key, and run `puddlewick credential setup-api`."
	pair, err := tls.LoadX509KeyPair(config.TLSCertificate, config.TLSKey)
	if err := errors.Join(err, checkSecretMode(config.TLSKey)); err != nil {
		return newFinding("certificate", Failure, advice, "%v", err)
	}
	return e.checkExpiry("certificate", advice, pair.Leaf.NotAfter)
}

func (e fileExaminer) checkGroup(signer *signerconfig.File) Finding {
	const check = "key group"
	key, err := keys.ReadKeystore(signer.Keystore, signer.PasswordFile)
	if err := errors.Join(err, checkSecretMode(signer.PasswordFile)); err != nil {
		return newFinding(check, Failure, "Restore the keystore and its password file, with mode 0600.", "%v", err)
	}
	groupID := *signer.GroupID
	if e.core == nil {
		return newFinding(check, Passed, "", "the keystore opens; without the node, its key was not compared with group %d", groupID)
	}
	if groupID >= uint64(len(e.core.Groups)) || e.core.Groups[groupID].PublicKey != key.PublicKey() {
		return newFinding(check, Failure, "Correct group-id; `puddlewick governance status` lists the member's groups.", "the keystore does not hold the key of group %d", groupID)
	}
	if e.core.Groups[groupID].IsConvicted {
		return newFinding(check, Failure, "Stop every copy of this signer, and register a new key group.", "group %d is convicted of double signing", groupID)
	}
	if _, isInCommittee := consensus.FindEntry(consensus.GetCommittee(e.core.Sets), groupID); !isInCommittee {
		return newFinding(check, Warning, "Stop this signer; a removed group never returns.", "group %d has left the validator set", groupID)
	}
	return newFinding(check, Passed, "", "group %d has voted in %d certificates; the chain has %d blocks", groupID, e.core.Participation[groupID], e.core.Height)
}

func checkFailover(signer *signerconfig.File) Finding {
	clients := map[string]bool{}
	for _, node := range signer.Nodes {
		clients[node.Client] = true
	}
	if signer.RequiredClients < 2 || len(clients) <= signer.RequiredClients {
		return newFinding("failover", Warning, "List nodes of all three clients in signer.yaml, with required-clients: 2.",
			"the signer requires %d of %d clients, so a bug in one can stop or mislead it", signer.RequiredClients, len(clients))
	}
	return newFinding("failover", Passed, "", "the signer requires %d of %d clients, on %d nodes", signer.RequiredClients, len(clients), len(signer.Nodes))
}

// checkDisk examines the file system that has, or will have, the data directory.
func checkDisk(dataPath string) Finding {
	var stats syscall.Statfs_t
	err := syscall.Statfs(dataPath, &stats)
	if parent := filepath.Dir(dataPath); errors.Is(err, fs.ErrNotExist) && parent != dataPath {
		return checkDisk(parent)
	}
	if err != nil {
		return newFinding("disk", Failure, "Check datadir and its permissions.", "%s: %v", dataPath, err)
	}
	return evaluateFreeSpace(dataPath, stats.Bavail*uint64(stats.Bsize))
}

func evaluateFreeSpace(dataPath string, freeBytes uint64) Finding {
	finding := newFinding("disk", Passed, "", "%.1f GiB free at %s", float64(freeBytes)/(1<<30), dataPath)
	if freeBytes < diskWarningBytes {
		finding.Severity, finding.Advice = Warning, "Add space or set retain-epochs. A node exits when a write fails."
	}
	if freeBytes < diskFailureBytes {
		finding.Severity = Failure
	}
	return finding
}
