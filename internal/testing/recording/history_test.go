package recording

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

func formatVoteLine(slot uint64) string {
	vote := types.SignedVote{GroupID: 3, Vote: types.Vote{Data: types.VoteData{Position: types.NewPlainPosition(slot)}}}
	return fmt.Sprintf(`{"time_ms":"5","kind":"vote","group_id":"3","slot":"%d","message":"%s","nodes":["0x01"]}`+"\n",
		slot, ssz.FormatHex(ssz.MarshalUnchecked(&vote)))
}

func TestParseSignatureLogSkipsOnlyTornLines(t *testing.T) {
	log := formatVoteLine(1) + formatVoteLine(2)[:40] + formatVoteLine(3) + formatVoteLine(4)[:90]
	signatures, err := ParseSignatureLog([]byte(log))
	if err != nil || len(signatures) != 2 || signatures[0].GetSlot() != 1 || signatures[1].GetSlot() != 3 || signatures[1].GroupID != 3 {
		t.Fatalf("signatures=%+v err=%v, expected the votes of group 3 for slots 1 and 3", signatures, err)
	}
	if _, err := ParseSignatureLog([]byte(formatVoteLine(1) + `{"kind":"vote","message":"0x00"}`)); err == nil || !strings.Contains(err.Error(), "line 2") {
		t.Fatalf("err=%v, expected an error for line 2", err)
	}
}

func FuzzParseSignatureLog(f *testing.F) {
	f.Add([]byte(formatVoteLine(1) + `{"kind":"block","message":"0x"}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		signatures, _ := ParseSignatureLog(content)
		for _, signature := range signatures {
			if (signature.Header == nil) == (signature.Vote == nil) {
				t.Fatalf("signature=%+v, expected either a header or a vote", signature)
			}
		}
	})
}

func TestHistoryIsCompleteOnlyAfterClose(t *testing.T) {
	directory := t.TempDir()
	writer, err := Create(directory, ssz.MarshalUnchecked(&types.Genesis{}))
	if err != nil {
		t.Fatal(err)
	}
	events := []Event{{Kind: KindHead, TimeMs: 1, Slot: 4, Root: types.Root{7}}, {Kind: KindRecord, TimeMs: 2, Data: []byte{1}}}
	writer.Events.Append(events[1])
	writer.Events.Append(events[0])
	if loaded, err := Load(directory); err != nil || loaded.Manifest.IsComplete {
		t.Fatalf("err=%v, expected an incomplete history before Close", err)
	}
	if err := writer.Close(Manifest{IsComplete: true, Nodes: []Node{{}}}); err != nil {
		t.Fatal(err)
	}
	loaded, err := Load(directory)
	if err != nil || !loaded.Manifest.IsComplete || loaded.Manifest.EventCount != 2 || !reflect.DeepEqual(loaded.Events, events) {
		t.Fatalf("history=%+v err=%v, expected a complete one with events=%+v", loaded, err, events)
	}
	if err := os.WriteFile(filepath.Join(directory, manifestFile), []byte(`{"format_version":2}`), 0o644); err != nil {
		t.Fatal(err)
	}
	if _, err := Load(directory); err == nil || !strings.Contains(err.Error(), "format_version=2") {
		t.Fatalf("err=%v, expected a refusal of format_version=2", err)
	}
}
