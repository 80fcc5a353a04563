package sdk

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"strconv"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// ID names a block or a state (API-ID-1).
type ID string

// The named blocks and states. Justified names only a state.
const (
	Head      ID = "head"
	Finalized ID = "finalized"
	Genesis   ID = "genesis"
	Justified ID = "justified"
)

// AtSlot names the last block of the head's chain in exactly slot, or its post-state. GetBlock
// gives ErrMultipleSegments if the slot has several segments: see GetSegments.
func AtSlot(slot uint64) ID { return ID(strconv.FormatUint(slot, 10)) }

// AtPosition names the block of the head's chain at exactly position, or its post-state.
func AtPosition(position types.Position) ID { return ID(position.String()) }

// AtRoot names a block by its root, or a state by its root.
func AtRoot(root types.Root) ID { return ID(root.String()) }

func (id ID) escapeForPath() string { return url.PathEscape(string(id)) }

// MaxHeaderCount is the largest count of GetHeaders.
const MaxHeaderCount = 1024

// GenesisInfo is the response of beacon/genesis.
type GenesisInfo struct {
	Time uint64     `json:"genesis_time,string"` // Unix seconds.
	Root types.Root `json:"genesis_validators_root"`
}

// Header is a block's header with its position on the node's chain.
type Header struct {
	types.SignedBlockHeader
	Root      types.Root // As the node reports it.
	Canonical bool
	Finalized bool
}

// EpochRoot is a checkpoint as the Beacon API writes it.
type EpochRoot struct {
	Epoch uint64     `json:"epoch,string"`
	Root  types.Root `json:"root"`
}

// FinalityCheckpoints is the response of states/{id}/finality_checkpoints.
type FinalityCheckpoints struct {
	PreviousJustified EpochRoot `json:"previous_justified"`
	CurrentJustified  EpochRoot `json:"current_justified"`
	Finalized         EpochRoot `json:"finalized"`
}

// Checkpoint is the finalized checkpoint of an epoch (FC-FINAL-4).
type Checkpoint struct {
	Epoch     uint64         `json:"epoch,string"`
	Slot      uint64         `json:"slot,string"`
	Position  types.Position `json:"position"`
	BlockRoot types.Root     `json:"block_root"`
	StateRoot types.Root     `json:"state_root"`
}

// GetGenesis returns the genesis time and root.
func (c *Client) GetGenesis(ctx context.Context) (GenesisInfo, error) {
	return getData[GenesisInfo](ctx, c, "/eth/v1/beacon/genesis")
}

// GetConfig returns the configuration and the genesis root that the node runs.
func (c *Client) GetConfig(ctx context.Context) (types.Config, types.Root, error) {
	data, err := getData[struct {
		GenesisTime          uint64     `json:"genesis_time,string"`
		SlotDurationMs       uint64     `json:"slot_duration_ms,string"`
		SlotsPerEpoch        uint64     `json:"slots_per_epoch,string"`
		SlotsPerCheckpoint   uint64     `json:"slots_per_checkpoint,string"`
		MaxTransfersPerBlock uint64     `json:"max_transfers_per_block,string"`
		VoteSubnetCount      uint64     `json:"vote_subnet_count,string"`
		Currency             string     `json:"currency"`
		CurrencyDecimals     uint8      `json:"currency_decimals,string"`
		IsDevelopment        bool       `json:"is_development"`
		GenesisRoot          types.Root `json:"genesis_root"`
	}](ctx, c, "/puddlewick/v1/config")
	config := types.Config{
		GenesisTime: data.GenesisTime, SlotDurationMs: data.SlotDurationMs, SlotsPerEpoch: data.SlotsPerEpoch,
		SlotsPerCheckpoint: data.SlotsPerCheckpoint, MaxTransfersPerBlock: data.MaxTransfersPerBlock,
		VoteSubnetCount: data.VoteSubnetCount, CurrencyDecimals: data.CurrencyDecimals, IsDevelopment: data.IsDevelopment,
	}
	copy(config.Currency[:], data.Currency)
	return config, data.GenesisRoot, err
}

// headerMessage is a BlockHeader as the Beacon API writes it.
type headerMessage struct {
	Slot              uint64         `json:"slot,string"`
	Position          types.Position `json:"position"`
	Proposer          uint64         `json:"proposer_index,string"`
	ParentRoot        types.Root     `json:"parent_root"`
	StateRoot         types.Root     `json:"state_root"`
	BodyRoot          types.Root     `json:"body_root"`
	Height            uint64         `json:"height,string"`
	JustifiedSlot     uint64         `json:"justified_slot,string"`
	JustifiedPosition types.Position `json:"justified_position"`
	SetsRoot          types.Root     `json:"sets_root"`
	RecentRootsRoot   types.Root     `json:"recent_roots_root"`
}

func (m headerMessage) getHeader() types.BlockHeader {
	return types.BlockHeader{
		Position: resolvePosition(m.Position, m.Slot), JustifiedPosition: resolvePosition(m.JustifiedPosition, m.JustifiedSlot),
		Proposer: m.Proposer, ParentRoot: m.ParentRoot, StateRoot: m.StateRoot, BodyRoot: m.BodyRoot,
		Height: m.Height, SetsRoot: m.SetsRoot, RecentRootsRoot: m.RecentRootsRoot,
	}
}

// GetHeader returns the header of a block.
func (c *Client) GetHeader(ctx context.Context, block ID) (Header, error) {
	result, err := fetchEnvelope[struct {
		Root      types.Root `json:"root"`
		Canonical bool       `json:"canonical"`
		Header    struct {
			Message   headerMessage                `json:"message"`
			Signature ssz.JSON[types.BLSSignature] `json:"signature"`
		} `json:"header"`
	}](ctx, c, request{path: "/eth/v1/beacon/headers/" + block.escapeForPath()})
	data := result.Data
	signed := types.SignedBlockHeader{Header: data.Header.Message.getHeader(), Signature: data.Header.Signature.Value}
	return Header{SignedBlockHeader: signed, Root: data.Root, Canonical: data.Canonical, Finalized: result.Finalized}, err
}

// GetHeaders returns up to count headers of the head's chain from the position from on, oldest first. A page of Options.Archive may be shorter.
func (c *Client) GetHeaders(ctx context.Context, from types.Position, count int) ([]types.SignedBlockHeader, error) {
	readNode := func() ([]types.SignedBlockHeader, error) {
		headers, _, err := getSSZ[types.Headers](ctx, c, fmt.Sprintf("/puddlewick/v1/headers?from_slot=%d&count=%d", from, count), maxProofBytes)
		if err != nil {
			return nil, err
		}
		return headers.Headers, nil
	}
	return readHistory(ctx, c, from, readNode, func() ([]types.SignedBlockHeader, error) { return c.archive.GetHeaders(ctx, from, count) })
}

// GetBlock returns a complete block.
func (c *Client) GetBlock(ctx context.Context, block ID) (signed *types.SignedBlock, isFinalized bool, err error) {
	return getSSZ[types.SignedBlock](ctx, c, "/puddlewick/v1/blocks/"+block.escapeForPath(), maxBlockBytes)
}

// GetSegments returns the block of slot on the head's chain, as its segments in order. More can follow unless isClosed.
func (c *Client) GetSegments(ctx context.Context, slot uint64) (segments []types.SignedBlock, isClosed bool, err error) {
	list, isClosed, err := getSSZ[types.Segments](ctx, c, fmt.Sprintf("/puddlewick/v1/blocks/%d/segments", slot), maxBlockBytes)
	if err != nil {
		return nil, false, err
	}
	return list.Blocks, isClosed, nil
}

// GetBlockManifest returns a block without its transfers.
func (c *Client) GetBlockManifest(ctx context.Context, block ID) (*types.BlockManifest, error) {
	manifest, _, err := getSSZ[types.BlockManifest](ctx, c, "/puddlewick/v1/blocks/"+block.escapeForPath()+"/manifest", maxProofBytes)
	return manifest, err
}

// GetBlockPart returns the transfers of a block from index * types.TransfersPerPart on.
func (c *Client) GetBlockPart(ctx context.Context, block ID, index uint64) (*types.BlockPart, error) {
	part, _, err := getSSZ[types.BlockPart](ctx, c, fmt.Sprintf("/puddlewick/v1/blocks/%s/parts/%d", block.escapeForPath(), index), maxProofBytes)
	return part, err
}

// GetStateRoot returns the root of a state.
func (c *Client) GetStateRoot(ctx context.Context, state ID) (root types.Root, isFinalized bool, err error) {
	result, err := fetchEnvelope[struct {
		Root types.Root `json:"root"`
	}](ctx, c, request{path: "/eth/v1/beacon/states/" + state.escapeForPath() + "/root"})
	return result.Data.Root, result.Finalized, err
}

// GetFinalityCheckpoints returns the justified and finalized checkpoints of Head or Finalized.
func (c *Client) GetFinalityCheckpoints(ctx context.Context, state ID) (FinalityCheckpoints, error) {
	return getData[FinalityCheckpoints](ctx, c, "/eth/v1/beacon/states/"+state.escapeForPath()+"/finality_checkpoints")
}

// GetCheckpoint returns the checkpoint of epoch, or ErrNotFound until it is finalized.
func (c *Client) GetCheckpoint(ctx context.Context, epoch uint64) (Checkpoint, error) {
	return c.getCheckpoint(ctx, strconv.FormatUint(epoch, 10))
}

// GetFinalizedCheckpoint returns the checkpoint of the latest finalized epoch.
func (c *Client) GetFinalizedCheckpoint(ctx context.Context) (Checkpoint, error) {
	return c.getCheckpoint(ctx, "finalized")
}

func (c *Client) getCheckpoint(ctx context.Context, id string) (Checkpoint, error) {
	checkpoint, err := getData[Checkpoint](ctx, c, "/puddlewick/v1/checkpoints/"+id)
	checkpoint.Position = resolvePosition(checkpoint.Position, checkpoint.Slot)
	return checkpoint, err
}

// GetState returns the state of the head, the finalized block or one of the two latest epoch checkpoints.
func (c *Client) GetState(ctx context.Context, state ID) (value *types.State, isFinalized bool, err error) {
	return getSSZ[types.State](ctx, c, "/puddlewick/v1/states/"+state.escapeForPath(), maxSSZBytes)
}

// GetManifest returns a state without its validators and accounts.
func (c *Client) GetManifest(ctx context.Context, state ID) (*types.StateManifest, error) {
	manifest, _, err := getSSZ[types.StateManifest](ctx, c, "/puddlewick/v1/states/"+state.escapeForPath()+"/manifest", maxProofBytes)
	return manifest, err
}

// maxChunkBytes is the limit of a chunk in a CheckpointBundle.
const maxChunkBytes = 294_912

// GetChunk returns the bytes of one chunk of a state (CHECKPOINT-CHUNK-1).
func (c *Client) GetChunk(ctx context.Context, state ID, index uint64) ([]byte, error) {
	chunk, _, err := c.getBytes(ctx, fmt.Sprintf("/puddlewick/v1/states/%s/chunks/%d", state.escapeForPath(), index), maxChunkBytes)
	return chunk, err
}

// GetFinalityProof returns the first record of the node, or of Options.Archive, whose source block is at or after position.
func (c *Client) GetFinalityProof(ctx context.Context, position types.Position) (*types.FinalizedRecord, error) {
	readNode := func() (*types.FinalizedRecord, error) {
		record, _, err := getSSZ[types.FinalizedRecord](ctx, c, fmt.Sprintf("/puddlewick/v1/finality_proofs/%d", position), maxProofBytes)
		if err != nil || c.archive == nil || record.SourceHeader.Position.GetSlot() <= position.GetSlot()+types.RecentRootCount {
			return record, err
		}
		// For a pruned position a node may serve its earliest record, which every header in between would have to link.
		archived, err := c.archive.GetFinalityProof(ctx, position)
		if err == nil && archived.SourceHeader.Position.IsBefore(record.SourceHeader.Position) {
			return archived, nil
		}
		return record, nil
	}
	return readHistory(ctx, c, position, readNode, func() (*types.FinalizedRecord, error) { return c.archive.GetFinalityProof(ctx, position) })
}

// GetLatestFinalityProof returns the current record, or ErrNotFound if only the genesis is finalized.
func (c *Client) GetLatestFinalityProof(ctx context.Context) (*types.FinalizedRecord, error) {
	record, _, err := getSSZ[types.FinalizedRecord](ctx, c, "/puddlewick/v1/finality_proofs/latest", maxProofBytes)
	return record, err
}

// GetHandoffs returns consecutive handoffs from firstSetNumber on.
func (c *Client) GetHandoffs(ctx context.Context, firstSetNumber uint64) ([]types.FinalizedRecord, error) {
	handoffs, _, err := getSSZ[types.Handoffs](ctx, c, fmt.Sprintf("/puddlewick/v1/handoffs?first_set_number=%d", firstSetNumber), maxProofBytes)
	if err != nil {
		return nil, err
	}
	return handoffs.Records, nil
}

// GetAnchor returns the proof and the manifest of the latest epoch checkpoint.
func (c *Client) GetAnchor(ctx context.Context) (*types.CheckpointAnchor, error) {
	anchor, _, err := getSSZ[types.CheckpointAnchor](ctx, c, "/puddlewick/v1/anchor", maxProofBytes)
	return anchor, err
}

// SubmitOperation submits a governance operation and returns its root.
// A refusal is an *Error whose Code is that of the failed rule.
func (c *Client) SubmitOperation(ctx context.Context, operation types.SignedOperation) (types.Root, error) {
	body, err := ssz.Marshal(&operation)
	if err != nil {
		return types.Root{}, err
	}
	result, err := fetchEnvelope[struct {
		Root types.Root `json:"root"`
	}](ctx, c, request{path: "/puddlewick/v1/operations", contentType: mediaTypeSSZ, body: body})
	return result.Data.Root, err
}

// GetJSON returns the undecoded body of a JSON endpoint, such as /eth/v1/node/syncing.
func (c *Client) GetJSON(ctx context.Context, path string) (json.RawMessage, error) {
	response, err := c.fetchReply(ctx, request{path: path, accept: mediaTypeJSON}, maxJSONBytes)
	return response.body, err
}
