package knownbugs

import (
	"bytes"
	"compress/gzip"
	_ "embed"
	"encoding/json"
	"io"
	"os/exec"
	"path/filepath"
	"reflect"
	"testing"

	"puddlewick.example/puddlewick/tests/shell"
)

// twoCertificatesVector is case 261999 of `puddlewick fuzz --seed 1`.
//
//go:embed testdata/two-certificates.jsonl.gz
var twoCertificatesVector []byte

// See journal/bug-862-two-certificates-for-one-slot.md.
func TestClientsAgreeAfterTwoCertificatesForOneSlot(t *testing.T) {
	reader, err := gzip.NewReader(bytes.NewReader(twoCertificatesVector))
	if err != nil {
		t.Fatal(err)
	}
	line, err := io.ReadAll(reader)
	if err != nil {
		t.Fatal(err)
	}
	var vector struct{ Expected any }
	if err := json.Unmarshal(line, &vector); err != nil {
		t.Fatal(err)
	}
	var divergedClients []string
	for _, client := range []string{"heron", "coot", "teal"} {
		command := exec.CommandContext(t.Context(), filepath.Join(shell.PrepareBinDirectory(t), client), "vector-runner")
		command.Stdin = bytes.NewReader(line)
		output, err := command.Output()
		if err != nil {
			t.Fatalf("client=%s: %v", client, err)
		}
		var actual any
		if err := json.Unmarshal(output, &actual); err != nil {
			t.Fatalf("client=%s: %v", client, err)
		}
		if !reflect.DeepEqual(actual, vector.Expected) {
			divergedClients = append(divergedClients, client)
		}
	}
	ExpectFailure(t, len(divergedClients) > 0, "clients=%v differ from the reference, expected none", divergedClients)
}
