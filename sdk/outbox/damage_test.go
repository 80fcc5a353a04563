package outbox_test

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"

	"go.etcd.io/bbolt"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

func (f *fixture) readFile(path string) []byte {
	content, err := os.ReadFile(path)
	f.requireNoError(err)
	return content
}

func (f *fixture) writeFile(path string, content []byte) string {
	f.requireNoError(os.WriteFile(path, content, 0o600))
	return path
}

// checkKnown returns the error with which the file is refused. A file that is accepted must know every payment of paid.
func (f *fixture) checkKnown(path string, paid []outbox.Payment) error {
	f.t.Helper()
	box, err := outbox.Open(path, outbox.Options{Config: f.Config, Nodes: f.NewPool(0, f.Network), Keys: f.keys})
	if err != nil {
		return err
	}
	defer box.Close()
	results, err := box.Check(f.t.Context(), paid)
	if _, isRefusal := errors.AsType[outbox.PaymentErrors](err); isRefusal {
		f.t.Fatalf("the file has other terms: %v", err)
	}
	for _, result := range results {
		if result.IsNew {
			f.t.Fatalf("the paid uetr=%s counts as new", result.UETR)
		}
	}
	return err
}

func TestFlippedBitNeverMakesAPaymentNew(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		path, batch := f.newPath(), newPayments(0, 0, 12)
		box := f.openOutbox(path, 0)
		f.sendUntilFinalized(box, batch[:6])
		f.requireNoError(box.WriteSnapshot())
		f.sendUntilFinalized(box, batch[6:])
		f.requireNoError(box.Close())
		content, refusedCount := f.readFile(path), 0
		for offset := 0; offset < len(content); offset += 7 {
			damaged := bytes.Clone(content)
			damaged[offset] ^= 1 << (offset % 8)
			if f.checkKnown(f.writeFile(path, damaged), batch) != nil {
				refusedCount++
			}
		}
		if refusedCount == 0 {
			f.t.Error("no damaged file was refused")
		}
	})
}

// A backup agent reads the file from its start to its end, each piece at a later time.
func TestCopyOfAFileInUseIsAnEarlierOutbox(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		path, batch := f.newPath(), newPayments(0, 0, 40)
		box := f.openOutbox(path, 0)
		var versions [][]byte
		for payments := range slices.Chunk(batch, 5) {
			f.sendUntilAcknowledged(box, payments)
			versions = append(versions, f.readFile(path))
			f.sendUntilFinalized(box, payments)
			f.requireNoError(box.WriteSnapshot())
			versions = append(versions, f.readFile(path))
		}
		random := rand.New(rand.NewPCG(1, 0))
		for range 40 {
			first := random.IntN(len(versions))
			start, end := versions[first], versions[first+random.IntN(len(versions)-first)]
			torn := slices.Concat(start, end[len(start):len(start)+random.IntN(len(end)-len(start)+1)])
			restoredPath := f.writeFile(f.newPath(), torn)
			f.requireNoError(f.checkKnown(restoredPath, batch))
			restored := f.openOutbox(restoredPath, 1)
			_, err := f.trySend(restored, batch, outbox.StageFinalized)
			f.requireNoError(errors.Join(err, restored.Close()))
		}
		f.requirePaidOnce(nil)
	})
}

func TestBackupKeepsTheQueueAndRefusesDamage(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		path, batch := f.newPath(), newPayments(0, 0, 6)
		box := f.openOutbox(path, 0)
		f.sendUntilFinalized(box, batch[:3])
		f.requireNoError(box.WriteSnapshot())
		f.sendUntilAcknowledged(box, batch[3:])
		var backup bytes.Buffer
		f.requireNoError(outbox.Backup(path, &backup))
		restored := f.openOutbox(f.writeFile(f.newPath(), backup.Bytes()), 0)
		if queued, err := restored.ListQueued(); err != nil || !slices.Equal(queued, batch[3:]) {
			f.t.Errorf("queued=%v and error=%v, expected %v", queued, err, batch[3:])
		}
		backup.Bytes()[600] ^= 1 // Before the snapshot, where Open does not read.
		if err := outbox.Backup(f.writeFile(f.newPath(), backup.Bytes()), io.Discard); !errors.Is(err, outbox.ErrDamaged) {
			f.t.Errorf("error=%v, expected ErrDamaged", err)
		}
	})
}

func TestReplacedFileStopsTheOutbox(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		path := f.newPath()
		box := f.openOutbox(path, 0)
		f.requireNoError(os.Rename(f.copyFile(path, f.newPath()), path))
		if _, err := box.Enqueue(f.t.Context(), newPayments(0, 0, 1)); err == nil || box.GetStatistics().Failure == nil {
			f.t.Errorf("error=%v, expected that nothing is stored in a deleted file", err)
		}
	})
}

// restoreFormat1 returns a file that the program of format version 1 wrote, and rebuilds the chain that it had read.
func (f *fixture) restoreFormat1() (path string, finalized, queued []outbox.Payment) {
	finalized, queued = slices.Concat(newPayments(0, 0, 60), newPayments(4, 60, 5)), newPayments(0, 100, 5)
	finalized[1].Amount, finalized[2].ExpirySlot, queued[4].ExpirySlot = math.MaxUint64, 1, 900
	f.advanceSlots(2)
	box := f.openOutbox(f.newPath(), 0)
	f.sendUntilAcknowledged(box, finalized)
	f.requireNoError(box.Close())
	f.advanceSlots(3)
	reader, err := gzip.NewReader(bytes.NewReader(f.readFile("testdata/format-1.db.gz")))
	f.requireNoError(err)
	content, err := io.ReadAll(reader)
	f.requireNoError(err)
	return f.writeFile(f.newPath(), content), finalized, queued
}

func (f *fixture) setEveryBehavior(behavior sdktest.Behavior) {
	for _, node := range f.Nodes {
		node.SetBehavior(behavior)
	}
}

func TestFormat1IsMigratedWhole(t *testing.T) {
	t.Parallel()
	runOnVersion(t, types.Version1, func(f *fixture) {
		path, finalized, queued := f.restoreFormat1()
		f.setEveryBehavior(sdktest.Behavior{IsDown: true}) // Everything must come from the file.
		f.requireNoError(f.openOutbox(path, 0).Close())
		box := f.openOutbox(path, 0)
		if actual, err := box.ListQueued(); err != nil || !slices.Equal(actual, queued) {
			f.t.Fatalf("queued=%v and error=%v, expected %v", actual, err, queued)
		}
		results, err := box.Check(f.t.Context(), finalized)
		f.requireNoError(err)
		f.requirePaidOnce(results)
		f.setEveryBehavior(sdktest.Behavior{EarliestSlot: 5})
		f.sendUntilFinalized(box, queued)
	})
}

func (f *fixture) restoreFormat1WithoutRecord() (path string, finalized []outbox.Payment) {
	path, finalized, _ = f.restoreFormat1()
	database, err := bbolt.Open(path, 0o600, nil)
	f.requireNoError(err)
	err = database.Update(func(tx *bbolt.Tx) error {
		return tx.Bucket([]byte("records")).Delete(append(finalized[7].UETR[:], make([]byte, 8)...))
	})
	f.requireNoError(errors.Join(err, database.Close()))
	return path, finalized
}

func TestFormat1KeepsNonceThatPrunedNodesCannotRestore(t *testing.T) {
	t.Parallel()
	runOnVersion(t, types.Version1, func(f *fixture) {
		path, _ := f.restoreFormat1WithoutRecord()
		f.advanceSlots(40)
		f.setEveryBehavior(sdktest.Behavior{EarliestSlot: 10})
		content := f.readFile(path)
		if err := f.checkKnown(path, nil); !errors.Is(err, sdk.ErrHistoryUnavailable) || !bytes.Equal(f.readFile(path), content) {
			f.t.Fatalf("error=%v, expected ErrHistoryUnavailable and an unchanged file", err)
		}
		f.sendUntilFinalized(f.openWith(path, outbox.Options{AllowHistoryGap: true}), newPayments(0, 200, 1))
		f.sendUntilFinalized(f.openOutbox(path, 0), newPayments(0, 201, 1))
	})
}

func TestFormat1WithoutARecordDoesNotPayItAgain(t *testing.T) {
	t.Parallel()
	runOnVersion(t, types.Version1, func(f *fixture) {
		path, finalized := f.restoreFormat1WithoutRecord()
		f.requireNoError(f.checkKnown(path, finalized))
		f.sendUntilFinalized(f.openOutbox(path, 0), finalized)
	})
}

func TestDamagedFormat1IsRefusedAndKept(t *testing.T) {
	t.Parallel()
	runOnVersion(t, types.Version1, func(f *fixture) {
		path, finalized, _ := f.restoreFormat1()
		content, random := f.readFile(path), rand.New(rand.NewPCG(1, 0))
		key := append(finalized[7].UETR[:], make([]byte, 8)...)
		flippedKey := bytes.Clone(key)
		flippedKey[15] ^= 1
		variants := [][]byte{bytes.ReplaceAll(content, slices.Concat(key, key), slices.Concat(flippedKey, key)), content[:3*4096], []byte("uetr,sender\n")}
		certainCount := len(variants)
		for range 100 {
			damaged := bytes.Clone(content)
			damaged[random.IntN(len(bytes.TrimRight(content, "\x00")))] ^= 1 << random.IntN(8)
			variants = append(variants, damaged)
		}
		for index, damaged := range variants {
			err := f.checkKnown(f.writeFile(path, damaged), finalized)
			if err == nil && index < certainCount || err != nil && !bytes.Equal(f.readFile(path), damaged) {
				f.t.Errorf("variant %d gave error=%v, expected a refusal that leaves the file unchanged", index, err)
			}
		}
	})
}

func TestFormat1KeepsItsOwner(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("only root can give a file to another user")
	}
	runOnVersion(t, types.Version1, func(f *fixture) {
		path, _, _ := f.restoreFormat1()
		f.requireNoError(os.Chown(path, 1234, 5678))
		f.openOutbox(path, 0)
		var status syscall.Stat_t
		if err := syscall.Stat(path, &status); err != nil || status.Uid != 1234 || status.Gid != 5678 {
			f.t.Errorf("uid=%d, gid=%d and error=%v, expected 1234 and 5678", status.Uid, status.Gid, err)
		}
	})
}

// Version 0.2.0 reset such a tip whatever the nodes kept.
func TestNonceThatConversionResetIsRestoredWithAcceptedGap(t *testing.T) {
	t.Parallel()
	runOnVersion(t, types.Version1, func(f *fixture) {
		path, finalized := f.restoreFormat1WithoutRecord()
		f.requireNoError(f.openOutbox(path, 0).Close())
		f.advanceSlots(40)
		f.setEveryBehavior(sdktest.Behavior{EarliestSlot: 10})
		box := f.openOutbox(path, 0)
		f.requireGapRefusal(box, newPayments(0, 200, 1))
		f.requireNoError(box.Close())
		f.sendUntilFinalized(f.openWith(path, outbox.Options{AllowHistoryGap: true}), newPayments(0, 200, 1))
		f.sendUntilFinalized(f.openOutbox(path, 0), slices.Concat(finalized[8:], newPayments(0, 201, 1)))
	})
}

func TestDroppedPaymentsAreListedUntilTheyAreEnqueuedAgain(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		path, batch := f.newPath(), newPayments(0, 1, 3)
		box := f.openOutbox(path, 0)
		f.sendUntilFinalized(box, newPayments(0, 0, 1))
		_, err := box.Enqueue(f.t.Context(), batch)
		f.requireNoError(errors.Join(err, box.Close()))
		f.requireNoError(outbox.DropQueue(path, f.GenesisRoot))
		requireDropped := func(expected []outbox.Payment) {
			f.t.Helper()
			f.requireNoError(box.Close())
			box = f.openOutbox(path, 0)
			if dropped, err := box.ListDropped(f.t.Context()); err != nil || !slices.Equal(dropped, expected) {
				f.t.Fatalf("dropped=%v and error=%v, expected %v", dropped, err, expected)
			}
			f.requireNoError(box.WriteSnapshot())
		}
		requireDropped(batch)
		requireDropped(batch)
		f.sendUntilFinalized(box, newPayments(sdktest.MemberCount, 1, 1)) // Another account pays the first UETR.
		f.sendUntilAcknowledged(box, batch[1:2])
		requireDropped(batch[2:])
		f.sendUntilFinalized(box, batch[1:])
		requireDropped(nil)
		f.requireNoError(box.Close())
		content := f.readFile(path)
		content[600] ^= 1 // Only a further scan of the whole file would read it.
		f.writeFile(path, content)
		requireDropped(nil)
	})
}

func TestFormat1WithoutARecordIsNotConvertedWhileNodesAreDown(t *testing.T) {
	t.Parallel()
	runOnVersion(t, types.Version1, func(f *fixture) {
		path, _ := f.restoreFormat1WithoutRecord()
		content := f.readFile(path)
		f.setEveryBehavior(sdktest.Behavior{IsDown: true})
		box, err := outbox.Open(path, outbox.Options{Config: f.Config, Nodes: f.NewPool(0, f.Network), Keys: f.keys, AllowHistoryGap: true})
		if err == nil {
			f.requireNoError(box.Close())
		}
		if !errors.Is(err, sdk.ErrInconclusive) || !bytes.Equal(f.readFile(path), content) {
			f.t.Fatalf("error=%v, expected ErrInconclusive and an unchanged file", err)
		}
	})
}
