//go:build upgrade

package upgrade

import (
	"fmt"
	"reflect"
	"strings"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/tests/shell"
)

// savedEpoch is finalized by the old programs before the first of them is replaced.
const savedEpoch = 3

// savedHistory has answers of the old programs that no upgrade may change.
type savedHistory struct {
	verifier   *sdk.Verifier
	checkpoint sdk.Checkpoint
	transferID types.TransferID
	receipt    []byte
}

func (n *network) saveHistory() (saved savedHistory) {
	saved.transferID = n.submitTransfer(nodeCount)
	n.waitUntilSettled(saved.transferID)
	for index := range n.clients {
		n.WaitUntil(fmt.Sprintf("node=%d has finalized epoch=%d", index, savedEpoch), func() bool { return n.getSyncStatus(index).FinalizedEpoch >= savedEpoch })
	}
	var err error
	saved.verifier, err = sdk.NewVerifier(n.upgraded.GetDirectory().Network)
	n.Must(err)
	saved.checkpoint, err = n.clients[0].GetCheckpoint(n.Ctx, savedEpoch)
	n.Must(err)
	n.oldShell.Run(fmt.Sprintf("receipt get %s --devnet net --output saved.receipt", saved.transferID))
	saved.receipt = []byte(n.ReadFile("saved.receipt"))
	return saved
}

// checkHistory compares what two receipts prove, since nodes may hold different finality proofs.
func (n *network) checkHistory(index int, saved savedHistory) {
	if checkpoint, err := n.clients[index].GetCheckpoint(n.Ctx, savedEpoch); err != nil || checkpoint != saved.checkpoint {
		n.Fatalf("node=%d has checkpoint=%+v error=%v, expected %+v", index, checkpoint, err, saved.checkpoint)
	}
	expected, err := saved.verifier.VerifyReceipt(saved.receipt)
	n.Must(err)
	if _, item, err := saved.verifier.GetReceipt(n.Ctx, n.clients[index], saved.transferID); err != nil || !reflect.DeepEqual(item, expected) {
		n.Fatalf("node=%d has a receipt for item=%+v error=%v, expected %+v", index, item, err, expected)
	}
}

// exportRecord returns a stopped signer's record as the signer program of s reads it.
func exportRecord(s *shell.Shell, index int, filePrefix string) string {
	name := fmt.Sprintf("%s-record-%d.json", filePrefix, index)
	line := fmt.Sprintf("puddlewick-signer slashing-protection export %s --config-file net/nodes/%d/signer.yaml --datadir net/data/signer-%[2]d", name, index)
	if output, err := s.NewCommand(line).CombinedOutput(); err != nil {
		s.Fatalf("%s: %v\n%s", line, err, output)
	}
	record := s.ReadFile(name)
	if !strings.Contains(record, "target_epoch") {
		s.Fatalf("%s has content=%s, expected a vote", name, record)
	}
	return record
}
