package main

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/sdk"
)

const (
	// faultDuration is shorter than the minute of the targets, so that the fault weighs more in the p99.
	faultDuration = 8 * time.Second
	// commandProbeCount probes separate two runs of transfer send.
	commandProbeCount = 15
	// A lagging node is suspended for lagPause in each lagPeriod.
	lagPause, lagPeriod = 400 * time.Millisecond, 450 * time.Millisecond
	// restartInterval separates the restarts of two nodes.
	restartInterval = time.Second
)

// bankNodes is the node that every interface lists first.
var bankNodes = []devnet.Target{{Process: devnetdir.NodeProcess}}

// runFailover times payments through each interface while its node fails, on a new network for each fault.
func (b *benchmark) runFailover(ctx context.Context, client string) error {
	for _, fault := range []struct {
		label  string
		inject func(context.Context, *network) error
	}{{"killed", killNode}, {"paused", pauseNode}, {"lagging", delayNode}, {"every node restarts", restartNodes}} {
		err := b.withNetwork(ctx, b.newNetworkOptions(client, b.getBlockLimit(standardRate)), nil, func(ctx context.Context, n *network) (err error) {
			banks, err := b.openBanks(ctx, n)
			if err != nil {
				return err
			}
			defer func() { err = errors.Join(err, banks.closeBanks()) }()
			result, err := measureFault(ctx, banks, func(ctx context.Context) error { return fault.inject(ctx, n) })
			if err != nil {
				return err
			}
			return b.recordResult(client, fault.label, result)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// measureFault pays open-loop from half a second before inject until that returns. The payments of three earlier seconds are left out.
func measureFault(ctx context.Context, banks *bankSet, inject func(context.Context) error) (bankResult, error) {
	result := bankResult{{Name: "SDK"}, {Name: "gateway"}, {Name: "transfer send"}}
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	faultContext, endFault := context.WithCancel(ctx)
	defer endFault()
	firstTime := time.Now().Add(3 * time.Second)
	group.Go(func() error {
		defer endFault()
		if err := sdk.Sleep(ctx, time.Until(firstTime)+time.Second/2); err != nil {
			return err
		}
		return inject(ctx)
	})
	payers := []payer{banks.payWithSDK, banks.payWithGateway, banks.payWithCommand}
	for count, next := 0, time.Now(); sdk.Sleep(faultContext, time.Until(next)) == nil; count, next = count+1, next.Add(probeInterval) {
		for index, pay := range payers {
			if index == len(payers)-1 && count%commandProbeCount != 0 {
				continue
			}
			group.Go(func() error {
				err := pay(ctx)
				mutex.Lock()
				defer mutex.Unlock()
				if !next.Before(firstTime) {
					result[index].Samples = append(result[index].Samples, time.Since(next))
				}
				return err
			})
		}
	}
	err := group.Wait()
	return result, err
}

func killNode(ctx context.Context, n *network) error {
	return errors.Join(n.Kill(bankNodes), sdk.Sleep(ctx, faultDuration))
}

func pauseNode(ctx context.Context, n *network) error {
	return errors.Join(n.Signal(bankNodes, syscall.SIGSTOP), sdk.Sleep(ctx, faultDuration))
}

func delayNode(ctx context.Context, n *network) (err error) {
	for endTime := time.Now().Add(faultDuration); err == nil && time.Now().Before(endTime); {
		err = errors.Join(n.Signal(bankNodes, syscall.SIGSTOP), sdk.Sleep(ctx, lagPause), n.Signal(bankNodes, syscall.SIGCONT), sdk.Sleep(ctx, lagPeriod-lagPause))
	}
	return err
}

// restartNodes stops each node with SIGTERM, in the order in which the banks move to them, and waits until it is ready again.
// The new process runs on the cores of the banks.
func restartNodes(ctx context.Context, n *network) error {
	for index, client := range n.clients {
		targets := []devnet.Target{{Index: index, Process: devnetdir.NodeProcess}}
		if err := errors.Join(n.Stop(targets), n.Start(targets), waitUntilReady(ctx, client), sdk.Sleep(ctx, restartInterval)); err != nil {
			return err
		}
	}
	return nil
}
