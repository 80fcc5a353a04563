package launch_test

import (
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/internal/devnet/monitor"
	"puddlewick.example/puddlewick/internal/governance"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/tests/shell"
)

func getChainFlags(s *shell.Shell) string {
	return "--validators 16 --members 4 --accounts 200 --slot-duration 500ms --slots-per-epoch 8 --clients " + strings.Join(s.Clients, ",")
}

func expectSettlement(s *shell.Shell, devnetPath string) {
	s.Helper()
	var status sdk.TransferStatus
	s.RunJSON("transfer send --from 0 --to 1 --amount 5 --wait finalized --devnet "+devnetPath, &status)
	if status.Status != sdk.StatusSettled {
		s.Fatalf("status=%+v, expected settled", status)
	}
}

// expectBlockingWithoutMemberFlag blocks account 6, which belongs to member 2.
func expectBlockingWithoutMemberFlag(s *shell.Shell, devnetPath string) {
	s.Helper()
	flags := " --submit --devnet " + devnetPath
	s.ExpectFailure("governance create block-accounts 200"+flags, "below account_count=200")
	s.ExpectFailure("governance create block-accounts 6 7"+flags, "account=7, expected a finalized account of member 2")
	s.Run("governance create block-accounts 6" + flags)
	if output, err := s.Try("transfer send --from 0 --to 6 --amount 5 --wait finalized --devnet " + devnetPath); !strings.Contains(output, "blocked") {
		s.Errorf("output=%q and error=%v, expected a rejection as blocked", output, err)
	}
}

func waitUntilReady(s *shell.Shell, statusLine string, nodeCount int) {
	s.Helper()
	s.WaitUntil("every node is ready", func() bool {
		output, _ := s.Try(statusLine)
		return strings.Contains(output, fmt.Sprintf("%d/%[1]d ready", nodeCount)) && !strings.Contains(output, "finalized 0 ")
	})
	var status monitor.Status
	s.RunJSON(statusLine, &status)
	if !status.DoRootsAgree {
		s.Fatalf("P2: status=%+v, expected one finalized root", status)
	}
}

func TestDevnetChangesItsSetResumesAndStopsOnInterrupt(t *testing.T) {
	t.Parallel()
	s := shell.New(t)
	s.Run("devnet up --dir net --nodes 4 --detach " + getChainFlags(s))
	s.RunAtCleanup("devnet down --dir net")
	waitUntilReady(s, "devnet status --dir net", 4)
	s.Run("devnet add-group --dir net")
	s.Run("devnet remove-group --dir net --group 1")
	s.Run("devnet restart --dir net --node 2 --wipe")
	waitUntilReady(s, "devnet status --dir net", 5)
	s.Run("devnet down --dir net")

	foreground := s.NewCommand("puddlewick devnet up --dir net")
	s.Must(foreground.Start())
	waitUntilReady(s, "devnet status --dir net", 5)
	expectSettlement(s, "net")
	var registry governance.Registry
	s.RunJSON("governance status --devnet net", &registry)
	if !slices.Equal(registry.Members[0].ActiveGroups, []uint64{0, 4}) || registry.Members[1].Stake != 0 {
		t.Errorf("registry=%+v, expected group 4 in place of group 1", registry)
	}
	running, err := devnetdir.Open(filepath.Join(s.Directory, "net"))
	s.Must(err)
	s.Must(foreground.Process.Signal(syscall.SIGINT))
	s.Must(foreground.Wait())
	network, err := devnet.Open(running.Path, devnet.RunOptions{})
	s.Must(err)
	targets, err := network.GetTargets(0, 1, 2, 3, 4)
	s.Must(err)
	for _, target := range targets {
		if pid, err := network.GetPID(target); pid != 0 || err != nil || running.Nodes[target.Index].SignerPID == nil {
			t.Errorf("%s has pid=%d and error=%v, expected it to have run and stopped", target, pid, err)
		}
	}
}

func TestDeploymentSettlesOverTLS(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux routes all of 127.0.0.0/8 to loopback, which lets the hosts use the same ports")
	}
	s := shell.New(t)
	placements, err := devnet.PlaceOnLoopback(1)
	s.Must(err)
	hosts := []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"}
	s.WriteFile("hosts.yaml", "- {nodes: 1, host: "+strings.Join(hosts, "}\n- {nodes: 1, host: ")+"}\n")
	s.Run(fmt.Sprintf("deployment create hosts.yaml --output fleet --genesis-delay 1s --base-port %d %s", placements[0].FirstPort, getChainFlags(s)))
	for _, host := range hosts {
		s.RunAtCleanup("deployment stop fleet/hosts/" + host)
		s.Run(fmt.Sprintf("deployment start fleet/hosts/%s --assume-synced --data-dir data-%[1]s --log-dir logs-%[1]s", host))
	}
	waitUntilReady(s, "deployment status fleet", 3)
	expectSettlement(s, "fleet")
	expectBlockingWithoutMemberFlag(s, "fleet")
	if s.ReadFile("logs-127.0.0.2/signatures-1.jsonl") == "" {
		t.Error("the signature log in --log-dir is empty, expected votes")
	}
}
