package doctor

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/internal/genesis"
	"puddlewick.example/puddlewick/internal/health"
	"puddlewick.example/puddlewick/internal/nodeconfig"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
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

// newObservation returns a healthy node of member 0 in slot 100. Each of 12 members, named A to L, has one group.
func newObservation() observation {
	core := &types.StateCore{Position: types.NewPlainPosition(100), Justified: types.Justified{Position: types.NewPlainPosition(99)},
		Shape: types.ExtendedShape, UpgradeVersion: types.Version2, Missed: make([]uint8, 12)}
	for index := range uint64(12) {
		core.Members = append(core.Members, types.Member{Name: [32]byte{'A' + byte(index)}, IsActive: true})
		core.Sets.Active = append(core.Sets.Active, types.SetEntry{GroupID: index, Member: index, Stake: 1})
	}
	chain := consensus.Chain{Config: types.Config{SlotDurationMs: 1000, SlotsPerEpoch: 32, SlotsPerCheckpoint: 32}}
	return observation{
		Observation: health.Observation{Chain: chain, ClockSlot: 100, FinalizedSlot: 99, Head: core, Voting: health.Voting{TotalStake: 12}},
		status:      sdk.SyncStatus{State: sdk.NodeReady, HeadSlot: 100, ClockMs: 100_000, PeerClockMs: 100_010}, localClockMs: 100_001, core: core,
		node: health.NodeVersion{Client: "heron/1", HighestVersion: 3},
		peers: health.Survey{{Member: 1, Client: "heron/1", HighestVersion: 3},
			{Member: 1, Client: "coot/1", HighestVersion: 3}, {Member: 2, Client: "teal/1", HighestVersion: 2}},
	}
}

func (o *observation) stopGroups(groupIDs ...uint64) {
	for _, groupID := range groupIDs {
		o.Voting.AbsentStake++
		o.Voting.AbsentGroups = append(o.Voting.AbsentGroups, sdk.AbsentGroup{GroupID: groupID, Member: groupID, Stake: 1})
	}
}

func (o *observation) scheduleUpgrade() { o.core.UpgradeVersion, o.core.UpgradeSlot = 3, 320 }

func TestNodeChecks(t *testing.T) {
	for _, testCase := range []struct {
		expectedProblems, expectedText string
		change                         func(*observation)
	}{
		{"", "none of the 12 groups is absent", func(*observation) {}},
		{"protocol:failure", "small-order key", func(o *observation) { o.core.Shape, o.core.UpgradeVersion = types.BaseShape, 0 }},
		{"sync:failure", "syncing", func(o *observation) { o.status.State = sdk.NodeSyncing }},
		{"sync:failure finality:warning", "12 slots ago", func(o *observation) { o.status.State, o.Head, o.FinalizedSlot = sdk.NodeSyncing, nil, 88 }},
		{"sync:failure", "checkpoint export", func(o *observation) { o.status.State, o.status.IsPinUnavailable = sdk.NodeSyncing, true }},
		{"sync:failure", "diverged", func(o *observation) { o.status.State = sdk.NodeDiverged }},
		{"sync:failure", "upgrade required", func(o *observation) { o.status.State = sdk.NodeUpgradeRequired }},
		{"finality:failure votes:warning", "100 slots ago", func(o *observation) { o.FinalizedSlot = 0 }},
		{"finality:warning", `no block came from "`, func(o *observation) { o.FinalizedSlot, o.core.Position = 97, types.NewPlainPosition(97) }},
		{"protocol:failure", "33 slots ago", func(o *observation) { o.FinalizedSlot, o.core.UpgradeSlot = 67, 320 }},
		{"votes:warning", `83.3% of the stake votes, 16.7 points above two thirds; 2 of 12 groups are absent, of "C", "D"`,
			func(o *observation) { o.stopGroups(2, 3) }},
		{"votes:warning", "only 0.0 points above", func(o *observation) { o.stopGroups(1, 2, 3, 4) }},
		{"votes:failure", "Your own groups [0]", func(o *observation) { o.stopGroups(0, 5) }},
		{"finality:failure votes:failure", `less than two thirds; 5 of 12 groups are absent, of "B"`, func(o *observation) { o.stopGroups(1, 2, 3, 4, 5) }},
		{"finality:failure votes:warning", `the pending set, which adds groups of "L"`, func(o *observation) {
			o.stopGroups(1)
			o.FinalizedSlot, o.core.Justified.Position = 80, types.NewPlainPosition(80)
			o.core.Sets.Pending = append(slices.Clone(o.core.Sets.Active), types.SetEntry{GroupID: 12, Member: 11, Stake: 6})
		}},
		{"protocol:warning", `version 3 is scheduled for epoch 10 (1970-01-01T00:05:20Z); 1 of 3 peers lack version 3, of "C"`, (*observation).scheduleUpgrade},
		{"protocol:failure", "this node implements only version 2", func(o *observation) {
			o.scheduleUpgrade()
			o.node.HighestVersion = 2
		}},
		{"membership:failure", "removed member 0", func(o *observation) { o.core.Members[0].IsActive, o.peers = false, nil }},
		{"clock:failure", "-610 ms", func(o *observation) { o.status.PeerClockMs += 600 }},
		{"clock:warning", "+599 ms", func(o *observation) { o.localClockMs -= 600 }},
		{"node key:failure", `"192.0.2.7:9001" has the same key`, func(o *observation) { o.duplicateAddress = "192.0.2.7:9001" }},
		{"peers:warning", "2 peers", func(o *observation) { o.peers = o.peers[:2] }},
		{"clients:warning", `3 "heron"`, func(o *observation) { o.peers[1].Client, o.peers[2].Client = "heron/2", "heron/3" }},
	} {
		observed := newObservation()
		testCase.change(&observed)
		findings := examineNode(observed, nil)
		if strings.Join(listProblems(t, findings...), " ") != testCase.expectedProblems || !strings.Contains(fmt.Sprint(findings), testCase.expectedText) {
			t.Errorf("findings=%v, expected the problems %q and the text %q", findings, testCase.expectedProblems, testCase.expectedText)
		}
	}
}

// API-AUTH-2: with TLS, a node that is not ready serves neither its peers nor a state.
func TestSyncingNodeThatServesOnlyItsStatus(t *testing.T) {
	network := sdktest.NewNetwork(1, 1)
	network.Nodes[0].SetBehavior(sdktest.Behavior{IsSyncing: true})
	router := http.NewServeMux()
	router.Handle("/eth/v1/node/syncing", network.Nodes[0])
	router.Handle("/eth/v1/beacon/genesis", network.Nodes[0])
	router.HandleFunc("/eth/v1/node/peer_count", func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, `{"data":{"connected":"2"}}`)
	})
	router.HandleFunc("/", func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, `{"code":503,"error":"syncing","message":"not ready"}`, http.StatusServiceUnavailable)
	})
	server := httptest.NewServer(router)
	defer server.Close()
	directory, directoryErr := network.WriteDirectory(t.TempDir())
	client, err := sdk.NewClient(server.URL, sdk.Options{})
	if err != nil || directoryErr != nil {
		t.Fatal(err, directoryErr)
	}
	findings := Examine(t.Context(), Options{Network: directory, Client: client})
	if problems := listProblems(t, findings...); len(problems) == 0 || problems[0] != "sync:failure" || findings[1].Check != "finality" {
		t.Errorf("findings=%v, expected the sync and finality checks", findings)
	}
}

func TestMemberClientsCombineContributionsAndPeers(t *testing.T) {
	contributions := []*genesis.Contribution{{Name: "B", Nodes: []genesis.Node{{Client: "teal"}}},
		{Name: "C", Nodes: []genesis.Node{{Client: "teal"}, {Client: "coot"}}}}
	finding := checkMemberClients(newObservation(), contributions)
	if expected := `8.3% of the stake has fewer than three clients: "C"`; finding.Severity != Warning || finding.Message != expected {
		t.Errorf("finding=%+v, expected the warning %q", finding, expected)
	}
}

func TestFreeSpaceThresholds(t *testing.T) {
	for freeBytes, expected := range map[uint64]Severity{1 << 20: Failure, 5 << 30: Warning, 1 << 40: Passed} {
		if finding := evaluateFreeSpace("", freeBytes); finding.Severity != expected {
			t.Errorf("finding=%+v, expected %s", finding, expected)
		}
	}
}

func createDevnet(t *testing.T) *devnetdir.Directory {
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
	return network.GetDirectory()
}

func TestFileChecks(t *testing.T) {
	directory, now := createDevnet(t), time.Unix(0, 0)
	_, origin, err := directory.Network.BuildGenesis()
	if err != nil {
		t.Fatal(err)
	}
	core := &origin.State.Core
	isNodeReady := true
	var voting health.Voting
	expectProblems := func(index int, expected ...string) {
		t.Helper()
		findings := fileExaminer{directory.Network, core, isNodeReady, voting, now}.examineDirectory(t.Context(), directory.GetNodePath(index))
		if problems := listProblems(t, findings...); !slices.Equal(problems, expected) {
			t.Errorf("node %d: problems=%v, expected %v", index, problems, expected)
		}
	}
	expectProblems(0)
	core.Revocations, core.Groups[0].IsConvicted = []types.Revocation{{Member: 0, Serial: 2}}, true
	expectProblems(0, "signer credential:failure", "key group:failure")
	for _, finding := range (fileExaminer{directory.Network, core, isNodeReady, voting, now}).examineDirectory(t.Context(), directory.GetNodePath(0)) {
		if strings.Contains(finding.Advice, "credential issue") {
			t.Errorf("advice=%q, expected no new credential for a revoked key", finding.Advice)
		}
	}
	// A syncing node's state shows a revocation, but may be older than the member's key.
	isNodeReady = false
	expectProblems(0, "signer credential:failure")
	core.Members[0].PublicKey = core.Members[1].PublicKey
	expectProblems(0, "node credential:warning", "signer credential:warning")
	isNodeReady = true
	if err := os.Chmod(filepath.Join(directory.GetNodePath(1), nodeconfig.NodeKeyFileName), 0o644); err != nil {
		t.Fatal(err)
	}
	expectProblems(1, "node credential:failure")
	now = time.Unix(1<<32-3600, 0)
	expectProblems(2, "node credential:warning", "signer credential:warning")

	// A host that has only a signer.
	if err := os.Remove(filepath.Join(directory.GetNodePath(2), nodeconfig.NodeFileName)); err != nil {
		t.Fatal(err)
	}
	voting.AbsentGroups = []sdk.AbsentGroup{{GroupID: 2}}
	expectProblems(2, "signer credential:warning", "key group:failure")
}

func TestRevokedTokenFails(t *testing.T) {
	directory, path := createDevnet(t), filepath.Join(t.TempDir(), "api.token")
	_, origin, err := directory.Network.BuildGenesis()
	if err := errors.Join(err, os.WriteFile(path, []byte(devnet.NewIssuer(directory, 0).IssueToken(77)), 0o600)); err != nil {
		t.Fatal(err)
	}
	examiner := fileExaminer{network: directory.Network, core: &origin.State.Core, isNodeReady: true, now: time.Unix(0, 0)}
	for revokedSerial, expected := range map[uint64]Severity{76: Passed, 77: Failure} {
		examiner.core.Revocations = []types.Revocation{{Serial: revokedSerial}}
		if finding := examiner.checkToken(path); finding.Severity != expected {
			t.Errorf("revoked serial=%d: finding=%+v, expected %s", revokedSerial, finding, expected)
		}
	}

	// A node with TLS serves no state to the holder of a revoked token.
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, `{"code":401,"error":"unauthorized"}`, http.StatusUnauthorized)
	}))
	defer server.Close()
	client, err := sdk.NewClient(server.URL, sdk.Options{})
	if err != nil {
		t.Fatal(err)
	}
	findings := Examine(t.Context(), Options{Network: directory.Network, Client: client, TokenPath: path})
	if !slices.Equal(listProblems(t, findings...), []string{"api:failure", "token:failure"}) {
		t.Errorf("findings=%v, expected the api and token checks to fail", findings)
	}
}
