// Package doctor examines a node and its files, and says what to do about each problem.
package doctor

import (
	"context"
	"fmt"
	"time"

	"puddlewick.example/puddlewick/protocol/networkdir"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// Severity is the outcome of a check.
type Severity string

// A warning needs attention soon. A failure means that the node does not do its job.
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

// observation is what a running node reported.
type observation struct {
	status sdk.SyncStatus
	// localClockMs is this machine's clock in the middle of the request for status.
	localClockMs int64
	peers        []sdk.Peer
	// core is the head state, or the finalized state of a node that is not ready.
	core *types.StateCore
}

// Examine checks the node behind client and, unless nodePath is empty, its directory on this machine.
func Examine(ctx context.Context, network *networkdir.Network, client *sdk.Client, nodePath string) []Finding {
	var findings []Finding
	observed, err := observeNode(ctx, network, client)
	if err != nil {
		findings = append(findings, newFinding("api", Failure, "Start the node, or read its log. With TLS, pass --token-file and --ca-file.", "%v", err))
	} else {
		findings = append(findings, checkSync(network.Config, observed), checkFinality(network.Config, observed), checkClock(observed), checkPeers(observed))
		if len(observed.peers) > 0 {
			findings = append(findings, checkConcentration(observed.peers))
		}
	}
	if nodePath != "" {
		findings = append(findings, examineFiles(network, observed.core, nodePath, time.Now())...)
	}
	return findings
}

func observeNode(ctx context.Context, network *networkdir.Network, client *sdk.Client) (observed observation, err error) {
	genesis, err := client.GetGenesis(ctx)
	if err != nil {
		return observed, err
	}
	if genesis.Root != network.GenesisRoot {
		return observed, fmt.Errorf("%s has genesis_root=%s, expected %s", client.URL(), genesis.Root, network.GenesisRoot)
	}
	start := time.Now()
	if observed.status, err = client.GetSyncStatus(ctx); err != nil {
		return observed, err
	}
	observed.localClockMs = start.Add(time.Since(start) / 2).UnixMilli()
	if observed.peers, err = client.GetPeers(ctx); err != nil {
		return observed, err
	}
	state := sdk.Finalized
	if observed.status.State == sdk.NodeReady {
		state = sdk.Head
	}
	manifest, err := client.GetManifest(ctx, state)
	if err != nil {
		return observed, err
	}
	observed.core = &manifest.Core
	return observed, nil
}
