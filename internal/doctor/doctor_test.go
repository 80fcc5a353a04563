package doctor

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/nodeconfig"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// listProblems returns "check:severity" for each finding that did not pass, apart from the test machine's disk.
func listProblems(t *testing.T, findings ...Finding) (problems []string) {
	for _, finding := range findings {
		if finding.Severity != Passed && finding.Check != "disk" {
			problems = append(problems, finding.Check+":"+string(finding.Severity))
		}
		if (finding.Advice == "") != (finding.Severity == Passed) {
			t.Errorf("finding=%+v, expected advice exactly for a problem", finding)
		}
	}
	return problems
}

func TestNodeChecks(t *testing.T) {
	config := types.Config{SlotDurationMs: 1000, SlotsPerCheckpoint: 32}
	for expected, change := range map[string]func(*observation){
		"":                 func(*observation) {},
		"sync:warning":     func(o *observation) { o.status.State = sdk.NodeSyncing },
		"sync:failure":     func(o *observation) { o.status.State = sdk.NodeDiverged },
		"finality:failure": func(o *observation) { o.status.FinalizedSlot = 0 },
		"clock:failure":    func(o *observation) { o.status.PeerClockMs += 600 },
		"clock:warning":    func(o *observation) { o.localClockMs -= 600 },
		"peers:warning":    func(o *observation) { o.peers = o.peers[:2] },
		"clients:warning":  func(o *observation) { o.peers[1].Client, o.peers[2].Client = "heron/2", "heron/3" },
	} {
		observed := observation{
			status: sdk.SyncStatus{State: sdk.NodeReady, HeadSlot: 100, FinalizedSlot: 96, ClockMs: 100_000, PeerClockMs: 100_010}, localClockMs: 100_001,
			peers: []sdk.Peer{{Client: "heron/1"}, {Client: "coot/1"}, {Client: "teal/1"}}, core: &types.StateCore{Sets: types.Sets{Active: make([]types.SetEntry, 9)}},
		}
		change(&observed)
		problems := listProblems(t, checkSync(config, observed), checkFinality(config, observed), checkClock(observed), checkPeers(observed), checkConcentration(observed.peers))
		if expected == "" && len(problems) > 0 || expected != "" && !slices.Equal(problems, []string{expected}) {
			t.Errorf("problems=%v, expected %q", problems, expected)
		}
	}
	for freeBytes, expected := range map[uint64]Severity{1 << 20: Failure, 5 << 30: Warning, 1 << 40: Passed} {
		if finding := evaluateFreeSpace("", freeBytes); finding.Severity != expected {
			t.Errorf("finding=%+v, expected %s", finding, expected)
		}
	}
}

func TestFileChecks(t *testing.T) {
	binDirectory, options := t.TempDir(), devnet.NewOptions()
	options.NodeCount, options.ValidatorCount, options.AccountCount = 3, 3, 0
	for _, name := range append(options.Clients, "puddlewick-signer") {
		if err := os.WriteFile(filepath.Join(binDirectory, name), nil, 0o755); err != nil {
			t.Fatal(err)
		}
	}
	network, err := devnet.Create(t.Context(), t.TempDir(), options, devnet.RunOptions{BinDirectory: binDirectory, SkipResourceCheck: true})
	if err != nil {
		t.Fatal(err)
	}
	directory, now := network.GetDirectory(), time.Unix(0, 0)
	_, origin, err := directory.Network.BuildGenesis()
	if err != nil {
		t.Fatal(err)
	}
	core := &origin.State.Core
	expectProblems := func(index int, expected ...string) {
		t.Helper()
		if problems := listProblems(t, examineFiles(directory.Network, core, directory.GetNodePath(index), now)...); !slices.Equal(problems, expected) {
			t.Errorf("node %d: problems=%v, expected %v", index, problems, expected)
		}
	}
	expectProblems(0)
	core.Revocations, core.Groups[0].IsConvicted = []types.Revocation{{Member: 0, Serial: 2}}, true
	expectProblems(0, "signer credential:failure", "key group:failure")
	if err := os.Chmod(filepath.Join(directory.GetNodePath(1), nodeconfig.NodeKeyFileName), 0o644); err != nil {
		t.Fatal(err)
	}
	expectProblems(1, "node credential:failure")
	now = time.Unix(1<<32-3600, 0)
	expectProblems(2, "node credential:warning", "signer credential:warning")
}
