// Package config reads the flags, the configuration file and the files that they name (node.md).
package config

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// Settings has the values of the flags.
type Settings struct {
	ConfigFile, NetworkDirectory, DataDirectory, NodeKeyFile, CredentialFile string
	ListenAddress, AdvertiseAddress, HTTPAddress                             string
	Port, DirectPort, HTTPPort, ProfilePort                                  uint16
	BootNodes                                                                []string
	DeniedMembers, HTTPMembers                                               memberList
	TargetPeers, MaxPeers                                                    uint16
	TLSCertificateFile, TLSKeyFile                                           string
	HTTPRateLimit, PoolTransfers                                             uint32
	ServeRate, RetainEpochs                                                  uint64
	PinnedCheckpoint, CheckpointBundle                                       string
	AssumeSynced                                                             bool
	LogFormat, DebugLevel                                                    string

	flags *pflag.FlagSet
}

// AddFlags declares the flags. A flag whose usage names a `file` or `directory` is a path.
func (s *Settings) AddFlags(flags *pflag.FlagSet) {
	s.flags, flags.SortFlags = flags, false
	flags.StringVar(&s.ConfigFile, "config-file", "", "YAML `file` with the flag names as keys; flags override it")
	flags.StringVar(&s.NetworkDirectory, "network-dir", "", "`directory` with genesis.ssz and network.yaml (required)")
	flags.StringVar(&s.DataDirectory, "datadir", "", "`directory` of the store (required)")
	flags.StringVar(&s.NodeKeyFile, "node-key", "", "`file` with the node key's seed in hex (required)")
	flags.StringVar(&s.CredentialFile, "credential", "", "`file` with one credential in hex on each line (required)")
	flags.StringVar(&s.ListenAddress, "listen-address", "127.0.0.1", "IP `address` of the peer port and the direct port")
	flags.Uint16Var(&s.Port, "port", 9000, "peer port")
	flags.Uint16Var(&s.DirectPort, "direct-port", 9001, "port for signers, votes and forwarded transfers")
	flags.StringVar(&s.AdvertiseAddress, "advertise-address", "", "`host` at which others dial this node (default: the listen address)")
	flags.StringSliceVar(&s.BootNodes, "boot-nodes", nil, "comma-separated 0x<public key>@host:port (default: those of network.yaml)")
	flags.Uint16Var(&s.TargetPeers, "target-peers", 10, "number of outbound peers")
	flags.Uint16Var(&s.MaxPeers, "max-peers", 48, "limit on inbound peers; without this flag, the number of members if that is larger")
	flags.Var(&s.DeniedMembers, "deny-members", "comma-separated indices of members whose credentials the node refuses")
	flags.StringVar(&s.HTTPAddress, "http-address", "127.0.0.1", "`address` of the API and /metrics; anything but loopback needs TLS")
	flags.Uint16Var(&s.HTTPPort, "http-port", 5052, "port of the API and /metrics")
	flags.StringVar(&s.TLSCertificateFile, "http-tls-cert", "", "PEM certificate `file`; switches on TLS and tokens")
	flags.StringVar(&s.TLSKeyFile, "http-tls-key", "", "PEM key `file`")
	flags.Var(&s.HTTPMembers, "http-members", "comma-separated indices of other members whose tokens the API accepts")
	flags.Uint32Var(&s.HTTPRateLimit, "http-rate-limit", 50_000, "transfers a second for each token's member")
	flags.Uint32Var(&s.PoolTransfers, "pool-transfers", 0, "limit on queued transfers (default max(200000, 4 * block limit))")
	flags.Uint64Var(&s.ServeRate, "serve-rate", 100<<20, "bytes a second for all responses to peers")
	flags.Uint64Var(&s.RetainEpochs, "retain-epochs", 0, "finalized epochs of history to keep, at least 2; 0 keeps everything")
	flags.StringVar(&s.PinnedCheckpoint, "wss-checkpoint", "", "trusted checkpoint, as 0x<block root>:<epoch>")
	flags.StringVar(&s.CheckpointBundle, "checkpoint-bundle", "", "`file` or HTTP(S) URL with a checkpoint bundle to start from")
	flags.BoolVar(&s.AssumeSynced, "assume-synced", false, "become ready without a recent block, to restart a halted network on new disks")
	flags.StringVar(&s.LogFormat, "log-format", "text", "text or json")
	flags.StringVar(&s.DebugLevel, "debug-level", "info", "debug, info, warn or error")
	flags.Uint16Var(&s.ProfilePort, "pprof-port", 0, "if not 0, serve Go's profiles on this loopback port")
	flags.VisitAll(func(flag *pflag.Flag) {
		if strings.HasPrefix(flag.Value.Type(), "uint") {
			flag.Value = decimalValue{flag.Value}
		}
	})
}

// HasMaxPeers reports whether the command line or the file has set max-peers.
func (s *Settings) HasMaxPeers() bool { return s.flags.Changed("max-peers") }

// IsURL reports whether a --checkpoint-bundle value is not a path.
func IsURL(value string) bool {
	value = strings.ToLower(value)
	return strings.HasPrefix(value, "http://") || strings.HasPrefix(value, "https://")
}

// ApplyFile reads the settings that the command line lacks from the configuration file (NODE-FLAGS-1) after the flags were parsed.
func (s *Settings) ApplyFile() error {
	if s.ConfigFile == "" {
		return nil
	}
	var values map[string]yaml.Node
	err := readYAML(s.ConfigFile, &values)
	for name, node := range values {
		if setErr := s.applyValue(name, &node); setErr != nil && err == nil {
			err = fmt.Errorf("%s, line %d: key %s: %w", s.ConfigFile, node.Line, name, setErr)
		}
	}
	return err
}

func (s *Settings) applyValue(name string, node *yaml.Node) error {
	flag := s.flags.Lookup(name)
	if flag == nil || name == "config-file" || name == "help" || name == "version" {
		return errors.New("unknown key")
	}
	if flag.Changed || node.Tag == "!!null" {
		return nil
	}
	if list, isList := flag.Value.(pflag.SliceValue); isList && node.Kind == yaml.SequenceNode {
		var elements []string
		flag.Changed = true
		return errors.Join(node.Decode(&elements), list.Replace(elements))
	}
	var value string
	if err := node.Decode(&value); err != nil {
		return err
	}
	kind, _ := pflag.UnquoteUsage(flag)
	if (kind == "file" || kind == "directory") && value != "" && !filepath.IsAbs(value) && !IsURL(value) {
		value = filepath.Join(filepath.Dir(s.ConfigFile), value)
	}
	if flag.Value.Type() == "bool" {
		isSet, isKnown := booleanWords[strings.ToLower(value)]
		if !isKnown {
			return fmt.Errorf("value=%q, expected true, false, yes, no, on or off", value)
		}
		value = strconv.FormatBool(isSet)
	}
	return s.flags.Set(name, value)
}

// RequireFlags returns an error that names the first of the flags that is empty.
func (s *Settings) RequireFlags(names ...string) error {
	for _, name := range names {
		if s.flags.Lookup(name).Value.String() == "" {
			return fmt.Errorf("--%s is required", name)
		}
	}
	return nil
}

// Validate checks the settings of a node, and fills in the advertised address.
func (s *Settings) Validate() error {
	if err := s.RequireFlags("network-dir", "datadir", "node-key", "credential"); err != nil {
		return err
	}
	listenIP, err := netip.ParseAddr(s.ListenAddress)
	if err != nil {
		return fmt.Errorf("--listen-address=%q, expected an IP address", s.ListenAddress)
	}
	if s.AdvertiseAddress == "" && !listenIP.IsUnspecified() {
		s.AdvertiseAddress = s.ListenAddress
	}
	if strings.HasPrefix(s.AdvertiseAddress, "[") && strings.HasSuffix(s.AdvertiseAddress, "]") {
		s.AdvertiseAddress = s.AdvertiseAddress[1 : len(s.AdvertiseAddress)-1]
	}
	advertisedIP, err := netip.ParseAddr(s.AdvertiseAddress)
	switch {
	case advertisedIP.Unmap().IsUnspecified():
		return fmt.Errorf("--advertise-address=%s is unspecified, expected a host that others can dial", s.AdvertiseAddress)
	case err != nil && strings.ContainsAny(s.AdvertiseAddress, ":/[] "):
		return fmt.Errorf("--advertise-address=%q, expected an IP address or a DNS name without a port; --port and --direct-port set the ports", s.AdvertiseAddress)
	case s.AdvertiseAddress == "":
		return fmt.Errorf("--advertise-address is required with --listen-address=%s", s.ListenAddress)
	case len(JoinAddress(s.AdvertiseAddress, 65535)) > 128:
		return fmt.Errorf("--advertise-address has %d bytes, expected at most 128 with the port", len(s.AdvertiseAddress))
	case s.Port == 0 || s.DirectPort == 0:
		return fmt.Errorf("--port=%d and --direct-port=%d, expected ports that others can dial", s.Port, s.DirectPort)
	case (s.TLSCertificateFile == "") != (s.TLSKeyFile == ""):
		return errors.New("--http-tls-cert and --http-tls-key must be given together")
	case s.TLSCertificateFile == "" && !wire.IsLoopbackHost(s.HTTPAddress):
		return fmt.Errorf("API-AUTH-1: --http-address=%s is not loopback, so TLS is required: set --http-tls-cert and --http-tls-key", s.HTTPAddress)
	case s.RetainEpochs == 1:
		return errors.New("--retain-epochs=1, expected 0 or at least 2")
	case s.ServeRate == 0 || s.HTTPRateLimit == 0:
		return fmt.Errorf("--serve-rate=%d and --http-rate-limit=%d, expected positive rates", s.ServeRate, s.HTTPRateLimit)
	}
	return nil
}

// JoinAddress returns host:port.
func JoinAddress(host string, port uint16) string { return net.JoinHostPort(host, fmt.Sprint(port)) }

// NewLogger returns a logger with the format and level of the flags.
func (s *Settings) NewLogger(output io.Writer) (*slog.Logger, error) {
	level, isKnown := map[string]slog.Level{"debug": slog.LevelDebug, "info": slog.LevelInfo,
		"warn": slog.LevelWarn, "error": slog.LevelError}[strings.ToLower(s.DebugLevel)]
	if !isKnown {
		return nil, fmt.Errorf("--debug-level=%q, expected debug, info, warn or error", s.DebugLevel)
	}
	switch options := (&slog.HandlerOptions{Level: level}); strings.ToLower(s.LogFormat) {
	case "text":
		return slog.New(slog.NewTextHandler(output, options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(output, options)), nil
	}
	return nil, fmt.Errorf("--log-format=%q, expected text or json", s.LogFormat)
}

// ParsePin parses --wss-checkpoint. It returns nil for an empty value.
func ParsePin(text string) (pin *chain.Pin, err error) {
	if text == "" {
		return nil, nil
	}
	pin = new(chain.Pin)
	root, epoch, _ := strings.Cut(text, ":")
	pin.Epoch, err = strconv.ParseUint(epoch, 10, 40)
	if err != nil || parseLenientHex(pin.Root[:], root) != nil {
		return nil, fmt.Errorf("--wss-checkpoint=%q, expected 0x<block root>:<epoch>", text)
	}
	return pin, nil
}

// GetBootNodes parses --boot-nodes if it is set, and otherwise the network's.
func (s *Settings) GetBootNodes(network *NetworkFile) (records []types.PeerEntry, err error) {
	entries := network.BootNodes
	if s.flags.Changed("boot-nodes") {
		entries = s.BootNodes
	}
	for _, entry := range entries {
		record, err := parseBootNode(entry)
		if err != nil {
			return nil, err
		}
		records = append(records, record)
	}
	return records, nil
}

func parseBootNode(text string) (types.PeerEntry, error) {
	key, address, _ := strings.Cut(strings.TrimSpace(text), "@")
	record := types.PeerEntry{PeerAddress: []byte(address)}
	host, port, _ := net.SplitHostPort(address)
	if _, err := strconv.ParseUint(port, 10, 16); err != nil || host == "" || len(address) > 128 || parseLenientHex(record.PublicKey[:], key) != nil {
		return record, fmt.Errorf("boot node %q, expected 0x<public key>@host:port", text)
	}
	return record, nil
}
