package options

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/pflag"
)

const requiredKeys = "network-dir: ../network\ndatadir: /data\nnode-key: key\ncredential: credential\n"

func parseOptions(t *testing.T, config string, arguments ...string) (*Options, error) {
	path := filepath.Join(t.TempDir(), "node.yaml")
	parsed, flags := new(Options), pflag.NewFlagSet("", pflag.ContinueOnError)
	parsed.AddFlags(flags)
	if err := os.WriteFile(path, []byte(requiredKeys+config), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := flags.Parse(append(arguments, "--config-file", path)); err != nil {
		t.Fatal(err)
	}
	return parsed, parsed.Complete(flags)
}

func TestFlagsOverrideTheFileAndPathsAreRelativeToIt(t *testing.T) {
	parsed, err := parseOptions(t, "port: 1\ndirect-port: 2\nboot-nodes: []\n", "--port", "3")
	if err != nil || parsed.Port != 3 || parsed.DirectPort != 2 || parsed.BootNodes == nil || parsed.DataDirectory != "/data" ||
		parsed.NodeKeyFile != filepath.Join(filepath.Dir(parsed.ConfigFile), "key") {
		t.Errorf("options=%+v, error=%v", parsed, err)
	}
}

func TestWrongSettingsNameTheirCause(t *testing.T) {
	for config, expected := range map[string]string{
		"prot: 1": `unknown key "prot"`, "port: 70000": "port", "port: [1]": "single value", "retain-epochs: 1": "at least 2",
		"http-address: 0.0.0.0": "API-AUTH-1", "listen-address: 0.0.0.0": "advertise-address", "wss-checkpoint: 0x12:3": "wss-checkpoint",
		"port: 021062": "leading zero", "port: 1\nport: 2": "already defined", "---\nport: 1": "second YAML document", "assume-synced: 1": "true, false",
		`advertise-address: "[::]"`: "unspecified", "advertise-address: bank.example:9000": "without a port", "deny-members: [256]": "below 256",
	} {
		if _, err := parseOptions(t, config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error=%v, expected it to contain %q", config, err, expected)
		}
	}
}

func TestNodeKeyMustBePrivate(t *testing.T) {
	for mode, isAccepted := range map[os.FileMode]bool{0o600: true, 0o640: false} {
		path := filepath.Join(t.TempDir(), "key")
		if os.WriteFile(path, []byte(" 0x"+strings.Repeat("AB", 32)+"\n"), mode) != nil || os.Chmod(path, mode) != nil {
			t.Fatal("the key file could not be written")
		}
		if _, err := ReadNodeKey(path); (err == nil) != isAccepted {
			t.Errorf("mode=%#o: error=%v, expected accepted=%t", mode, err, isAccepted)
		}
	}
}

func FuzzConfigFile(f *testing.F) {
	f.Add(requiredKeys + "boot-nodes: [\"0x" + strings.Repeat("00", 32) + "@localhost:1\"]\nwss-checkpoint: x:1\n")
	f.Fuzz(func(t *testing.T, config string) {
		parsed, flags := new(Options), pflag.NewFlagSet("", pflag.ContinueOnError)
		parsed.AddFlags(flags)
		if applyConfig(flags, []byte(config), "/") != nil || parsed.Complete(flags) != nil {
			return
		}
		if records, err := ParseBootNodes(parsed.BootNodes); err == nil && len(records) != len(parsed.BootNodes) {
			t.Fatalf("records=%d, expected %d", len(records), len(parsed.BootNodes))
		}
	})
}

func TestSpellingsOfASettingAreEquivalent(t *testing.T) {
	parsed, err := parseOptions(t, "debug-level: INFO\r\nassume-synced: Yes\r\nadvertise-address: '[::1]'\r\ndeny-members: [1, 20]\r\n---\r\n")
	if err != nil || parsed.DebugLevel != "info" || !parsed.AssumeSynced || parsed.AdvertiseAddress != "::1" || parsed.DeniedMembers.String() != "1,20" {
		t.Errorf("options=%+v, error=%v", parsed, err)
	}
}

func TestTLSKeyThatOthersCanAccessIsRefused(t *testing.T) {
	settings := Options{TLSKeyFile: filepath.Join(t.TempDir(), "tls.key")}
	for mode, isRefused := range map[os.FileMode]bool{0o600: false, 0o640: true, 0o602: true} {
		if err := errors.Join(os.WriteFile(settings.TLSKeyFile, nil, mode), os.Chmod(settings.TLSKeyFile, mode)); err != nil {
			t.Fatal(err)
		}
		if _, err := settings.ReadTLSCertificate(); strings.Contains(fmt.Sprint(err), "has mode=") != isRefused {
			t.Errorf("mode=%#o: error=%v, expected is_refused=%t", mode, err, isRefused)
		}
	}
}
