package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

func appendNonce(s *Store, nonce uint64) {
	s.HeldLog.Append([]LoggedTransfer{{SignedTransfer: types.SignedTransfer{Transfer: types.Transfer{SenderWord: 1, Nonce: nonce}}}})
}

func releaseBelow(s *Store, finalizedNonce uint64) {
	s.HeldLog.Release(func(uint64) uint64 { return finalizedNonce }, new(sync.Mutex))
}

func listIndexedNonces(s *Store) (nonces []uint64) {
	cursor := s.NewHeldCursor()
	defer cursor.Close()
	for held := cursor.Seek(types.TransferID{}); held != nil; held = cursor.Next() {
		nonces = append(nonces, held.Transfer.Nonce)
	}
	return nonces
}

func TestPromptlyFinalizedTransfersAreNeverIndexed(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	s := openInMemory(t, fileSystem)
	for nonce := range uint64(20) {
		appendNonce(s, nonce)
		releaseBelow(s, nonce)
	}
	appendNonce(s, 20)
	s.HeldLog.Sync()
	appendNonce(s, 21)
	if nonces, files := listIndexedNonces(s), s.listNumberedFiles(heldDirectory); len(nonces) != 0 || len(files) != 2 {
		t.Fatalf("indexed nonces=%v and files=%v, expected none and two", nonces, files)
	}
	recovered := openInMemory(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}))
	if nonces := listIndexedNonces(recovered); !slices.Equal(nonces, []uint64{19, 20}) {
		t.Fatalf("nonces=%v after a power loss, expected the acknowledged 19 and 20", nonces)
	}
}

func TestStallBoundsTheLogAndLosesNothing(t *testing.T) {
	const transferCount = 30
	fileSystem := vfs.NewCrashableMem()
	s := openInMemory(t, fileSystem)
	for nonce := range uint64(transferCount) {
		appendNonce(s, nonce)
		releaseBelow(s, 0)
	}
	recovered := openInMemory(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}))
	if nonces := listIndexedNonces(recovered); len(nonces) != transferCount || len(s.HeldLog.files) != maxHeldFiles {
		t.Fatalf("nonces=%v with %d files, expected %d with %d", nonces, len(s.HeldLog.files), transferCount, maxHeldFiles)
	}
}

// FuzzHeldLogDamage changes or truncates one of two fsynced files, which must never open (NODE-STORE-3).
func FuzzHeldLogDamage(f *testing.F) {
	for _, offset := range []uint16{0, 3, 5, 100, recordHeaderBytes + loggedTransferBytes} {
		for _, isSealed := range []bool{false, true} {
			f.Add(isSealed, offset, byte(0))
			f.Add(isSealed, offset, byte(0x80))
		}
	}
	f.Fuzz(func(t *testing.T, isSealed bool, offset uint16, mask byte) {
		fileSystem := vfs.NewCrashableMem()
		s := openInMemory(t, fileSystem)
		appendNonce(s, 0)
		releaseBelow(s, 0)
		appendNonce(s, 1)
		appendNonce(s, 2)
		s.HeldLog.Sync()
		file := s.HeldLog.files[1]
		if isSealed {
			file = s.HeldLog.files[0]
		}
		path := s.HeldLog.getFilePath(file.number)
		data, err := s.readFile(path, 1<<20)
		checkError(t, err)
		index := int(offset) % len(data)
		data[index] ^= mask
		if mask == 0 {
			data = data[:index]
		}
		s.writeBytes(path, true, data)
		afterKill := fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
		_, err = Open(Options{FS: afterKill, Directory: s.Directory, Fatal: s.Fatal})
		if err == nil || !strings.Contains(err.Error(), "NODE-STORE-3") {
			t.Fatalf("error=%v, expected NODE-STORE-3", err)
		}
	})
}

func TestFindReturnsTheLatestCopyAndRefusesADamagedOne(t *testing.T) {
	fileSystem := vfs.NewMem()
	s, err := Open(Options{FS: fileSystem, Directory: "/node", Fatal: func(err error) { panic(err) }})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	newTransfer := func(nonce, amount uint64, keyByte byte) LoggedTransfer {
		return LoggedTransfer{types.SignedTransfer{Transfer: types.Transfer{SenderWord: 1, Nonce: nonce, Amount: amount}}, types.EdKey{keyByte}}
	}
	logged := []LoggedTransfer{newTransfer(5, 1, 1), newTransfer(7, 1, 2), newTransfer(5, 1, 3), newTransfer(5, 2, 4), newTransfer(4, 1, 5)}
	s.HeldLog.Append(logged)
	find := func(transfer LoggedTransfer) *Held {
		hash := types.HashTransfers([]types.SignedTransfer{transfer.SignedTransfer})[0]
		return s.HeldLog.Find(types.TransferID{Sender: 1, Nonce: transfer.SignedTransfer.Transfer.Nonce, Hash: hash})
	}
	for index, expectedKeyByte := range []byte{3, 2, 3, 4, 5} {
		if held := find(logged[index]); held == nil || held.VerifiedKey[0] != expectedKeyByte {
			t.Fatalf("transfer %d: held=%+v, expected the key that starts with %d", index, held, expectedKeyByte)
		}
	}
	if held := find(newTransfer(7, 9, 0)); held != nil {
		t.Fatalf("held=%+v for another hash, expected none", held)
	}
	// The hash does not cover the signature.
	if _, err := s.HeldLog.files[0].handle.WriteAt([]byte{1}, recordHeaderBytes+loggedTransferBytes+types.SignedTransferBytes-1); err != nil {
		t.Fatal(err)
	}
	defer func() {
		if cause := recover(); !strings.Contains(fmt.Sprint(cause), "NODE-STORE-3") {
			t.Fatalf("fatal error=%v, expected NODE-STORE-3", cause)
		}
	}()
	find(logged[1])
}
