package launch_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/tests/shell"
)

func TestEveryClientSyncsFromEveryOther(t *testing.T) {
	clients := shell.New(t).Clients
	for _, server := range clients {
		for _, joiner := range clients {
			if server != joiner {
				t.Run(joiner+"_from_"+server, func(t *testing.T) {
					t.Parallel()
					expectSync(shell.New(t), server, joiner)
				})
			}
		}
	}
}

// expectSync adds a joiner to a network of one server whose finalized epoch is past a transfer,
// so that the joiner needs the server's checkpoint (SYNC-JUMP-1) and its history (SYNC-BACKFILL-1).
func expectSync(s *shell.Shell, server, joiner string) {
	s.Run(fmt.Sprintf("devnet up --dir net --nodes 1 --detach --validators 16 --members 4 --accounts 5000 "+
		"--slot-duration 500ms --slots-per-epoch 4 --clients %s,%s", server, joiner))
	s.RunAtCleanup("devnet down --dir net")
	var expected sdk.TransferStatus
	s.RunJSON("transfer send --from 0 --to 4999 --amount 5 --wait finalized --devnet net", &expected)
	serverAPI := openNode(s, 0, server)
	settled, err := serverAPI.GetSyncStatus(s.Ctx)
	s.Must(err)
	epoch := settled.FinalizedEpoch + 1
	var expectedCheckpoint sdk.Checkpoint
	s.WaitUntil("the server finalizes another epoch", func() bool {
		expectedCheckpoint, err = serverAPI.GetCheckpoint(s.Ctx, epoch)
		return err == nil
	})

	s.Run("devnet add --dir net --count 1")
	joinerAPI := openNode(s, 1, joiner)
	s.WaitUntil("the joiner is ready and has the whole history", func() bool {
		status, err := joinerAPI.GetSyncStatus(s.Ctx)
		return err == nil && !status.IsSyncing && status.EarliestSlot <= 1
	})
	checkpoint, err := joinerAPI.GetCheckpoint(s.Ctx, epoch)
	s.Must(err)
	if checkpoint != expectedCheckpoint {
		s.Errorf("P2: checkpoint=%+v, expected %+v", checkpoint, expectedCheckpoint)
	}
	status, err := joinerAPI.GetTransferStatus(s.Ctx, expected.ID)
	s.Must(err)
	if status.Status != sdk.StatusSettled || status.BlockSlot != expected.BlockSlot {
		s.Errorf("status=%+v, expected %+v", status, expected)
	}
}

func openNode(s *shell.Shell, index int, expectedClient string) *sdk.Client {
	directory, err := devnetdir.Open(filepath.Join(s.Directory, "net"))
	s.Must(err)
	node := directory.Nodes[index]
	if node.Client != expectedClient {
		s.Fatalf("node %d runs %s, expected %s", index, node.Client, expectedClient)
	}
	client, err := sdk.NewClient(node.APIURL, sdk.Options{})
	s.Must(err)
	return client
}
