package config

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"
)

func loadSettings(t *testing.T, content string, arguments ...string) (*Settings, error) {
	path := filepath.Join(t.TempDir(), "node.yaml")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	settings, flags := new(Settings), pflag.NewFlagSet("", pflag.ContinueOnError)
	settings.AddFlags(flags)
	if err := flags.Parse(append(arguments, "--config-file", path)); err != nil {
		t.Fatal(err)
	}
	return settings, settings.ApplyFile()
}

func TestFlagsOverrideTheFile(t *testing.T) {
	settings, err := loadSettings(t, "datadir: data\nport: 1\ndirect-port: 2\nboot-nodes: [a, b]\ncheckpoint-bundle: https://host/bundle\n", "--port", "3")
	if err != nil || settings.Port != 3 || settings.DirectPort != 2 || !slices.Equal(settings.BootNodes, []string{"a", "b"}) ||
		settings.DataDirectory != filepath.Join(filepath.Dir(settings.ConfigFile), "data") || settings.CheckpointBundle != "https://host/bundle" {
		t.Fatalf("NODE-FLAGS-1: settings=%+v error=%v", settings, err)
	}
	if _, err := loadSettings(t, "port: 1\nprot: 2\n"); err == nil || !strings.Contains(err.Error(), "line 2: key prot") {
		t.Fatalf("error=%v, expected the unknown key and its line", err)
	}
}

func FuzzParseValues(f *testing.F) {
	for _, seed := range []string{"0x" + strings.Repeat("Ab", 32) + ":7", strings.Repeat("ab", 32) + "@[::1]:9000", "boot-nodes: {a: [1]}"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		_, _ = loadSettings(t, text)
		if pin, err := ParsePin(text); err == nil && pin != nil {
			if again, err := ParsePin(pin.String()); err != nil || *again != *pin {
				t.Fatalf("pin=%q gives %v and then %v", text, pin, again)
			}
		}
		if record, err := parseBootNode(text); err == nil && len(record.PeerAddress) > 128 {
			t.Fatalf("boot node=%q has an address of %d bytes, expected at most 128", text, len(record.PeerAddress))
		}
	})
}

func TestBundleErrorsHaveNoSecret(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer server.Close()
	for _, suffix := range []string{"/bundle?token=secret#secret", "/%zz?token=secret"} {
		location := "http://user:secret@" + server.Listener.Addr().String() + suffix
		_, err := ReadBundle(t.Context(), location, time.Minute)
		if err == nil || strings.Contains(err.Error()+RedactLocation(location), "secret") {
			t.Errorf("error=%v location=%q, expected an error and no secret", err, RedactLocation(location))
		}
	}
}

func TestValueSpellings(t *testing.T) {
	for content, expectedValid := range map[string]bool{
		"debug-level: INFO": true, "port: 010": false, "port: 0x10": false,
		"advertise-address: '[::1]'": true, "advertise-address: 0.0.0.0": false, "advertise-address: host:9000": false,
	} {
		settings, err := loadSettings(t, "network-dir: a\ndatadir: b\nnode-key: c\ncredential: d\n"+content)
		if err == nil {
			_, loggerErr := settings.NewLogger(io.Discard)
			err = errors.Join(loggerErr, settings.Validate())
		}
		if (err == nil) != expectedValid {
			t.Errorf("content=%q gives error=%v, expected is_valid=%t", content, err, expectedValid)
		}
	}
}

func TestStalledBundleDownloadTimesOut(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }))
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if _, err := ReadBundle(ctx, server.URL, time.Millisecond); err == nil || !strings.Contains(err.Error(), "bytes arrived in 1ms") {
		t.Fatalf("SYNC-BUNDLE-1: error=%v, expected the idle timeout", err)
	}
}

func TestTLSKeyWithPermissiveModeIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tls.key")
	for mode, isRefused := range map[os.FileMode]bool{0o600: false, 0o644: true, 0o620: true} {
		if err := errors.Join(os.WriteFile(path, nil, 0o600), os.Chmod(path, mode)); err != nil {
			t.Fatal(err)
		}
		if _, err := ReadTLSCertificate(path, path); err == nil || strings.Contains(err.Error(), "chmod 600") != isRefused {
			t.Errorf("mode=%#o error=%v, expected is_mode_refused=%t", mode, err, isRefused)
		}
	}
}
