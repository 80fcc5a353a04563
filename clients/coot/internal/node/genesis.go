package node

import (
	"fmt"
	"sync"
	"weak"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/config"
	"puddlewick.example/puddlewick/clients/coot/internal/faults"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// genesisLoader computes the genesis state on demand. Concurrent users share one, and it does not stay in memory without them.
type genesisLoader struct {
	networkFile *config.NetworkFile
	mutex       sync.Mutex
	cached      weak.Pointer[state.State]
}

// readOrigin initializes an empty store, and checks any against the pinned genesis (NODE-GENESIS-1). computed is nil for an existing store.
func (l *genesisLoader) readOrigin(chainStore chain.Store, injector *faults.Injector) (origin *chain.Origin, computed *config.Genesis, err error) {
	origin = chain.ReadOrigin(chainStore)
	if origin == nil {
		computed, err = l.networkFile.ComputeGenesis(injector.ComputeStateRoot)
		if err != nil {
			return nil, nil, err
		}
		origin, l.cached = chain.InitializeStore(chainStore, computed.Config, &computed.Header, computed.State), weak.Make(computed.State)
	}
	if root := types.ComputeRoot(&origin.Header); root != l.networkFile.GenesisRoot {
		return nil, nil, fmt.Errorf("NODE-GENESIS-1: the store has genesis_root=%s, expected the pinned %s", root, l.networkFile.GenesisRoot)
	}
	return origin, computed, injector.CheckNetwork(&origin.Config)
}

func (l *genesisLoader) loadState() (*state.State, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if cached := l.cached.Value(); cached != nil {
		return cached, nil
	}
	computed, err := l.networkFile.ComputeGenesis((*state.State).ComputeRoot)
	if err != nil {
		return nil, err
	}
	l.cached = weak.Make(computed.State)
	return computed.State, nil
}
