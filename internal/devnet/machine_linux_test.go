package devnet

import (
	"os"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
)

// A node would keep an inherited timer slack in place of its own choice.
func TestOnlySignersGetATimerSlack(t *testing.T) {
	ownSlack, err := os.ReadFile("/proc/self/timerslack_ns")
	requireNoError(t, err)
	options, runOptions := newStubOptions(t, "alpha")
	network := createNetwork(t, options, runOptions)
	requireNoError(t, network.StartAll(t.Context()))
	for process, expected := range map[devnetdir.Process]string{devnetdir.SignerProcess: "1000000\n", devnetdir.NodeProcess: string(ownSlack)} {
		log, err := os.ReadFile(network.GetDirectory().GetLogPath(0, process))
		requireNoError(t, err)
		if !strings.Contains(string(log), "timer slack: "+expected) {
			t.Errorf("process=%v has log=%q, expected a timer slack of %q ns", process, log, expected)
		}
	}
}
