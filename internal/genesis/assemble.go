package genesis

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"puddlewick.example/puddlewick/internal/paymentfile"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/networkdir"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// contributionsDirectoryName holds, inside a real network's directory, the inputs of its genesis.
const contributionsDirectoryName = "contributions"

// Assembly is a checked genesis with its inputs.
type Assembly struct {
	Genesis *types.Genesis
	// Contributions has member i at index i.
	Contributions []*Contribution
}

// ConvertSegmentInterval returns interval in milliseconds, if a chain with config may have it.
func ConvertSegmentInterval(config types.Config, interval time.Duration) (uint64, error) {
	intervalMs := uint64(max(interval.Milliseconds(), 0))
	if interval%time.Millisecond != 0 || !consensus.IsValidSegmentInterval(config, intervalMs) {
		return 0, fmt.Errorf("segment interval=%s, expected a whole number of milliseconds from 1 to slot_duration_ms=%d", interval, config.SlotDurationMs)
	}
	return intervalMs, nil
}

// Assemble builds a real network's genesis with the configuration, version and segment interval of parameters, and applies
// GEN-KEYS-1. Members are numbered in the byte order of their names, so the result does not depend on the order of contributions.
func Assemble(parameters types.Genesis, contributions []*Contribution) (*Assembly, error) {
	config := parameters.Config
	if err := (paymentfile.Currency{Code: string(config.Currency[:]), Decimals: config.CurrencyDecimals}).Validate(); err != nil {
		return nil, err
	}
	config.IsDevelopment = false
	assembly := &Assembly{
		Genesis: &types.Genesis{Config: config, Shape: parameters.Shape,
			ProtocolVersion: parameters.ProtocolVersion, SegmentIntervalMs: parameters.SegmentIntervalMs},
		Contributions: slices.Clone(contributions),
	}
	slices.SortFunc(assembly.Contributions, func(first, second *Contribution) int { return cmp.Compare(first.Name, second.Name) })

	var proofs []types.BLSSignature
	owners := map[string]string{}
	for member, contribution := range assembly.Contributions {
		err := errors.Join(claimIdentifiers(owners, contribution), checkContributionKeys(config, contribution), assembly.addMember(uint64(member), contribution))
		if err != nil {
			return nil, fmt.Errorf("member %q: %w", contribution.Name, err)
		}
		for _, node := range contribution.Nodes {
			for _, validator := range node.Validators {
				proofs = append(proofs, validator.PossessionProof)
			}
		}
	}
	return assembly, consensus.CheckGenesisKeys(assembly.Genesis, proofs)
}

// claimIdentifiers fails if the contribution repeats a name, a node key or an address in owners.
func claimIdentifiers(owners map[string]string, contribution *Contribution) error {
	identifiers := []string{"name=" + strings.ToLower(contribution.Name)}
	for _, node := range contribution.Nodes {
		identifiers = append(identifiers, "node key="+node.PublicKey.String(), "address="+node.PeerAddress, "address="+node.DirectAddress)
	}
	for _, identifier := range identifiers {
		if owner, isTaken := owners[identifier]; isTaken {
			return fmt.Errorf("%s is already used by member %q", identifier, owner)
		}
		owners[identifier] = contribution.Name
	}
	return nil
}

func checkContributionKeys(config types.Config, contribution *Contribution) error {
	publicKeys := []types.EdKey{contribution.PublicKey}
	for _, account := range contribution.Accounts {
		publicKeys = append(publicKeys, account.PublicKey)
	}
	for _, node := range contribution.Nodes {
		if err := RefuseDevelopmentValidators(node.Validators); err != nil {
			return err
		}
		publicKeys = append(publicKeys, node.PublicKey)
	}
	return CheckPublicKeys(config, publicKeys...)
}

func (a *Assembly) addMember(member uint64, contribution *Contribution) error {
	name, err := EncodeName(contribution.Name)
	if err != nil {
		return err
	}
	genesis := a.Genesis
	genesis.Members = append(genesis.Members, types.GenesisMember{PublicKey: contribution.PublicKey, Name: name})
	for _, account := range contribution.Accounts {
		genesis.Accounts = append(genesis.Accounts, types.GenesisAccount{PublicKey: account.PublicKey, Balance: account.Balance, Member: member})
	}
	for index, node := range contribution.Nodes {
		if len(node.Validators) == 0 {
			continue
		}
		publicKey, _, err := SumValidators(node.Validators)
		if err != nil {
			return fmt.Errorf("nodes[%d]: %w", index, err)
		}
		genesis.Groups = append(genesis.Groups, types.GenesisGroup{Member: member, PublicKey: publicKey, ValidatorCount: uint64(len(node.Validators))})
		for _, validator := range node.Validators {
			genesis.Validators = append(genesis.Validators, types.GenesisValidator{PublicKey: validator.PublicKey, Stake: validator.Stake})
		}
	}
	return nil
}

// Write creates the network directory at path, which must not exist, with each member's first node
// as a boot node and a copy of the contributions.
func (a *Assembly) Write(path string) (*networkdir.Network, error) {
	if err := os.Mkdir(path, 0o755); err != nil {
		return nil, fmt.Errorf("create the network directory: %w", err)
	}
	if err := writeContributions(path, a.Contributions); err != nil {
		return nil, err
	}
	var bootNodes []networkdir.NodeAddress
	for _, contribution := range a.Contributions {
		if len(contribution.Nodes) > 0 {
			bootNodes = append(bootNodes, networkdir.NodeAddress{PublicKey: contribution.Nodes[0].PublicKey, Address: contribution.Nodes[0].PeerAddress})
		}
	}
	return networkdir.Create(path, a.Genesis, bootNodes)
}

func writeContributions(networkPath string, contributions []*Contribution) error {
	directory := filepath.Join(networkPath, contributionsDirectoryName)
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	for member, contribution := range contributions {
		if err := contribution.Write(filepath.Join(directory, fmt.Sprintf("%03d.json", member))); err != nil {
			return err
		}
	}
	return keys.SyncDirectory(networkPath)
}

// CopyNetwork copies a network directory to path. It includes the contributions, which are the only
// record of the clients that each member runs.
func CopyNetwork(network *networkdir.Network, path string) error {
	if err := network.CopyTo(path); err != nil {
		return err
	}
	contributions, err := ReadFoundingContributions(network)
	if err != nil || len(contributions) == 0 {
		return err
	}
	return writeContributions(path, contributions)
}

// ReadContributions reads the files at paths.
func ReadContributions(paths []string) (contributions []*Contribution, err error) {
	for _, path := range paths {
		contribution, err := ReadContribution(path)
		if err != nil {
			return nil, err
		}
		contributions = append(contributions, contribution)
	}
	return contributions, nil
}

// ReadFoundingContributions reads the contributions in a network directory, if it has any.
func ReadFoundingContributions(network *networkdir.Network) ([]*Contribution, error) {
	directory := filepath.Join(network.Path, contributionsDirectoryName)
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var paths []string
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == ".json" {
			paths = append(paths, filepath.Join(directory, entry.Name()))
		}
	}
	return ReadContributions(paths)
}

// Verify checks that a network directory's genesis has the pinned root, and is exactly what its
// contributions assemble to.
func Verify(network *networkdir.Network) (*Assembly, error) {
	if network.Config.IsDevelopment {
		return nil, errors.New("is_development=true: this is a devnet, whose keys are public; expected a real network")
	}
	stored, _, err := network.BuildGenesis()
	if err != nil {
		return nil, err
	}
	if stored.GetProtocolVersion() == types.Version1 && stored.Config.SlotAt(time.Now().UnixMilli()) < 0 {
		return nil, errors.New(
			"protocol_version=1, in which a faulty proposer can spend from an account with a small-order key; assemble a new network again with this program")
	}
	contributions, err := ReadFoundingContributions(network)
	if err != nil {
		return nil, err
	}
	if len(contributions) == 0 {
		return nil, fmt.Errorf("%s has no contributions, expected the network directory that `genesis assemble` wrote", network.Path)
	}
	assembly, err := Assemble(*stored, contributions)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(ssz.MarshalUnchecked(assembly.Genesis), ssz.MarshalUnchecked(stored)) {
		return nil, fmt.Errorf("%s differs from the genesis that its %d contributions assemble to", networkdir.GenesisFileName, len(contributions))
	}
	return assembly, nil
}

// CheckWithClient runs `program genesis`, and fails unless it prints the pinned root.
func CheckWithClient(ctx context.Context, program string, network *networkdir.Network) error {
	var errorOutput strings.Builder
	command := exec.CommandContext(ctx, program, "genesis", "--network-dir", network.Path)
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		return fmt.Errorf("%s genesis: %w: %s", program, err, strings.TrimSpace(errorOutput.String()))
	}
	if root := strings.TrimSpace(string(output)); root != network.GenesisRoot.String() {
		return fmt.Errorf("%s computes genesis_root=%q, expected %s", program, root, network.GenesisRoot)
	}
	return nil
}
