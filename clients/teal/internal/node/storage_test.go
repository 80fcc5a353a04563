package node

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/durable"
	"puddlewick.example/puddlewick/clients/teal/internal/heldlog"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// importBlocks imports count consecutive blocks, each in its slot, and runs that slot's maintenance.
func (f *fixture) importBlocks(t *testing.T, count int, isCertified bool) {
	random := rand.New(rand.NewPCG(1, 2))
	slotScheduler := newScheduler(f.Node)
	defer slotScheduler.maintenance.Wait() // The caller may close the store next.
	for range count {
		block := f.builder.ExtendRandomly(random, 1, 1, isCertified)
		f.clockSlot.Store(int64(block.Header.GetSlot()))
		f.lastTickSlot.Store(int64(block.Header.GetSlot()))
		testchain.Check(t, f.Chain.ImportFetched(block))
		slotScheduler.runHalfSlot()
	}
}

func (f *fixture) restartNode(t *testing.T) {
	testchain.Check(t, f.Close())
	testchain.Check(t, f.openNode(t, f.Options))
}

func TestQueuedTransferIsDurableBeforeItIsReported(t *testing.T) {
	for _, query := range []string{"status", "queue"} {
		f := newFixture(t, 1)
		f.becomeReady()
		answers, err := f.Transfers.acceptTransfers(t.Context(), f.builder.SignTransfer(types.Transfer{})[:])
		testchain.Check(t, err)
		if query == "status" {
			_, err = f.Transfers.GetStatuses(t.Context(), []types.TransferID{answers[0].ID})
		} else {
			_, err = f.Transfers.ReadQueue(0, 0, 1)
		}
		information, statErr := os.Stat(filepath.Join(f.Options.DataDirectory, "held", "00000000.log"))
		testchain.Check(t, errors.Join(err, statErr))
		if information.Size() < heldlog.RecordSize {
			t.Errorf("query=%s: the log has %d bytes, expected a record", query, information.Size())
		}
	}
}

func TestDamageThatARequestFindsEndsTheProcess(t *testing.T) {
	f := newFixture(t, 1)
	f.importBlocks(t, 1, true)
	var cause error
	f.Exit = func(err error) { cause = err }
	testchain.Check(t, os.Truncate(filepath.Join(f.Options.DataDirectory, "blocks", "00000000.log"), 0))
	request := ssz.Encode(&wire.AncestorsRequest{Root: f.builder.Block.Header.ComputeRoot(), Count: 1})
	err := newPeerHandler(f.Node).ServeRequest(wire.RequestAncestors, request, nil)
	if !errors.Is(cause, durable.ErrDamaged) {
		t.Errorf("exit cause=%v after error=%v, expected %v", cause, err, durable.ErrDamaged)
	}
}

func TestMissingHeldDirectoryIsDamage(t *testing.T) {
	f := &fixture{builder: testchain.New(t, 4, 1, 8)}
	settings := f.builder.WriteOptions(t.TempDir())
	testchain.Check(t, f.openNode(t, settings))
	testchain.Check(t, errors.Join(f.Close(), os.RemoveAll(filepath.Join(settings.DataDirectory, "held"))))
	if err := f.openNode(t, settings); !errors.Is(err, durable.ErrDamaged) {
		t.Errorf("error=%v, expected %v", err, durable.ErrDamaged)
	}
}

func TestUnreadableFileEndsTheProcessAndAShortageDoesNot(t *testing.T) {
	for errno, isExitExpected := range map[syscall.Errno]bool{syscall.EIO: true, syscall.EMFILE: false} {
		hasExited := false
		n := &Node{Parameters: Parameters{Exit: func(error) { hasExited = true }}}
		n.ExitOnDamage(&fs.PathError{Op: "read", Err: errno})
		if hasExited != isExitExpected {
			t.Errorf("errno=%v: has_exited=%t, expected %t", errno, hasExited, isExitExpected)
		}
	}
}

func TestDamagedFinalizedBlockIsUnavailableToAPeer(t *testing.T) {
	f := newFixture(t, 1)
	f.importBlocks(t, 4, true)
	var cause error
	f.Exit = func(err error) { cause = err }
	testchain.Check(t, os.Truncate(filepath.Join(f.Options.DataDirectory, "blocks", "00000000.log"), 0))
	request := ssz.Encode(&wire.AncestorsRequest{Root: f.EvaluateSnapshot().GetFinalized().Root, Count: 1})
	err := newPeerHandler(f.Node).ServeRequest(wire.RequestAncestors, request, nil)
	if cause != nil || !errors.Is(err, wire.ErrUnavailable) {
		t.Errorf("exit cause=%v and error=%v, expected none and %v", cause, err, wire.ErrUnavailable)
	}
}
