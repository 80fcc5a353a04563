// Package config reads a node's flags, its configuration file and the files that they name (node.md).
package config

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"

	"puddlewick.example/puddlewick/clients/heron/internal/store"
)

// Config holds the flags of node.md.
type Config struct {
	NetworkDirectory, DataDirectory string
	NodeKeyPath, CredentialPath     string
	ListenAddress, AdvertiseAddress string
	Port, DirectPort                uint16
	// BootNodes is nil unless the flag replaces those of network.yaml.
	BootNodes                         []string
	TargetPeers, MaxPeers             uint16
	IsMaxPeersDefault                 bool
	HTTPAddress                       string
	HTTPPort                          uint16
	HTTPCertPath, HTTPKeyPath         string
	HTTPRateLimit                     uint32
	DeniedMembers, HTTPMembers        []uint
	PoolTransfers                     uint32
	ServeRate, RetainEpochs           uint64
	Pin                               *store.Pin
	CheckpointBundle                  string
	IsSyncAssumed                     bool
	LogFormat                         string
	LogLevel                          slog.Level
	PprofPort                         uint16
	configPath, pinText, logLevelText string
}

var requiredFlags = []string{"network-dir", "datadir", "node-key", "credential"}

// pathFlags are relative to the configuration file when they are set in it.
var pathFlags = []string{"network-dir", "datadir", "node-key", "credential", "http-tls-cert", "http-tls-key", "checkpoint-bundle", "fault-file"}

// Register defines the flags on flags and returns the Config that Complete finishes after parsing.
func Register(flags *pflag.FlagSet) *Config {
	c := new(Config)
	flags.StringVar(&c.configPath, "config-file", "", "YAML file with flag names as keys; flags override it")
	flags.StringVar(&c.NetworkDirectory, "network-dir", "", "directory with genesis.ssz and network.yaml (required)")
	flags.StringVar(&c.DataDirectory, "datadir", "", "directory of the node's store (required)")
	flags.StringVar(&c.NodeKeyPath, "node-key", "", "file with the node key's seed in hex (required)")
	flags.StringVar(&c.CredentialPath, "credential", "", "file with the node's credentials in hex, one on each line (required)")
	flags.StringVar(&c.ListenAddress, "listen-address", "127.0.0.1", "IP address of the peer port and the direct port")
	flags.Uint16Var(&c.Port, "port", 9000, "peer port")
	flags.Uint16Var(&c.DirectPort, "direct-port", 9001, "port for signers, votes and forwarded transfers")
	flags.StringVar(&c.AdvertiseAddress, "advertise-address", "", "host that peers dial (default: the listen address)")
	flags.StringSliceVar(&c.BootNodes, "boot-nodes", nil, "0x<public key>@host:port of each boot node (default: those of network.yaml)")
	flags.Uint16Var(&c.TargetPeers, "target-peers", 10, "outbound peers")
	flags.Uint16Var(&c.MaxPeers, "max-peers", 48, "inbound peers; without this option, the number of members if that is larger")
	flags.StringVar(&c.HTTPAddress, "http-address", "127.0.0.1", "address of the API and /metrics")
	flags.Uint16Var(&c.HTTPPort, "http-port", 5052, "port of the API and /metrics")
	flags.StringVar(&c.HTTPCertPath, "http-tls-cert", "", "PEM certificate; switches on TLS and tokens")
	flags.StringVar(&c.HTTPKeyPath, "http-tls-key", "", "PEM private key of --http-tls-cert")
	flags.Uint32Var(&c.HTTPRateLimit, "http-rate-limit", 50_000, "transfers a second for each token's member")
	flags.Var((*memberList)(&c.HTTPMembers), "http-members", "other members whose API tokens the node accepts")
	flags.Var((*memberList)(&c.DeniedMembers), "deny-members", "members whose credentials the node refuses")
	flags.Uint32Var(&c.PoolTransfers, "pool-transfers", 0, "queued transfers (default: max(200000, 4 * the block limit))")
	flags.Uint64Var(&c.ServeRate, "serve-rate", 100<<20, "bytes a second for all responses to peers")
	flags.Uint64Var(&c.RetainEpochs, "retain-epochs", 0, "finalized epochs of history to keep, at least 2; 0 keeps everything")
	flags.StringVar(&c.pinText, "wss-checkpoint", "", "trusted checkpoint as 0x<block root>:<epoch>")
	flags.StringVar(&c.CheckpointBundle, "checkpoint-bundle", "", "file or HTTP(S) URL of a checkpoint bundle")
	flags.BoolVar(&c.IsSyncAssumed, "assume-synced", false, "become ready without a recent block, to restart a network on new disks")
	flags.StringVar(&c.LogFormat, "log-format", "text", "text or json")
	flags.StringVar(&c.logLevelText, "debug-level", "info", "debug, info, warn or error")
	flags.Uint16Var(&c.PprofPort, "pprof-port", 0, "if not 0, serve Go's profiles on this loopback port")
	flags.VisitAll(func(flag *pflag.Flag) {
		if valueType := flag.Value.Type(); valueType == "bool" || strings.HasPrefix(valueType, "uint") {
			flag.Value = strictValue{flag.Value}
		}
	})
	return c
}

// Complete applies the configuration file below the parsed flags (NODE-FLAGS-1) and checks the result.
func (c *Config) Complete(flags *pflag.FlagSet) error {
	if c.configPath != "" {
		data, err := os.ReadFile(c.configPath)
		if err == nil {
			err = applyFile(flags, data, filepath.Dir(c.configPath))
		}
		if err != nil {
			return fmt.Errorf("--config-file %s: %w", c.configPath, err)
		}
	}
	c.IsMaxPeersDefault = !flags.Changed("max-peers")
	if flags.Changed("boot-nodes") && c.BootNodes == nil {
		c.BootNodes = []string{}
	}
	for _, name := range requiredFlags {
		if flags.Lookup(name).Value.String() == "" {
			return fmt.Errorf("--%s is required", name)
		}
	}
	if err := c.checkAddresses(); err != nil {
		return err
	}
	return c.checkOptions()
}

// IsURL reports whether a --checkpoint-bundle value is a URL and not a path.
func IsURL(text string) bool {
	return strings.HasPrefix(text, "http://") || strings.HasPrefix(text, "https://")
}

func applyFile(flags *pflag.FlagSet, data []byte, directory string) error {
	var values map[string]yaml.Node
	if err := decodeOneDocument(data, &values); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		node := values[name]
		if flags.Lookup(name) == nil || slices.Contains([]string{"config-file", "help", "version"}, name) {
			return fmt.Errorf("line %d: key %q is unknown", node.Line, name)
		}
		if flags.Changed(name) || node.Tag == "!!null" {
			continue
		}
		var text string
		var err error
		if node.Kind == yaml.SequenceNode && slices.Contains([]string{"boot-nodes", "http-members", "deny-members"}, name) {
			var items []string
			err = node.Decode(&items)
			text = strings.Join(items, ",")
		} else {
			err = node.Decode(&text)
		}
		if slices.Contains(pathFlags, name) && text != "" && !filepath.IsAbs(text) && !IsURL(text) {
			text = filepath.Join(directory, text)
		}
		if err == nil {
			err = flags.Set(name, text)
		}
		if err != nil {
			return fmt.Errorf("line %d: key %q: %w", node.Line, name, err)
		}
	}
	return nil
}

// IsLoopback reports whether host is "localhost" or a loopback address.
func IsLoopback(host string) bool {
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}

func (c *Config) checkAddresses() error {
	listenIP := net.ParseIP(c.ListenAddress)
	switch {
	case listenIP == nil:
		return fmt.Errorf("--listen-address=%q, expected an IP address", c.ListenAddress)
	case c.AdvertiseAddress == "" && listenIP.IsUnspecified():
		return fmt.Errorf("--advertise-address is required with --listen-address=%s", c.ListenAddress)
	case len(c.AdvertiseAddress) > 120:
		return fmt.Errorf("--advertise-address has %d bytes, expected at most 120", len(c.AdvertiseAddress))
	case (c.HTTPCertPath == "") != (c.HTTPKeyPath == ""):
		return errors.New("--http-tls-cert and --http-tls-key are required together")
	case c.HTTPCertPath == "" && !IsLoopback(c.HTTPAddress):
		return fmt.Errorf("API-AUTH-1: --http-address=%q is not a loopback address, so TLS is required (--http-tls-cert and --http-tls-key)", c.HTTPAddress)
	}
	var err error
	c.AdvertiseAddress, err = normalizeAdvertisedHost(cmp.Or(c.AdvertiseAddress, c.ListenAddress))
	return err
}

var logLevels = map[string]slog.Level{"debug": slog.LevelDebug, "info": slog.LevelInfo, "warn": slog.LevelWarn, "error": slog.LevelError}

var hostNamePattern = regexp.MustCompile(`^[\w-]+(\.[\w-]+)*\.?$`)

// normalizeAdvertisedHost returns the form of --advertise-address that goes into Hello.
func normalizeAdvertisedHost(text string) (string, error) {
	host := text
	if strings.HasPrefix(text, "[") && strings.HasSuffix(text, "]") {
		host = text[1 : len(text)-1]
	}
	switch ip := net.ParseIP(host); {
	case ip.IsUnspecified():
		return "", fmt.Errorf("--advertise-address=%q is unspecified, expected an address that peers can dial", text)
	case ip != nil:
		return ip.String(), nil
	case !hostNamePattern.MatchString(text):
		return "", fmt.Errorf("--advertise-address=%q, expected an IP address or a host name, without a port", text)
	}
	return text, nil
}

func (c *Config) checkOptions() error {
	var isKnownLevel bool
	c.LogLevel, isKnownLevel = logLevels[strings.ToLower(c.logLevelText)]
	c.LogFormat = strings.ToLower(c.LogFormat)
	switch {
	case c.RetainEpochs == 1:
		return errors.New("--retain-epochs=1, expected 0 or at least 2")
	case c.PoolTransfers == 1:
		return errors.New("--pool-transfers=1, expected at least 2, since a member gets half")
	case c.ServeRate == 0 || c.HTTPRateLimit == 0:
		return fmt.Errorf("--serve-rate=%d and --http-rate-limit=%d, expected both above 0", c.ServeRate, c.HTTPRateLimit)
	case c.LogFormat != "text" && c.LogFormat != "json":
		return fmt.Errorf("--log-format=%q, expected text or json", c.LogFormat)
	case !isKnownLevel:
		return fmt.Errorf("--debug-level=%q, expected debug, info, warn or error", c.logLevelText)
	case c.pinText == "":
		return nil
	}
	c.Pin = new(store.Pin)
	rootText, epochText, _ := strings.Cut(c.pinText, ":")
	var err error
	c.Pin.Epoch, err = strconv.ParseUint(epochText, 10, 40)
	if err != nil || !decimalPattern.MatchString(epochText) || c.Pin.Root.UnmarshalText([]byte(rootText)) != nil {
		return fmt.Errorf("--wss-checkpoint=%q, expected 0x<block root>:<epoch>", c.pinText)
	}
	return nil
}

// NewLogger returns the logger that the flags describe.
func (c *Config) NewLogger(output io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: c.LogLevel}
	if c.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}

// JoinAddress returns host:port.
func JoinAddress(host string, port uint16) string {
	return net.JoinHostPort(host, strconv.Itoa(int(port)))
}
