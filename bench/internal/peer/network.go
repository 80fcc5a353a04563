// Package peer runs validators of bench/cometbft and loads them over JSON-RPC, so that
// this module does not depend on CometBFT.
package peer

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/bench/internal/cores"
	"puddlewick.example/puddlewick/bench/internal/workload"
	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/testing/scenario"
	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/parallel"
	"puddlewick.example/puddlewick/protocol/types"
)

const (
	ledgerFormatVersion = 1
	// genesisDelay makes the validators dial each other at the same time.
	genesisDelay = 3 * time.Second
)

// Options describes a network.
type Options struct {
	ProgramPath, Directory string
	// Accounts gives the seed, the number of accounts and their balance.
	Accounts       devnet.Options
	ValidatorCount int
	// Cores[i] is validator i's core. It is nil for validators that share all cores.
	Cores         []int
	CommitTimeout time.Duration
	// BatchSize is the number of transfers in one JSON-RPC request.
	BatchSize int
	// LowLatency is nil for a full mesh on loopback with CometBFT's default timeouts.
	LowLatency *LowLatency
}

// LowLatency describes a network with delayed links, whose validators are tuned for latency and whose banks send each row when it is due.
type LowLatency struct {
	PeerCount int
	LinkDelay time.Duration
	// RelayProgramPath is that of the program puddlewick.
	RelayProgramPath string
}

// Network is the running validators. Transfers are signed for the zero genesis root.
type Network struct {
	options   Options
	processes []*exec.Cmd
	relays    []*scenario.RelayProcess
	nodes     []*client
	// isLastKilled excludes the last validator from the checks.
	isLastKilled atomic.Bool
}

// Start returns when every validator has committed a block. The caller calls Stop, also after an error.
func (n *Network) Start(ctx context.Context, options Options) error {
	n.options = options
	ledgerPath := filepath.Join(options.Directory, "ledger.bin")
	if err := writeLedger(ctx, ledgerPath, options.Accounts); err != nil {
		return err
	}
	placements, err := devnet.PlaceOnLoopback(options.ValidatorCount)
	if err != nil {
		return err
	}
	var peerPorts []string
	for _, placement := range placements {
		peerPorts = append(peerPorts, fmt.Sprint(placement.FirstPort))
		if err := n.startRelay(placement); err != nil {
			return err
		}
	}
	genesisTime := time.Now().Add(genesisDelay).Unix()
	for index, placement := range placements {
		rpcPort := fmt.Sprint(placement.FirstPort + 1)
		n.nodes = append(n.nodes, newClient("http://127.0.0.1:"+rpcPort))
		err := n.startValidator(index, "--index", fmt.Sprint(index), "--home", filepath.Join(options.Directory, "data", fmt.Sprint(index)), "--ledger", ledgerPath,
			"--peer-ports", strings.Join(peerPorts, ","), "--rpc-port", rpcPort, "--genesis-time", fmt.Sprint(genesisTime),
			"--commit-timeout", options.CommitTimeout.String(), "--max-batch-size", fmt.Sprint(options.BatchSize))
		if err != nil {
			return err
		}
	}
	for _, node := range n.nodes {
		if err := workload.WaitUntil(ctx, node.url+" has a block", 2*time.Minute, func() bool { return node.isReady(ctx) }); err != nil {
			return err
		}
	}
	return nil
}

func (n *Network) startRelay(placement devnet.Placement) error {
	tuning := n.options.LowLatency
	if tuning == nil {
		return nil
	}
	// A relay serves two ports, and nothing listens on the second.
	relay, err := scenario.StartDelayRelay(tuning.RelayProgramPath, fmt.Sprint("127.0.0.1:", placement.FirstPort),
		fmt.Sprint("127.0.0.1:", placement.FirstPort+2), tuning.LinkDelay)
	if err == nil {
		n.relays = append(n.relays, relay)
	}
	return err
}

func (n *Network) startValidator(index int, arguments ...string) error {
	if tuning := n.options.LowLatency; tuning != nil {
		arguments = append(arguments, "--low-latency", "--dial-host", scenario.RelayHost, "--dial-count", fmt.Sprint(tuning.PeerCount/2))
	}
	logFile, err := os.Create(filepath.Join(n.options.Directory, fmt.Sprintf("node-%d.log", index)))
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(n.options.ProgramPath, arguments...)
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, newProcessAttributes()
	if err := command.Start(); err != nil {
		return err
	}
	n.processes = append(n.processes, command)
	if n.options.Cores == nil {
		return nil
	}
	return cores.Pin(command.Process.Pid, n.options.Cores[index])
}

// GetPIDs returns the validators' process ids.
func (n *Network) GetPIDs() (pids []int) {
	for _, command := range n.processes {
		pids = append(pids, command.Process.Pid)
	}
	return pids
}

// KillLastValidator ends it with SIGKILL. It must serve no bank, and be killed before the load ends.
func (n *Network) KillLastValidator() error {
	n.isLastKilled.Store(true)
	return n.processes[len(n.processes)-1].Process.Kill()
}

// Stop kills the validators and deletes their stores.
func (n *Network) Stop() (err error) {
	for _, command := range n.processes {
		err = errors.Join(err, command.Process.Kill())
		_ = command.Wait() // It reports the kill.
	}
	for _, relay := range n.relays {
		err = errors.Join(err, relay.StopProcess())
	}
	for _, node := range n.nodes {
		node.http.CloseIdleConnections()
	}
	return errors.Join(err, os.RemoveAll(filepath.Join(n.options.Directory, "data")))
}

func writeLedger(ctx context.Context, path string, accounts devnet.Options) error {
	const keySize = len(types.EdKey{})
	domain, keys := types.ComputeDomain(types.Transfer{}.SigningTag(), types.Root{}), make([]byte, keySize*int(accounts.AccountCount))
	err := parallel.Run(ctx, int(accounts.AccountCount), func(index int) error {
		*(*types.EdKey)(keys[keySize*index:]) = ed25519.GetPublicKey(accounts.Seed.DeriveAccountKey(uint64(index)))
		return nil
	})
	if err != nil {
		return err
	}
	header := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, ledgerFormatVersion), accounts.InitialBalance)
	return os.WriteFile(path, append(append(header, domain[:]...), keys...), 0o644)
}

// GetCommittedCount returns the number of transfers that validator 0 has committed.
func (n *Network) GetCommittedCount(ctx context.Context) (uint64, error) {
	values, err := n.nodes[0].queryLedger(ctx, "count")
	if err != nil {
		return 0, err
	}
	return values[0], nil
}

// checkAccounts waits until each running validator has committed transferCount transfers, and compares all its accounts.
func (n *Network) checkAccounts(ctx context.Context, transferCount uint64, expected workload.Ledger) error {
	nodes := n.nodes
	if n.isLastKilled.Load() {
		nodes = nodes[:len(nodes)-1]
	}
	for _, node := range nodes {
		err := workload.WaitUntil(ctx, fmt.Sprintf("%s has committed %d transfers", node.url, transferCount), 2*time.Minute, func() bool {
			values, err := node.queryLedger(ctx, "count")
			return err == nil && values[0] >= transferCount
		})
		if err != nil {
			return err
		}
		values, err := node.queryLedger(ctx, "accounts")
		if err != nil {
			return err
		}
		if len(values) != 1+2*len(expected) {
			return fmt.Errorf("%s has %d accounts, expected %d", node.url, len(values)/2, len(expected))
		}
		for index := range uint64(len(expected)) {
			if err := expected.CheckAccount(index, workload.Account{Balance: values[1+2*index], Nonce: values[2+2*index]}); err != nil {
				return fmt.Errorf("%s: %w", node.url, err)
			}
		}
	}
	return nil
}
