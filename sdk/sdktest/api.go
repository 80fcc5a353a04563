package sdktest

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/proofs"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// maxFeedPageSize is small, so that tests meet several pages.
const maxFeedPageSize = 50

// object is a JSON response. A handler returns one, or SSZ bytes, or an sdk.Code.
type object = map[string]any

var statusByCode = map[sdk.Code]int{
	sdk.ErrMalformedRequest: http.StatusBadRequest, sdk.ErrNotFound: http.StatusNotFound, sdk.ErrTransferNotFound: http.StatusNotFound,
	sdk.ErrHistoryUnavailable: http.StatusGone, sdk.ErrSyncing: http.StatusServiceUnavailable, sdk.ErrRateLimited: http.StatusTooManyRequests,
}

// ServeHTTP implements http.Handler.
func (n *Node) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if n.getBehavior().IsDown {
		panic(http.ErrAbortHandler)
	}
	n.router.ServeHTTP(writer, request)
}

func (n *Node) newRouter() *http.ServeMux {
	router := http.NewServeMux()
	router.HandleFunc("GET /eth/v1/events", n.streamEvents)
	for pattern, handle := range map[string]func(*http.Request) any{
		"GET /eth/v1/node/syncing":                      n.serveSyncStatus,
		"GET /eth/v1/beacon/genesis":                    n.serveGenesis,
		"GET /eth/v1/beacon/headers/{id}":               n.withSnapshot(serveHeader),
		"GET /puddlewick/v1/blocks/{id}":                n.withSnapshot(serveBlock),
		"GET /puddlewick/v1/blocks/{id}/manifest":       n.withSnapshot(serveBlockManifest),
		"GET /puddlewick/v1/blocks/{id}/parts/{index}":  n.withSnapshot(servePart),
		"GET /puddlewick/v1/accounts/{index}/queue":     n.serveQueue,
		"GET /puddlewick/v1/states/{id}":                n.withSnapshot(serveState),
		"GET /puddlewick/v1/states/{id}/manifest":       n.withSnapshot(serveManifest),
		"GET /puddlewick/v1/states/{id}/chunks/{index}": n.withSnapshot(serveChunk),
		"GET /puddlewick/v1/accounts/{index}":           n.withSnapshot(serveAccount),
		"GET /puddlewick/v1/checkpoints/finalized":      n.serveCheckpoint,
		"GET /puddlewick/v1/headers":                    n.serveHeaders,
		"GET /puddlewick/v1/finality_proofs/{slot}":     n.serveRecord,
		"GET /puddlewick/v1/handoffs":                   n.serveHandoffs,
		"GET /puddlewick/v1/participation":              n.serveParticipation,
		"GET /puddlewick/v1/protocol":                   n.serveProtocol,
		"GET /puddlewick/v1/anchor":                     n.serveAnchor,
		"POST /puddlewick/v1/transfers":                 n.serveSubmission,
		"POST /puddlewick/v1/transfers/status":          n.serveStatuses,
		"GET /puddlewick/v1/transfers/{id}":             n.serveStatus,
		"GET /puddlewick/v1/members/{member}/transfers": n.serveFeed,
	} {
		router.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			response := func() any {
				defer n.network.lock()()
				return handle(request)
			}()
			n.writeResponse(writer, request, response)
		})
	}
	return router
}

func (n *Node) writeResponse(writer http.ResponseWriter, request *http.Request, response any) {
	behavior := n.getBehavior()
	if behavior.LosesResponses && request.URL.Path == "/puddlewick/v1/transfers" {
		panic(http.ErrAbortHandler)
	}
	status := http.StatusOK
	if code, isError := response.(sdk.Code); isError {
		status = statusByCode[code]
		response = object{"code": status, "error": code, "message": request.URL.Path}
		writer.Header().Set("Retry-After", "0")
	}
	body, isSSZ := response.([]byte)
	if isSSZ {
		writer.Header().Set("Content-Type", "application/octet-stream")
		writer.Header().Set("Puddlewick-Finalized", strconv.FormatBool(request.PathValue("finalized") != "false"))
	} else {
		writer.Header().Set("Content-Type", "application/json")
		body = encodeJSON(response)
	}
	if behavior.AlterResponse != nil && status == http.StatusOK {
		body = behavior.AlterResponse(request.URL.Path, bytes.Clone(body))
	}
	writer.WriteHeader(status)
	_, _ = writer.Write(body) // The client sees a failure itself.
}

func encodeJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return encoded
}

// toObject returns the fields of value's JSON.
func toObject(value any) (fields object) {
	if err := json.Unmarshal(encodeJSON(value), &fields); err != nil {
		panic(err)
	}
	return fields
}

func wrapData(data any, isFinalized bool) object {
	return object{"data": data, "finalized": isFinalized, "execution_optimistic": false}
}

// parseUint returns zero for a missing parameter.
func parseUint(text string) uint64 {
	value, _ := strconv.ParseUint(text, 10, 64)
	return value
}

func (n *Node) serveGenesis(*http.Request) any {
	return object{"data": object{"genesis_time": fmt.Sprint(n.network.Config.GenesisTime), "genesis_validators_root": n.network.GenesisRoot, "genesis_fork_version": "0x00000001"}}
}

func (n *Node) serveSyncStatus(*http.Request) any {
	finalizedSlot := n.network.chain[n.network.finalizedIndex].Block.Header.Position.Unreviewed()
	status := sdk.SyncStatus{
		HeadSlot: n.network.lastSlot, State: sdk.NodeReady, Phase: "none", EarliestSlot: n.behavior.EarliestSlot,
		FinalizedSlot: finalizedSlot, FinalizedEpoch: n.network.Config.Epoch(finalizedSlot),
		BackfillSlot: n.behavior.EarliestSlot, ReachedStake: MemberCount, TotalStake: MemberCount,
	}
	if n.behavior.IsBackfilling {
		status.BackfillSlot = 0
	}
	if !n.behavior.LastStatusTime.IsZero() {
		status.ReachedAgeMs = uint64(time.Since(n.behavior.LastStatusTime).Milliseconds())
	}
	if n.behavior.IsPartitioned {
		status.ReachedStake = 1
	}
	if n.behavior.IsSyncing {
		status.IsSyncing, status.State, status.Phase, status.ReachedStake = true, sdk.NodeSyncing, "blocks", 0
	}
	data := toObject(status)
	data["is_optimistic"], data["el_offline"] = false, false
	return object{"data": data}
}

func (n *Node) serveProtocol(*http.Request) any {
	version := n.network.getHead().State.Core.GetVersion(n.network.lastSlot)
	return object{"data": sdk.Protocol{Version: version, HighestVersion: types.Version2, UpgradeVersion: version, BlockLimit: n.network.Config.MaxTransfersPerBlock}}
}

func (n *Node) serveParticipation(*http.Request) any {
	if n.behavior.IsSyncing {
		return sdk.ErrSyncing
	}
	participation := sdk.Participation{TotalStake: MemberCount, AbsentGroups: []sdk.AbsentGroup{}}
	votedSlot := n.network.Config.SlotAt(time.Now().UnixMilli()) + 1
	if !n.behavior.LastVoteTime.IsZero() {
		votedSlot = n.network.Config.SlotAt(n.behavior.LastVoteTime.UnixMilli())
	}
	participation.VotedSlot = uint64(max(votedSlot, 0))
	if n.behavior.LacksVotes {
		participation.AbsentStake = MemberCount - 1
	}
	return object{"data": participation}
}

// withSnapshot resolves the block or state id of a request (API-ID-1, API-READY-1).
func (n *Node) withSnapshot(serve func(request *http.Request, snapshot consensus.Snapshot, isFinalized bool) any) func(*http.Request) any {
	return func(request *http.Request) any {
		id, chain := cmp.Or(request.PathValue("id"), request.URL.Query().Get("state"), "finalized"), n.network.chain
		index, isNamed := map[string]int{"genesis": 0, "finalized": n.network.finalizedIndex, "head": len(chain) - 1}[id]
		if !isNamed {
			index = slices.IndexFunc(chain, func(s consensus.Snapshot) bool {
				return id == fmt.Sprint(s.Block.Header.Position.Unreviewed()) || id == s.Block.Header.StateRoot.String() || id == s.Block.Root().String()
			})
		}
		isFinalized := index <= n.network.finalizedIndex
		switch {
		case index < 0:
			return sdk.ErrNotFound
		case n.behavior.IsSyncing && (id == "head" || !isFinalized):
			return sdk.ErrSyncing
		case !isNamed && n.behavior.lacksSlot(chain[index].Block.Header.Position.Unreviewed()):
			return sdk.ErrHistoryUnavailable
		}
		request.SetPathValue("finalized", strconv.FormatBool(isFinalized))
		return serve(request, chain[index], isFinalized)
	}
}

func serveHeader(_ *http.Request, snapshot consensus.Snapshot, isFinalized bool) any {
	message := toObject(ssz.JSON[types.BlockHeader]{Value: snapshot.Block.Header})
	message["proposer_index"] = message["proposer"]
	delete(message, "proposer")
	return wrapData(object{"root": snapshot.Block.Root(), "canonical": true, "header": object{"message": message, "signature": ssz.FormatHex(snapshot.Block.Signature[:])}}, isFinalized)
}

func serveBlock(_ *http.Request, snapshot consensus.Snapshot, _ bool) any {
	return ssz.MarshalUnchecked(snapshot.Block)
}

func serveBlockManifest(_ *http.Request, snapshot consensus.Snapshot, _ bool) any {
	manifest, _ := types.SplitBlock(snapshot.Block)
	return ssz.MarshalUnchecked(manifest)
}

func servePart(request *http.Request, snapshot consensus.Snapshot, _ bool) any {
	_, parts := types.SplitBlock(snapshot.Block)
	if index := parseUint(request.PathValue("index")); index < uint64(len(parts)) {
		return ssz.MarshalUnchecked(&parts[index])
	}
	return sdk.ErrNotFound
}

func (n *Node) serveQueue(request *http.Request) any {
	sender, fromNonce := parseUint(request.PathValue("index")), parseUint(request.URL.Query().Get("from_nonce"))
	if n.behavior.IsSyncing {
		return sdk.ErrSyncing
	}
	if sender >= uint64(len(n.network.getHead().State.Accounts)) {
		return sdk.ErrNotFound
	}
	encoded := []byte{}
	for _, signed := range n.getQueue(sender) {
		if signed.Transfer.Nonce >= fromNonce {
			encoded = append(encoded, ssz.MarshalUnchecked(&signed)...)
		}
	}
	return encoded
}

func serveState(_ *http.Request, snapshot consensus.Snapshot, _ bool) any {
	return ssz.MarshalUnchecked(snapshot.State)
}

func serveManifest(_ *http.Request, snapshot consensus.Snapshot, _ bool) any {
	manifest, _ := proofs.SplitState(snapshot.State)
	return ssz.MarshalUnchecked(&manifest)
}

func serveChunk(request *http.Request, snapshot consensus.Snapshot, _ bool) any {
	_, chunks := proofs.SplitState(snapshot.State)
	if index := parseUint(request.PathValue("index")); index < uint64(len(chunks)) {
		return chunks[index]
	}
	return sdk.ErrNotFound
}

func serveAccount(request *http.Request, snapshot consensus.Snapshot, isFinalized bool) any {
	index := parseUint(request.PathValue("index"))
	if index >= uint64(len(snapshot.State.Accounts)) {
		return sdk.ErrNotFound
	}
	data := toObject(ssz.JSON[types.Account]{Value: snapshot.State.Accounts[index]})
	data["index"], data["slot"] = fmt.Sprint(index), fmt.Sprint(snapshot.Block.Header.Position.Unreviewed())
	return wrapData(data, isFinalized)
}

func (n *Node) serveCheckpoint(*http.Request) any {
	index := n.network.finalizedIndex
	epoch := n.network.Config.Epoch(n.network.chain[index].Block.Header.Position.Unreviewed())
	for n.network.chain[index].Block.Header.Position.Unreviewed() > epoch*n.network.Config.SlotsPerEpoch {
		index--
	}
	header := n.network.chain[index].Block.Header
	return wrapData(sdk.Checkpoint{Epoch: epoch, Slot: header.Position.Unreviewed(), BlockRoot: header.Root(), StateRoot: header.StateRoot}, true)
}

func (n *Node) serveHeaders(request *http.Request) any {
	fromSlot, count := parseUint(request.URL.Query().Get("from_slot")), parseUint(request.URL.Query().Get("count"))
	if n.behavior.lacksSlot(max(fromSlot, 1)) {
		return sdk.ErrHistoryUnavailable
	}
	var headers types.Headers
	for _, snapshot := range n.network.chain {
		if snapshot.Block.Header.Position.Unreviewed() >= fromSlot && uint64(len(headers.Headers)) < count {
			if n.behavior.lacksSlot(max(snapshot.Block.Header.Position.Unreviewed(), 1)) {
				return sdk.ErrHistoryUnavailable
			}
			headers.Headers = append(headers.Headers, snapshot.Block.SignedHeader())
		}
	}
	return ssz.MarshalUnchecked(&headers)
}

func (n *Node) serveRecord(request *http.Request) any {
	records, index := n.network.records, len(n.network.records)-1
	if slot := request.PathValue("slot"); slot != "latest" {
		index = slices.IndexFunc(records, func(record types.FinalizedRecord) bool {
			return record.SourceHeader.Position.Unreviewed() >= parseUint(slot)
		})
	}
	if index < 0 {
		return sdk.ErrNotFound
	}
	return ssz.MarshalUnchecked(&records[index])
}

// serveHandoffs gives one at a time, as a node may.
func (n *Node) serveHandoffs(request *http.Request) any {
	records := n.network.handoffs[min(parseUint(request.URL.Query().Get("first_set_number")), uint64(len(n.network.handoffs))):]
	return ssz.MarshalUnchecked(&types.Handoffs{Records: records[:min(len(records), 1)]})
}

func (n *Node) serveAnchor(*http.Request) any {
	if len(n.network.records) == 0 {
		return sdk.ErrNotFound
	}
	bundle, err := proofs.BuildCheckpoint(n.network.Config, types.Handoffs{}, n.network.records[len(n.network.records)-1], n.network.builder.GetSnapshot)
	if err != nil {
		panic(err)
	}
	return ssz.MarshalUnchecked(&bundle.Anchor)
}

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

func (n *Node) serveFeed(request *http.Request) any {
	var cursor sdk.Cursor
	if cursor.UnmarshalText([]byte(request.URL.Query().Get("cursor"))) != nil {
		return sdk.ErrMalformedRequest
	}
	if max(cursor.Slot, 1) < n.behavior.EarliestSlot {
		return sdk.ErrHistoryUnavailable
	}
	limit := min(parseUint(request.URL.Query().Get("limit")), maxFeedPageSize)
	items := n.listFeedItems(parseUint(request.PathValue("member")), cursor, limit)
	isComplete := uint64(len(items)) < limit
	if end := (sdk.Cursor{Slot: n.network.chain[n.network.finalizedIndex].Block.Header.Position.Unreviewed() + 1}); !isComplete {
		cursor = items[len(items)-1].GetNextCursor()
	} else if end.Compare(cursor) > 0 {
		cursor = end
	}
	response := wrapData(items, true)
	response["next_cursor"], response["is_complete"] = cursor, isComplete
	return response
}

func (n *Node) listFeedItems(member uint64, cursor sdk.Cursor, limit uint64) []sdk.FeedItem {
	items := []sdk.FeedItem{}
	for blockIndex, snapshot := range n.network.chain[:n.network.finalizedIndex+1] {
		for position, signed := range snapshot.Block.Body.Transfers {
			result, accounts := snapshot.Block.Body.Results[position], snapshot.State.Accounts
			isIncoming := result != types.ResultExpired && result != types.ResultUnknownRecipient && accounts[signed.Transfer.Recipient].Member == member
			isListed := isIncoming || accounts[signed.Transfer.Sender].Member == member
			if isListed && cursor.Compare(sdk.Cursor{Slot: snapshot.Block.Header.Position.Unreviewed(), Index: uint64(position)}) <= 0 && uint64(len(items)) < limit {
				items = append(items, n.network.describeTransfer(blockIndex, position))
			}
		}
	}
	return items
}

// publishEvent needs the mutex. Every subscriber gets both topics.
func (n *Node) publishEvent(topic sdk.Topic, header types.BlockHeader) {
	if n.behavior.IsPaused || n.behavior.IsSyncing && topic == sdk.TopicHead {
		return
	}
	data := encodeJSON(object{"slot": fmt.Sprint(header.Position.Unreviewed()), "block": header.Root(), "state": header.StateRoot})
	for subscriber := range n.subscribers {
		select {
		case subscriber <- fmt.Appendf(nil, "event: %s\ndata: %s\n\n", topic, data):
		default: // A slow subscriber is disconnected, so that it cannot block the node (API-LIMIT-1).
			close(subscriber)
			delete(n.subscribers, subscriber)
		}
	}
}

func (n *Node) streamEvents(writer http.ResponseWriter, request *http.Request) {
	events := make(chan []byte, 1024)
	n.network.mutex.Lock()
	n.subscribers[events] = true
	n.network.mutex.Unlock()
	defer func() {
		defer n.network.lock()()
		delete(n.subscribers, events)
	}()
	writer.Header().Set("Content-Type", "text/event-stream")
	for event, isOpen := []byte(":\n\n"), true; isOpen; {
		if _, err := writer.Write(event); err != nil {
			return
		}
		writer.(http.Flusher).Flush()
		select {
		case event, isOpen = <-events:
		case <-request.Context().Done():
			return
		}
	}
}
