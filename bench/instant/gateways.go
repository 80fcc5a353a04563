package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"puddlewick.example/puddlewick/bench/internal/link"
	"puddlewick.example/puddlewick/bench/internal/workload"
	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/testing/instantbank"
)

const (
	// accountsPerMember send and receive.
	accountsPerMember  = 8
	linkBytesPerSecond = 125e6
)

// gateway is one member's process, and the bank's system that calls it.
type gateway struct {
	process *exec.Cmd
	bank    instantbank.Bank
}

// startGateways gives each one a link of 1 Gbit/s for the other gateways' requests, and returns when all are healthy.
func (b *benchmark) startGateways(ctx context.Context, workPath string) error {
	placements, err := devnet.PlaceOnLoopback(int(2 * b.memberCount))
	if err != nil {
		return err
	}
	getAddress := func(index uint64) string { return fmt.Sprint("127.0.0.1:", placements[index].FirstPort) }
	token, peers := rand.Text(), "member,url\n"
	for member := range b.memberCount {
		relayAddress, err := (&link.Link{BytesPerSecond: linkBytesPerSecond, RoundTrip: b.roundTrip}).StartRelay(ctx, getAddress(2*member+1))
		if err != nil {
			return err
		}
		peers += fmt.Sprintf("%d,https://%s\n", member, relayAddress)
	}
	tokenPath, mappingPath := filepath.Join(workPath, "caller.token"), filepath.Join(workPath, "mapping.txt")
	err = errors.Join(os.WriteFile(filepath.Join(workPath, "peers.csv"), []byte(peers), 0o600), os.WriteFile(tokenPath, []byte(token), 0o600),
		os.WriteFile(mappingPath, []byte(instantbank.FormatMapping(accountsPerMember*b.directory.MemberCount)), 0o600))
	if err != nil {
		return err
	}
	for member := range b.memberCount {
		process := exec.CommandContext(ctx, b.programPath, append([]string{
			"gateway", "--devnet", b.devnetPath, "--member", fmt.Sprint(member), "--outbox", filepath.Join(workPath, fmt.Sprint(member, ".outbox")),
			"--listen", getAddress(2 * member), "--peer-listen", getAddress(2*member + 1), "--peer-directory",
			workPath, "--caller-token-file", tokenPath, "--mapping", mappingPath,
		}, b.gatewayFlags...)...)
		process.Stderr = os.Stderr
		if err := process.Start(); err != nil {
			return err
		}
		b.gateways = append(b.gateways, &gateway{process,
			instantbank.Bank{GatewayURLs: []string{"http://" + getAddress(2*member)}, Token: token, Client: instantbank.NewClient()}})
	}
	for member, g := range b.gateways {
		err := workload.WaitUntil(ctx, fmt.Sprintf("the gateway of member=%d is healthy", member), 2*time.Minute, func() bool {
			_, _, err := g.bank.Call(ctx, "GET /v1/health", "")
			return err == nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (b *benchmark) stopGateways() {
	for _, g := range b.gateways {
		_ = g.process.Process.Kill() // It may have exited.
		_ = g.process.Wait()
	}
}
