package pool

import (
	"archive/zip"
	"log/slog"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// The fixture is a data directory of release 0.1.0. It has one finalized transfer of 7 from
// account 1 to account 2, and three held ones: two of account 1 and one of account 3.
func TestStoreOfFormatVersion1OpensWithItsHeldTransfers(t *testing.T) {
	archive, err := zip.OpenReader("testdata/store-format-1.zip")
	fixture.CheckError(t, err)
	defer archive.Close()
	directory := t.TempDir()
	fixture.CheckError(t, os.CopyFS(directory, archive))
	for range 2 { // The second start reads the upgraded store.
		database, err := store.Open(store.Options{FS: vfs.Default, Directory: directory, Fatal: func(err error) { panic(err) }})
		fixture.CheckError(t, err)
		stored := database.GetNetwork()
		opened, err := chain.Open(chain.Options{
			Rules: transition.NewRules(stored.Config, stored.GenesisHeader.Root()), Store: database,
			Clock: new(types.ManualClock), Logger: slog.New(slog.DiscardHandler),
		}, nil)
		fixture.CheckError(t, err)
		if account := opened.GetView().FinalizedState.GetAccount(2); account.Balance != 100_000_000_007 {
			t.Fatalf("finalized balance=%d, expected 100000000007", account.Balance)
		}
		transfers, _ := New(opened, 100).SelectTransfers(Selection{Prefix: NewPrefix(opened.GetView().HeadState), Slot: 100, Limit: 100})
		var actual [][2]uint64
		for _, signed := range transfers {
			actual = append(actual, [2]uint64{signed.Transfer.GetSender(), signed.Transfer.Nonce})
		}
		if expected := [][2]uint64{{1, 1}, {1, 2}, {3, 0}}; !slices.Equal(actual, expected) {
			t.Fatalf("held senders and nonces=%v, expected %v", actual, expected)
		}
		fixture.CheckError(t, database.Close())
	}
}
