package sdktest

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// maxFeedPageSize is small, so that tests meet several pages.
const maxFeedPageSize = 50

func formatAnswer(status sdk.TransferStatus) object {
	answer := toObject(status)
	if status.Status == "" {
		delete(answer, "finalized")
		answer["retryable"] = status.Retryable
	}
	if status.Code == sdk.ErrNonceGap {
		answer["expected_nonce"] = fmt.Sprint(status.ExpectedNonce)
	}
	return answer
}

// serveSubmission takes only the binary form.
func (n *Node) serveSubmission(request *http.Request) any {
	if n.behavior.IsSyncing {
		return sdk.ErrSyncing
	}
	if n.behavior.IsRateLimited {
		return sdk.ErrRateLimited
	}
	body, err := io.ReadAll(request.Body)
	var answers []object
	for encoded := range slices.Chunk(body, len(ssz.MarshalUnchecked(types.SignedTransfer{}))) {
		var signed types.SignedTransfer
		if err != nil || ssz.Unmarshal(encoded, &signed) != nil {
			return sdk.ErrMalformedRequest
		}
		answers = append(answers, formatAnswer(n.submitTransfer(signed)))
	}
	return wrapAnswers(answers)
}

func wrapAnswers(answers []object) any {
	if len(answers) == 0 || len(answers) > sdk.MaxBatchSize {
		return sdk.ErrMalformedRequest
	}
	return object{"data": answers}
}

func (n *Node) serveStatuses(request *http.Request) any {
	var ids []types.TransferID
	if json.NewDecoder(request.Body).Decode(&ids) != nil {
		return sdk.ErrMalformedRequest
	}
	var answers []object
	for _, id := range ids {
		answers = append(answers, formatAnswer(n.getStatus(id)))
	}
	return wrapAnswers(answers)
}

func (n *Node) serveStatus(request *http.Request) any {
	var id types.TransferID
	if id.UnmarshalText([]byte(request.PathValue("id"))) != nil {
		return sdk.ErrMalformedRequest
	}
	status := n.getStatus(id)
	if status.Status == "" {
		return status.Code
	}
	return wrapData(status, status.Finalized)
}

// serveFeed follows API-FEED-1, except that it refuses only a cursor with another chain's id.
func (n *Node) serveFeed(request *http.Request) any {
	var cursor sdk.Cursor
	chainID, finalized := sdk.NewChainID(n.network.GenesisRoot), n.network.getFinalized().Block.Header.Position
	if cursor.UnmarshalText([]byte(request.URL.Query().Get("cursor"))) != nil || cursor.ChainID != (sdk.ChainID{}) && cursor.ChainID != chainID {
		return sdk.ErrMalformedRequest
	}
	if max(cursor.Position.GetSlot(), 1) < n.behavior.EarliestSlot {
		return sdk.ErrHistoryUnavailable
	}
	limit := min(parseUint(request.URL.Query().Get("limit")), maxFeedPageSize)
	items := n.listFeedItems(parseUint(request.PathValue("member")), cursor, limit)
	isComplete := uint64(len(items)) < limit
	if end := (sdk.Cursor{Position: finalized.GetSuccessor()}); !isComplete {
		cursor = items[len(items)-1].GetNextCursor()
	} else if end.Compare(cursor) > 0 {
		cursor = end
	}
	if n.network.isVersion3Finalized() {
		cursor.ChainID = chainID
	}
	response := wrapData(items, true)
	response["next_cursor"], response["is_complete"] = cursor, isComplete
	setPosition(response, "finalized_", finalized)
	return response
}

func (n *Node) listFeedItems(member uint64, cursor sdk.Cursor, limit uint64) []sdk.FeedItem {
	items := []sdk.FeedItem{}
	for blockIndex, snapshot := range n.network.chain[:n.network.finalizedIndex+1] {
		for index, signed := range snapshot.Block.Body.Transfers {
			result, accounts := snapshot.Block.Body.Results[index], snapshot.State.Accounts
			isIncoming := types.IsInRecipientFeed(result) && accounts[signed.Transfer.Recipient].Member == member
			isListed := isIncoming || accounts[signed.Transfer.Sender].Member == member
			if isListed && cursor.Compare(sdk.Cursor{Position: snapshot.Block.Header.Position, Index: uint64(index)}) <= 0 && uint64(len(items)) < limit {
				items = append(items, n.network.describeTransfer(blockIndex, index))
			}
		}
	}
	return items
}
