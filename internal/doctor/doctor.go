// Package doctor examines a node, its signer and their files, and says what to do about each problem.
package doctor

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"puddlewick.example/puddlewick/internal/genesis"
	"puddlewick.example/puddlewick/internal/health"
	"puddlewick.example/puddlewick/protocol/networkdir"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// Severity is the outcome of a check.
type Severity string

// A warning needs attention soon. A failure means that the node, a signer or the network does not do its job.
const (
	Passed  Severity = "ok"
	Warning Severity = "warning"
	Failure Severity = "failure"
)

// Finding is the result of one check. Advice is empty if it passed.
type Finding struct {
	Check    string   `json:"check"`
	Severity Severity `json:"severity"`
	Message  string   `json:"message"`
	Advice   string   `json:"advice,omitempty"`
}

func newFinding(check string, severity Severity, advice, format string, arguments ...any) Finding {
	return Finding{Check: check, Severity: severity, Message: fmt.Sprintf(format, arguments...), Advice: advice}
}

// Options select what to examine.
type Options struct {
	Network *networkdir.Network
	// Client may be nil on a host that has only a signer.
	Client *sdk.Client
	// OtherClients are nodes whose finalized chains are compared with Client's.
	OtherClients []*sdk.Client
	// NodePath, unless it is empty, is a directory with node.yaml, signer.yaml or both.
	NodePath string
	// TokenPath, unless it is empty, is the file of Client's token.
	TokenPath string
	// Contributions name the members' clients.
	Contributions []*genesis.Contribution
}

// observation is what a running node reported.
type observation struct {
	health.Observation
	status sdk.SyncStatus
	// localClockMs is this machine's clock in the middle of the request for status.
	localClockMs int64
	// duplicateAddress is that of another node with this node's key, or empty (NET-KEY-1).
	duplicateAddress string
	// conflictingURL is that of a node that has finalized another chain, or empty.
	conflictingURL string
	node           health.NodeVersion
	peers          health.Survey
	// core is the head state, or the finalized state of a node that is not ready. With TLS such a
	// node serves neither. Then core is nil, and only the length of peers is known.
	core *types.StateCore
	// votingErr says why a ready node did not report Voting.
	votingErr error
}

// Examine runs every check that options allow.
func Examine(ctx context.Context, options Options) (findings []Finding) {
	files := fileExaminer{network: options.Network, now: time.Now()}
	isTokenRefused := false
	if options.Client != nil {
		observed, err := observeNode(ctx, options.Network, options.Client)
		if err != nil {
			findings = append(findings, describeAPIError(err))
			isTokenRefused = errors.Is(err, sdk.ErrUnauthorized)
		} else {
			observed.conflictingURL = findConflictingNode(ctx, options)
			files.core, files.voting = observed.core, observed.Voting
			files.isNodeReady = observed.Head != nil
			findings = examineNode(observed, options.Contributions)
		}
	}
	if options.TokenPath != "" {
		finding := files.checkToken(options.TokenPath)
		if isTokenRefused && finding.Severity != Failure {
			finding = newFinding("token", Failure, tokenAdvice, "the node refuses %s: it may be revoked, signed by a former member key, or another member's",
				options.TokenPath)
		}
		findings = append(findings, finding)
	}
	if options.NodePath != "" {
		findings = append(findings, files.examineDirectory(ctx, options.NodePath)...)
	}
	return findings
}

func describeAPIError(err error) Finding {
	if errors.Is(err, sdk.ErrUnauthorized) {
		return newFinding("api", Failure, "Pass --token-file with a valid token of the node's member.", "%v", err)
	}
	if health.IsNotReady(err) {
		return newFinding("api", Failure, "The node is not ready, and may not know this token's member or key yet. Its log shows the progress.", "%v", err)
	}
	return newFinding("api", Failure, "Start the node, or read its log. With TLS, pass --token-file and --ca-file.", "%v", err)
}

func examineNode(observed observation, contributions []*genesis.Contribution) []Finding {
	if observed.core == nil {
		return []Finding{checkSync(observed), checkFinality(observed), checkClock(observed), checkPeers(observed), checkNodeKey(observed)}
	}
	member := observed.node.Member
	if member < uint64(len(observed.core.Members)) && !observed.core.Members[member].IsActive {
		return []Finding{newFinding("membership", Failure, "Fetch the closing statements from this node, and stop it. No peer accepts it any more.",
			"the consortium has removed member %d (%s)", member, health.FormatMembers(observed.core, member))}
	}
	findings := []Finding{checkSync(observed), checkFinality(observed)}
	if observed.Head != nil {
		findings = append(findings, checkVotes(observed))
	}
	findings = append(findings, checkProtocol(observed), checkClock(observed), checkPeers(observed), checkNodeKey(observed))
	if len(observed.peers) > 0 {
		findings = append(findings, checkConcentration(observed.peers))
	}
	if len(contributions) > 0 {
		findings = append(findings, checkMemberClients(observed, contributions))
	}
	return findings
}

func observeNode(ctx context.Context, network *networkdir.Network, client *sdk.Client) (observation, error) {
	nodeGenesis, err := client.GetGenesis(ctx)
	if err != nil {
		return observation{}, err
	}
	if nodeGenesis.Root != network.GenesisRoot {
		return observation{}, fmt.Errorf("%s has genesis_root=%s, expected %s", client.URL(), nodeGenesis.Root, network.GenesisRoot)
	}
	start := time.Now()
	status, err := client.GetSyncStatus(ctx)
	if err != nil {
		return observation{}, err
	}
	observed := observation{
		Observation: health.Observation{Chain: network.GetChain(), ClockSlot: network.Config.SlotAt(status.ClockMs), FinalizedSlot: status.FinalizedSlot},
		status:      status, localClockMs: start.Add(time.Since(start) / 2).UnixMilli(),
	}
	err = observed.fetchPeersAndState(ctx, client)
	if health.IsNotReady(err) && status.State != sdk.NodeReady {
		peerCount, err := client.GetPeerCount(ctx)
		observed.peers = make(health.Survey, min(peerCount, math.MaxUint16))
		return observed, err
	}
	return observed, err
}

func (o *observation) fetchPeersAndState(ctx context.Context, client *sdk.Client) error {
	identity, err := client.GetIdentity(ctx)
	if err != nil {
		return err
	}
	o.duplicateAddress = identity.DuplicateAddress
	survey, err := health.SurveyNode(ctx, client)
	if err != nil {
		return err
	}
	o.node, o.peers = survey[0], survey[1:]
	state := sdk.Finalized
	if o.status.State == sdk.NodeReady {
		state = sdk.Head
	}
	manifest, err := client.GetManifest(ctx, state)
	if err != nil {
		return err
	}
	o.core = &manifest.Core
	if state == sdk.Head {
		participation, err := client.GetParticipation(ctx)
		o.Head = o.core
		o.Voting, o.votingErr = health.Voting(participation), err
	}
	return nil
}
