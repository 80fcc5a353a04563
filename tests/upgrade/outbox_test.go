//go:build upgrade

package upgrade

import (
	"encoding/json"
	"fmt"
	"strings"

	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/tests/shell"
)

// outboxAccount follows the accounts that submitTransfer uses.
const outboxAccount = nodeCount + 1

func formatSendCommand(uetrNumber int) string {
	return fmt.Sprintf("transfer send --devnet net --from %d --to 0 --amount 700 --uetr 8a562c67-ca16-48ba-b074-%012d --wait finalized --json",
		outboxAccount, uetrNumber)
}

func (n *network) decodeSettledStatus(output string) (status sdk.TransferStatus) {
	n.Must(json.Unmarshal([]byte(output), &status))
	if status.Status != sdk.StatusSettled {
		n.Fatalf("output=%s, expected a settled payment", output)
	}
	return status
}

func (n *network) payThroughOldOutbox() sdk.TransferStatus {
	payment := n.decodeSettledStatus(n.oldShell.Run(formatSendCommand(1)))
	n.oldShell.Run(fmt.Sprintf("receipt get %s --devnet net --output old.receipt", payment.ID))
	return payment
}

// readFeed continues the feed of the outbox's member from a cursor file, until it has listed payment.
func (n *network) readFeed(s *shell.Shell, payment sdk.TransferStatus) (listed string) {
	n.WaitUntil(fmt.Sprintf("the feed lists id=%s", payment.ID), func() bool {
		listed += s.Run(fmt.Sprintf("feed --devnet net --member %d --cursor-file feed.cursor --json", outboxAccount%nodeCount))
		return strings.Contains(listed, payment.ID.String())
	})
	return listed
}

// checkOldOutbox repeats the old program's payment, which must not be paid again, and then makes the next.
func (n *network) checkOldOutbox(payment sdk.TransferStatus) {
	repeated, next := n.decodeSettledStatus(n.Run(formatSendCommand(1))), n.decodeSettledStatus(n.Run(formatSendCommand(2)))
	if repeated.ID != payment.ID || repeated.BlockSlot != payment.BlockSlot || next.ID.Nonce() != payment.ID.Nonce()+1 {
		n.Fatalf("repeated=%+v next=%+v, expected %+v and then the next nonce", repeated, next, payment)
	}
	if listed := n.readFeed(n.Shell, next); strings.Contains(listed, payment.ID.String()) {
		n.Fatalf("the feed repeats id=%s, expected it to continue from the old program's cursor", payment.ID)
	}
	n.Run(fmt.Sprintf("receipt get %s --devnet net --output new.receipt", next.ID))
	for _, name := range []string{"old.receipt", "new.receipt"} {
		n.Run("receipt verify " + name + " --devnet net")
	}
}
