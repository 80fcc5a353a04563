package statediff

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/transition"
	"puddlewick.example/puddlewick/sdk"
)

// The files that a diverged node saves (FC-DIVERGE-2).
const (
	preStateFileName  = "pre_state.ssz"
	blockFileName     = "block.ssz"
	postStateFileName = "post_state.ssz"
)

// ErrFinalityConflict reports that neither node's finalized block is on the other node's chain.
var ErrFinalityConflict = errors.New("the nodes' finalized blocks conflict")

// LoadPair returns the states of two sources. A source is a node's URL, an SSZ
// file, or a directory that a diverged node saved, which stands for its post-state.
// Nodes are asked for stateID. If that is empty, two nodes are asked for the latest
// epoch checkpoint that both have finalized, and one node for the position of the file.
// With ErrFinalityConflict it also returns two states that show the conflict.
func LoadPair(ctx context.Context, sources [2]string, stateID sdk.ID, options sdk.Options) (states [2]*types.State, err error) {
	var clients [2]*sdk.Client
	for index, source := range sources {
		if !strings.Contains(source, "://") {
			states[index], err = readState(source)
		} else {
			clients[index], err = sdk.NewClient(source, options)
		}
		if err != nil {
			return states, err
		}
		if clients[index] != nil {
			defer clients[index].Close()
		}
	}
	for index, client := range clients {
		if client == nil {
			continue
		}
		switch other := states[1-index]; {
		case stateID != "":
		case other != nil:
			stateID = sdk.AtPosition(other.Core.Position)
		default:
			return loadFinalizedPair(ctx, clients)
		}
		states[index], err = downloadState(ctx, client, stateID)
		if err != nil {
			return states, err
		}
	}
	return states, nil
}

func downloadState(ctx context.Context, client *sdk.Client, stateID sdk.ID) (*types.State, error) {
	state, _, err := client.GetState(ctx, stateID)
	if err != nil {
		return nil, fmt.Errorf("get state=%s (a node may keep only its head, its finalized block and two checkpoints): %w", stateID, err)
	}
	return state, nil
}

// loadFinalizedPair returns the states of the common checkpoint, or the finalized ones if the chains fork after it.
func loadFinalizedPair(ctx context.Context, clients [2]*sdk.Client) ([2]*types.State, error) {
	states, err := loadCommonCheckpoint(ctx, clients)
	if err != nil {
		return states, err
	}
	conflictErr := checkFinalizedBlocks(ctx, clients)
	if !errors.Is(conflictErr, ErrFinalityConflict) || Compare(states[0], states[1], 0).DifferenceCount > 0 {
		return states, conflictErr
	}
	for index, client := range clients {
		states[index], err = downloadState(ctx, client, sdk.Finalized)
		if err != nil {
			return states, fmt.Errorf("%s; %w", conflictErr.Error(), err)
		}
	}
	return states, conflictErr
}

// checkFinalizedBlocks looks for the earlier finalized block on the other node's chain.
func checkFinalizedBlocks(ctx context.Context, clients [2]*sdk.Client) (err error) {
	var finalized [2]sdk.Header
	for index, client := range clients {
		finalized[index], err = client.GetHeader(ctx, sdk.Finalized)
		if err != nil {
			return err
		}
	}
	earlier, laterClient := finalized[0], clients[1]
	if finalized[1].Header.Position.IsBefore(earlier.Header.Position) {
		earlier, laterClient = finalized[1], clients[0]
	}
	headers, err := laterClient.GetHeaders(ctx, earlier.Header.Position, 1)
	switch {
	case err != nil:
		return err
	case len(headers) == 0:
		return fmt.Errorf("%s has no header from position=%d on, expected its finalized block", laterClient.URL(), earlier.Header.Position)
	case ssz.HashTreeRoot(headers[0].Header) != earlier.Root:
		return fmt.Errorf("%w: block_root=%s of position=%d is not on the chain of %s", ErrFinalityConflict, earlier.Root, earlier.Header.Position, laterClient.URL())
	}
	return nil
}

// loadCommonCheckpoint asks for the states by position, because two nodes that disagree have different roots.
func loadCommonCheckpoint(ctx context.Context, clients [2]*sdk.Client) (states [2]*types.State, err error) {
	var checkpoints [2]sdk.Checkpoint
	for index, client := range clients {
		checkpoints[index], err = client.GetFinalizedCheckpoint(ctx)
		if err != nil {
			return states, err
		}
	}
	for index, client := range clients {
		checkpoint, err := client.GetCheckpoint(ctx, min(checkpoints[0].Epoch, checkpoints[1].Epoch))
		if err != nil {
			return states, err
		}
		states[index], err = downloadState(ctx, client, sdk.AtPosition(checkpoint.Position))
		if err != nil {
			return states, err
		}
	}
	return states, nil
}

func readState(path string) (*types.State, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		path = filepath.Join(path, postStateFileName)
	}
	return readFile[types.State](path)
}

func readFile[T any](path string) (*T, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var value T
	if err := ssz.Unmarshal(data, &value); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &value, nil
}

// LoadDivergence returns the post-state in a directory that a diverged node saved, and the executable spec's.
func LoadDivergence(chain consensus.Chain, directory string) (states [2]*types.State, err error) {
	states[0], err = readFile[types.State](filepath.Join(directory, postStateFileName))
	if err == nil {
		states[1], err = replayDivergence(chain, directory)
	}
	return states, err
}

// replayDivergence returns the executable spec's post-state for the pre-state and the block in a
// directory that a diverged node saved. The directory lacks the parent's header, so STF-HEADER-1 to
// STF-HEADER-6, which a failed block has passed, are not checked again.
func replayDivergence(chain consensus.Chain, directory string) (*types.State, error) {
	preState, err := readFile[types.State](filepath.Join(directory, preStateFileName))
	if err != nil {
		return nil, err
	}
	block, err := readFile[types.SignedBlock](filepath.Join(directory, blockFileName))
	if err != nil {
		return nil, err
	}
	if configRoot := ssz.HashTreeRoot(chain.Config); preState.Core.ConfigRoot != configRoot {
		return nil, fmt.Errorf("%s has config_root=%s, expected the network's %s", preStateFileName, preState.Core.ConfigRoot, configRoot)
	}
	if err := checkRegistry(preState); err != nil {
		return nil, fmt.Errorf("%s is inconsistent: %w", preStateFileName, err)
	}
	post, err := transition.ApplyCorrectlySignedBlock(chain, consensus.Snapshot{State: preState}, block)
	if err != nil {
		return nil, fmt.Errorf("the executable spec also rejects %s on %s: %w", blockFileName, preStateFileName, err)
	}
	return post.State, nil
}

// checkRegistry checks the indices that the transition trusts in a parent state, since a faulty client wrote this one.
func checkRegistry(state *types.State) error {
	core, validatorCount := &state.Core, uint64(len(state.Validators))
	if len(core.Participation) != len(core.Groups) {
		return fmt.Errorf("participation length=%d, expected %d", len(core.Participation), len(core.Groups))
	}
	if core.Shape >= types.ExtendedShape && (len(core.Missed) != len(core.Groups) || len(core.AccountAllowances) != len(core.Members)) {
		return fmt.Errorf("missed and account_allowances have lengths=(%d, %d), expected (%d, %d)",
			len(core.Missed), len(core.AccountAllowances), len(core.Groups), len(core.Members))
	}
	if core.Shape >= types.LedgerShape && (len(core.Ledgers) != len(core.Members) || len(state.References) != len(core.Members)*types.ReferenceWindow) {
		return fmt.Errorf("ledgers and references have lengths=(%d, %d), expected one ledger and one window for each of %d members",
			len(core.Ledgers), len(state.References), len(core.Members))
	}
	for index, account := range state.Accounts {
		if account.Member >= uint64(len(core.Members)) {
			return fmt.Errorf("accounts[%d].member=%d, expected below %d", index, account.Member, len(core.Members))
		}
	}
	for index, group := range core.Groups {
		if group.FirstValidator > validatorCount || group.ValidatorCount > validatorCount-group.FirstValidator {
			return fmt.Errorf("groups[%d] has %d validators from index=%d, expected them below %d", index, group.ValidatorCount, group.FirstValidator, validatorCount)
		}
	}
	for _, entry := range consensus.GetCommittee(core.Sets) {
		if entry.GroupID >= uint64(len(core.Groups)) {
			return fmt.Errorf("a set has group_id=%d, expected below %d", entry.GroupID, len(core.Groups))
		}
	}
	return nil
}
