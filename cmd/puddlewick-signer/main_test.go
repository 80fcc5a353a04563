package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/signer/protection"
	"puddlewick.example/puddlewick/internal/signer/store"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/types"
)

const killedExitCode = -1

func (f *fixture) killSigner(p *signerProcess) {
	f.t.Helper()
	check(p.Process.Kill())
	f.requireExit(p, killedExitCode, "")
}

func (f *fixture) readRecord(dataDirectory string) protection.Record {
	recordStore := must(store.Open(f.getPath(dataDirectory), store.Owner{GenesisRoot: testGenesisRoot, GroupKey: f.key.PublicKey()}))
	defer recordStore.Close()
	return recordStore.GetRecord()
}

func (f *fixture) startFaultySigner(faults string) *signerProcess {
	f.writeFile("faults.json", []byte(faults))
	return f.startSigner(faultsBinary, "--fault-file", f.getPath("faults.json"))
}

func (f *fixture) isAttached(index int) bool {
	for _, attachedIndex := range f.conns {
		if attachedIndex == index {
			return true
		}
	}
	return false
}

func TestSignerSignsAndStopsCleanly(t *testing.T) {
	f := newFixture(t)
	p := f.startSigner(productionBinary)
	f.waitForSignatures()
	f.requireExit(f.startSigner(productionBinary), exitFailure, "another process holds the lock")
	f.requireExit(f.startSigner(productionBinary, "slashing-protection", "export", f.getPath("export.json")), exitFailure, "another process holds the lock")
	check(p.Process.Signal(syscall.SIGTERM))
	f.requireExit(p, 0, "fence set")
	record := f.readRecord("data")
	f.runLocked(func() {
		vote, header := f.votes[findLastSlot(f.votes)], f.headers[findLastSlot(f.headers)]
		if !types.VerifyBLS(f.key.PublicKey(), vote.Vote, testGenesisRoot, vote.Signature) ||
			!types.VerifyBLS(f.key.PublicKey(), header.Header, testGenesisRoot, header.Signature) {
			t.Error("a signature does not verify")
		}
		if record.LastVoteSlot < vote.Vote.Data.Position.GetSlot() || record.LockPosition.GetSlot() < vote.Vote.Data.Source.Position.GetSlot() ||
			record.LastBlockSlot < header.Header.Position.GetSlot() {
			t.Errorf("record=%+v does not cover vote=%+v and block slot=%d", record, vote.Vote, header.Header.Position.GetSlot())
		}
	})
}

// SIGNER-STOP-1. The fixture gives the group every slot, so with long slots only the second signal ends the process in time.
func TestSecondSignalEndsTheHandover(t *testing.T) {
	f := newFixture(t, func(chain *types.Config) { chain.SlotDurationMs, chain.GenesisTime = 60_000, chain.GenesisTime-6000 })
	log := must(os.Create(f.getPath("signer.log")))
	defer log.Close()
	p := f.startSignerWithLog(log, productionBinary)
	isLogged := func(text string) bool { return bytes.Contains(must(os.ReadFile(log.Name())), []byte(text)) }
	for _, text := range []string{"fence set", "a second signal stops at once"} {
		f.waitUntil(text, func() bool { return isLogged(text) })
		check(p.Process.Signal(syscall.SIGTERM))
	}
	f.requireExit(p, 0, "")
	if isLogged("stopping, although") {
		t.Fatal("the handover ended by itself, expected it to last until the second signal")
	}
}

// The fixture fails the test on any double signature.
func TestRestartsWithIntactOldAndEmptyDisks(t *testing.T) {
	f := newFixture(t)
	var oldRecord []byte
	for round := range 7 {
		p := f.startSigner(productionBinary)
		f.waitForSignatures()
		f.killSigner(p)
		switch round % 3 {
		case 0:
			oldRecord = must(os.ReadFile(f.getPath("data/record")))
		case 1:
			f.writeFile("data/record", oldRecord)
		case 2:
			check(os.RemoveAll(f.getPath("data")))
		}
	}
}

func TestCrashBetweenRecordAndReleaseReleasesNothing(t *testing.T) {
	f := newFixture(t)
	f.requireExit(f.startFaultySigner(`{"crash_after_record": true}`), killedExitCode, "fence set")
	record := f.readRecord("data")
	if record.LastBlockSlot == record.LastVoteSlot || len(f.readLog()) > 0 {
		t.Fatalf("record=%+v log=%+v, expected one watermark above the fence and no signature", record, f.readLog())
	}
	f.startFaultySigner(`{}`)
	f.waitForSignatures()
	if first := f.readLog()[0]; first.Slot <= max(record.LastBlockSlot, record.LastVoteSlot) {
		t.Fatalf("signed in slot %d, expected a slot above %+v", first.Slot, record)
	}
}

// A file size limit stands in for a full disk. The record has 144 bytes and a log line more than one block of 512.
func TestFailedWriteReleasesNothing(t *testing.T) {
	for blockCount, expectedText := range []string{"SIGNER-RECORD-1: write record", "SIGNER-LOG-1: append"} {
		t.Run(expectedText, func(t *testing.T) {
			f := newFixture(t)   // It fails the test on a released signature that the log lacks.
			f.readRecord("data") // This creates the record, so that the write that fails is an update.
			script := fmt.Sprintf(`ulimit -f %d && exec "$0" "$@"`, blockCount)
			f.requireExit(f.startSigner("sh", "-c", script, productionBinary), exitFailure, expectedText)
			f.startSigner(productionBinary)
			f.waitForSignatures()
		})
	}
}

func TestAnotherCopyGivesExitStatus3(t *testing.T) {
	f := newFixture(t)
	p := f.startSigner(productionBinary)
	f.waitForSignatures()
	f.waitUntil("the exit", func() bool {
		vote := types.Vote{Data: types.VoteData{Position: types.NewPlainPosition(findLastSlot(f.votes))}}
		for conn := range f.conns {
			_ = conn.Send(&direct.ObservedVote{Vote: vote, Signature: must(types.SignBLS(f.key, vote, testGenesisRoot).Decompress())})
		}
		return len(f.conns) == 0
	})
	f.requireExit(p, exitDuplicate, "SIGNER-DUPLICATE-1: another copy")
}

func TestNextCredentialIsPresentedAfterRefusal(t *testing.T) {
	f := newFixture(t)
	f.startSigner(productionBinary)
	f.waitForSignatures()
	next := must(keys.ReadCredentialFile(f.getPath("signer.credential")))[0]
	next.Credential.Serial = 2
	check(keys.WriteCredentialFile(f.getPath("next.credential"), next, keys.Unsynced))
	// The last line is presented first, so the valid one precedes it.
	f.writeFile("signer.credential", slices.Concat(must(os.ReadFile(f.getPath("next.credential"))), must(os.ReadFile(f.getPath("signer.credential")))))
	f.runLocked(func() {
		f.refusedSerial = 1
		for conn := range f.conns {
			conn.Close()
		}
	})
	f.waitForSignatures()
}

func TestBlockedKeysCauseFailoverAndReturn(t *testing.T) {
	f := newFixture(t)
	f.startFaultySigner(`{"diverge": true}`) // A node's key is ignored.
	f.waitForSignatures()
	f.writeFile("faults.json", fmt.Appendf(nil, `{"blocked_keys": [%q, %q]}`, f.config.Nodes[0].PublicKey, f.config.Nodes[2].PublicKey))
	f.waitUntil("votes through the second heron", func() bool { return !f.isAttached(0) && !f.isAttached(2) && f.voteCounts[3] > 0 })
	f.waitForSignatures()
	check(os.Remove(f.getPath("faults.json")))
	f.waitUntil("the return to the first heron", func() bool { return f.isAttached(0) && f.isAttached(2) && !f.isAttached(3) })
}

func TestClockOffsetStopsSigningUntilCorrected(t *testing.T) {
	f := newFixture(t)
	f.startFaultySigner(`{"clock_offset_ms": 14400000}`)
	f.waitUntil("the search that unusable nodes cause", func() bool { return f.isAttached(3) })
	if entries := f.readLog(); len(entries) > 0 {
		t.Fatalf("signed %+v with a clock 4 hours ahead", entries)
	}
	f.writeFile("faults.json", []byte(`{}`))
	f.waitForSignatures()
}

func TestVoteDelayWithholdsVotesButNoBlocks(t *testing.T) {
	f := newFixture(t)
	f.startFaultySigner(`{"vote_delay_ms": 600000}`)
	f.waitUntil("three blocks and no vote", func() bool { return len(f.headers) >= 3 && len(f.votes) == 0 })
	f.writeFile("faults.json", []byte(`{}`))
	f.waitForSignatures()
}

func TestEquivocationReleasesAndLogsBothSignatures(t *testing.T) {
	f := newFixture(t)
	f.runLocked(func() { f.isOffenceExpected = true })
	f.startFaultySigner(`{"equivocate": true}`)
	f.waitUntil("both offences", func() bool { return f.offenceCounts["vote"] > 0 && f.offenceCounts["block"] > 0 })
}

func TestSlashingProtectionMovesRecordAndNeverLowersIt(t *testing.T) {
	f := newFixture(t)
	runCommand := func(verb, name, dataDirectory string, expectedCode int, expectedText string) {
		t.Helper()
		f.requireExit(f.startSigner(productionBinary, "slashing-protection", verb, f.getPath(name), "--datadir", f.getPath(dataDirectory)),
			expectedCode, expectedText)
	}
	runCommand("export", "old.json", "data", exitFailure, "no record to export")
	for _, name := range []string{"old.json", "new.json"} {
		p := f.startSigner(productionBinary)
		f.waitForSignatures()
		f.killSigner(p)
		runCommand("export", name, "data", 0, "last_vote_slot=")
	}
	runCommand("import", "new.json", "moved", 0, "")
	runCommand("import", "old.json", "moved", 0, "")
	if moved, original := f.readRecord("moved"), f.readRecord("data"); moved != original {
		t.Fatalf("imported record=%+v, expected %+v", moved, original)
	}
	runCommand("import", "old.json", "outdated", 0, "")
	runCommand("export", "new.json", "outdated", exitFailure, "is above the record")
}

func TestImportAsRootGivesNewFilesTheOwnerOfTheirDirectory(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("chown needs root")
	}
	const signerID = 65534
	f := newFixture(t)
	f.readRecord("data") // This creates the record.
	f.requireExit(f.startSigner(productionBinary, "slashing-protection", "export", f.getPath("record.json"), "--datadir", f.getPath("data")), 0, "")
	check(os.Mkdir(f.getPath("home"), 0o700))
	check(os.Chown(f.getPath("home"), signerID, signerID))
	f.writeFile("home/existing", nil)
	for _, dataDirectory := range []string{"home/new/data", "home"} {
		f.requireExit(f.startSigner(productionBinary, "slashing-protection", "import", f.getPath("record.json"), "--datadir", f.getPath(dataDirectory)), 0, "")
	}
	check(filepath.Walk(f.getPath("home"), func(path string, info os.FileInfo, err error) error {
		check(err)
		expected := uint32(signerID)
		if info.Name() == "existing" {
			expected = 0
		}
		if userID := info.Sys().(*syscall.Stat_t).Uid; userID != expected {
			t.Errorf("%s has uid=%d, expected %d", path, userID, expected)
		}
		return nil
	}))
}

func TestExportReplacesOnlyAnEarlierExport(t *testing.T) {
	f := newFixture(t)
	p := f.startSigner(productionBinary)
	f.waitForSignatures()
	f.killSigner(p)
	for _, name := range []string{"group.json", "group.password", filepath.Join("data", store.RecordFileName)} {
		f.requireExit(f.startSigner(productionBinary, "slashing-protection", "export", f.getPath(name)), exitFailure, "not an export")
	}
	for range 2 { // This needs all three files.
		f.requireExit(f.startSigner(productionBinary, "slashing-protection", "export", f.getPath("export.json")), 0, "last_vote_slot=")
	}
}

func writeRealGenesis(f *fixture) {
	config := f.chain
	config.IsDevelopment = false
	f.writeGenesis(config)
}

func TestStartErrorsNameTheCause(t *testing.T) {
	for expectedText, test := range map[string]struct {
		isFaultsBuild bool
		arguments     []string
		prepare       func(*fixture)
	}{
		"unknown flag: --fault-file":     {arguments: []string{"--fault-file", "faults.json"}},
		"expected none or slashing":      {arguments: []string{"run"}},
		"required-clients=4":             {arguments: []string{"--required-clients", "4"}},
		"the genesis has for group-id=1": {arguments: []string{"--group-id", "1"}},
		"the password is wrong":          {prepare: func(f *fixture) { f.writeFile("group.password", []byte("wrong")) }},
		"group.password: mode=0644":      {prepare: func(f *fixture) { check(os.Chmod(f.getPath("group.password"), 0o644)) }},
		"CRED-1":                         {prepare: func(f *fixture) { f.writeFile("signer.key", fmt.Appendf(nil, "%064d", 1)) }},
		"the record is corrupt": {prepare: func(f *fixture) {
			check(os.Mkdir(f.getPath("data"), 0o700))
			f.writeFile(filepath.Join("data", store.RecordFileName), nil)
		}},
		"is_development=false":                            {isFaultsBuild: true, prepare: writeRealGenesis},
		"`puddlewick member configure` rewrites the file": {prepare: writeRealGenesis},
		"expected the configured member 5":                {arguments: []string{"--member", "5"}},
		"metrics-port=65536":                              {arguments: []string{"--metrics-port", "65536"}},
	} {
		t.Run(expectedText, func(t *testing.T) {
			f, binary := newFixture(t), productionBinary
			if test.isFaultsBuild {
				binary = faultsBinary
			}
			if test.prepare != nil {
				test.prepare(f)
			}
			f.requireExit(f.startSigner(binary, test.arguments...), exitFailure, expectedText)
		})
	}
}
