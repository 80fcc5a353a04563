package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/pflag"
)

const requiredKeys = "network-dir: network\ndatadir: /data\nnode-key: key\ncredential: credential\n"

func parseFlags(t *testing.T, file string, arguments ...string) (*Config, error) {
	path := filepath.Join(t.TempDir(), "node.yaml")
	if err := os.WriteFile(path, []byte(file), 0o600); err != nil {
		t.Fatal(err)
	}
	flags := pflag.NewFlagSet("test", pflag.ContinueOnError)
	c := Register(flags)
	if err := flags.Parse(append(arguments, "--config-file", path)); err != nil {
		t.Fatal(err)
	}
	return c, c.Complete(flags)
}

func TestFlagsOverrideTheFileAndPathsAreRelativeToIt(t *testing.T) {
	c, err := parseFlags(t, requiredKeys+"port: 1\ndirect-port: 2\nboot-nodes: []\ndebug-level: INFO\nassume-synced: Yes\n", "--port", "3")
	if err != nil || c.Port != 3 || c.DirectPort != 2 || c.BootNodes == nil || c.DataDirectory != "/data" ||
		c.NodeKeyPath != filepath.Join(filepath.Dir(c.configPath), "key") {
		t.Fatalf("config=%+v, error=%v", c, err)
	}
}

func TestBadSettingsNameTheirCause(t *testing.T) {
	for line, expected := range map[string]string{
		"colour: red": `line 5: key "colour" is unknown`, "port: 70000": `key "port"`, "retain-epochs: 1": "--retain-epochs=1",
		"pool-transfers: 1": "--pool-transfers=1", "deny-members: [010]": "leading zero",
		"http-address: 192.0.2.1": "API-AUTH-1", "listen-address: 0.0.0.0": "--advertise-address", "wss-checkpoint: '0x00:1'": "--wss-checkpoint",
		"---\nport: 1": "second YAML document", "deny-members: [1, x]": `member="x"`,
		"max-peers: 010": "leading zero", "assume-synced: 1": "true, false", "debug-level: info+2": "--debug-level",
		"advertise-address: '[::]'": "unspecified", "advertise-address: localhost:9000": "without a port",
	} {
		if _, err := parseFlags(t, requiredKeys+line); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error=%v, expected one with %q", line, err, expected)
		}
	}
}

func TestNodeKeyMustBePrivate(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	if err := os.WriteFile(path, []byte(" 0X"+strings.Repeat("AB", 32)+"\r\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if key, err := ReadNodeKey(path); err != nil || key[0] != 0xab {
		t.Fatalf("error=%v, expected the key", err)
	}
	if err := os.Chmod(path, 0o640); err != nil {
		t.Fatal(err)
	}
	if _, err := ReadNodeKey(path); err == nil {
		t.Fatal("a key that its group can read was accepted")
	}
}

func FuzzParsers(f *testing.F) {
	for _, seed := range []string{requiredKeys, strings.Repeat("00", 121), "0x" + strings.Repeat("00", 32) + "@[::1]:9000"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		flags := pflag.NewFlagSet("test", pflag.ContinueOnError)
		Register(flags)
		_ = applyFile(flags, []byte(text), "/")
		if credentials, err := parseCredentials(text); err == nil && len(credentials) == 0 {
			t.Fatalf("text=%q gave no credential and no error", text)
		}
		if records, err := ParseBootNodes([]string{text}); err == nil && !strings.Contains(text, string(records[0].PeerAddress)) {
			t.Fatalf("text=%q gave address=%q", text, records[0].PeerAddress)
		}
	})
}

func TestBracketedAdvertiseAddressIsNormalized(t *testing.T) {
	if c, err := parseFlags(t, requiredKeys, "--advertise-address", "[::1]"); err != nil || c.AdvertiseAddress != "::1" {
		t.Fatalf("address=%q, error=%v, expected ::1", c.AdvertiseAddress, err)
	}
}
