package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/semaphore"

	"puddlewick.example/puddlewick/internal/dashboard"
	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
)

func newDashboardCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dashboard",
		Short: "Serve a web page with the network's finality, forks, stake and nodes",
		Long: `Serve a web page with the network's finality, forks, stake and nodes, until Ctrl-C.
It shows every node of --devnet, which may also be a deployment, or each --node.
With --outbox or --gateway, its search also finds UETRs.`,
		Args: cobra.NoArgs,
	}
	flags := addLookupFlags(command)
	address := command.Flags().String("listen", "127.0.0.1:8080", "`HOST:PORT` of the page, which has no login; port 0 selects a free one")
	contributionPaths := addContributionFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		c, err := flags.openConnection()
		if err != nil {
			return err
		}
		readInventory, err := c.openInventory(*contributionPaths)
		if err != nil {
			return err
		}
		listener, err := net.Listen("tcp", *address)
		if err != nil {
			return fmt.Errorf("%w; choose another address with --listen", err)
		}
		if !listener.Addr().(*net.TCPAddr).IP.IsLoopback() {
			printWarning(command, "anyone who can reach this address can read every balance and transfer.")
		}
		fmt.Fprintf(command.OutOrStdout(), "Dashboard: http://%s/\n", listener.Addr())

		board := dashboard.New(c.network, readInventory, flags.newPaymentFinder(command, c))
		server := &http.Server{Handler: board, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute}
		ctx, cancel := context.WithCancel(command.Context())
		var poller sync.WaitGroup
		defer poller.Wait()
		defer cancel()
		poller.Go(func() {
			board.Run(ctx, func(err error) { fmt.Fprintln(command.ErrOrStderr(), "poll failed:", err) })
			server.Close()
		})
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	}
	return command
}

func (c *connection) openInventory(contributionPaths []string) (func() (dashboard.Inventory, error), error) {
	if c.devnet != nil && len(c.nodeURLs) == 0 {
		return dashboard.FollowDevnet(c.devnet.Path, c.devnet.GenesisRoot), nil
	}
	nodeURLs, options, optionsErr := c.selectNodes(0)
	contributions, err := c.readContributions(contributionPaths)
	if err := errors.Join(optionsErr, err); err != nil {
		return nil, err
	}
	inventory, err := dashboard.NewInventory(nodeURLs, options, contributions)
	return func() (dashboard.Inventory, error) { return inventory, nil }, err
}

// newPaymentFinder returns nil if the flags select neither an outbox nor a gateway.
func (f *lookupFlags) newPaymentFinder(command *cobra.Command, c *connection) dashboard.PaymentFinder {
	if f.gateway.url == "" && c.getOutboxPath() == "" {
		return nil
	}
	lookups := semaphore.NewWeighted(1) // A lookup in an outbox opens it and computes the genesis state.
	return func(ctx context.Context, uetr sdk.UETR, sender *uint64) ([]outbox.Result, error) {
		if err := lookups.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer lookups.Release(1)
		flags := *f
		flags.sender = sender
		results, err := flags.findPayments(ctx, command, c, uetr, "")
		if failure, ok := errors.AsType[*gatewayapi.Error](err); ok && failure.Code == gatewayapi.ErrConflict {
			return nil, fmt.Errorf("%s by searching for “%s sender INDEX”", failure.Message, uetr)
		}
		if pathErr, ok := errors.AsType[*fs.PathError](err); ok && pathErr.Path == c.getOutboxPath() && errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("no payment has been sent through this outbox, or --outbox is wrong: %s does not exist", pathErr.Path)
		}
		if errors.Is(err, outbox.ErrUnknownUETR) || errors.Is(err, gatewayapi.ErrPaymentNotFound) {
			err = dashboard.ErrUnknownUETR
		}
		return results, err
	}
}
