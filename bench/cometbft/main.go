// Command bench-cometbft is one CometBFT validator with an in-process ledger of Puddlewick's
// transfers, for the benchmarks' comparison (journal/peer-comparison.md). It listens on loopback,
// and its keys follow from its index.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/types"
)

type options struct {
	index, maxBatchSize                  int
	home, ledgerPath, peerPorts, rpcPort string
	dialHost                             string
	dialCount                            int
	isLowLatency                         bool
	genesisTime                          int64
	commitTimeout                        time.Duration
}

func main() {
	var o options
	flag.IntVar(&o.index, "index", 0, "this validator's index in --peer-ports")
	flag.StringVar(&o.home, "home", "", "a new directory for the stores")
	flag.StringVar(&o.ledgerPath, "ledger", "", "the ledger's genesis file")
	flag.StringVar(&o.peerPorts, "peer-ports", "", "every validator's port, comma-separated")
	flag.StringVar(&o.rpcPort, "rpc-port", "", "the JSON-RPC port")
	flag.Int64Var(&o.genesisTime, "genesis-time", 0, "Unix seconds")
	flag.DurationVar(&o.commitTimeout, "commit-timeout", time.Second, "timeout_commit")
	flag.IntVar(&o.maxBatchSize, "max-batch-size", 10, "requests in a JSON-RPC batch")
	flag.StringVar(&o.dialHost, "dial-host", "127.0.0.1", "the address at which it dials the other validators' ports")
	flag.IntVar(&o.dialCount, "dial-count", 0, "how many validators it dials, at offsets of 1, 4, 9 and so on; 0 dials all")
	flag.BoolVar(&o.isLowLatency, "low-latency", false, "use the shortest timeouts, and record commit times")
	flag.Parse()
	if err := runValidator(o); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func deriveKey(role string, index int) ed25519.PrivKey {
	return ed25519.GenPrivKeyFromSecret(fmt.Appendf(nil, "%s %d", role, index))
}

func (o options) isDialed(index, validatorCount int) bool {
	isDialed := o.dialCount == 0
	for step := 1; step <= o.dialCount; step++ {
		isDialed = isDialed || index == (o.index+step*step)%validatorCount
	}
	return isDialed && index != o.index
}

// tuneForLatency starts each height at once, and shortens every wait of the gossip (journal/peer-comparison.md).
func tuneForLatency(settings *config.Config) {
	consensus := settings.Consensus
	consensus.TimeoutCommit, consensus.SkipTimeoutCommit = 0, true
	consensus.TimeoutPropose, consensus.TimeoutPrevote, consensus.TimeoutPrecommit = 500*time.Millisecond, 100*time.Millisecond, 100*time.Millisecond
	consensus.PeerGossipSleepDuration, settings.P2P.FlushThrottleTimeout = 5*time.Millisecond, 2*time.Millisecond
}

func runValidator(o options) error {
	ports := strings.Split(o.peerPorts, ",")
	if o.home == "" || o.index < 0 || o.index >= len(ports) {
		return fmt.Errorf("home=%q and index=%d, expected a directory and an index below %d", o.home, o.index, len(ports))
	}
	application, err := readLedger(o.ledgerPath)
	if err != nil {
		return err
	}
	genesis := &types.GenesisDoc{ChainID: "bench", GenesisTime: time.Unix(o.genesisTime, 0).UTC()}
	var peers []string
	for index, port := range ports {
		genesis.Validators = append(genesis.Validators, types.GenesisValidator{PubKey: deriveKey("validator", index).PubKey(), Power: 1})
		if o.isDialed(index, len(ports)) {
			peers = append(peers, fmt.Sprintf("%s@%s:%s", p2p.PubKeyToID(deriveKey("node", index).PubKey()), o.dialHost, port))
		}
	}

	config.EnsureRoot(o.home)
	settings := config.DefaultConfig().SetRoot(o.home)
	settings.P2P.ListenAddress, settings.RPC.ListenAddress = "tcp://127.0.0.1:"+ports[o.index], "tcp://127.0.0.1:"+o.rpcPort
	settings.P2P.PersistentPeers, settings.P2P.AllowDuplicateIP, settings.P2P.PexReactor = strings.Join(peers, ","), true, false
	settings.P2P.AddrBookStrict = false
	// These differ from the defaults in CometBFT's favour.
	settings.Mempool.Size, settings.Mempool.CacheSize, settings.Mempool.Recheck = 3*mempoolSize, 4*mempoolSize, false
	settings.RPC.MaxRequestBatchSize, settings.TxIndex.Indexer = o.maxBatchSize, "null"
	settings.Consensus.TimeoutCommit = o.commitTimeout
	if o.isLowLatency {
		application.recordsCommitTimes = true
		tuneForLatency(settings)
	}

	signer := privval.NewFilePV(deriveKey("validator", o.index), settings.PrivValidatorKeyFile(), settings.PrivValidatorStateFile())
	validator, err := node.NewNode(settings, signer, &p2p.NodeKey{PrivKey: deriveKey("node", o.index)}, proxy.NewLocalClientCreator(application),
		func() (*types.GenesisDoc, error) { return genesis, genesis.ValidateAndComplete() },
		config.DefaultDBProvider, node.DefaultMetricsProvider(settings.Instrumentation),
		log.NewFilter(log.NewTMLogger(log.NewSyncWriter(os.Stderr)), log.AllowError()))
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := validator.Start(); err != nil {
		return err
	}
	<-ctx.Done()
	return validator.Stop()
}
