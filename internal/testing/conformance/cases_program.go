package conformance

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"

	"puddlewick.example/puddlewick/internal/nodeconfig"
	"puddlewick.example/puddlewick/protocol/networkdir"
	"puddlewick.example/puddlewick/sdk"
)

func getProgramCases() []testCase {
	return []testCase{
		{"program/genesis", "NODE-GENESIS-1", checkGenesisCommand},
		{"program/configuration", "NODE-FLAGS-1 API-AUTH-1", checkConfiguration},
		{"program/configuration_spellings", "NODE-FLAGS-1", checkConfigurationSpellings},
		{"program/store", "NODE-STORE-1 NODE-STORE-2 NODE-GENESIS-1 FC-FINAL-3", checkStore},
		{"program/metrics", "NODE-METRICS-1 NODE-MEMORY-1", checkMetrics},
	}
}

// replaceInFile edits a file, and returns the function that restores it.
func (h *harness) replaceInFile(path, oldText, newText string) (restore func()) {
	content := requireValue(os.ReadFile(path))(h)
	h.requireTrue(bytes.Contains(content, []byte(oldText)), "%s lacks %q", path, oldText)
	h.requireNoError(os.WriteFile(path, bytes.Replace(content, []byte(oldText), []byte(newText), 1), 0o600), "edit a file")
	return func() { h.requireNoError(os.WriteFile(path, content, 0o600), "restore a file") }
}

func checkGenesisCommand(h *harness) {
	h.createNetwork(networkOptions{})
	h.node = h.newNode()
	run := func(arguments ...string) (output string, exitStatus int) {
		command := exec.CommandContext(h.newTimeoutContext(), h.options.Program, arguments...)
		command.SysProcAttr = newProcessAttributes()
		data, _ := command.Output() // A failure shows in the exit status.
		return strings.TrimSpace(string(data)), command.ProcessState.ExitCode()
	}
	version, _ := run("--version")
	h.expectTrue(regexp.MustCompile(`^[^/\s]+/\S+$`).MatchString(version), "--version printed %q, expected name/version", version)
	root, exitStatus := run("genesis", "--network-dir", h.getNetworkDirectory())
	h.expectTrue(root == h.GenesisRoot.String() && exitStatus == 0, "genesis printed %q with exit status %d, expected %s and 0", root, exitStatus, h.GenesisRoot)

	pinPath, foreignRoot := filepath.Join(h.getNetworkDirectory(), networkdir.PinFileName), h.buildForeignChain().GenesisRoot.String()
	restore := h.replaceInFile(pinPath, h.GenesisRoot.String(), foreignRoot)
	_, exitStatus = run("genesis", "--network-dir", h.getNetworkDirectory())
	expectEqual(h, "exit status of genesis with another pinned root", exitStatus, 1)
	h.node.expectFatalError("another pinned root", nil, h.GenesisRoot.String(), foreignRoot)
	restore()
	h.replaceInFile(pinPath, "format_version: 2", "format_version: 99")
	h.node.expectFatalError("an unknown format_version", nil, "version")
}

func checkConfiguration(h *harness) {
	h.createNetwork(networkOptions{})
	h.node = h.newNode()
	restore := h.replaceInFile(h.node.getPath(nodeconfig.NodeFileName), "http-port:", "no-such-key: 1\nhttp-port:")
	h.node.expectFatalError("an unknown key", nil, "no-such-key")
	restore()

	keyPath := h.node.getPath(nodeconfig.NodeKeyFileName)
	h.requireNoError(os.Chmod(keyPath, 0o644), "chmod")
	h.node.expectFatalError("a key file that others can read", nil, "key")
	h.requireNoError(os.Chmod(keyPath, 0o600), "chmod")
	h.node.expectFatalError("--retain-epochs 1", []string{"--retain-epochs", "1"}, "retain")

	// The case holds the port, so a node without this check cannot open an unprotected API either.
	listener := requireValue(net.Listen("tcp4", h.node.httpAddress))(h)
	defer listener.Close()
	h.node.expectFatalError("a non-loopback API without TLS", []string{"--http-address", "0.0.0.0"}, "tls")
	h.requireNoError(listener.Close(), "close the listener")

	seed := strings.TrimPrefix(strings.TrimSpace(string(requireValue(os.ReadFile(keyPath))(h))), "0x")
	h.requireNoError(os.WriteFile(keyPath, []byte("  0x"+strings.ToUpper(seed)+"\r\n"), 0o600), "rewrite the key")
	offset, dataDirectory := len(h.node.readLog()), h.node.getPath("other-data")
	// The failed starts may have taken more than two slots, after which a new store needs --assume-synced.
	h.node.startProcess("--log-format", "json", "--debug-level", "debug", "--datadir", dataDirectory, "--assume-synced")
	h.waitUntilSynced() // No peer is configured (SYNC-READY-2).
	h.node.stopProcess()
	expectEqual(h, "mode of the --datadir that overrides the file's", requireValue(os.Stat(dataDirectory))(h).Mode().Perm(), 0o700)
	for line := range bytes.Lines(h.node.readLog()[offset:]) {
		h.expectTrue(json.Valid(line), "log line=%q, expected JSON", line)
	}
	h.expectTrue(!bytes.Contains(bytes.ToLower(h.node.readLog()), []byte(seed)), "the log has the node key's seed")
}

func checkStore(h *harness) {
	h.startReadyNode(20)
	h.extendBy(16)
	h.waitUntilSynced()
	h.newNode().expectFatalError("a second process on one --datadir", []string{"--datadir", h.node.getDataDirectory()})

	h.node.killProcess()
	finalized := h.chain.GetFinalized()
	h.peer.SetChain(h.newEmptyChain())
	h.node.startProcess()
	expectEqual(h, "finalized block after SIGKILL", requireValue(h.node.GetHeader(h.ctx, sdk.Finalized))(h).Root, finalized.Block.Root())
	state, _, err := h.node.GetState(h.ctx, sdk.Finalized)
	expectSameRoot(h, "finalized state after SIGKILL", requireValue(state, err)(h), finalized.State)
	h.finalizeHead()
	h.node.stopProcess()

	foreign := requireValue(networkdir.Create(filepath.Join(h.directory, "foreign"), h.buildForeignChain().Genesis, nil))(h)
	h.node.expectFatalError("another network's store", []string{"--network-dir", foreign.Path}, "genesis")
	client, _, _ := strings.Cut(string(h.peer.Observe().Hellos[0].Client), "/")
	h.replaceInFile(filepath.Join(h.node.getDataDirectory(), "client"), client+"\n", "another-client\n")
	h.node.expectFatalError("another client's store", nil, regexp.QuoteMeta(client), "another-client")
}

func checkMetrics(h *harness) {
	h.startReadyNode(0)
	h.gossipBlock(h.connectPeer())
	h.waitUntilSynced()
	for name, expected := range map[string]uint64{
		"libp2p_peers": 2, "beacon_head_slot": h.getHeadSlot(), "beacon_finalized_epoch": h.chain.GetFinalizedEpoch(),
		"beacon_current_justified_epoch":   h.Config.Epoch(h.getState().Core.Justified.Position.GetSlot()),
		"beacon_current_active_validators": uint64(len(h.Genesis.Validators)), "beacon_reorgs_total": 0,
		"puddlewick_finalized_slot": h.chain.GetFinalized().Block.Header.Position.GetSlot(), "puddlewick_syncing": 0, "puddlewick_diverged": 0,
		"puddlewick_signers": 0, "puddlewick_gossip_subscriptions": uint64(len(allTopics)), "puddlewick_pending_transfers": 0,
		"puddlewick_imported_blocks_total": 4, "puddlewick_imported_transfers_total": 0, "puddlewick_failed_blocks_total": 0,
		"puddlewick_banned_peers_total": 0, "puddlewick_banned_links_total": 0, "puddlewick_grid_links": 0, "puddlewick_voting_stake_ratio": 1,
		"puddlewick_upgrade_required": 0, "puddlewick_credential_expiry_timestamp_seconds": math.MaxUint32,
	} {
		h.waitForMetric(name, float64(expected))
	}
	reading := h.node.readMetrics()
	for _, name := range strings.Fields(`process_resident_memory_bytes process_cpu_seconds_total puddlewick_clock_slot
		puddlewick_peer_clock_offset_seconds puddlewick_block_import_seconds puddlewick_gossip_messages_total
		puddlewick_received_block_bytes_total puddlewick_imported_block_bytes_total puddlewick_memory_bytes puddlewick_memory_limit_bytes
		puddlewick_grid_verifications_total puddlewick_live_heap_bytes`) {
		h.expectTrue(reading[name] != nil, "metric %s is missing", name)
	}
	h.expectWithinDeclaredLimits(reading)
}

func (h *harness) waitForMetric(name string, expected float64, labelValues ...string) {
	h.waitUntilNoError("NODE-METRICS-1", func() error {
		reading := h.node.readMetrics()
		h.requireTrue(reading[name] != nil || len(labelValues) > 0, "NODE-METRICS-1: metric %s is missing", name)
		return compareValues(name+strings.Join(append([]string{""}, labelValues...), " "), reading.sumValues(name, labelValues...), expected)
	})
}

func (h *harness) expectWithinDeclaredLimits(reading metrics) {
	for _, metric := range reading["puddlewick_memory_bytes"].GetMetric() {
		for _, label := range metric.Label {
			size, limit := metric.GetGauge().GetValue(), reading.sumValues("puddlewick_memory_limit_bytes", label.GetValue())
			h.expectTrue(label.GetName() != "name" || size <= limit, "NODE-MEMORY-1: %s has %.0f bytes, expected at most its limit of %.0f",
				label.GetValue(), size, limit)
		}
	}
}

func checkConfigurationSpellings(h *harness) {
	h.createNetwork(networkOptions{clockSlot: 20})
	appendLines := func(lines string) {
		h.node = h.newNode()
		path := h.node.getPath(nodeconfig.NodeFileName)
		h.requireNoError(os.WriteFile(path, append(requireValue(os.ReadFile(path))(h), lines+"\n"...), 0o600), "edit the configuration")
	}
	for lines, pattern := range map[string]string{
		"max-peers: 010": "max-peers", "max-peers: 0x10": "max-peers", "max-peers: 1_0": "max-peers", "max-peers: 1e1": "max-peers",
		"assume-synced: maybe": "assume-synced", "assume-synced: 1": "assume-synced",
		"max-peers: 10\nmax-peers: 10": "max-peers", "---\nmax-peers: 10": "document",
	} {
		appendLines(lines)
		h.node.expectFatalError(fmt.Sprintf("a file with %q", lines), nil, pattern)
	}
	// Without a recent block, only assume-synced makes a new store ready.
	for _, value := range []string{"yes", "ON", "tRuE"} {
		appendLines("debug-level: INFO\nlog-format: Json\ndeny-members: [2, 3]\nassume-synced: " + value + "\n---")
		h.node.startProcess()
		h.waitUntilSynced()
		h.node.stopProcess()
	}
	for _, value := range []string{"no", "Off"} {
		appendLines("assume-synced: " + value)
		h.node.startProcess()
		h.waitSlots(2)
		expectEqual(h, "state with assume-synced: "+value, requireValue(h.node.GetSyncStatus(h.ctx))(h).State, sdk.NodeSyncing)
		h.node.stopProcess()
	}
}
