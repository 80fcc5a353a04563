package devnet

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/internal/genesis"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/types"
)

const (
	// Above largeNodeCount nodes, most keep only largeRetainEpochs of history (journal/devnet-processes.md).
	largeNodeCount    = 100
	largeRetainEpochs = 8
	maxNodeCount      = 4096
	maxBootNodeCount  = 6
	validatorStake    = 32
	// defaultMaxTransfersPerBlock lets a tenfold burst of the standard load survive a missed slot.
	defaultMaxTransfersPerBlock = 50_000
)

// Options describes a new network. Start from NewOptions.
type Options struct {
	NodeCount int
	// ProtocolVersion is the version at which the chain starts.
	ProtocolVersion uint64
	ValidatorCount  uint64
	MemberCount     uint64
	AccountCount    uint64
	InitialBalance  uint64
	SlotDuration    time.Duration
	// SegmentInterval is the protocol's default if 0.
	SegmentInterval time.Duration
	SlotsPerEpoch   uint64
	// SlotsPerCheckpoint is SlotsPerEpoch if 0.
	SlotsPerCheckpoint   uint64
	MaxTransfersPerBlock uint64
	// Node i runs Clients[i mod len(Clients)].
	Clients []string
	Seed    devnetdir.Seed
	// UsesFaultBuilds selects the programs of spec/faults.md.
	UsesFaultBuilds bool
	// RetainEpochs applies to all but the boot nodes, which keep everything. 0 keeps everything
	// on every node; nil means 0 up to 100 nodes and 8 above.
	RetainEpochs *uint64
	// GenesisDelay is the time from the end of key generation to genesis. If 0, it is an estimate
	// of the start-up time plus two slots, so that the signers miss no slot (SIGNER-FENCE-1).
	GenesisDelay time.Duration
	// AdvertisedHost, if not empty, is where the nodes dial each other. The caller relays their ports from there.
	AdvertisedHost string
	// Placements, if not empty, makes the network a deployment, with one element for each node.
	Placements []Placement
}

// Placement is where a node of a deployment runs. It uses FirstPort and the next two ports.
type Placement struct {
	Host, Site string
	FirstPort  int
}

// NewOptions returns the production parameters with six nodes.
func NewOptions() Options {
	preset, err := types.LoadPreset("production")
	if err != nil {
		panic(err) // The preset is embedded.
	}
	return Options{
		ProtocolVersion: types.LatestVersion,
		NodeCount:       6, ValidatorCount: 20_000, MemberCount: 40, AccountCount: 100_000, InitialBalance: 100_000_000_000,
		SlotDuration:  time.Duration(preset.SlotDurationMs) * time.Millisecond,
		SlotsPerEpoch: preset.SlotsPerEpoch, MaxTransfersPerBlock: defaultMaxTransfersPerBlock,
		Clients: []string{"heron", "coot", "teal"}, Seed: devnetdir.DefaultSeed,
	}
}

// GetConfig returns the chain's configuration without its genesis time.
func (o Options) GetConfig() types.Config {
	return types.Config{
		SlotDurationMs: uint64(o.SlotDuration.Milliseconds()), SlotsPerEpoch: o.SlotsPerEpoch,
		SlotsPerCheckpoint: cmp.Or(o.SlotsPerCheckpoint, o.SlotsPerEpoch), MaxTransfersPerBlock: o.MaxTransfersPerBlock,
		VoteSubnetCount: 1, // No rule reads this field, but it must be valid.
		Currency:        [3]byte{'E', 'U', 'R'}, CurrencyDecimals: 2, IsDevelopment: true,
	}
}

// NewGenesis returns a genesis that has only the chain's parameters, without its time.
func (o Options) NewGenesis() (*types.Genesis, error) {
	parameters := &types.Genesis{Config: o.GetConfig()}
	parameters.SetProtocolVersion(o.ProtocolVersion)
	if o.SegmentInterval == 0 {
		return parameters, nil
	}
	var err error
	parameters.SegmentIntervalMs, err = genesis.ConvertSegmentInterval(parameters.Config, o.SegmentInterval)
	return parameters, err
}

// Validate checks everything that does not depend on the machine.
func (o Options) Validate() error {
	switch {
	case o.NodeCount < 1 || o.NodeCount > maxNodeCount:
		return fmt.Errorf("nodes=%d, expected 1 to %d", o.NodeCount, maxNodeCount)
	case o.ValidatorCount < uint64(o.NodeCount) || o.ValidatorCount > types.MaxValidators:
		return fmt.Errorf("validators=%d, expected %d (one for each group) to %d", o.ValidatorCount, o.NodeCount, types.MaxValidators)
	case o.ProtocolVersion < types.Version1 || o.ProtocolVersion > types.LatestVersion:
		return fmt.Errorf("protocol-version=%d, expected %d to %d", o.ProtocolVersion, types.Version1, types.LatestVersion)
	case o.MemberCount < 1 || o.MemberCount > types.MaxMembers:
		return fmt.Errorf("members=%d, expected 1 to %d", o.MemberCount, types.MaxMembers)
	case o.AccountCount > types.MaxAccounts:
		return fmt.Errorf("accounts=%d, expected at most %d", o.AccountCount, types.MaxAccounts)
	case o.AccountCount > 0 && o.InitialBalance > ^uint64(0)/o.AccountCount:
		return fmt.Errorf("GEN-SUPPLY-1: initial-balance=%d, expected at most %d for accounts=%d", o.InitialBalance, ^uint64(0)/o.AccountCount, o.AccountCount)
	case o.SlotDuration <= 0 || o.SlotDuration%time.Millisecond != 0:
		return fmt.Errorf("slot-duration=%s, expected a positive whole number of milliseconds", o.SlotDuration)
	case o.SegmentInterval != 0 && o.ProtocolVersion < types.Version3:
		return fmt.Errorf("segment-interval=%s with protocol-version=%d, expected version 3 or later", o.SegmentInterval, o.ProtocolVersion)
	case o.GenesisDelay < 0:
		return fmt.Errorf("genesis-delay=%s, expected at least 0", o.GenesisDelay)
	case o.RetainEpochs != nil && *o.RetainEpochs == 1:
		return errors.New("retain-epochs=1, expected 0 or at least 2")
	case len(o.Clients) == 0:
		return errors.New("clients is empty, expected one or more of heron, coot and teal")
	case len(o.Placements) != 0 && len(o.Placements) != o.NodeCount:
		return fmt.Errorf("placement count=%d, expected nodes=%d", len(o.Placements), o.NodeCount)
	}
	for _, client := range o.Clients {
		if err := genesis.CheckClientName(client); err != nil {
			return err
		}
	}
	_, err := o.NewGenesis()
	return errors.Join(consensus.CheckConfig(o.GetConfig()), err)
}

func (o Options) getRetainEpochs() uint64 {
	switch {
	case o.RetainEpochs != nil:
		return *o.RetainEpochs
	case o.NodeCount > largeNodeCount:
		return largeRetainEpochs
	default:
		return 0
	}
}

// chooseBootNodes spreads the boot nodes over the index range and over the clients, so that
// neither a killed range of nodes nor a broken client removes all of them.
func (o Options) chooseBootNodes() map[int]bool {
	count, clientCount := min(max(o.NodeCount/4, 3), maxBootNodeCount, o.NodeCount), len(o.Clients)
	bootNodes := map[int]bool{}
	for position := range count {
		index := position*o.NodeCount/count/clientCount*clientCount + position%clientCount
		if index >= o.NodeCount {
			index -= clientCount
		}
		bootNodes[index] = true
	}
	return bootNodes
}

// getGroupSize returns the validator count of a genesis group.
func getGroupSize(validatorCount uint64, groupCount, index int) int {
	size := int(validatorCount) / groupCount
	if index < int(validatorCount)%groupCount {
		size++
	}
	return size
}
