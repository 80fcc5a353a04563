package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/credential"
	"puddlewick.example/puddlewick/internal/gateway"
	"puddlewick.example/puddlewick/internal/gateway/instant"
	"puddlewick.example/puddlewick/internal/gateway/policy"
	"puddlewick.example/puddlewick/internal/paymentfile"
	"puddlewick.example/puddlewick/internal/servicelog"
	"puddlewick.example/puddlewick/sdk"
)

// maxQueuedLogLines take about 20 MB.
const maxQueuedLogLines = 1 << 16

// heapBallastBytes are never written, so they take no memory themselves. They delay each collection, which scans the
// stack of every waiting request, by that many bytes of garbage (journal/instant-payments.md).
const heapBallastBytes = 64 << 20

// tokenProbeTimeout is well below Prometheus's default scrape timeout of 10 s.
const tokenProbeTimeout = 2 * time.Second

type gatewayServerFlags struct {
	*connectionFlags
	address, callerTokenPath    string
	certificatePath, tlsKeyPath string
	policyPath                  string
	balanceFloors               []string
	peers                       *peerFlags
	mappingPath                 *string
	settlementTimeZone          *time.Location
	envelopeElements            []string
	instantTimeout              time.Duration
	member                      uint64
	maxRequests, maxQueued      uint64
}

func newGatewayCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "gateway --config-file FILE | --caller-token-file FILE",
		Short: "Serve the outbox and the member's incoming payments over HTTP",
		Long: "Serve the outbox and the member's incoming payments over HTTP, for a bank's systems in any language.\n" +
			"A UETR is paid once, also if it is sent to several gateways. Before protocol version 3, send it from one account.",
		Example: "  puddlewick gateway --devnet DIR --listen 127.0.0.1:5080 --caller-token-file caller.token",
		Args:    cobra.NoArgs,
	}
	flags := &gatewayServerFlags{
		connectionFlags: addOutboxFlags(command), mappingPath: addMappingFlag(command), peers: addPeerFlags(command),
		maxRequests: uint64(gateway.DefaultLimits.RequestCount), maxQueued: gateway.DefaultMaxQueuedCount,
	}
	command.Flags().StringVar(&flags.address, "listen", "127.0.0.1:5080", "`HOST:PORT` to listen on; any but a loopback address needs TLS")
	command.Flags().StringVar(&flags.callerTokenPath, "caller-token-file", "",
		"`file` with the tokens that callers present, one on each line, optionally with its scopes")
	command.Flags().StringVar(&flags.policyPath, "policy", "", "YAML `file` with blocked_senders, blocked_recipients and max_amount; reloaded each second")
	command.Flags().StringVar(&flags.certificatePath, "tls-cert", "", "PEM `file` with the gateway's certificate")
	command.Flags().StringVar(&flags.tlsKeyPath, "tls-key", "", "PEM `file` with that certificate's key")
	addDecimalFlag(command, &flags.member, "member", "`index` of the member to serve (default with --devnet: all)")
	addDecimalFlag(command, &flags.maxRequests, "max-requests", "`count` of requests in progress above which callers get 429")
	addDecimalFlag(command, &flags.maxQueued, "max-queued-payments", "`count` of payments without a final result above which new ones get 429")
	command.Flags().DurationVar(&flags.instantTimeout, "instant-timeout", instant.MaxTimeout,
		"`duration` from an instant payment's start within which the beneficiary's bank must answer")
	command.Flags().StringArrayVar(&flags.balanceFloors, "balance-floor", nil,
		"`ACCOUNT=MINOR_UNITS` below which an alert reports that account's balance; may be repeated")
	addConfigFileFlag(command)
	addMessageFlags(command, &flags.settlementTimeZone, &flags.envelopeElements)
	requireFlags(command, "caller-token-file")
	command.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	command.RunE = func(command *cobra.Command, _ []string) error { return flags.runGateway(command) }
	return command
}

func (f *gatewayServerFlags) runGateway(command *cobra.Command) error {
	c, err := f.openConnection()
	if err != nil {
		return err
	}
	options, err := f.readOptions(command, c)
	if err != nil {
		return err
	}
	defer runtime.KeepAlive(make([]byte, heapBallastBytes))
	servicelog.IgnoreStreamSignals()
	log := servicelog.StartQueue(command.ErrOrStderr(), maxQueuedLogLines, slog.NewTextHandler(command.ErrOrStderr(), nil))
	defer log.FlushLines()
	options.Logger = slog.New(slog.NewTextHandler(log, nil))
	getClient := func() *sdk.Client { return options.Nodes.GetCurrent() } // Nodes is set before the first scrape.
	options.APITokenExpiry, err = watchTokenExpiry(command.Context(), c.getTokenPath(c.getPreferredMember(options.Members[0])), getClient)
	if err != nil {
		return err
	}
	listener, err := gateway.Listen(f.address, f.certificatePath, f.tlsKeyPath, options.Limits)
	if err != nil {
		return err
	}
	defer listener.Close()
	outboxOptions, err := c.newOutboxOptions(options.Members[0], log) // In a devnet, account i belongs to member i.
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(command.Context())
	defer cancel(nil)
	if files, hasOnlyFiles := outboxOptions.Keys.(*sdk.KeyFiles); hasOnlyFiles {
		options.CheckMember = startKeyOwnerCheck(ctx, files, outboxOptions.Nodes, f.member, cancel)
	}
	if ctx.Err() != nil {
		return getWrongMemberError(ctx)
	}
	outboxOptions.Members, outboxOptions.CheckMembers, outboxOptions.DeliverAll = options.Members, options.CheckMember, true
	outboxOptions.MaxQueuedCount = int(f.maxQueued)
	gateway.ApplyPolicy(options.Policy, &outboxOptions)
	options.Nodes = outboxOptions.Nodes
	peers, closePeers, err := f.peers.openEndpoint(c, options)
	if err != nil {
		return err
	}
	defer closePeers()
	options.Peers = peers
	options.Outbox, err = c.openOutboxFile(command.Context(), outboxOptions)
	if err != nil {
		return err
	}
	defer options.Outbox.Close()
	options.Logger.Info("listening", "address", listener.Addr(), "tls", f.certificatePath != "")
	go func() {
		if err := checkDroppedPayments(command.Context(), options.Outbox, io.Discard); err != nil && command.Context().Err() == nil {
			options.Logger.Error("the check of the outbox's queue failed", "error", err)
		}
	}()
	err = gateway.New(options).Serve(ctx, listener)
	return cmp.Or(getWrongMemberError(ctx), err)
}

func (f *gatewayServerFlags) readOptions(command *cobra.Command, c *connection) (gateway.Options, error) {
	options := gateway.Options{
		Config: c.network.Config, Currency: c.getCurrency(), SettlementTimeZone: f.settlementTimeZone, EnvelopeElements: f.envelopeElements,
		Limits: gateway.Limits{RequestCount: int64(f.maxRequests)}, InstantTimeout: f.instantTimeout,
	}
	if f.instantTimeout <= 0 || f.instantTimeout > instant.MaxTimeout {
		return options, fmt.Errorf("--instant-timeout=%s, expected a positive duration of at most %s", f.instantTimeout, instant.MaxTimeout)
	}
	if min(f.maxRequests, f.maxQueued) == 0 || max(f.maxRequests, f.maxQueued) > math.MaxInt32 {
		return options, fmt.Errorf("--max-requests=%d and --max-queued-payments=%d, expected both in 1..%d", f.maxRequests, f.maxQueued, math.MaxInt32)
	}
	switch {
	case c.devnet == nil && (!command.Flags().Changed("member") || f.outboxPath == "" || len(f.keyPaths) == 0):
		return options, errors.New("--member, --key and --outbox are required without --devnet")
	case command.Flags().Changed("member"):
		options.Members = []uint64{f.member}
	default:
		for member := range c.devnet.MemberCount {
			options.Members = append(options.Members, member)
		}
	}
	var tokenError, mappingError, policyError, floorError error
	options.BalanceFloors, floorError = parseBalanceFloors(f.balanceFloors)
	if f.policyPath != "" {
		options.Policy, policyError = policy.Open(f.policyPath)
	}
	options.Tokens, tokenError = gateway.ReadCallerTokens(f.callerTokenPath, c.network.Config.IsDevelopment)
	options.Mapping, mappingError = readMappingFile(*f.mappingPath)
	return options, errors.Join(tokenError, mappingError, policyError, floorError,
		paymentfile.Options{Currency: options.Currency, Mapping: options.Mapping}.CheckMappingCurrency())
}

// watchTokenExpiry returns a function that gives the expiry of the client's usable token, or nil if readTokenExpiry has no expiry.
func watchTokenExpiry(ctx context.Context, path string, getClient func() *sdk.Client) (func() time.Time, error) {
	initial, err := readTokenExpiry(path)
	if initial.IsZero() {
		return nil, err
	}
	return func() time.Time {
		ctx, cancel := context.WithTimeout(ctx, tokenProbeTimeout)
		defer cancel()
		expiry := credential.GetTokenExpiry(getClient().FindUsableToken(ctx))
		return cmp.Or(expiry, initial)
	}, nil
}

// readTokenExpiry returns the zero time unless path is a regular file: a pipe can be read only once, by selectNodes.
func readTokenExpiry(path string) (time.Time, error) {
	if path == "" {
		return time.Time{}, nil
	}
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() {
		return time.Time{}, err
	}
	credentials, err := credential.ReadFile(path)
	if err != nil {
		return time.Time{}, fmt.Errorf("--token-file=%s, expected a file with an API token: %w", path, err)
	}
	return credential.GetExpiryTime(credentials[0].Credential), nil
}

func parseBalanceFloors(texts []string) (map[uint64]uint64, error) {
	floors := map[uint64]uint64{}
	for _, text := range texts {
		accountText, amountText, _ := strings.Cut(text, "=")
		account, accountError := strconv.ParseUint(accountText, 10, 64)
		amount, amountError := strconv.ParseUint(amountText, 10, 64)
		if _, isRepeated := floors[account]; isRepeated || accountError != nil || amountError != nil {
			return nil, fmt.Errorf("--balance-floor=%.60q, expected ACCOUNT=MINOR_UNITS in digits only, such as 7=5000000, once for each account", text)
		}
		floors[account] = amount
	}
	return floors, nil
}
