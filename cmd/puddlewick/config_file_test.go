package main

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

func TestConfigFileSetsTheFlagsThatTheCommandLineLacks(t *testing.T) {
	flags := newGatewayCommand().Flags()
	err := flags.Parse([]string{"--node", "https://override.example", "--member", "3"})
	if err == nil {
		err = applyConfigFile(flags, []byte(`
node: [https://a.example, https://b.example]
member: 7
max-requests: 010
key: [accounts, /hsm/7.key]
policy: policy.yaml
allow-history-gap: true
balance-floor: 7=500`), "/etc/gateway")
	}
	if err != nil {
		t.Fatal(err)
	}
	for name, expected := range map[string]string{
		"node": "[https://override.example]", "member": "3", "max-requests": "10", "key": "[/etc/gateway/accounts,/hsm/7.key]",
		"policy": "/etc/gateway/policy.yaml", "allow-history-gap": "true", "balance-floor": "[7=500]",
	} {
		if flag := flags.Lookup(name); flag.Value.String() != expected || !flag.Changed {
			t.Errorf("%s=%s, expected %s", name, flag.Value, expected)
		}
	}
}

func TestInvalidConfigFileNamesItsCause(t *testing.T) {
	for content, expected := range map[string]string{
		"":                              "expected one YAML document",
		"member: 1\n---\npolicy: a":     "text follows it",
		"member: 1\nmember: 2":          "already defined",
		"member: 1\npolcy: policy.yaml": `line 2: key="polcy": unknown key`,
		"config-file: other.yaml":       "unknown key",
		"policy:":                       "expected one file",
		"policy: [a.yaml, b.yaml]":      "expected one file",
		"balance-floor: {7: 500}":       "expected one ACCOUNT=MINOR_UNITS",
		"member: 1.0":                   "expected a whole number",
	} {
		if err := applyConfigFile(newGatewayCommand().Flags(), []byte(content), "."); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("content=%q: error=%v, expected %q", content, err, expected)
		}
	}
}

func FuzzApplyConfigFile(f *testing.F) {
	example, err := os.ReadFile("../../deploy/gateway/gateway.yaml")
	if err == nil {
		err = applyConfigFile(newGatewayCommand().Flags(), example, ".")
	}
	if err != nil {
		f.Fatal(err)
	}
	f.Add(example)
	f.Fuzz(func(t *testing.T, content []byte) {
		flags := newGatewayCommand().Flags()
		if err := applyConfigFile(flags, content, "/etc"); err == nil && flags.Changed("policy") && flags.Lookup("policy").Value.String() == "" {
			t.Errorf("content=%q has a policy, expected its path", content)
		}
	})
}
