package main

import (
	"fmt"
	"strings"
	"testing"
)

func runOffline(line string) (string, error) {
	var output strings.Builder
	root := newRootCommand()
	root.SetArgs(strings.Fields(line))
	root.SetOut(&output)
	root.SetErr(&output)
	err := root.Execute()
	return output.String(), err
}

func TestOfflineLaunchCommands(t *testing.T) {
	t.Chdir(t.TempDir())
	const (
		initMember = "member init --dir alder --name alder --validators 1 --initial-balance 1234 heron@a.example:9000"
		assemble   = "genesis assemble alder/contribution.json --genesis-time 2020-01-02T09:00:00Z "
		issueToken = "credential issue token --network-dir yen "
	)
	for _, step := range []struct {
		line, expectedText string
		shouldFail         bool
	}{
		{initMember, "--allow-fewer-clients", true},
		{initMember + " --allow-fewer-clients", "Member key", false},
		{assemble + "--output yen --currency EUE", "ISO 4217", true},
		{assemble + "--output yen --currency JPY --currency-decimals 2", "currency-decimals=2, expected 0", true},
		{assemble + "--output yen --currency jpy", " 1234 JPY", false},
		{assemble + "--output dinar --currency KWD", " 1.234 KWD", false},
		{assemble + "--output euro --currency EUR", "protocol version 3", false},
		{"member configure --dir alder --network-dir yen", "runs only heron", false},
		{issueToken + "--member-key alder/member.key --output first.token", "If it was rotated since", false},
		{issueToken + "--member-key alder/member.key --member 1 --output second.token", "member=1, expected 0", true},
		{issueToken + "--member-key alder/accounts/0.key --member 0 --output second.token", "did not have this key", false},
	} {
		output, err := runOffline(step.line)
		if (err != nil) != step.shouldFail || !strings.Contains(fmt.Sprint(output, err), step.expectedText) {
			t.Errorf("%s: output=%q and error=%v, expected %q with failure=%t", step.line, output, err, step.expectedText, step.shouldFail)
		}
	}
}
