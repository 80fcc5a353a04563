package doctor

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"puddlewick.example/puddlewick/internal/credential"
	"puddlewick.example/puddlewick/internal/genesis"
	"puddlewick.example/puddlewick/internal/health"
	"puddlewick.example/puddlewick/internal/nodeconfig"
	"puddlewick.example/puddlewick/internal/signer/signerconfig"
	credentialrules "puddlewick.example/puddlewick/protocol/credential"
	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/networkdir"
	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/types"
)

const (
	renewalAdvice    = "Run `puddlewick credential renew` where the member key is, and copy the new file here."
	tokenAdvice      = "Issue one with `puddlewick credential issue token`."
	issueAdvice      = "Issue a new one with `puddlewick credential issue`."
	diskWarningBytes = 10 << 30
	diskFailureBytes = 1 << 30
)

// fileExaminer checks one node directory against the state core.
type fileExaminer struct {
	network *networkdir.Network
	// core is nil if no node served a state. If the node is not ready, it may be older than the files' keys.
	core        *types.StateCore
	isNodeReady bool
	voting      health.Voting
	now         time.Time
}

func (e fileExaminer) examineDirectory(ctx context.Context, path string) (findings []Finding) {
	const advice = "Correct the file; `puddlewick member configure` writes one that is missing."
	node, nodeErr := nodeconfig.ReadNode(path)
	signer, signerErr := signerconfig.ReadFile(filepath.Join(path, nodeconfig.SignerFileName))
	hasNode, hasSigner := !errors.Is(nodeErr, fs.ErrNotExist), !errors.Is(signerErr, fs.ErrNotExist)
	if nodeErr == nil {
		findings = e.examineNodeFiles(node)
	} else if hasNode || !hasSigner {
		findings = append(findings, newFinding("configuration", Failure, advice, "%v", nodeErr))
	}
	if signerErr == nil {
		findings = append(findings, e.examineSigner(ctx, signer)...)
	} else if hasSigner {
		findings = append(findings, newFinding("configuration", Failure, advice, "%v", signerErr))
	}
	return findings
}

func (e fileExaminer) examineNodeFiles(config nodeconfig.Node) []Finding {
	findings := []Finding{e.checkIdentity("node credential", types.RoleNode, config.NodeKey, config.Credential), checkDisk(config.DataDirectory)}
	if config.TLSCertificate != "" {
		findings = append(findings, e.checkCertificate(config))
	}
	return findings
}

func (e fileExaminer) checkToken(path string) Finding {
	tokens, err := credential.ReadFile(path)
	if err != nil {
		return newFinding("token", Failure, tokenAdvice, "%v", err)
	}
	return e.checkCredentials("token", path, tokens, credentialrules.Holder{Role: types.RoleAPIToken, Subject: tokens[0].Credential.Subject})
}

func (e fileExaminer) checkIdentity(check string, role uint8, keyPath, credentialPath string) Finding {
	key, err := genesis.ReadKeyFile(keyPath, e.network.Config)
	if err != nil {
		return newFinding(check, Failure, "Restore the member's own key file, with mode 0600.", "%v", err)
	}
	credentials, err := keys.ReadCredentialFile(credentialPath)
	if err != nil {
		return newFinding(check, Failure, issueAdvice, "%v", err)
	}
	return e.checkCredentials(check, credentialPath, credentials, credentialrules.Holder{Role: role, Subject: ed25519.GetPublicKey(key)})
}

// checkCredentials passes if one of a file's credentials is valid for holder.
func (e fileExaminer) checkCredentials(check, credentialPath string, credentials []types.SignedCredential, holder credentialrules.Holder) Finding {
	if e.core == nil {
		return e.checkExpiryWithoutState(check, credentials)
	}
	var lastErr error // That of the last credential, which a node presents if none passes.
	for _, signed := range slices.Backward(credentials) {
		finding := e.checkExpiry(check, renewalAdvice, credential.GetExpiryTime(signed.Credential))
		err := credentialrules.Verify(signed, holder, uint64(e.now.UnixMilli()), e.core, e.network.GenesisRoot)
		if err == nil && holder.Role != types.RoleAPIToken {
			issuer := credential.Issuer{Member: signed.Credential.Member, GenesisRoot: e.network.GenesisRoot}
			if err := issuer.CheckKey(credentialPath, holder.Subject, e.core); errors.Is(err, credential.ErrKeyRevoked) {
				return newFinding(check, Failure, "Run `credential revoke` with this file, and replace the key (docs/operator/runbooks.md, \"A compromised key\").",
					"%s still admits a key whose earlier credential is revoked, and cannot be renewed", credentialPath)
			}
		}
		if err == nil {
			return finding
		}
		lastErr = cmp.Or(lastErr, err)
	}
	violation, isViolation := errors.AsType[*rule.Error](lastErr)
	if isViolation && !e.isNodeReady && (violation.Code == rule.UnknownMember || violation.Code == rule.BadCredentialSignature) {
		return newFinding(check, Warning, "That is expected until the node has synced the member's admission or key rotation. Otherwise issue a new one.",
			"%s does not pass on the state of slot %d: %v", credentialPath, e.core.Position.GetSlot(), lastErr)
	}
	isRevoked := func(signed types.SignedCredential) bool {
		return credentialrules.IsRevoked(signed.Credential, e.core, e.network.GenesisRoot)
	}
	if holder.Role != types.RoleAPIToken && slices.ContainsFunc(credentials, isRevoked) {
		return newFinding(check, Failure, "Replace the key (docs/operator/runbooks.md, \"A compromised key\"). A new credential would admit the revoked one again.",
			"%s: %v", credentialPath, lastErr)
	}
	return newFinding(check, Failure, issueAdvice, "%s: %v", credentialPath, lastErr)
}

// checkExpiryWithoutState cannot tell which line is by the member's current key, nor whether it is revoked, so it never passes.
func (e fileExaminer) checkExpiryWithoutState(check string, credentials []types.SignedCredential) Finding {
	var expiryTimes []time.Time
	for _, signed := range credentials {
		expiryTimes = append(expiryTimes, credential.GetExpiryTime(signed.Credential))
	}
	finding := e.checkExpiry(check, renewalAdvice, slices.MinFunc(expiryTimes, time.Time.Compare))
	if latest := e.checkExpiry(check, renewalAdvice, slices.MaxFunc(expiryTimes, time.Time.Compare)); latest.Severity != finding.Severity {
		finding = newFinding(check, Warning, "Renew it, unless it is by a retired member key; --node checks that.", "one of its %d lines %s",
			len(credentials), finding.Message)
	}
	if finding.Severity == Passed {
		finding.Severity, finding.Advice = Warning, "Pass --node with a ready node of this member. A revoked credential also keeps its own node from serving a state."
	}
	finding.Message += "; without a node's state, nothing else was checked"
	return finding
}

func (e fileExaminer) checkExpiry(check, advice string, expiryTime time.Time) Finding {
	date := expiryTime.UTC().Format(time.RFC3339)
	switch remaining := expiryTime.Sub(e.now); {
	case remaining < 0:
		return newFinding(check, Failure, advice, "expired at %s", date)
	case remaining < credential.RenewalPeriod:
		return newFinding(check, Warning, advice, "expires soon, at %s", date)
	}
	return newFinding(check, Passed, "", "expires at %s", date)
}

func (e fileExaminer) checkCertificate(config nodeconfig.Node) Finding {
	const advice = "Delete the certificate and its key, and run `puddlewick credential setup-api`."
	pair, err := tls.LoadX509KeyPair(config.TLSCertificate, config.TLSKey)
	if err := errors.Join(err, keys.CheckSecretMode(config.TLSKey)); err != nil {
		return newFinding("certificate", Failure, advice, "%v", err)
	}
	return e.checkExpiry("certificate", advice, pair.Leaf.NotAfter)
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
		finding.Severity, finding.Advice = Warning, "Add space, or set a node's retain-epochs. When a write fails, a node exits and a signer stops voting."
	}
	if freeBytes < diskFailureBytes {
		finding.Severity = Failure
	}
	return finding
}
