package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"puddlewick.example/puddlewick/sdk"
)

const (
	// lonePaymentInterval leaves each payment an unused segment interval.
	lonePaymentInterval = 800 * time.Millisecond
	fileRowCount        = 72_000
	// probeInterval separates the payments that compete with a file.
	probeInterval = 20 * time.Millisecond
)

// latencySeries has the times to a final result of one kind of payment.
type latencySeries struct {
	Name    string          `json:"name"`
	Samples []time.Duration `json:"samples_ns"`
}

type bankResult []latencySeries

func (r bankResult) String() string {
	var parts []string
	for _, series := range r {
		sorted := slices.Sorted(slices.Values(series.Samples))
		parts = append(parts, fmt.Sprintf("%s p50 %d, p99 %d, maximum %d ms", series.Name,
			sorted[len(sorted)/2].Milliseconds(), sorted[len(sorted)*99/100].Milliseconds(), sorted[len(sorted)-1].Milliseconds()))
	}
	return strings.Join(parts, "; ")
}

// runBank times single payments through each interface of a bank, on an idle network and beside a large file.
func (b *benchmark) runBank(ctx context.Context, client string) error {
	return b.withNetwork(ctx, b.newNetworkOptions(client, b.getBlockLimit(standardRate)), nil, func(ctx context.Context, n *network) (err error) {
		banks, err := b.openBanks(ctx, n)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, banks.closeBanks()) }()
		result, err := measureLonePayments(ctx, n, banks, b.slotCount)
		if err == nil {
			err = b.recordResult(client, "idle", result)
		}
		for _, file := range []struct {
			label string
			send  func(ctx context.Context, path string) error
		}{{"file through the gateway", banks.postFile}, {"file through another outbox", banks.importFile}} {
			if err == nil {
				result, err = measureFile(ctx, banks, file.send)
			}
			if err == nil {
				err = b.recordResult(client, file.label, result)
			}
		}
		return err
	})
}

// measureLonePayments makes roundCount payments through each interface in turn.
func measureLonePayments(ctx context.Context, n *network, banks *bankSet, roundCount uint64) (bankResult, error) {
	payers := []payer{banks.submitToNode, banks.payWithSDK, banks.payWithGateway, banks.payWithCommand}
	result := bankResult{{Name: "node"}, {Name: "SDK"}, {Name: "gateway"}, {Name: "transfer send"}}
	for index := range int(roundCount) * len(payers) {
		// A slot's first interval has its initial segment, and its last has no new one.
		startTime := time.Now().Add(lonePaymentInterval / 2)
		if slotStart := n.getSlotStart(n.getNextSlot()); startTime.Add(lonePaymentInterval).After(slotStart) {
			startTime = slotStart.Add(lonePaymentInterval)
		} else if earliest := slotStart.Add(lonePaymentInterval - n.slotDuration); startTime.Before(earliest) {
			startTime = earliest
		}
		if err := sdk.Sleep(ctx, time.Until(startTime)); err != nil {
			return nil, err
		}
		series := &result[index%len(payers)]
		if err := payers[index%len(payers)](ctx); err != nil {
			return nil, fmt.Errorf("%s: %w", series.Name, err)
		}
		series.Samples = append(series.Samples, time.Since(startTime))
	}
	return result, nil
}

// measureFile pays open-loop from another account of the file's bank, and from another bank, until every row of the file has settled.
func measureFile(ctx context.Context, banks *bankSet, send func(ctx context.Context, path string) error) (bankResult, error) {
	path, err := writePaymentFile(banks.workDirectory, banks.getFileSender())
	if err != nil {
		return nil, err
	}
	result := bankResult{{Name: "file"}, {Name: "same bank"}, {Name: "other bank"}}
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	startPayment := func(series *latencySeries, intendedAt time.Time, pay payer) {
		group.Go(func() error {
			err := pay(ctx)
			mutex.Lock()
			defer mutex.Unlock()
			series.Samples = append(series.Samples, time.Since(intendedAt))
			return err
		})
	}
	fileContext, endFile := context.WithCancel(ctx)
	defer endFile()
	startPayment(&result[0], time.Now(), func(ctx context.Context) error {
		defer endFile()
		return send(ctx, path)
	})
	for intendedAt := time.Now(); sdk.Sleep(fileContext, time.Until(intendedAt)) == nil; intendedAt = intendedAt.Add(probeInterval) {
		startPayment(&result[1], intendedAt, banks.payWithGateway)
		startPayment(&result[2], intendedAt, banks.payWithSDK)
	}
	return result, group.Wait()
}

func writePaymentFile(directory string, sender uint64) (string, error) {
	content := bytes.NewBufferString("uetr,sender,recipient,amount\n")
	for row := range fileRowCount {
		fmt.Fprintf(content, "%s,%d,%d,0.01\n", sdk.NewUETR(), sender, row)
	}
	path := filepath.Join(directory, "payments.csv")
	return path, os.WriteFile(path, content.Bytes(), 0o600)
}
