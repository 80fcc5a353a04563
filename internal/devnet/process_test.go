package devnet

import (
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
)

func TestLifecycleKeepsTheManifestCurrent(t *testing.T) {
	options, runOptions := newStubOptions(t, "alpha", "beta")
	exits := make(chan Target, 100)
	runOptions.OnExit = func(target Target, _ *os.ProcessState) { exits <- target }
	network := createNetwork(t, options, runOptions)
	requireNoError(t, network.StartAll(t.Context()))
	before := readSavedNodes(t, network)

	node := Target{1, devnetdir.NodeProcess}
	requireNoError(t, network.Kill([]Target{node}))
	if saved := readSavedNodes(t, network)[1]; <-exits != node || saved.PID != nil || saved.SignerPID == nil {
		t.Fatalf("node 1=%+v, expected only its node process to have exited", saved)
	}
	requireNoError(t, network.StartAll(t.Context()))
	for index, saved := range readSavedNodes(t, network) {
		if isRestarted := *saved.PID != *before[index].PID; isRestarted != (index == 1) || saved.APIURL != before[index].APIURL {
			t.Errorf("node %d=%+v, expected the same URL, and a new pid only for node 1", index, saved)
		}
	}

	// A second program adds a node; the first must stop that one too, and a paused one.
	other, err := Open(network.GetDirectory().Path, runOptions)
	requireNoError(t, err)
	added, err := other.AddNodes(t.Context(), 1)
	requireNoError(t, err)
	requireNoError(t, other.Start(added))
	requireNoError(t, other.WaitUntilStarted(t.Context(), added))
	if saved := readSavedNodes(t, network)[4]; saved.PID == nil || saved.SignerPID != nil || saved.Client != "alpha" || saved.Member != 1 {
		t.Errorf("node 4=%+v, expected a running alpha node of member 1 without a signer", saved)
	}
	requireNoError(t, network.Signal([]Target{node}, syscall.SIGSTOP))
	requireNoError(t, network.StopAll())
	for range 9 {
		<-exits
	}
	if slices.ContainsFunc(readSavedNodes(t, network), func(saved devnetdir.Node) bool { return saved.PID != nil || saved.SignerPID != nil }) {
		t.Error("the manifest has a pid after StopAll, expected none")
	}
}

func TestStartAllCarriesOnWithoutABrokenClient(t *testing.T) {
	options, runOptions := newStubOptions(t, "broken", "alpha")
	network := createNetwork(t, options, runOptions)
	var startError *StartError
	startAllErr := network.StartAll(t.Context())
	if !errors.As(startAllErr, &startError) || len(startError.Targets) != 2 || !strings.Contains(startAllErr.Error(), "NODE-GENESIS-1") {
		t.Fatalf("error=%v, expected two exited nodes and the cause from the log", startAllErr)
	}
	for _, saved := range readSavedNodes(t, network) {
		if (saved.PID != nil) != (saved.Client == "alpha") || saved.SignerPID == nil {
			t.Errorf("node=%+v, expected every signer and the alpha nodes to run", saved)
		}
	}
}

func TestReusedPIDIsNotSignalled(t *testing.T) {
	unrelatedCommand := exec.Command("cat")
	input, err := unrelatedCommand.StdinPipe()
	requireNoError(t, err)
	requireNoError(t, unrelatedCommand.Start())
	options, runOptions := newStubOptions(t, "alpha")
	network, target := createNetwork(t, options, runOptions), Target{0, devnetdir.NodeProcess}
	requireNoError(t, os.WriteFile(GetPIDPath(network.GetDirectory(), target), []byte(strconv.Itoa(unrelatedCommand.Process.Pid)), 0o644))
	requireNoError(t, network.Kill([]Target{target}))
	requireNoError(t, input.Close())
	requireNoError(t, unrelatedCommand.Wait())
}

func TestSnapshotWipeAndRestore(t *testing.T) {
	options, runOptions := newStubOptions(t, "alpha")
	network, target := createNetwork(t, options, runOptions), Target{2, devnetdir.SignerProcess}
	requireNoError(t, network.Start([]Target{target}))
	requireNoError(t, network.WaitUntilStarted(t.Context(), []Target{target}))
	recordPath, snapshotPath := filepath.Join(network.GetDirectory().GetDataPath(2, target.Process), "record"), filepath.Join(t.TempDir(), "snapshot")
	requireNoError(t, os.WriteFile(recordPath, []byte("old"), 0o600))
	requireNoError(t, network.SnapshotData(target, snapshotPath))
	if network.WipeData(target) == nil {
		t.Fatal("WipeData succeeded, expected it to refuse a running process")
	}
	requireNoError(t, network.Kill([]Target{target}))
	requireNoError(t, network.WipeData(target))
	if _, err := os.Stat(recordPath); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("stat error=%v, expected the record to be deleted", err)
	}
	requireNoError(t, network.RestoreData(target, snapshotPath))
	if content, err := os.ReadFile(recordPath); string(content) != "old" {
		t.Errorf("record=%q and error=%v, expected the snapshot's", content, err)
	}
}

func TestFaultFileReachesTheProcess(t *testing.T) {
	options, runOptions := newStubOptions(t, "alpha")
	target := Target{0, devnetdir.NodeProcess}
	if createNetwork(t, options, runOptions).SetFaults(target, Faults{Diverge: true}) == nil {
		t.Error("SetFaults succeeded, expected it to refuse a network without fault builds")
	}
	options.UsesFaultBuilds = true
	network := createNetwork(t, options, runOptions)
	requireNoError(t, network.SetFaults(target, Faults{ClockOffsetMs: -5, CensorMember: new(uint64(0))}))
	requireNoError(t, network.StartAll(t.Context()))
	faultPath := network.GetDirectory().GetFaultPath(0, target.Process)
	content, err := os.ReadFile(faultPath)
	requireNoError(t, err)
	if line := readExitCause(network.GetDirectory().GetLogPath(0, target.Process)); !strings.Contains(line, "--fault-file "+faultPath) ||
		string(content) != `{"clock_offset_ms":-5,"censor_member":0}` {
		t.Errorf("log=%q and fault file=%s, expected the flag and both faults", line, content)
	}
}

func FuzzReadLivePID(f *testing.F) {
	f.Add([]byte("12345"))
	f.Add([]byte("-1"))
	f.Fuzz(func(t *testing.T, content []byte) {
		file, err := os.Create(filepath.Join(t.TempDir(), "node.pid"))
		requireNoError(t, err)
		defer file.Close()
		_, err = file.Write(content)
		requireNoError(t, errors.Join(err, syscall.Flock(int(file.Fd()), syscall.LOCK_EX)))
		if pid, err := readLivePID(file.Name()); (err == nil) != (pid > 1) {
			t.Errorf("pid=%d and error=%v, expected a pid above 1 or an error", pid, err)
		}
	})
}

func TestOnlyAChainWithoutSignaturesIsAssumedSynced(t *testing.T) {
	options, runOptions := newStubOptions(t, "alpha")
	network := createNetwork(t, options, runOptions)
	requireNoError(t, network.updateDirectory(func(directory *devnetdir.Directory) error {
		directory.GenesisTime = 1
		return nil
	}))
	for _, expected := range []bool{true, false} {
		requireNoError(t, network.StartAll(t.Context()))
		requireNoError(t, network.StopAll())
		if line := readExitCause(network.GetDirectory().GetLogPath(0, devnetdir.NodeProcess)); strings.Contains(line, "--assume-synced") != expected {
			t.Errorf("SYNC-READY-2: log=%q, expected --assume-synced=%t", line, expected)
		}
		requireNoError(t, os.WriteFile(network.GetDirectory().GetSignatureLogPath(3), []byte("{}\n"), 0o644))
	}
}
