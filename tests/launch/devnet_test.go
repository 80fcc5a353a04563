package launch_test

import (
	"context"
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
)

func (s *shell) getChainFlags() string {
	return "--validators 16 --members 4 --accounts 200 --slot-duration 500ms --slots-per-epoch 8 --slots-per-checkpoint 1 --clients " + strings.Join(s.clients, ",")
}

// runAtCleanup also runs after the test has timed out.
func (s *shell) runAtCleanup(line string) {
	s.Cleanup(func() {
		s.ctx = context.Background()
		s.run(line)
	})
}

func (s *shell) expectSettlement(devnetPath string) {
	s.Helper()
	var status sdk.TransferStatus
	if s.runJSON("transfer send --from 0 --to 1 --amount 5 --wait finalized --devnet "+devnetPath, &status); status.Status != sdk.StatusSettled {
		s.Fatalf("status=%+v, expected settled", status)
	}
}

func (s *shell) waitUntilReady(statusLine string, nodeCount int) {
	s.Helper()
	s.waitUntil("every node is ready", func() bool {
		output, _ := s.try(statusLine)
		return strings.Contains(output, fmt.Sprintf("%d/%[1]d ready", nodeCount)) && !strings.Contains(output, "finalized 0 ")
	})
	var status monitor.Status
	if s.runJSON(statusLine, &status); !status.DoRootsAgree {
		s.Fatalf("P2: status=%+v, expected one finalized root", status)
	}
}

func TestDevnetChangesItsSetResumesAndStopsOnInterrupt(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	s.run("devnet up --dir net --nodes 4 --detach " + s.getChainFlags())
	s.runAtCleanup("devnet down --dir net")
	s.waitUntilReady("devnet status --dir net", 4)
	s.run("devnet add-group --dir net")
	s.run("devnet remove-group --dir net --group 1")
	s.run("devnet restart --dir net --node 2 --wipe")
	s.waitUntilReady("devnet status --dir net", 5)
	s.run("devnet down --dir net")

	foreground := s.newCommand("puddlewick devnet up --dir net")
	s.must(foreground.Start())
	s.waitUntilReady("devnet status --dir net", 5)
	s.expectSettlement("net")
	var registry governance.Registry
	if s.runJSON("governance status --devnet net", &registry); !slices.Equal(registry.Members[0].ActiveGroups, []uint64{0, 4}) || registry.Members[1].Stake != 0 {
		t.Errorf("registry=%+v, expected group 4 in place of group 1", registry)
	}
	running, err := devnetdir.Open(filepath.Join(s.directory, "net"))
	s.must(err)
	s.must(foreground.Process.Signal(syscall.SIGINT))
	s.must(foreground.Wait())
	network, err := devnet.Open(running.Path, devnet.RunOptions{})
	s.must(err)
	targets, err := network.GetTargets(0, 1, 2, 3, 4)
	s.must(err)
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
	s := newShell(t)
	placements, err := devnet.PlaceOnLoopback(1)
	s.must(err)
	hosts := []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"}
	s.writeFile("hosts.yaml", "- {nodes: 1, host: "+strings.Join(hosts, "}\n- {nodes: 1, host: ")+"}\n")
	s.run(fmt.Sprintf("deployment create hosts.yaml --output fleet --genesis-delay 1s --base-port %d %s", placements[0].FirstPort, s.getChainFlags()))
	for _, host := range hosts {
		s.runAtCleanup("deployment stop fleet/hosts/" + host)
		s.run(fmt.Sprintf("deployment start fleet/hosts/%s --assume-synced --data-dir data-%[1]s --log-dir logs-%[1]s", host))
	}
	s.waitUntilReady("deployment status fleet", 3)
	s.expectSettlement("fleet")
	if s.readFile("logs-127.0.0.2/signatures-1.jsonl") == "" {
		t.Error("the signature log in --log-dir is empty, expected votes")
	}
}
