package signerconfig

import (
	"fmt"
	"io"
	"os"
	"path/filepath"

	"go.yaml.in/yaml/v3"

	"puddlewick.example/puddlewick/reference/ssz"
	"puddlewick.example/puddlewick/reference/types"
)

const networkFormatVersion = 1

// Network is what a signer needs of a network directory.
type Network struct {
	GenesisRoot types.Root
	Config      types.Config
	// GroupKey is the group's key in the genesis, or nil if the group was added later.
	GroupKey *types.BLSKey
}

// genesisPrefix is the fixed part of an encoded Genesis.
type genesisPrefix struct {
	Config           types.Config `json:"config"`
	MembersOffset    uint32       `json:"members"`
	GroupsOffset     uint32       `json:"groups"`
	ValidatorsOffset uint32       `json:"validators"`
	AccountsOffset   uint32       `json:"accounts"`
}

// ReadNetwork reads network.yaml and two small ranges of genesis.ssz, which may have hundreds of
// megabytes. It does not recompute the root: nodes do, and NET-SESSION-2 refuses a node whose
// Config or genesis_root differs from these.
func ReadNetwork(directory string, groupID uint64) (*Network, error) {
	pinPath := filepath.Join(directory, "network.yaml")
	content, err := os.ReadFile(pinPath)
	if err != nil {
		return nil, fmt.Errorf("read network-dir: %w", err)
	}
	var pin struct {
		FormatVersion int        `yaml:"format_version"`
		GenesisRoot   types.Root `yaml:"genesis_root"`
	}
	if err := yaml.Unmarshal(content, &pin); err != nil {
		return nil, fmt.Errorf("%s: %w", pinPath, err)
	}
	if pin.FormatVersion != networkFormatVersion || pin.GenesisRoot == (types.Root{}) {
		return nil, fmt.Errorf("%s: format_version=%d genesis_root=%s, expected version %d and a root", pinPath, pin.FormatVersion, pin.GenesisRoot, networkFormatVersion)
	}
	genesis, err := os.Open(filepath.Join(directory, "genesis.ssz"))
	if err != nil {
		return nil, fmt.Errorf("read network-dir: %w", err)
	}
	defer genesis.Close()
	network, err := parseGenesis(genesis, groupID)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", genesis.Name(), err)
	}
	network.GenesisRoot = pin.GenesisRoot
	return network, nil
}

func parseGenesis(genesis io.ReaderAt, groupID uint64) (*Network, error) {
	var prefix genesisPrefix
	if err := readValueAt(genesis, 0, &prefix); err != nil {
		return nil, err
	}
	config := prefix.Config
	if int(prefix.MembersOffset) != getEncodedSize(&prefix) {
		return nil, fmt.Errorf("SSZ-2: first offset=%d, expected %d", prefix.MembersOffset, getEncodedSize(&prefix))
	}
	// Only the values that the signer divides by or sizes buffers with are checked here.
	if config.SlotDurationMs < 100 || config.SlotDurationMs > 60_000 || config.SlotsPerCheckpoint < 1 ||
		config.MaxTransfersPerBlock > types.MaxTransfers || config.GenesisTime > 1<<40 {
		return nil, fmt.Errorf("GEN-CONFIG-1: invalid config %+v", config)
	}
	network := &Network{Config: config}
	var group types.GenesisGroup
	if offset := uint64(prefix.GroupsOffset) + groupID*uint64(getEncodedSize(&group)); offset < uint64(prefix.ValidatorsOffset) {
		if err := readValueAt(genesis, int64(offset), &group); err != nil {
			return nil, err
		}
		network.GroupKey = &group.PublicKey
	}
	return network, nil
}

func getEncodedSize(fixedSizeValue any) int {
	sszType, _ := ssz.Inspect(fixedSizeValue)
	return sszType.Size
}

func readValueAt[T any](reader io.ReaderAt, offset int64, fixedSizeValue *T) error {
	encoded := make([]byte, getEncodedSize(fixedSizeValue))
	if _, err := reader.ReadAt(encoded, offset); err != nil {
		return fmt.Errorf("read %d bytes at offset %d: %w", len(encoded), offset, err)
	}
	return ssz.Unmarshal(encoded, fixedSizeValue)
}
