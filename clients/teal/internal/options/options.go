// Package options parses a node's flags, configuration file, key files and network directory
// (node.md).
package options

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/pflag"

	"puddlewick.example/puddlewick/clients/teal/internal/jsontext"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// Options holds the command-line flags that every client accepts (NODE-FLAGS-1).
type Options struct {
	ConfigFile, NetworkDirectory, DataDirectory, NodeKeyFile, CredentialFile string

	ListenAddress, AdvertiseAddress string
	Port, DirectPort                uint16
	// BootNodes is nil unless the flag or the configuration file sets it.
	BootNodes                  []string
	TargetPeers, MaxPeers      int
	DeniedMembers, HTTPMembers MemberList
	// HasMaxPeers is true if the flag or the configuration file sets MaxPeers, which is otherwise only the least limit.
	HasMaxPeers bool

	HTTPAddress, TLSCertificateFile, TLSKeyFile string
	HTTPPort, ProfilePort                       uint16

	HTTPRateLimit, PoolTransfers, ServeRate int
	RetainEpochs                            uint64
	WSSCheckpoint, CheckpointBundle         string
	AssumeSynced                            bool
	LogFormat, DebugLevel                   string
}

// AddFlags defines the flags and sets their defaults.
func (o *Options) AddFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.ConfigFile, "config-file", "", "YAML file with flag names as keys; flags override it")
	flags.StringVar(&o.NetworkDirectory, "network-dir", "", "directory with genesis.ssz and network.yaml (required)")
	flags.StringVar(&o.DataDirectory, "datadir", "", "directory of the node's store (required)")
	flags.StringVar(&o.NodeKeyFile, "node-key", "", "file with the node key's seed as 64 hex digits (required)")
	flags.StringVar(&o.CredentialFile, "credential", "", "file with one credential in hex on each line (required)")
	flags.StringVar(&o.ListenAddress, "listen-address", "127.0.0.1", "IP address of the peer port and the direct port")
	flags.Uint16Var(&o.Port, "port", 9000, "peer port")
	flags.Uint16Var(&o.DirectPort, "direct-port", 9001, "port for signers and forwarded transfers")
	flags.StringVar(&o.AdvertiseAddress, "advertise-address", "", "host that other nodes dial (default: the listen address)")
	flags.StringSliceVar(&o.BootNodes, "boot-nodes", nil, "comma-separated 0x<public key>@host:port (default: those of network.yaml)")
	flags.IntVar(&o.TargetPeers, "target-peers", 10, "number of outbound peers")
	flags.IntVar(&o.MaxPeers, "max-peers", 48, "maximum number of inbound peers; the default rises to the number of members")
	flags.Var(&o.DeniedMembers, "deny-members", "comma-separated indices of members whose credentials the node refuses")
	flags.Var(&o.HTTPMembers, "http-members", "comma-separated indices of other members whose tokens the node accepts")
	flags.StringVar(&o.HTTPAddress, "http-address", "127.0.0.1", "address of the API and /metrics")
	flags.Uint16Var(&o.HTTPPort, "http-port", 5052, "port of the API and /metrics")
	flags.StringVar(&o.TLSCertificateFile, "http-tls-cert", "", "PEM certificate; switches on TLS and tokens")
	flags.StringVar(&o.TLSKeyFile, "http-tls-key", "", "PEM key of --http-tls-cert")
	flags.IntVar(&o.HTTPRateLimit, "http-rate-limit", 50_000, "transfers a second for each token's member")
	flags.IntVar(&o.PoolTransfers, "pool-transfers", 0, "maximum number of queued transfers (default: max(200000, 4 * block limit))")
	flags.IntVar(&o.ServeRate, "serve-rate", 100<<20, "bytes a second for all responses to peers")
	flags.Uint64Var(&o.RetainEpochs, "retain-epochs", 0, "number of finalized epochs to keep, at least 2; 0 keeps everything")
	flags.StringVar(&o.WSSCheckpoint, "wss-checkpoint", "", "0x<block root>:<epoch> that the finalized chain must have")
	flags.StringVar(&o.CheckpointBundle, "checkpoint-bundle", "", "file or HTTP(S) URL of a checkpoint bundle to start from")
	flags.BoolVar(&o.AssumeSynced, "assume-synced", false, "become ready without a recent block, to restart a network on new disks")
	flags.StringVar(&o.LogFormat, "log-format", "text", "text or json")
	flags.StringVar(&o.DebugLevel, "debug-level", "info", "debug, info, warn or error")
	flags.Uint16Var(&o.ProfilePort, "pprof-port", 0, "if not 0, serve Go's profiles on this loopback port")
	flags.VisitAll(func(flag *pflag.Flag) { flag.Value = strictValue{flag.Value} })
}

// Complete applies the configuration file to the flags that were not given, and checks the result.
func (o *Options) Complete(flags *pflag.FlagSet) error {
	if o.ConfigFile != "" {
		data, err := os.ReadFile(o.ConfigFile)
		if err == nil {
			err = applyConfig(flags, data, filepath.Dir(o.ConfigFile))
		}
		if err != nil {
			return fmt.Errorf("read config-file=%s: %w", o.ConfigFile, err)
		}
	}
	if flags.Changed("boot-nodes") && o.BootNodes == nil {
		o.BootNodes = []string{}
	}
	o.HasMaxPeers = flags.Changed("max-peers")
	for _, name := range []string{"network-dir", "datadir", "node-key", "credential"} {
		if flags.Lookup(name).Value.String() == "" {
			return fmt.Errorf("--%s is required", name)
		}
	}
	o.LogFormat, o.DebugLevel = strings.ToLower(o.LogFormat), strings.ToLower(o.DebugLevel)
	return errors.Join(o.checkLimits(), o.checkAddresses())
}

// IsURL reports whether a --checkpoint-bundle value is an HTTP(S) URL.
func IsURL(text string) bool {
	return strings.HasPrefix(text, "http://") || strings.HasPrefix(text, "https://")
}

func (o *Options) checkLimits() error {
	for _, limit := range []struct {
		name           string
		value, minimum int
	}{
		{"target-peers", o.TargetPeers, 0}, {"max-peers", o.MaxPeers, 0}, {"http-rate-limit", o.HTTPRateLimit, 1},
		{"pool-transfers", o.PoolTransfers, 0}, {"serve-rate", o.ServeRate, 1},
	} {
		if limit.value < limit.minimum {
			return fmt.Errorf("--%s=%d, expected at least %d", limit.name, limit.value, limit.minimum)
		}
	}
	switch {
	case o.RetainEpochs == 1:
		return errors.New("--retain-epochs=1, expected 0 or at least 2")
	case o.LogFormat != "text" && o.LogFormat != "json":
		return fmt.Errorf("--log-format=%q, expected text or json", o.LogFormat)
	case !slices.Contains([]string{"debug", "info", "warn", "error"}, o.DebugLevel):
		return fmt.Errorf("--debug-level=%q, expected debug, info, warn or error", o.DebugLevel)
	}
	_, err := o.GetPin()
	return err
}

func (o *Options) checkAddresses() error {
	listenAddress, err := netip.ParseAddr(o.ListenAddress)
	switch {
	case err != nil:
		return fmt.Errorf("--listen-address=%q, expected an IP address", o.ListenAddress)
	case o.AdvertiseAddress == "" && listenAddress.IsUnspecified():
		return fmt.Errorf("--advertise-address is required with --listen-address=%s", o.ListenAddress)
	case len(o.AdvertiseAddress) > 120:
		return fmt.Errorf("--advertise-address has %d bytes, expected at most 120", len(o.AdvertiseAddress))
	case (o.TLSCertificateFile == "") != (o.TLSKeyFile == ""):
		return errors.New("--http-tls-cert and --http-tls-key must be given together")
	case o.TLSCertificateFile == "" && !IsLoopback(o.HTTPAddress):
		return fmt.Errorf("--http-address=%q is not a loopback address, so TLS is required: set --http-tls-cert and --http-tls-key (API-AUTH-1)", o.HTTPAddress)
	}
	if o.AdvertiseAddress == "" {
		o.AdvertiseAddress = o.ListenAddress
	}
	return o.normalizeAdvertiseAddress()
}

func (o *Options) normalizeAdvertiseAddress() error {
	host := o.AdvertiseAddress
	if strings.HasPrefix(host, "[") && strings.HasSuffix(host, "]") {
		host = host[1 : len(host)-1]
	}
	address, err := netip.ParseAddr(host)
	switch {
	case err == nil && address.Unmap().IsUnspecified():
		return fmt.Errorf("--advertise-address=%s is unspecified, expected a host that other nodes can dial", o.AdvertiseAddress)
	case err == nil:
		o.AdvertiseAddress = address.String()
	case strings.ContainsAny(o.AdvertiseAddress, ":[]/ "):
		return fmt.Errorf("--advertise-address=%q, expected an IP address or a DNS name without a port", o.AdvertiseAddress)
	}
	return nil
}

// IsLoopback reports whether host is localhost or a loopback address.
func IsLoopback(host string) bool {
	address, err := netip.ParseAddr(strings.Trim(host, "[]"))
	return strings.EqualFold(host, "localhost") || err == nil && address.IsLoopback()
}

// Pin is the trusted checkpoint that --wss-checkpoint names (SYNC-PIN-1).
type Pin struct {
	Root  types.Root
	Epoch uint64
}

// GetPin parses --wss-checkpoint. It returns nil if the flag is not set.
func (o *Options) GetPin() (*Pin, error) {
	if o.WSSCheckpoint == "" {
		return nil, nil
	}
	rootText, epochText, _ := strings.Cut(o.WSSCheckpoint, ":")
	epoch, err := strconv.ParseUint(epochText, 10, 40)
	pin := &Pin{Epoch: epoch}
	if err != nil || jsontext.ParseFixed(strings.ToLower(rootText), pin.Root[:]) != nil {
		return nil, fmt.Errorf("--wss-checkpoint=%q, expected 0x<64 hex digits>:<epoch>", o.WSSCheckpoint)
	}
	return pin, nil
}
