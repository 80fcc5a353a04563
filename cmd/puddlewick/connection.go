package main

import (
	"cmp"
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/internal/paymentfile"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
)

const defaultNodeURL = "http://127.0.0.1:5052"

// slotClockKey is the context key of an sdk.SlotClock that replaces the system clock in a command's freshness checks.
type slotClockKey struct{}

// connectionFlags select a network, its nodes and a bank's keys and outbox. --devnet gives a default for each.
type connectionFlags struct {
	freshnessRecord
	command                 *cobra.Command
	devnetPath, networkPath string
	nodeURLs                []string
	archiveLocations        []string
	tokenPath, caPath       string
	keyPaths                []string
	outboxPath              string
	ownNodeCount            int // As in sdk.Options.
	allowHistoryGap         bool
	waitsForClosedSlot      bool
	onRetry                 func(error) // As in sdk.Options.
}

// addNetworkFlags defines --devnet and --network-dir, for a command that works offline.
func addNetworkFlags(command *cobra.Command) *connectionFlags {
	flags := &connectionFlags{command: command, waitsForClosedSlot: true}
	command.Flags().StringVar(&flags.devnetPath, "devnet", "", "`directory` of a development network; stands for the network, node, key and outbox options")
	command.Flags().StringVar(&flags.networkPath, "network-dir", "", "`directory` with genesis.ssz and network.yaml")
	command.MarkFlagsMutuallyExclusive("devnet", "network-dir")
	return flags
}

// addConnectionFlags also defines --node, --archive, --own-nodes, --token-file and --ca-file.
func addConnectionFlags(command *cobra.Command) *connectionFlags {
	flags := addNetworkFlags(command)
	flags.reportFreshness(command)
	command.Flags().StringSliceVar(&flags.nodeURLs, "node", nil, "API `URL` of a node; repeat it for failover (default "+defaultNodeURL+")")
	command.Flags().StringArrayVar(&flags.archiveLocations, "archive", nil,
		"`directory` or URL of an archive, for the history that the nodes have pruned; may be repeated")
	command.Flags().StringVar(&flags.tokenPath, "token-file", "", "`file` with the member's API token")
	command.Flags().StringVar(&flags.caPath, "ca-file", "", "PEM `file` that verifies the nodes' certificates (default: the system's roots)")
	const ownNodesUsage = "`count` of nodes at the start of --node that your own member runs; only they can confirm pruning (default: none, or with --devnet all)"
	command.Flags().Func("own-nodes", ownNodesUsage, func(text string) error {
		count, err := strconv.ParseUint(text, 10, 16)
		flags.ownNodeCount = cmp.Or(int(count), sdk.NoOwnNodes)
		return err
	})
	return flags
}

// addQueryFlags also defines --wait-for-closed-slot, for a command that reads with sdk.CallCurrent.
func addQueryFlags(command *cobra.Command) *connectionFlags {
	flags := addConnectionFlags(command)
	command.Flags().BoolVar(&flags.waitsForClosedSlot, "wait-for-closed-slot", true,
		"wait for the next slot, which proves the answer current; with =false it comes at once, usually marked as outdated")
	return flags
}

// addOutboxFlags also defines --key, --outbox and --allow-history-gap.
func addOutboxFlags(command *cobra.Command) *connectionFlags {
	flags := addConnectionFlags(command)
	command.Flags().StringArrayVar(&flags.keyPaths, "key", nil, "`path` of an account key file, or of a directory of *.key files; may be repeated")
	command.Flags().StringVar(&flags.outboxPath, "outbox", "", "outbox `file`; created if it does not exist")
	command.Flags().BoolVar(&flags.allowHistoryGap, "allow-history-gap", false,
		"accept new payments although the nodes have pruned transfers of the member that the outbox lacks; their UETRs can then be paid again")
	return flags
}

// connection is an opened network. devnet is nil for a real one.
type connection struct {
	*connectionFlags
	network *sdk.Network
	devnet  *devnetdir.Directory
}

// openConnection reads the network's files. It contacts no node.
func (f *connectionFlags) openConnection() (c *connection, err error) {
	c = &connection{connectionFlags: f}
	switch {
	case f.devnetPath != "":
		c.devnet, err = devnetdir.Open(f.devnetPath)
		if err == nil {
			c.network = c.devnet.Network
		}
	case f.networkPath != "":
		c.network, err = sdk.OpenNetwork(f.networkPath)
	default:
		err = errors.New("no network, expected --network-dir DIR or --devnet DIR")
	}
	return c, err
}

// selectNodes returns the nodes' URLs and the options that reach them. In a devnet, those of member come first.
func (c *connection) selectNodes(member uint64) ([]string, sdk.Options, error) {
	nodeURLs, caPath := c.nodeURLs, c.caPath
	if c.devnet != nil {
		caPath = cmp.Or(caPath, c.devnet.GetAuthorityPath())
		if len(c.nodeURLs) == 0 {
			for _, node := range c.devnet.GetMemberNodes(member) {
				nodeURLs = append(nodeURLs, node.APIURL)
			}
		}
	} else if len(nodeURLs) == 0 {
		nodeURLs = []string{defaultNodeURL}
	}
	options, err := sdk.ReadOptions(c.getTokenPath(member), caPath)
	options.GenesisRoot, options.OwnNodeCount, options.SkipsProofWait = c.network.GenesisRoot, c.ownNodeCount, !c.waitsForClosedSlot
	options.OnRetry = c.onRetry
	if c.devnet != nil { // One operator runs all of its nodes.
		options.OwnNodeCount = cmp.Or(c.ownNodeCount, len(nodeURLs))
	}
	if err == nil {
		options.Archive, err = c.openArchive()
	}
	return nodeURLs, options, err
}

// getTokenPath returns the empty string if no token is configured.
func (c *connection) getTokenPath(member uint64) string {
	if c.tokenPath == "" && c.devnet != nil {
		return c.devnet.GetTokenPath(member % c.devnet.MemberCount)
	}
	return c.tokenPath
}

// openVerifyingPool fails over between the nodes of selectNodes, and also returns its verifier. It computes the genesis state.
func (c *connection) openVerifyingPool(member uint64) (*sdk.Pool, *sdk.Verifier, error) {
	nodeURLs, options, err := c.selectNodes(member)
	if err == nil {
		options.Verifier, err = sdk.NewVerifier(c.network)
	}
	if err != nil {
		return nil, nil, err
	}
	if clock, exists := c.command.Context().Value(slotClockKey{}).(sdk.SlotClock); exists {
		options.Verifier.SetClock(clock)
	}
	nodes, err := sdk.NewPool(nodeURLs, options)
	return nodes, options.Verifier, err
}

// openAccountPool is openVerifyingPool for the member that owns account.
func (c *connection) openAccountPool(account uint64) (*sdk.Pool, *sdk.Verifier, error) {
	return c.openVerifyingPool(c.getPreferredMember(account))
}

// getPreferredMember returns the member whose nodes serve account. It matters only in a devnet.
func (c *connection) getPreferredMember(account uint64) uint64 {
	if c.devnet == nil {
		return 0
	}
	return c.devnet.GetAccountMember(account)
}

// getOutboxPath returns the empty string if there is no outbox.
func (c *connection) getOutboxPath() string {
	if c.outboxPath == "" && c.devnet != nil {
		return filepath.Join(c.devnet.Path, "outbox.db")
	}
	return c.outboxPath
}

// newOutboxOptions uses the nodes of the member that owns account, and writes warnings to log.
func (c *connection) newOutboxOptions(account uint64, log io.Writer) (options outbox.Options, err error) {
	options = outbox.Options{Config: c.network.Config, AllowHistoryGap: c.allowHistoryGap, Logger: slog.New(slog.NewTextHandler(log, nil))}
	options.HasMappedAccounts = true // Only ISO 20022 messages have a digest.
	files, err := sdk.OpenKeyFiles(c.keyPaths...)
	if err != nil {
		return options, err
	}
	options.Keys = files
	if c.devnet != nil {
		options.Keys = devnetKeys{c.devnet.Seed, files}
	}
	options.Nodes, _, err = c.openAccountPool(account)
	return options, err
}

// openOutbox opens the outbox for sending, with newOutboxOptions. The caller closes it.
func (c *connection) openOutbox(applyTimeout func() (context.Context, context.CancelFunc), account uint64, log io.Writer) (*outbox.Outbox, error) {
	if c.devnet == nil && (c.outboxPath == "" || len(c.keyPaths) == 0) {
		return nil, errors.New("--key and --outbox are required without --devnet")
	}
	options, err := c.newOutboxOptions(account, log)
	if err != nil {
		return nil, err
	}
	ctx, cancel := applyTimeout()
	defer cancel()
	return c.openOutboxFile(ctx, options)
}

// minOpenTimeout lets a command with a short --timeout still open its outbox and report what it has.
const minOpenTimeout = 5 * time.Second

// openOutboxFile abandons outbox.Open when ctx ends. The command then exits, which the file survives like a crash.
func (c *connection) openOutboxFile(ctx context.Context, options outbox.Options) (*outbox.Outbox, error) {
	var box *outbox.Outbox
	openError := make(chan error, 1)
	go func() {
		var err error
		box, err = outbox.Open(c.getOutboxPath(), options)
		openError <- err
	}()
	select {
	case err := <-openError:
		return box, err
	case <-time.After(minOpenTimeout):
	}
	select {
	case err := <-openError:
		return box, err
	case <-ctx.Done():
		return nil, fmt.Errorf("open outbox %s: %w; a suspended process may hold its lock", c.getOutboxPath(), context.Cause(ctx))
	}
}

func (c *connection) getCurrency() paymentfile.Currency {
	return paymentfile.Currency{Code: string(c.network.Config.Currency[:]), Decimals: c.network.Config.CurrencyDecimals}
}

// formatMoney returns minor units as major units with the currency's code.
func (c *connection) formatMoney(minorUnits uint64) string {
	currency := c.getCurrency()
	return fmt.Sprintf("%s %s", paymentfile.FormatAmount(minorUnits, currency.Decimals), currency.Code)
}

// devnetKeys derives the genesis accounts' keys, and takes rotated or new ones from --key.
type devnetKeys struct {
	seed  devnetdir.Seed
	files *sdk.KeyFiles
}

func (k devnetKeys) GetKey(account uint64, publicKey types.EdKey) (crypto.Signer, error) {
	if key := k.seed.DeriveAccountKey(account); types.EdKey(key[ed25519.SeedSize:]) == publicKey {
		return key, nil
	}
	return k.files.GetKey(account, publicKey)
}

func (k devnetKeys) ListKeys() []crypto.Signer { return k.files.ListKeys() }

func (k devnetKeys) ReloadKeys() error { return k.files.ReloadKeys() }
