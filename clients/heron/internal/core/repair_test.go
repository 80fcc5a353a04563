package core

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/pool"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

func TestDamagedFinalizedBlockIsFetchedAgain(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 4)
	transfers := network.MakeTransfers(1, nil, 1, 5)
	blocks := network.Extend(network.Genesis, 5, true, transfers...)
	n := newTestNode(t, network, chain.Options{}, blocks, newTestNode(t, network, chain.Options{}, blocks))
	n.runSlots(1)
	database, ids := n.Chain.Store, []types.TransferID{fixture.GetID(&transfers[0])}
	segment, err := database.FS.OpenReadWrite("/node/blocks/000000000000", vfs.WriteCategoryUnspecified)
	fixture.Check(t, err)
	_, err = segment.WriteAt(make([]byte, database.GetCanonical(1).Length), 0)
	fixture.Check(t, errors.Join(err, segment.Close()))
	if status := n.Pool.GetStatuses(ids, nil)[0]; rule.GetCode(status.Err) != rule.CodeHistoryUnavailable {
		t.Fatalf("status=%+v with a damaged block, expected history_unavailable", status)
	}
	n.Fetcher.RepairBlocks(t.Context(), 0)
	if status := n.Pool.GetStatuses(ids, nil)[0]; status.Stage != pool.StageFinalized {
		t.Fatalf("status=%+v after the repair, expected a finalized one", status)
	}
}
