// Package audit replays the finalized history of a node or an archive with the reference implementation.
package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"net/url"
	"slices"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/parallel"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/transition"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/archive"
)

// downloadConcurrency is the number of blocks that are requested at once.
const downloadConcurrency = 8

// Summary describes a history in which every signature, result and root is right. From version 3, BlockCount counts segments.
type Summary struct {
	Node           string         `json:"node,omitempty"`
	Archive        string         `json:"archive,omitempty"`
	BlockCount     uint64         `json:"block_count"`
	TransferCount  uint64         `json:"transfer_count"`
	OperationCount uint64         `json:"operation_count"`
	Slot           uint64         `json:"slot"`
	Position       types.Position `json:"position"`
	BlockRoot      types.Root     `json:"block_root"`
	StateRoot      types.Root     `json:"state_root"`
	TotalSupply    uint64         `json:"total_supply,string"`
}

// Run verifies the node's latest finality proof, and replays the chain from the genesis to the block
// that it finalizes. onBlock, if not nil, gets the number of blocks replayed and their total.
func Run(ctx context.Context, network *sdk.Network, client *sdk.Client, onBlock func(count, total uint64)) (Summary, error) {
	summary := Summary{Node: client.URL()}
	genesis, origin, err := network.BuildGenesis()
	if err != nil {
		return summary, err
	}
	target, err := fetchFinalizedHeader(ctx, client, network.GetChain(), origin)
	if err != nil {
		return summary, err
	}
	result, err := tryLocations(ctx, client.GetArchive(), func(ctx context.Context) (Summary, error) {
		return replayHistory(ctx, genesis, client, target, summary, onBlock)
	})
	if err != nil && client.GetArchive() != nil {
		err = fmt.Errorf("%w; the blocks that the node lacks are from archive=%s, so the node may be correct: check each with `archive verify`",
			err, client.GetArchive())
	}
	return result, err
}

// tryLocations repeats a failed replay with each location of source, which may be nil, as the first one. Only the replay proves an
// archive's blocks. Unlike sdk.TrySources, it never prefers an archive to the node, whose wrong block must fail the audit.
func tryLocations(ctx context.Context, source *archive.Archive, replay func(context.Context) (Summary, error)) (Summary, error) {
	summary, err := replay(ctx)
	if _, isNodeUnreachable := errors.AsType[*url.Error](err); err == nil || source == nil || isNodeUnreachable {
		return summary, err
	}
	orders := slices.Collect(source.ListSourceOrders(ctx))
	for index := 0; len(orders) > 1 && index < len(orders) && ctx.Err() == nil; index++ {
		if summary, err := replay(orders[len(orders)-1-index]); err == nil { // The first order has probably just failed.
			return summary, nil
		}
	}
	return summary, err
}

// history is a node or an archive.
type history interface {
	ReadHeaders(ctx context.Context, from, to types.Position) iter.Seq2[types.BlockHeader, error]
	GetFinalizedBlock(ctx context.Context, id sdk.BlockID) (*types.SignedBlock, error)
}

// GetSource returns the URL of the node, or the location of the archive.
func (s Summary) GetSource() string { return cmp.Or(s.Node, s.Archive) }

// replayHistory completes summary with the blocks up to target, which is proved.
func replayHistory(ctx context.Context, genesis *types.Genesis, source history, target types.BlockHeader,
	summary Summary, onBlock func(count, total uint64)) (Summary, error) {
	var balanceSum uint64
	last, err := transition.Replay(genesis, downloadBlocks(ctx, source, target.Position),
		func(snapshot consensus.Snapshot, changes []transition.AccountChange) error {
			summary.BlockCount = snapshot.Block.Header.Height
			summary.TransferCount += uint64(len(snapshot.Block.Body.Transfers))
			summary.OperationCount += uint64(len(snapshot.Block.Body.Operations))
			if onBlock != nil {
				onBlock(summary.BlockCount, target.Height)
			}
			if summary.BlockCount == 0 {
				balanceSum = sumBalances(snapshot.State)
			}
			for _, change := range changes {
				balanceSum += change.Current.Balance - change.Previous.Balance
			}
			return checkSupply(snapshot.State, balanceSum)
		})
	if err != nil {
		return summary, err
	}
	if last.Block.Header != target {
		return summary, fmt.Errorf("the history of %s ends with block=%s at position=%d, expected the finalized block=%s at position=%d",
			summary.GetSource(), last.Block.Root(), last.Block.Header.Position, target.Root(), target.Position)
	}
	summary.Slot, summary.Position = target.Position.GetSlot(), target.Position
	summary.BlockRoot, summary.StateRoot, summary.TotalSupply = target.Root(), target.StateRoot, last.State.Core.TotalSupply
	return summary, nil
}

// fetchFinalizedHeader returns the source of the node's verified record, or the genesis header if it reports nothing else as finalized.
func fetchFinalizedHeader(ctx context.Context, client *sdk.Client, chain consensus.Chain, origin consensus.Snapshot) (types.BlockHeader, error) {
	reported, err := client.GetHeader(ctx, sdk.Finalized)
	if err != nil || reported.Header == origin.Block.Header {
		return reported.Header, err
	}
	record, err := client.GetLatestFinalityProof(ctx)
	if err != nil {
		return types.BlockHeader{}, err
	}
	if !record.SourceHeader.Position.IsAfter(reported.Header.Position) && record.SourceHeader != reported.Header {
		return types.BlockHeader{}, fmt.Errorf("%s proves block=%s, expected its finalized block=%s or a later one",
			client.URL(), record.SourceHeader.Root(), reported.Root)
	}
	_, err = sdk.NewVerifierFromGenesis(chain, origin.State).VerifyRecord(ctx, client, record)
	return record.SourceHeader, err
}

// downloadBlocks yields the blocks after the genesis block in order, and requests several ahead.
func downloadBlocks(ctx context.Context, source history, last types.Position) iter.Seq2[*types.SignedBlock, error] {
	type download struct {
		id    sdk.BlockID
		block *types.SignedBlock
		err   error
	}
	return func(yield func(*types.SignedBlock, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		listRoots := func(yield func(download) bool) {
			for header, err := range source.ReadHeaders(ctx, types.NewPlainPosition(1), last) {
				if !yield(download{id: sdk.BlockID{Position: header.Position, Root: header.Root()}, err: err}) {
					return
				}
			}
		}
		fetchBlock := func(d download) download {
			if d.err == nil {
				d.block, d.err = source.GetFinalizedBlock(ctx, d.id)
			}
			if errors.Is(d.err, sdk.ErrHistoryUnavailable) {
				d.err = fmt.Errorf("an audit needs a node or an archive that has every block since the genesis: %w", d.err)
			}
			return d
		}
		for d := range parallel.Map(listRoots, downloadConcurrency, fetchBlock) {
			if !yield(d.block, d.err) {
				cancel()
				return
			}
		}
	}
}

func sumBalances(state *types.State) (sum uint64) {
	for index := range state.Accounts {
		sum += state.Accounts[index].Balance
	}
	return sum
}

func checkSupply(state *types.State, sum uint64) error {
	if sum != state.Core.TotalSupply {
		return fmt.Errorf("the balances at slot=%d add up to %d, expected total_supply=%d", state.Core.Position.GetSlot(), sum, state.Core.TotalSupply)
	}
	return nil
}
