// Command example is a minimal payment system. It pays once through the outbox, proves the
// result and the balance without trusting the node, and finds the payment in the member's feed.
//
//	go run ./sdk/example -network-dir DIR -node URL -key FILE -outbox FILE -from 1 -to 2 -amount 1250 -uetr UUID
//
// Run it again with the same -uetr: it prints the same result and pays nothing.
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"log/slog"
	"os"
	"strings"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
)

type settings struct {
	networkPath, nodeURLs, tokenPath, caPath, keyPath, outboxPath string
	ownNodeCount                                                  int
}

func main() {
	var s settings
	var payment outbox.Payment
	flag.StringVar(&s.networkPath, "network-dir", "", "directory with genesis.ssz and network.yaml")
	flag.StringVar(&s.nodeURLs, "node", "http://127.0.0.1:5052", "comma-separated API URLs")
	flag.IntVar(&s.ownNodeCount, "own-nodes", 0, "count of nodes at the start of -node that your own member runs")
	flag.StringVar(&s.tokenPath, "token-file", "", "file with the API token")
	flag.StringVar(&s.caPath, "ca-file", "", "PEM file that verifies the nodes")
	flag.StringVar(&s.keyPath, "key", "", "account key file or directory")
	flag.StringVar(&s.outboxPath, "outbox", "outbox.db", "outbox file")
	flag.Uint64Var(&payment.Sender, "from", 0, "sending account")
	flag.Uint64Var(&payment.Recipient, "to", 1, "receiving account")
	flag.Uint64Var(&payment.Amount, "amount", 1, "amount in minor units")
	flag.Func("uetr", "the payment's UUID (required)", func(text string) (err error) {
		payment.UETR, err = outbox.ParseUETR(text)
		return err
	})
	flag.Parse()
	if err := settlePayment(context.Background(), s, payment, os.Stdout); err != nil {
		log.Fatal(err)
	}
}

func settlePayment(ctx context.Context, s settings, payment outbox.Payment, output io.Writer) error {
	network, err := sdk.OpenNetwork(s.networkPath)
	if err != nil {
		return err
	}
	options, err := sdk.ReadOptions(s.tokenPath, s.caPath)
	if err != nil {
		return err
	}
	options.GenesisRoot, options.OwnNodeCount = network.GenesisRoot, s.ownNodeCount
	options.Verifier, err = sdk.NewVerifier(network)
	if err != nil {
		return err
	}
	nodes, err := sdk.NewPool(strings.Split(s.nodeURLs, ","), options)
	if err != nil {
		return err
	}
	keys, err := sdk.OpenKeyFiles(s.keyPath)
	if err != nil {
		return err
	}
	box, err := outbox.Open(s.outboxPath, outbox.Options{Config: network.Config, Nodes: nodes, Keys: keys, Logger: slog.Default()})
	if err != nil {
		return err
	}
	defer box.Close()
	result, err := box.Pay(ctx, payment)
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "payment %s: %s in slot %d %s\n", payment.UETR, result.Status, result.BlockSlot, result.Reason)
	return proveResult(ctx, options.Verifier, nodes, result, output)
}

func proveResult(ctx context.Context, verifier *sdk.Verifier, nodes *sdk.Pool, result outbox.Result, output io.Writer) error {
	receipt, proven, err := verifier.GetReceipt(ctx, nodes.GetCurrent(), result.ID)
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "a receipt of %d bytes proves: %s\n", len(receipt), proven.Status)
	account, err := nodes.GetAccount(ctx, result.Sender)
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "verified balance in slot %d: %d\n", account.Slot, account.Balance)

	// A real system stores page.NextCursor in the transaction that books page.Items.
	_, err = nodes.ReadFeed(ctx, account.Member, verifier.NewCursor(types.NewPlainPosition(result.BlockSlot)), func(page sdk.FeedPage) error {
		for _, item := range page.Items {
			if item.ID == result.ID {
				fmt.Fprintf(output, "the feed of member %d has it before cursor %s\n", account.Member, item.GetNextCursor())
			}
		}
		return nil
	})
	return err
}
