package store

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/pagefile"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
)

func TestJournalEqualsAMapAcrossFlushesAndCrashes(t *testing.T) {
	directory, random, expected := t.TempDir(), rand.New(rand.NewPCG(1, 2)), map[string]string{}
	opened, err := openJournal(directory, false, panicWith)
	mustSucceed(t, err)
	for step := range 300 {
		var rows []chain.Row
		for _, keyNumber := range random.Perm(24)[:random.IntN(5)] {
			row := chain.Row{Key: []byte{'k', byte(keyNumber)}}
			delete(expected, string(row.Key))
			if random.IntN(3) > 0 {
				row.Value = fmt.Append(nil, step)
				expected[string(row.Key)] = string(row.Value)
			}
			rows = append(rows, row)
		}
		opened.commitRows(rows)
		switch random.IntN(12) {
		case 0:
			opened.flushRows()
		case 1: // A crash between the database's commit and the deletion of the volumes.
			flushed, commitCount, _ := opened.startFlush()
			opened.base.writeRows(flushed, commitCount)
			fallthrough
		case 2:
			mustSucceed(t, opened.closeJournal())
			opened, err = openJournal(directory, true, panicWith)
			mustSucceed(t, err)
		}
		for direction, start := range map[chain.Direction]string{chain.Ascending: "k", chain.Descending: "l"} {
			actual := map[string]string{}
			for row := opened.FindNext([]byte(start), direction); len(row.Key) == 2; row = opened.FindNext(row.Key, direction) {
				actual[string(row.Key)] = string(opened.Get(row.Key))
			}
			if !maps.Equal(actual, expected) {
				t.Fatalf("step=%d direction=%d: rows=%q, expected %q", step, direction, actual, expected)
			}
		}
	}
	mustSucceed(t, opened.closeJournal())
}

func TestLostJournalCommitIsRefused(t *testing.T) {
	for name, damage := range map[string]func(path string) error{
		"missing": os.Remove,
		"cut":     func(path string) error { return os.Truncate(path, 2*pagefile.PageBytes) },
		"last record damaged": func(path string) error {
			damageFile(t, path, flipByte(-10))
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, testchain.New(t, 8, 16), chain.Options{})
			f.extendChain(f.Genesis, f.newSenders(), 5, true, 1)
			f.closeStore()
			mustSucceed(t, damage(filepath.Join(f.directory, "chain", "journal", "00000001.log")))
			expectRefusal(t, f.directory)
		})
	}
}

func TestVoteRoundsAreDurableWithoutATransactionOfTheDatabase(t *testing.T) {
	f := newFixture(t, testchain.New(t, 8, 16, testchain.UseVersion3), chain.Options{})
	tip, databasePath := f.Genesis, filepath.Join(f.directory, "chain", "table.db")
	before, err := os.ReadFile(databasePath)
	mustSucceed(t, err)
	for range 5 {
		tip = f.ExtendCertified(tip)
		f.runRounds(tip, new(f.CertifyBlock(tip)), new(f.FinalizeBlock(tip)))
	}
	if after, err := os.ReadFile(databasePath); err != nil || !bytes.Equal(before, after) {
		t.Errorf("table.db has changed (error=%v), expected only appends to the journal", err)
	}
	f.restartNode()
	if view := f.chain.GetView(); view.Finalized.Root != tip.Root || view.Highest == nil || view.Highest.Data.BlockRoot != tip.Root {
		t.Errorf("NODE-STORE-2: finalized_position=%d highest=%v after a crash, expected both at %d",
			view.Finalized.Header.Position, view.Highest, tip.Header.Position)
	}
}
