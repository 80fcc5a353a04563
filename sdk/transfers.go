package sdk

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http/httptrace"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// MaxBatchSize is the largest number of transfers or ids in one request (API-LIMIT-1).
const MaxBatchSize = 10_000

// Status is the state of a transfer (STATUS-1).
type Status string

// The statuses. The last four are given only for finalized transfers.
const (
	StatusPending  Status = "pending"
	StatusIncluded Status = "included"
	StatusSettled  Status = "settled"
	StatusRejected Status = "rejected"
	StatusExpired  Status = "expired"
	// StatusIgnored is no result of the payment: another transfer decides its UETR, or has. It never permits paying under a new UETR.
	StatusIgnored Status = "ignored"
)

// ReasonSuperseded is the reason of a transfer that another finalized one made impossible.
const ReasonSuperseded = "superseded"

// TransferStatus is a node's answer about one transfer: a status, or an item
// error, which has an empty Status. Neither ErrTransferNotFound nor
// ErrHistoryUnavailable permits paying again.
type TransferStatus struct {
	ID        types.TransferID `json:"id,omitzero"`
	Status    Status           `json:"status,omitempty"`
	Finalized bool             `json:"finalized"`
	Reason    string           `json:"reason,omitempty"`

	// BlockSlot is zero if no block includes the transfer. Index counts within the block at BlockPosition.
	BlockSlot     uint64         `json:"block_slot,string,omitzero"`
	BlockPosition types.Position `json:"block_position,omitzero"`
	BlockRoot     types.Root     `json:"block_root,omitzero"`
	Index         *uint64        `json:"index,string,omitempty"`

	// Code is the item error, or ErrStaleKey beside StatusPending.
	Code          Code   `json:"error,omitempty"`
	Message       string `json:"message,omitempty"`
	Retryable     bool   `json:"retryable,omitempty"`
	ExpectedNonce uint64 `json:"expected_nonce,string,omitzero"` // For ErrNonceGap.
}

func (s *TransferStatus) resolvePosition() {
	s.BlockPosition = resolvePosition(s.BlockPosition, s.BlockSlot)
}

// Err returns nil, or an error that wraps Code.
func (s TransferStatus) Err() error {
	if s.Code == "" {
		return nil
	}
	return fmt.Errorf("transfer id=%s: %w: %s", s.ID, s.Code, removeControlCharacters(s.Message))
}

// SubmitTransfers submits 1 to MaxBatchSize transfers and returns one answer for
// each, in order. Submitting a transfer again is safe. After an error, the node
// may or may not hold the transfers.
func (c *Client) SubmitTransfers(ctx context.Context, transfers []types.SignedTransfer) ([]TransferStatus, error) {
	for index := range transfers {
		if err := CheckTransfer(transfers[index].Transfer); err != nil {
			return nil, fmt.Errorf("transfers[%d]: %w", index, err)
		}
	}
	body := ssz.MarshalUnchecked(transferList(transfers))
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: disableLinger})
	return c.postBatch(ctx, request{path: "/puddlewick/v1/transfers", contentType: mediaTypeSSZ, body: body}, len(transfers))
}

// disableLinger makes a close discard the connection's unsent data. Otherwise the kernel retransmits a cancelled request for minutes.
func disableLinger(info httptrace.GotConnInfo) {
	socket := info.Conn
	if secured, isTLS := socket.(*tls.Conn); isTLS {
		socket = secured.NetConn()
	}
	if tcpSocket, isTCP := socket.(*net.TCPConn); isTCP {
		_ = tcpSocket.SetLinger(0) // It fails only for a closed socket.
	}
}

// transferList encodes as concatenated transfers.
type transferList []types.SignedTransfer

func (transferList) Limit() uint64 { return MaxBatchSize }

// GetQueue returns up to MaxBatchSize of the transfers that the node holds for sender and that
// continue its head state, from fromNonce on. It does not verify them.
func (c *Client) GetQueue(ctx context.Context, sender, fromNonce uint64) ([]types.SignedTransfer, error) {
	const signedTransferBytes = 128
	path := fmt.Sprintf("/puddlewick/v1/accounts/%d/queue?from_nonce=%d", sender, fromNonce)
	queue, _, err := getSSZ[transferList](ctx, c, path, MaxBatchSize*signedTransferBytes)
	if err != nil {
		return nil, err
	}
	return *queue, nil
}

// GetTransferStatus returns the status of one transfer, or ErrTransferNotFound.
func (c *Client) GetTransferStatus(ctx context.Context, id types.TransferID) (TransferStatus, error) {
	status, err := getData[TransferStatus](ctx, c, "/puddlewick/v1/transfers/"+id.String())
	if c.archive != nil && errors.Is(err, ErrHistoryUnavailable) {
		return c.findArchivedStatus(ctx, id, err)
	}
	status.resolvePosition()
	return status, err
}

// GetTransferStatuses returns one answer for each of 1 to MaxBatchSize ids, in order.
func (c *Client) GetTransferStatuses(ctx context.Context, ids []types.TransferID) ([]TransferStatus, error) {
	body, err := json.Marshal(ids)
	if err != nil {
		return nil, err
	}
	return c.postBatch(ctx, request{path: "/puddlewick/v1/transfers/status", contentType: mediaTypeJSON, body: body}, len(ids))
}

func (c *Client) postBatch(ctx context.Context, r request, itemCount int) ([]TransferStatus, error) {
	result, err := fetchEnvelope[boundedList[TransferStatus]](ctx, c, r)
	if err != nil {
		return nil, err
	}
	if len(*result.Data) != itemCount {
		return nil, c.wrapResponseError(r.path, fmt.Errorf("answer count=%d, expected %d", len(*result.Data), itemCount))
	}
	for index := range *result.Data {
		(*result.Data)[index].resolvePosition()
	}
	return *result.Data, nil
}
