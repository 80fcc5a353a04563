package networkdir

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/google/renameio/v2"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/parallel"
	"puddlewick.example/puddlewick/protocol/proofs"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

const (
	// minCachedGenesisSize in bytes takes a few milliseconds to hash.
	minCachedGenesisSize = 1 << 20
	// A cached index is the CRC-32 of the rest, one byte for each account's member, and the manifest.
	checksumSize = 4
)

// ErrWrongGenesis reports a genesis.ssz that does not give the pinned root.
var ErrWrongGenesis = errors.New("NODE-GENESIS-1")

// GenesisIndex describes the genesis state, whose root is the pinned one, in about one byte for each account. It is immutable.
type GenesisIndex struct {
	*GenesisFile
	Manifest types.StateManifest
	// AccountMembers has the member of each account.
	AccountMembers []uint8
}

// OpenGenesisIndex takes the index from CacheDirectory. Without a valid one it hashes genesis.ssz, in bounded memory, and stores the result there.
func (n *Network) OpenGenesisIndex() (*GenesisIndex, error) {
	file, err := OpenGenesisFile(n.Path)
	if err != nil {
		return nil, err
	}
	cachePath := n.getIndexPath(file)
	if content, err := os.ReadFile(cachePath); err == nil {
		if index := decodeIndex(file, content); index != nil && n.checkManifest(&index.Manifest) == nil {
			return index, nil
		}
	}
	index, err := buildIndex(file)
	if err == nil {
		err = n.checkManifest(&index.Manifest)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", n.getGenesisPath(), err), file.Close())
	}
	if cachePath != "" && os.MkdirAll(filepath.Dir(cachePath), 0o700) == nil {
		_ = renameio.WriteFile(cachePath, index.encodeIndex(), 0o644, renameio.WithTempDir(filepath.Dir(cachePath))) // The next process computes it again.
	}
	return index, nil
}

// getIndexPath returns the empty string if the index is not cached. The root does not prove AccountMembers without
// every account, so the index is never taken from the network directory, which another party may have supplied.
func (n *Network) getIndexPath(file *GenesisFile) string {
	if file.getSize() < minCachedGenesisSize {
		return ""
	}
	directory := n.CacheDirectory
	if directory == "" {
		userDirectory, err := os.UserCacheDir()
		if err != nil {
			return ""
		}
		directory = filepath.Join(userDirectory, "puddlewick")
	}
	return filepath.Join(directory, "genesis-"+n.GenesisRoot.String()+".index")
}

// checkManifest compares the genesis block that manifest implies with the pinned root, and Config with manifest.
func (n *Network) checkManifest(manifest *types.StateManifest) error {
	stateRoot, err := proofs.ComputeStateRoot(manifest)
	if err != nil {
		return err
	}
	header := consensus.SummarizeState(types.BlockHeader{BodyRoot: ssz.HashTreeRoot(new(types.BlockBody))}, &types.State{Core: manifest.Core}, stateRoot)
	if configRoot := ssz.HashTreeRoot(n.Config); configRoot != manifest.Core.ConfigRoot {
		return fmt.Errorf("%w: config_root=%s, expected %s", ErrWrongGenesis, configRoot, manifest.Core.ConfigRoot)
	}
	return n.checkRoot(header.Root())
}

// buildIndex leaves the rules for accounts, such as GEN-WEAK-1, to whoever has pinned the root.
func buildIndex(file *GenesisFile) (*GenesisIndex, error) {
	genesis, err := file.readWithoutAccounts()
	if err != nil {
		return nil, err
	}
	state, err := consensus.BuildGenesisState(genesis)
	if err != nil {
		return nil, err
	}
	index := &GenesisIndex{GenesisFile: file, AccountMembers: make([]uint8, file.accountCount)}
	state.References = state.References[:min(len(state.References), types.ReferenceWindow)] // Every member's window is empty.
	index.Manifest, _ = proofs.SplitState(state)
	manifest := &index.Manifest
	manifest.ReferenceChunkRoots = slices.Repeat(manifest.ReferenceChunkRoots, len(state.Core.Members))
	manifest.AccountCount = file.accountCount
	manifest.AccountChunkRoots = make([]types.Root, (file.accountCount+types.ChunkElements-1)/types.ChunkElements)
	var totalSupply atomic.Uint64
	err = parallel.Run(context.Background(), len(manifest.AccountChunkRoots), func(chunkIndex int) error {
		accounts, err := index.readChunk(uint64(chunkIndex))
		if err != nil {
			return err
		}
		var supply uint64
		for offset := range accounts {
			index.AccountMembers[chunkIndex*types.ChunkElements+offset] = uint8(accounts[offset].Member)
			supply += accounts[offset].Balance
		}
		totalSupply.Add(supply)
		manifest.AccountChunkRoots[chunkIndex] = proofs.ComputeChunkRoot(accounts)
		return nil
	})
	manifest.Core.TotalSupply = totalSupply.Load()
	return index, err
}

// ReadAccountChunk returns the accounts from chunkIndex * types.ChunkElements on, checked against the manifest.
func (x *GenesisIndex) ReadAccountChunk(chunkIndex uint64) ([]types.Account, error) {
	accounts, err := x.readChunk(chunkIndex)
	if err != nil {
		return nil, err
	}
	if root, expected := proofs.ComputeChunkRoot(accounts), x.Manifest.AccountChunkRoots[chunkIndex]; root != expected {
		return nil, fmt.Errorf("%s: %w: account chunk=%d has root=%s, expected %s", x.file.Name(), ErrWrongGenesis, chunkIndex, root, expected)
	}
	return accounts, nil
}

func (f *GenesisFile) readChunk(chunkIndex uint64) ([]types.Account, error) {
	return f.ReadAccounts(chunkIndex*types.ChunkElements, min((chunkIndex+1)*types.ChunkElements, f.accountCount))
}

func (x *GenesisIndex) encodeIndex() []byte {
	content := slices.Concat(make([]byte, checksumSize), x.AccountMembers, ssz.MarshalUnchecked(&x.Manifest))
	binary.LittleEndian.PutUint32(content, crc32.ChecksumIEEE(content[checksumSize:]))
	return content
}

// decodeIndex returns nil if content is damaged, or has another number of accounts than file.
func decodeIndex(file *GenesisFile, content []byte) *GenesisIndex {
	manifestOffset := checksumSize + file.accountCount
	if uint64(len(content)) < manifestOffset || binary.LittleEndian.Uint32(content) != crc32.ChecksumIEEE(content[checksumSize:]) {
		return nil
	}
	index := &GenesisIndex{GenesisFile: file, AccountMembers: content[checksumSize:manifestOffset:manifestOffset]}
	if ssz.Unmarshal(content[manifestOffset:], &index.Manifest) != nil || index.Manifest.AccountCount != file.accountCount {
		return nil
	}
	return index
}
