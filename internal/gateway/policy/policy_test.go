package policy

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestInvalidPolicyNamesItsCause(t *testing.T) {
	for content, expected := range map[string]string{
		"":                                        "no keys",
		"# blocked_senders: [1]":                  "no keys",
		"blocked_sender: [1]":                     "unknown key",
		"blocked_senders: 1":                      "expected a list",
		"blocked_senders: 1, 2":                   "expected a list",
		"blocked_senders: [1 2]":                  "expected an account index",
		"blocked_senders: [010]":                  "without leading zeros",
		"blocked_senders: [1]\nblocked_senders:":  "line 2: key=\"blocked_senders\": the key is repeated",
		"max_amount: 100.00":                      "minor units",
		"max_amount:":                             "minor units",
		"max_amount: 1\n---\nmax_amount: 2":       "one document",
		"max_amount: &1 5\nblocked_senders: [*1]": "expected an account index",
	} {
		if _, err := parseRules([]byte(content)); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("content=%q: error=%v, expected %q", content, err, expected)
		}
	}
}

func TestQueuedPaymentsKeepTheLatestValidPolicy(t *testing.T) {
	path := filepath.Join(t.TempDir(), "policy.yaml")
	if err := os.WriteFile(path, []byte("\ufeffblocked_senders:\r\n  - 7 # A court order.\r\n  - \"8\"\r\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	file, err := Open(path)
	if err != nil || os.Remove(path) != nil {
		t.Fatal(err)
	}
	hasChanged, err := file.Reload()
	hasChangedAgain, _ := file.Reload()
	if err == nil || !hasChanged || hasChangedAgain || file.Check(1, 2, 3) == nil || file.CheckQueued(7, 2, 3) == nil ||
		file.CheckQueued(8, 2, 3) == nil || file.CheckQueued(1, 7, 3) != nil {
		t.Errorf("error=%v, expected one report of the missing file, and senders 7 and 8 to stay blocked", err)
	}
}

func FuzzParseRules(f *testing.F) {
	f.Add("blocked_senders: [1, 2]\nblocked_recipients:\n  - 3\nmax_amount: 100\n")
	f.Fuzz(func(t *testing.T, content string) {
		parsed, err := parseRules([]byte(content))
		if err != nil {
			return
		}
		for sender := range parsed.blockedSenders {
			if parsed.checkPayment(sender, 0, 0) == nil {
				t.Errorf("sender=%d is listed and not blocked", sender)
			}
		}
	})
}
