package launch_test

import (
	"strings"
	"testing"

	"puddlewick.example/puddlewick/tests/shell"
)

func TestLoadChecksEveryResultAndAudits(t *testing.T) {
	t.Parallel()
	s := shell.New(t)
	s.Run("devnet up --dir net --nodes 4 --detach " + getChainFlags(s))
	s.RunAtCleanup("devnet down --dir net")
	waitUntilReady(s, "devnet status --dir net", 4)
	output := s.Run("load --devnet net --rate 100 --slots 6 --audit")
	for _, expected := range []string{" 0 unresolved", " 0 wrong answers", "the reference reproduced every root"} {
		if !strings.Contains(output, expected) {
			t.Errorf("output=%q, expected %q", output, expected)
		}
	}
}
