//go:build upgrade

package upgrade

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"

	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
)

// loadSlotCount leaves about 80 slots more than the upgrade takes.
const loadSlotCount = 2*thirdIntervalSlots + 300

// declaredFaults tells the checker that the two wire versions act as a partition.
const declaredFaults = `faults:
  - {slot: 10, action: partition, nodes: "0-2", duration_slots: 160}
  - {slot: 110, action: partition, nodes: "6-8", duration_slots: 180}
`

// buildTrace leaves the accounts up to outboxAccount to the test. Every third slot has enough rows
// for a block that is broadcast in parts.
func buildTrace() string {
	random := rand.New(rand.NewPCG(83, 1))
	senders := rand.NewZipf(random, 1.1, 1, accountCount-outboxAccount-2)
	var trace strings.Builder
	trace.WriteString("offset_ms,sender,recipient,amount\n")
	for slot := range loadSlotCount {
		for range []int{1500, 100, 100}[slot%3] {
			fmt.Fprintf(&trace, "%d,%d,%d,%d\n", 1000*slot+random.IntN(200), outboxAccount+1+senders.Uint64(), random.IntN(accountCount), 1+random.IntN(1000))
		}
	}
	return trace.String()
}

// startRecording loads and observes the network. No bank resends an acknowledged transfer.
// finish waits for the end of the load, and runs the history checker.
func (n *network) startRecording() (finish func()) {
	n.WriteFile("trace.csv", buildTrace())
	n.WriteFile("load.yaml", fmt.Sprintf("slots: %d\ntrace: trace.csv\nresubmit: false\n", loadSlotCount)+declaredFaults)
	var output bytes.Buffer
	command := n.NewCommand("puddlewick scenario record load.yaml --devnet net --output run")
	command.Stdout, command.Stderr = &output, &output
	lastLoadSlot := n.getClockSlot() + loadSlotCount
	n.Must(command.Start())
	return func() {
		if slot := n.getClockSlot(); slot > lastLoadSlot {
			n.Errorf("the upgrade ended in slot=%d, expected by slot=%d, the end of the load", slot, lastLoadSlot)
		}
		if err := command.Wait(); err != nil {
			n.Fatalf("%s: %v\n%s", command, err, &output)
		}
		n.Must(n.upgraded.Stop(listTargets(devnetdir.SignerProcess)))
		for index := range nodeCount {
			name := fmt.Sprintf("signatures-%d.jsonl", index)
			n.WriteFile("run/history/signatures/"+name, n.ReadFile("net/logs/"+name))
		}
		n.Run("scenario check run")
	}
}
