package doctor

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"puddlewick.example/puddlewick/internal/health"
	"puddlewick.example/puddlewick/internal/nodeconfig"
	"puddlewick.example/puddlewick/internal/signer/signerconfig"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/types"
)

const (
	signerHealthTimeout  = 3 * time.Second
	maxSignerHealthBytes = 64 << 10

	absentSignerRemedy      = "Run doctor again once the signer runs."
	unreportedClientsRemedy = "Before you stop a node, check that the signer's metric puddlewick_signer_usable_clients exceeds required-clients."
)

func (e fileExaminer) examineSigner(ctx context.Context, signer *signerconfig.File) []Finding {
	if err := cmp.Or(signer.Validate(), signer.CheckTrust(e.network.Config.IsDevelopment)); err != nil {
		return []Finding{newFinding("configuration", Failure, "Correct the signer's file.", "%v", err)}
	}
	if e.hasGroupLeft(*signer.GroupID) { // Its signer must stay stopped, so its credential and its process no longer matter.
		return []Finding{e.checkGroup(signer)}
	}
	findings := []Finding{e.checkIdentity("signer credential", types.RoleSigner, signer.SignerKey, signer.Credential),
		e.checkGroup(signer), checkDisk(signer.DataDirectory)}
	if signer.MetricsPort != 0 {
		failover, process := e.examineSignerProcess(ctx, signer)
		return append(findings, failover, process)
	}
	if e.network.Config.IsDevelopment {
		return append(findings, checkFailover(signer))
	}
	return append(findings, markFailoverUnconfirmed(checkFailover(signer), unreportedClientsRemedy, "the signer has no metrics-port"),
		newFinding("signer", Warning, "Set metrics-port in signer.yaml, and restart the signer.", "it has no health endpoint and no metrics"))
}

// hasGroupLeft reports whether a registered group is in neither validator set.
func (e fileExaminer) hasGroupLeft(groupID uint64) bool {
	if !e.isNodeReady || groupID >= uint64(len(e.core.Groups)) {
		return false
	}
	_, isInCommittee := consensus.FindEntry(consensus.GetCommittee(e.core.Sets), groupID)
	return !isInCommittee
}

func (e fileExaminer) checkGroup(signer *signerconfig.File) Finding {
	const check = "key group"
	key, err := keys.ReadKeystore(signer.Keystore, signer.PasswordFile)
	if err != nil {
		return newFinding(check, Failure, "Restore the keystore and its password file, with mode 0600.", "%v", err)
	}
	groupID := *signer.GroupID
	if !e.isNodeReady {
		return newFinding(check, Passed, "", "the keystore opens; without a ready node, its key was not compared with group %d", groupID)
	}
	if groupID >= uint64(len(e.core.Groups)) || e.core.Groups[groupID].PublicKey != key.PublicKey() {
		return newFinding(check, Failure, "Correct group-id; `puddlewick governance status` lists the member's groups.",
			"the keystore does not hold the key of group %d", groupID)
	}
	switch {
	case e.hasGroupLeft(groupID):
		return newFinding(check, Warning, "Keep this signer stopped; a removed group never returns.", "group %d has left the validator set", groupID)
	case e.core.Groups[groupID].IsConvicted:
		return newFinding(check, Failure, "Stop every copy of this signer, and register a new key group.", "group %d is convicted of double signing", groupID)
	case e.voting.IsGroupAbsent(groupID):
		return newFinding(check, Failure, "Start the signer, or look for the reason in its log.", "group %d is not voting", groupID)
	}
	return newFinding(check, Passed, "", "group %d is in the validator set, and the keystore holds its key", groupID)
}

func checkFailover(signer *signerconfig.File) Finding {
	clientCount := signerconfig.CountClients(signer.Nodes)
	if signer.RequiredClients < 2 || clientCount <= signer.RequiredClients {
		return newFinding("failover", Warning, "Run nodes of all three clients, and list them in signer.yaml with required-clients: 2.",
			"the signer requires %d of %d clients, so a bug in one can stop or mislead it", signer.RequiredClients, clientCount)
	}
	return newFinding("failover", Passed, "", "the signer requires %d of %d clients, on %d nodes", signer.RequiredClients, clientCount, len(signer.Nodes))
}

// markFailoverUnconfirmed replaces a pass that only signer.yaml supports.
func markFailoverUnconfirmed(failover Finding, remedy, reason string) Finding {
	if failover.Severity != Passed {
		return failover
	}
	return newFinding("failover", Warning, remedy, "not checked, because %s", reason)
}

// examineSignerProcess returns the failover and signer checks, by what the running signer reports.
func (e fileExaminer) examineSignerProcess(ctx context.Context, signer *signerconfig.File) (failover, process Finding) {
	failover = checkFailover(signer)
	reported, err := fetchSignerHealth(ctx, "http://"+nodeconfig.GetLocalAddress(signer.MetricsAddress, signer.MetricsPort)+"/health")
	if err != nil {
		return markFailoverUnconfirmed(failover, absentSignerRemedy, "the signer does not answer"),
			newFinding("signer", Failure, "Start the signer, or read its log. This check works only on the signer's host.", "%v", err)
	}
	isIdentified := reported.GroupID != nil
	if isIdentified && (*reported.GroupID != *signer.GroupID || reported.GenesisRoot != e.network.GenesisRoot) {
		failover = markFailoverUnconfirmed(failover, absentSignerRemedy, "another signer answers on its metrics-port")
		return failover, newFinding("signer", Failure, "Give this signer a metrics-port of its own, and start it.",
			"metrics-port=%d belongs to the signer of group %d on genesis_root=%s, expected group %d on %s",
			signer.MetricsPort, *reported.GroupID, reported.GenesisRoot, *signer.GroupID, e.network.GenesisRoot)
	}
	if isIdentified && failover.Severity == Passed && reported.UsableClients <= reported.RequiredClients {
		failover = newFinding("failover", Warning, "Its log names each node that it cannot use. Start that node, or correct signer.yaml and restart the signer.",
			"the signer requires %d clients and can use only %d, so it has no spare one", reported.RequiredClients, reported.UsableClients)
	}
	if !isIdentified {
		failover = markFailoverUnconfirmed(failover, unreportedClientsRemedy, "the signer does not report its usable clients")
	}
	switch {
	case reported.Status != "ok":
		return failover, newFinding("signer", Failure, "After a start, wait for its first vote. Otherwise look the reason up in the signer's manual.",
			"it is not voting: %.300s", reported.Reason)
	case !isIdentified:
		return failover, newFinding("signer", Warning, "Upgrade the signer.", "a signer answers, but names neither its group nor its usable clients")
	}
	return failover, e.checkSignerVersion(reported.HighestVersion)
}

// checkSignerVersion completes the check of a signer that votes. highestVersion is 0 if it reports none.
func (e fileExaminer) checkSignerVersion(highestVersion uint64) Finding {
	const advice = "Install the newer signer, and restart it."
	var protocol health.Protocol
	if e.core != nil {
		protocol = health.GetProtocol(e.network.Config, e.core, e.network.Config.SlotAt(e.now.UnixMilli()))
	}
	implementedVersion := cmp.Or(highestVersion, protocol.Version) // It votes in the present version.
	expectedVersion := max(protocol.GetRequiredVersion(), types.LatestVersion)
	switch {
	case highestVersion != 0 && highestVersion < protocol.GetRequiredVersion():
		return newFinding("signer", Failure, advice, "it implements only version %d, and stops voting in version %d", highestVersion, protocol.GetRequiredVersion())
	case implementedVersion < expectedVersion:
		return newFinding("signer", Warning, advice, "it is older than this program, and may lack version %d, in which it would stop voting", expectedVersion)
	}
	return newFinding("signer", Passed, "", "it runs and reports no problem")
}

func fetchSignerHealth(ctx context.Context, url string) (reported signerconfig.Health, err error) {
	ctx, cancel := context.WithTimeout(ctx, signerHealthTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return reported, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return reported, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(io.LimitReader(response.Body, maxSignerHealthBytes)).Decode(&reported)
	if err != nil || reported.Status == "" {
		return reported, fmt.Errorf("%s answers with status=%d and an unknown body, expected a signer's health", url, response.StatusCode)
	}
	return reported, nil
}
