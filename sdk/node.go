package sdk

import (
	"context"
	"errors"
	"net/http"

	"puddlewick.example/puddlewick/protocol/types"
)

// NodeState is the state of a node's sync machine.
type NodeState string

// The states of a node.
const (
	NodeSyncing  NodeState = "syncing"
	NodeReady    NodeState = "ready"
	NodeDiverged NodeState = "diverged"
	// NodeUpgradeRequired lacks the protocol version that the chain has reached.
	NodeUpgradeRequired NodeState = "upgrade_required"
)

// SyncStatus is the response of node/syncing.
type SyncStatus struct {
	HeadSlot          uint64         `json:"head_slot,string"`
	HeadPosition      types.Position `json:"head_position"`
	SyncDistance      uint64         `json:"sync_distance,string"`
	IsSyncing         bool           `json:"is_syncing"`
	State             NodeState      `json:"state"`
	Phase             string         `json:"phase"`
	ProgressPercent   uint64         `json:"progress_percent,string"`
	SecondsLeft       uint64         `json:"seconds_left,string"`
	ClockMs           int64          `json:"clock_ms,string"`
	PeerClockMs       int64          `json:"peer_clock_ms,string"`
	FinalizedSlot     uint64         `json:"finalized_slot,string"`
	FinalizedPosition types.Position `json:"finalized_position"`
	FinalizedEpoch    uint64         `json:"finalized_epoch,string"`
	EarliestSlot      uint64         `json:"earliest_slot,string"`
	// IsPinUnavailable is set if no peer can confirm the node's pin (SYNC-PIN-2).
	IsPinUnavailable bool `json:"is_pin_unavailable,omitempty"`
	// The next three fields (API-SYNC-1) are zero if the node lacks them, which does not confirm pruning.
	BackfillSlot uint64 `json:"backfill_slot,string"`
	ReachedStake uint64 `json:"reached_stake,string"`
	TotalStake   uint64 `json:"total_stake,string"`
}

// Identity is the response of node/identity.
type Identity struct {
	PeerID        string      `json:"peer_id"`
	P2PAddresses  []string    `json:"p2p_addresses"`
	PublicKey     types.EdKey `json:"public_key"`
	Member        uint64      `json:"member,string"`
	PeerAddress   string      `json:"peer_address"`
	DirectAddress string      `json:"direct_address"`
	// DuplicateAddress is the direct address of another running node with this node's key, or empty.
	DuplicateAddress string `json:"duplicate_address,omitempty"`
}

// Peer is an authenticated peer of a node.
type Peer struct {
	PeerID    string `json:"peer_id"`
	Address   string `json:"last_seen_p2p_address"`
	Direction string `json:"direction"`
	Client    string `json:"client"`
	Member    uint64 `json:"member,string"`
	// HighestVersion is the highest protocol version that the peer implements.
	HighestVersion uint64 `json:"highest_version,string"`
}

// Protocol is the chain's protocol version by a node's head state, and the highest that the node implements.
// An upgrade is scheduled if UpgradeVersion is above Version.
type Protocol struct {
	Version        uint64 `json:"version,string"`
	HighestVersion uint64 `json:"highest_version,string"`
	UpgradeVersion uint64 `json:"upgrade_version,string"`
	UpgradeEpoch   uint64 `json:"upgrade_epoch,string"`
	BlockLimit     uint64 `json:"block_limit,string"`
	// SegmentIntervalMs is zero if the node lacks version 3.
	SegmentIntervalMs uint64 `json:"segment_interval_ms,string"`
}

// Participation is the part of the active set that a node has not seen voting lately. It is not proved.
type Participation struct {
	TotalStake   uint64                   `json:"total_stake,string"`
	AbsentStake  uint64                   `json:"absent_stake,string"`
	AbsentGroups boundedList[AbsentGroup] `json:"absent_groups"`
}

// AbsentGroup is a key group that does not vote.
type AbsentGroup struct {
	GroupID uint64 `json:"group_id,string"`
	Member  uint64 `json:"member,string"`
	Stake   uint64 `json:"stake,string"`
}

// GetProtocol returns the protocol versions, in every state of the node.
func (c *Client) GetProtocol(ctx context.Context) (Protocol, error) {
	return getData[Protocol](ctx, c, "/puddlewick/v1/protocol")
}

// GetParticipation returns the absent groups. It fails unless the node is ready.
func (c *Client) GetParticipation(ctx context.Context) (Participation, error) {
	return getData[Participation](ctx, c, "/puddlewick/v1/participation")
}

// GetHealth returns the node's state. It needs no token.
func (c *Client) GetHealth(ctx context.Context) (NodeState, error) {
	response, err := c.fetchReply(ctx, request{path: "/eth/v1/node/health", accept: "*/*"}, maxErrorBytes)
	if apiError, ok := errors.AsType[*Error](err); ok && apiError.StatusCode == http.StatusServiceUnavailable {
		return NodeDiverged, nil
	}
	switch {
	case err != nil:
		return "", err
	case response.statusCode == http.StatusOK:
		return NodeReady, nil
	}
	return NodeSyncing, nil
}

// GetVersion returns the client's name and version, as name/version.
func (c *Client) GetVersion(ctx context.Context) (string, error) {
	data, err := getData[struct {
		Version string `json:"version"`
	}](ctx, c, "/eth/v1/node/version")
	return data.Version, err
}

// GetSyncStatus returns the node's head, finality and sync progress.
func (c *Client) GetSyncStatus(ctx context.Context) (SyncStatus, error) {
	status, err := getData[SyncStatus](ctx, c, "/eth/v1/node/syncing")
	status.HeadPosition = resolvePosition(status.HeadPosition, status.HeadSlot)
	status.FinalizedPosition = resolvePosition(status.FinalizedPosition, status.FinalizedSlot)
	return status, err
}

// Position is a node's sync status with its head and its finalized block. A header that the node
// did not serve is zero; a node that is not ready serves no head (API-READY-1).
type Position struct {
	SyncStatus
	Head, Finalized Header
}

// GetPosition makes up to three requests, and fails only if the sync status is unavailable.
func (c *Client) GetPosition(ctx context.Context) (position Position, err error) {
	position.SyncStatus, err = c.GetSyncStatus(ctx)
	if err != nil {
		return Position{}, err
	}
	if finalized, err := c.GetHeader(ctx, Finalized); err == nil {
		position.Finalized = finalized
		position.FinalizedPosition, position.FinalizedSlot = finalized.Header.Position, finalized.Header.Position.GetSlot()
	}
	if position.State != NodeReady {
		return position, nil
	}
	if head, err := c.GetHeader(ctx, Head); err == nil {
		position.Head = head
		position.HeadPosition, position.HeadSlot = head.Header.Position, head.Header.Position.GetSlot()
	}
	return position, nil
}

// GetIdentity returns the node's key, member and addresses.
func (c *Client) GetIdentity(ctx context.Context) (Identity, error) {
	return getData[Identity](ctx, c, "/eth/v1/node/identity")
}

// GetPeers returns the node's authenticated peers.
func (c *Client) GetPeers(ctx context.Context) ([]Peer, error) {
	return getData[boundedList[Peer]](ctx, c, "/eth/v1/node/peers")
}

// GetPeerCount returns the number of connected peers.
func (c *Client) GetPeerCount(ctx context.Context) (uint64, error) {
	data, err := getData[struct {
		Connected uint64 `json:"connected,string"`
	}](ctx, c, "/eth/v1/node/peer_count")
	return data.Connected, err
}

// GetMetrics returns /metrics in Prometheus's text format.
func (c *Client) GetMetrics(ctx context.Context) ([]byte, error) {
	response, err := c.fetchReply(ctx, request{path: "/metrics", accept: "text/plain"}, maxJSONBytes)
	return response.body, err
}
