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

	"puddlewick.example/puddlewick/internal/dashboard"
	"puddlewick.example/puddlewick/internal/genesis"
)

func newDashboardCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dashboard",
		Short: "Serve a web page with the network's finality, forks, stake and nodes",
		Long: `Serve a web page with the network's finality, forks, stake and nodes, until Ctrl-C.
It shows every node of --devnet, which may also be a deployment, or each --node.`,
		Args: cobra.NoArgs,
	}
	flags := addConnectionFlags(command)
	address := command.Flags().String("listen", "127.0.0.1:8080", "`HOST:PORT` of the page, which has no login; port 0 selects a free one")
	contributionPaths := command.Flags().StringArray("contribution", nil, "contribution `file` that names the clients of key groups added after genesis; may be repeated")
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
			fmt.Fprintln(command.ErrOrStderr(), "Warning: anyone who can reach this address can read every balance and transfer.")
		}
		fmt.Fprintf(command.OutOrStdout(), "Dashboard: http://%s/\n", listener.Addr())

		board := dashboard.New(c.network, readInventory)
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
		return dashboard.FollowDevnet(c.devnet.Path), nil
	}
	nodeURLs, options, optionsErr := c.selectNodes(0)
	founders, foundersErr := genesis.ReadFoundingContributions(c.network)
	if errors.Is(foundersErr, fs.ErrNotExist) { // A node's own copy of the network directory has none.
		foundersErr = nil
	}
	additions, err := genesis.ReadContributions(contributionPaths)
	if err := errors.Join(optionsErr, foundersErr, err); err != nil {
		return nil, err
	}
	inventory, err := dashboard.NewInventory(nodeURLs, options, append(founders, additions...))
	return func() (dashboard.Inventory, error) { return inventory, nil }, err
}
