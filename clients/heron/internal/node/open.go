package node

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/config"
	"puddlewick.example/puddlewick/clients/heron/internal/faults"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// systemClock implements types.Clock.
type systemClock struct {
	startedAt time.Time
	faults    *faults.Injector
}

func (c systemClock) NowMs() int64             { return time.Now().UnixMilli() + c.faults.GetClockOffsetMs() }
func (c systemClock) Monotonic() time.Duration { return time.Since(c.startedAt) }

// Genesis is a computed genesis.
type Genesis struct {
	Config types.Config
	State  *state.State
	Block  *types.Block
}

// ComputeGenesis computes the genesis of a network directory.
func ComputeGenesis(directory string, injector *faults.Injector) (*Genesis, error) {
	inputs, err := config.ReadGenesis(directory)
	if err == nil {
		err = injector.CheckNetwork(&inputs.Config)
	}
	if err != nil {
		return nil, err
	}
	genesisState, block, err := state.BuildGenesis(inputs)
	if err != nil {
		return nil, fmt.Errorf("genesis.ssz: %w", err)
	}
	signed := block.SignedBlock
	signed.Header.StateRoot = injector.DistortStateRoot(genesisState, signed.Header.StateRoot)
	return &Genesis{inputs.Config, genesisState, types.NewBlock(&signed, nil)}, nil
}

// CheckGenesisRoot implements NODE-GENESIS-1; origin says where root comes from.
func CheckGenesisRoot(origin string, root types.Root, network *config.Network) error {
	if root != network.GenesisRoot {
		return fmt.Errorf("NODE-GENESIS-1: %s genesis_root=%s, expected %s from network.yaml", origin, root, network.GenesisRoot)
	}
	return nil
}

// openChain opens the store, and initializes it if it is empty.
func openChain(options Options, network *config.Network, logger *slog.Logger) (*chain.Chain, error) {
	flags := options.Flags
	database, err := store.Open(store.Options{FS: vfs.Default, Directory: flags.DataDirectory, Fatal: options.Fatal})
	if err != nil {
		return nil, err
	}
	var genesisState *state.State
	if database.GetNetwork() == nil {
		genesis, err := ComputeGenesis(flags.NetworkDirectory, options.Faults)
		if err == nil {
			err = CheckGenesisRoot("computed", genesis.Block.Root, network)
		}
		if err != nil {
			return nil, err
		}
		genesisState = genesis.State
		chain.InitializeStore(database, &genesis.Config, genesis.State, genesis.Block)
	}
	stored := database.GetNetwork()
	if err := CheckGenesisRoot("the store has", stored.GenesisHeader.Root(), network); err != nil {
		return nil, err
	}
	if err := options.Faults.CheckNetwork(&stored.Config); err != nil {
		return nil, err
	}
	if stored.Config.IsDevelopment {
		logger.Warn("this is a development network: its keys are public")
	}

	rules := transition.NewRules(stored.Config, network.GenesisRoot)
	rules.DistortStateRoot = options.Faults.DistortStateRoot
	return chain.Open(chain.Options{
		Rules: rules, Store: database, Clock: systemClock{time.Now(), options.Faults}, Logger: logger, RetainEpochs: flags.RetainEpochs, Pin: flags.Pin,
		StartJob: func(job func()) { go job() },
	}, genesisState)
}
