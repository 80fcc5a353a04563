package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/protocol/networkdir"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
)

func TestStateDiffExplainsADivergedDirectory(t *testing.T) {
	b, directory := builder.New(1, builder.NewSmallLayout()), t.TempDir()
	networkPath := filepath.Join(directory, "network")
	if _, err := networkdir.Create(networkPath, b.Genesis, nil); err != nil {
		t.Fatal(err)
	}
	correct := b.Extend(b.Origin, 1, types.BlockBody{Transfers: b.ChainTransfers(b.Origin.State, builder.NewTransfer(0, 1, 5))})
	wrongState := ssz.Clone(correct.State)
	wrongState.Accounts[1].Balance = 1000
	for name, value := range map[string]any{"pre_state.ssz": b.Origin.State, "block.ssz": correct.Block, "post_state.ssz": wrongState} {
		if err := os.WriteFile(filepath.Join(directory, name), ssz.MarshalUnchecked(value), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	for _, c := range []struct {
		arguments                     []string
		expectedOutput, expectedError string
	}{
		{[]string{directory, "--network-dir", networkPath}, `accounts\[1\]\.balance +1000 +1005`, "differ in 1 fields"},
		{[]string{directory, filepath.Join(directory, "post_state.ssz")}, "are equal", "<nil>"},
		{[]string{directory, filepath.Join(directory, "pre_state.ssz"), "--json"}, `"path": "core.slot"`, "differ"},
		{[]string{directory}, "^$", "--network-dir"},
	} {
		var output strings.Builder
		root := newRootCommand()
		root.SetOut(&output)
		root.SetArgs(append([]string{"state", "diff"}, c.arguments...))
		if err := root.Execute(); !strings.Contains(fmt.Sprint(err), c.expectedError) || !regexp.MustCompile(c.expectedOutput).MatchString(output.String()) {
			t.Errorf("arguments=%v: error=%v and output=%q, expected %q and %q", c.arguments, err, output.String(), c.expectedError, c.expectedOutput)
		}
	}
}
