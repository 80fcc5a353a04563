package sdktest

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/proofs"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// object is a JSON response. A handler returns one, or SSZ bytes, or an sdk.Code.
type object = map[string]any

var statusByCode = map[sdk.Code]int{
	sdk.ErrMalformedRequest: http.StatusBadRequest, sdk.ErrNotFound: http.StatusNotFound, sdk.ErrTransferNotFound: http.StatusNotFound,
	sdk.ErrHistoryUnavailable: http.StatusGone, sdk.ErrSyncing: http.StatusServiceUnavailable, sdk.ErrRateLimited: http.StatusTooManyRequests,
	sdk.ErrMultipleSegments: http.StatusConflict,
}

// ServeHTTP implements http.Handler.
func (n *Node) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if n.getBehavior().IsDown {
		panic(http.ErrAbortHandler)
	}
	n.network.mutex.Lock()
	router := cmp.Or(n.frozen, n).router
	n.network.mutex.Unlock()
	router.ServeHTTP(writer, request)
}

func (n *Node) newRouter() *http.ServeMux {
	router := http.NewServeMux()
	router.HandleFunc("GET /eth/v1/events", n.streamEvents)
	for pattern, handle := range map[string]func(*http.Request) any{
		"GET /eth/v1/node/syncing":                      n.serveSyncStatus,
		"GET /eth/v1/node/identity":                     n.serveIdentity,
		"GET /eth/v1/beacon/genesis":                    n.serveGenesis,
		"GET /eth/v1/beacon/headers/{id}":               n.withSnapshot(serveHeader),
		"GET /puddlewick/v1/blocks/{id}":                n.withSnapshot(serveBlock),
		"GET /puddlewick/v1/blocks/{id}/segments":       n.withSnapshot(n.serveSegments),
		"GET /puddlewick/v1/blocks/{id}/manifest":       n.withSnapshot(serveBlockManifest),
		"GET /puddlewick/v1/blocks/{id}/parts/{index}":  n.withSnapshot(servePart),
		"GET /puddlewick/v1/accounts/{index}/queue":     n.serveQueue,
		"GET /puddlewick/v1/states/{id}":                n.withSnapshot(serveState),
		"GET /puddlewick/v1/states/{id}/manifest":       n.withSnapshot(serveManifest),
		"GET /puddlewick/v1/states/{id}/chunks/{index}": n.withSnapshot(serveChunk),
		"GET /puddlewick/v1/accounts/{index}":           n.withSnapshot(serveAccount),
		"GET /puddlewick/v1/checkpoints/finalized":      n.serveCheckpoint,
		"GET /puddlewick/v1/headers":                    n.serveHeaders,
		"GET /puddlewick/v1/finality_proofs/{position}": n.serveRecord,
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
	return object{"data": object{"genesis_time": fmt.Sprint(n.network.Config.GenesisTime),
		"genesis_validators_root": n.network.GenesisRoot, "genesis_fork_version": "0x00000001"}}
}

// serveIdentity says that every node belongs to member 0.
func (n *Node) serveIdentity(*http.Request) any { return object{"data": sdk.Identity{}} }

func (n *Node) serveSyncStatus(*http.Request) any {
	head, finalized := n.network.getHead().Block.Header.Position, n.network.getFinalized().Block.Header.Position
	status := sdk.SyncStatus{
		HeadSlot: head.GetSlot(), HeadPosition: head, State: sdk.NodeReady, Phase: "none", EarliestSlot: n.behavior.EarliestSlot,
		FinalizedSlot: finalized.GetSlot(), FinalizedPosition: finalized, FinalizedEpoch: n.network.Config.Epoch(finalized.GetSlot()),
		BackfillSlot: n.behavior.EarliestSlot, ReachedStake: MemberCount, TotalStake: MemberCount,
	}
	if n.behavior.IsBackfilling {
		status.BackfillSlot = 0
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
	core, config := &n.network.getHead().State.Core, n.network.Config
	return object{"data": sdk.Protocol{
		Version: core.GetVersion(n.network.lastSlot), HighestVersion: types.LatestVersion,
		UpgradeVersion: max(core.UpgradeVersion, types.Version1), UpgradeEpoch: config.Epoch(core.UpgradeSlot),
		BlockLimit: core.GetBlockLimit(config), SegmentIntervalMs: cmp.Or(core.SegmentIntervalMs, config.SlotDurationMs),
	}}
}

func (n *Node) serveParticipation(*http.Request) any {
	if n.behavior.IsSyncing {
		return sdk.ErrSyncing
	}
	return object{"data": sdk.Participation{TotalStake: MemberCount, AbsentGroups: []sdk.AbsentGroup{}}}
}

// withSnapshot resolves the block or state id of a request (API-ID-1, API-ID-2, API-READY-1).
func (n *Node) withSnapshot(serve func(request *http.Request, snapshot consensus.Snapshot, isFinalized bool) any) func(*http.Request) any {
	return func(request *http.Request) any {
		id, chain := cmp.Or(request.PathValue("id"), request.URL.Query().Get("state"), "finalized"), n.network.chain
		index, isNamed := map[string]int{"genesis": 0, "finalized": n.network.finalizedIndex, "head": len(chain) - 1}[id]
		if !isNamed {
			index = n.network.findBlock(id)
		}
		isFinalized := index <= n.network.finalizedIndex
		switch {
		case index < 0:
			return sdk.ErrNotFound
		case n.behavior.IsSyncing && (id == "head" || !isFinalized):
			return sdk.ErrSyncing
		case !isNamed && n.behavior.lacksSlot(chain[index].Block.Header.Position.GetSlot()):
			return sdk.ErrHistoryUnavailable
		}
		if header := chain[index].Block.Header; header.Position.IsSegment() && id == fmt.Sprint(header.Position.GetSlot()) {
			isOneBlockRequested := strings.Contains(request.URL.Path, "/blocks/") && !strings.HasSuffix(request.URL.Path, "/segments")
			if chain[index].State.Core.SlotSegmentCount > 1 && isOneBlockRequested {
				return sdk.ErrMultipleSegments
			}
			isFinalized = header.Position.GetSlot() <= n.network.clock.getClosedSlot()
		}
		request.SetPathValue("finalized", strconv.FormatBool(isFinalized))
		return serve(request, chain[index], isFinalized)
	}
}

// findBlock returns the index of the last block that a slot, a position or a root names, or -1.
func (n *Network) findBlock(id string) int {
	var root types.Root
	isRoot := root.UnmarshalText([]byte(id)) == nil
	for index, snapshot := range slices.Backward(n.chain) {
		header := snapshot.Block.Header
		isParentOfNext := index+1 < len(n.chain) && root == n.chain[index+1].Block.Header.ParentRoot
		if isRoot && (isParentOfNext || root == header.StateRoot || index+1 == len(n.chain) && root == header.Root()) {
			return index
		}
		if !isRoot && (id == header.Position.String() || id == fmt.Sprint(header.Position.GetSlot())) {
			return index
		}
	}
	return -1
}

// setPosition writes a position beside its slot (API-JSON-2).
func setPosition(fields object, prefix string, position types.Position) {
	fields[prefix+"slot"], fields[prefix+"position"] = fmt.Sprint(position.GetSlot()), position
}

func serveHeader(_ *http.Request, snapshot consensus.Snapshot, isFinalized bool) any {
	message := toObject(ssz.JSON[types.BlockHeader]{Value: snapshot.Block.Header})
	message["proposer_index"] = message["proposer"]
	delete(message, "proposer")
	setPosition(message, "", snapshot.Block.Header.Position)
	setPosition(message, "justified_", snapshot.Block.Header.JustifiedPosition)
	return wrapData(object{"root": snapshot.Block.Root(), "canonical": true,
		"header": object{"message": message, "signature": ssz.FormatHex(snapshot.Block.Signature[:])}}, isFinalized)
}

func serveBlock(_ *http.Request, snapshot consensus.Snapshot, _ bool) any {
	return ssz.MarshalUnchecked(snapshot.Block)
}

func (n *Node) serveSegments(_ *http.Request, last consensus.Snapshot, _ bool) any {
	var segments types.Segments
	for _, snapshot := range n.network.chain {
		if snapshot.Block.Header.Position.GetSlot() == last.Block.Header.Position.GetSlot() {
			segments.Blocks = append(segments.Blocks, *snapshot.Block)
		}
	}
	return ssz.MarshalUnchecked(&segments)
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
	data["index"], data["height"] = fmt.Sprint(index), fmt.Sprint(snapshot.Block.Header.Height)
	setPosition(data, "", snapshot.Block.Header.Position)
	return wrapData(data, isFinalized)
}

func (n *Node) serveCheckpoint(*http.Request) any {
	index := n.network.finalizedIndex
	epoch := n.network.Config.Epoch(n.network.chain[index].Block.Header.Position.GetSlot())
	for n.network.chain[index].Block.Header.Position.IsAfter(types.NewPlainPosition(epoch * n.network.Config.SlotsPerEpoch)) {
		index--
	}
	header := n.network.chain[index].Block.Header
	checkpoint := sdk.Checkpoint{Epoch: epoch, Slot: header.Position.GetSlot(), Position: header.Position, BlockRoot: header.Root(), StateRoot: header.StateRoot}
	return wrapData(checkpoint, true)
}

func (n *Node) serveHeaders(request *http.Request) any {
	from, count := types.DecodePosition(parseUint(request.URL.Query().Get("from_slot"))), parseUint(request.URL.Query().Get("count"))
	if n.behavior.lacksSlot(max(from.GetSlot(), 1)) {
		return sdk.ErrHistoryUnavailable
	}
	var headers types.Headers
	for _, snapshot := range n.network.chain {
		if !snapshot.Block.Header.Position.IsBefore(from) && uint64(len(headers.Headers)) < count {
			if n.behavior.lacksSlot(max(snapshot.Block.Header.Position.GetSlot(), 1)) {
				return sdk.ErrHistoryUnavailable
			}
			headers.Headers = append(headers.Headers, snapshot.Block.SignedHeader())
		}
	}
	return ssz.MarshalUnchecked(&headers)
}

func (n *Node) serveRecord(request *http.Request) any {
	records, index := n.network.records, len(n.network.records)-1
	if position := request.PathValue("position"); position != "latest" {
		index = slices.IndexFunc(records, func(record types.FinalizedRecord) bool {
			return !record.SourceHeader.Position.IsBefore(types.DecodePosition(parseUint(position)))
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
