package node

import (
	"database/sql"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/store"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// serveDamaged expects the answer "unavailable" or an exit, and returns the exit's cause.
func (f *fixture) serveDamaged(t *testing.T, kind uint8, request any) (cause error) {
	t.Helper()
	defer func(exit func(error)) { f.Exit = exit }(f.Exit)
	f.Exit = func(err error) { cause = err }
	err := newPeerHandler(f.Node).ServeRequest(kind, ssz.Encode(request), func(io.Reader, int) error { return nil })
	if cause == nil && !errors.Is(err, wire.ErrUnavailable) {
		t.Errorf("kind=%d: error=%v, expected %v", kind, err, wire.ErrUnavailable)
	}
	return cause
}

func TestDatabaseDamageThatAPeerFindsCausesNoExit(t *testing.T) {
	for name, test := range map[string]struct {
		statement string
		kind      uint8
	}{
		"record":    {"UPDATE records SET record = zeroblob(9) WHERE source_order = 2 * 128", wire.RequestRecordAt},
		"block row": {"UPDATE blocks SET entry = zeroblob(9) WHERE position = 2", wire.RequestAncestors},
		"page":      {"", wire.RequestRecordAt},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			f.importBlocks(t, 2, true)
			requests := map[uint8]any{
				wire.RequestRecordAt:  &wire.RecordAtRequest{Position: types.NewPlainPosition(2)},
				wire.RequestAncestors: &wire.AncestorsRequest{Root: f.builder.Block.Header.ComputeRoot(), Count: 1},
			}
			f.importBlocks(t, 2, true)
			if test.kind == wire.RequestAncestors { // A start reads the rows of the last 128 blocks.
				f.importBlocks(t, 128, false)
				f.importBlocks(t, 3, true)
			}
			testchain.Check(t, f.Close())
			damageDatabase(t, filepath.Join(f.Options.DataDirectory, "chain.sqlite"), test.statement)
			testchain.Check(t, f.openNode(t, f.Options))
			testchain.Check(t, f.store.PutSetting("uncommitted", new(true)))
			if cause := f.serveDamaged(t, test.kind, requests[test.kind]); cause != nil {
				t.Fatalf("exit cause=%v, expected none", cause)
			}
			f.importBlocks(t, 1, false)
			f.restartNode(t)
			if isStored, err := loadSetting[bool](f.Node, "uncommitted"); !isStored {
				t.Errorf("error=%v, expected the write that preceded the request", err)
			}
		})
	}
}

// damageDatabase runs statement or, if that is empty, damages the root page of the table of records.
func damageDatabase(t *testing.T, path, statement string) {
	database, err := sql.Open("sqlite3", path)
	testchain.Check(t, err)
	if statement != "" {
		_, err = database.ExecContext(t.Context(), statement)
		testchain.Check(t, errors.Join(err, database.Close()))
		return
	}
	var pageNumber int
	err = database.QueryRowContext(t.Context(), "SELECT rootpage FROM sqlite_master WHERE name = 'records'").Scan(&pageNumber)
	testchain.Check(t, errors.Join(err, database.Close()))
	data, err := os.ReadFile(path)
	testchain.Check(t, err)
	data[(pageNumber-1)*store.PageBytes] ^= 1
	testchain.Check(t, os.WriteFile(path, data, 0o600))
}

func TestUnreadableUnfinalizedBlockIsUnavailableToAPeer(t *testing.T) {
	f := newFixture(t, 1)
	f.importBlocks(t, 1, true)
	path := filepath.Join(f.Options.DataDirectory, "blocks", "00000000.log")
	testchain.Check(t, errors.Join(os.Remove(path), os.Mkdir(path, 0o700))) // Each read fails with EISDIR.
	if cause := f.serveDamaged(t, wire.RequestAncestors, &wire.AncestorsRequest{Root: f.builder.Block.Header.ComputeRoot(), Count: 1}); cause != nil {
		t.Errorf("exit cause=%v, expected none", cause)
	}
}

func TestDamagedStateCausesAnExitOnlyIfARestartHasAnother(t *testing.T) {
	for blockCount, isExitExpected := range map[int]bool{1: false, 12: true} {
		f := newFixture(t, 1)
		f.importBlocks(t, blockCount, true)
		f.writeDeferredCheckpoint()
		checkpoint := f.EvaluateSnapshot().Checkpoint
		testchain.Check(t, os.Truncate(filepath.Join(f.Options.DataDirectory, "states", fmt.Sprint("checkpoint-", checkpoint.Position)), 0))
		cause := f.serveDamaged(t, wire.RequestChunks, &wire.ChunksRequest{StateRoot: checkpoint.StateRoot, Indices: []uint64{0}})
		if (cause != nil) != isExitExpected {
			t.Errorf("block_count=%d: exit cause=%v, expected has_exited=%t", blockCount, cause, isExitExpected)
		}
		if isExitExpected {
			f.restartNode(t)
		}
	}
}
