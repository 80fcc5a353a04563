package conformance

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/proofs"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

func getAPICases() []testCase {
	return []testCase{
		{"api/node", "API-JSON-1", checkNodeEndpoints},
		{"api/chain", "API-JSON-1 API-ID-1 FC-FINAL-4 NODE-STORE-5", checkChainEndpoints},
		{"api/errors", "API-ERROR-1 API-LIMIT-1 API-AUTH-1", checkErrors},
		{"api/edge_cases", "API-EDGE-1 API-JSON-1 API-ID-1", checkEdgeCases},
		{"api/block_parts", "PART-ROOT-1", checkBlockParts},
		{"api/events", "API-JSON-1 FC-HEAD-1", checkEvents},
		{"api/syncing", "API-READY-1 SYNC-STATE-1 SYNC-RETURN-1", checkSyncingAnswers},
		{"api/tokens", "API-AUTH-1 CRED-1 CRED-2 CRED-3 CRED-4 CRED-5", checkTokens},
		{"api/rate_limit", "API-ERROR-1 API-LIMIT-1", checkRateLimit},
	}
}

func checkNodeEndpoints(h *harness) {
	h.startReadyNode(1)
	h.extendBy(1)
	h.waitUntilSynced()
	h.expectStatus(h.node.sendGet("/eth/v1/node/health"), http.StatusOK)
	expectEqual(h, "version", requireValue(h.node.GetVersion(h.ctx))(h), string(h.peer.Observe().Hellos[0].Client))
	identity := requireValue(h.node.GetIdentity(h.ctx))(h)
	expectEqual(h, "identity", []any{identity.PublicKey, identity.Member, identity.PeerAddress, identity.DirectAddress},
		[]any{h.node.peerAddress.PublicKey, uint64(0), h.node.peerAddress.Address, h.node.directAddress})
	inbound := h.connectPeer()
	directions := map[string]string{}
	for _, peer := range requireValue(h.node.GetPeers(h.ctx))(h) {
		directions[peer.PeerID] = peer.Direction + " " + peer.Client
	}
	expectEqual(h, "peers", directions, map[string]string{h.peer.GetID(): "outbound testpeer/1", inbound.GetID(): "inbound testpeer/1"})
	expectEqual(h, "peer_count", requireValue(h.node.GetPeerCount(h.ctx))(h), 2)
	expectEqual(h, "genesis", requireValue(h.node.GetGenesis(h.ctx))(h), sdk.GenesisInfo{Time: h.Config.GenesisTime, Root: h.GenesisRoot})
	config, root, err := h.node.GetConfig(h.ctx)
	expectEqual(h, "config", []any{config, root, err}, []any{h.Config, h.GenesisRoot, nil})
	status := requireValue(h.node.GetSyncStatus(h.ctx))(h)
	expectEqual(h, "syncing", []any{status.HeadSlot, status.IsSyncing, status.Phase, status.FinalizedSlot}, []any{uint64(4), false, "none", uint64(1)})
	h.expectCheckpoints(0)
	h.expectError(h.node.sendGet("/puddlewick/v1/anchor"), http.StatusNotFound, sdk.ErrNotFound)
}

// expectBlock checks every endpoint that takes a block id.
func (h *harness) expectBlock(id sdk.ID, expected consensus.Snapshot, isFinalized bool) {
	header, err := h.node.GetHeader(h.ctx, id)
	expectEqual(h, "headers/"+string(id), []any{err, header.Root, header.Finalized, header.Canonical, header.SignedBlockHeader},
		[]any{nil, expected.Block.Root(), isFinalized, true, expected.Block.SignedHeader()})
	h.expectBytes("/puddlewick/v1/blocks/"+string(id), ssz.MarshalUnchecked(expected.Block), isFinalized)
}

func (h *harness) expectBytes(path string, expected []byte, isFinalized bool) {
	body, isLabelledFinalized, err := h.node.GetBytes(h.ctx, path)
	h.expectTrue(err == nil && bytes.Equal(body, expected) && isLabelledFinalized == isFinalized,
		"GET %s: error=%v, %d bytes, equal=%t, finalized=%t; expected %d bytes, finalized=%t",
		path, err, len(body), bytes.Equal(body, expected), isLabelledFinalized, len(expected), isFinalized)
}

// expectState checks every endpoint that takes a state id.
func (h *harness) expectState(id sdk.ID, expected consensus.Snapshot, isFinalized bool) {
	root, isLabelledFinalized, err := h.node.GetStateRoot(h.ctx, id)
	expectEqual(h, "states/"+string(id)+"/root", []any{err, root, isLabelledFinalized}, []any{nil, expected.Block.Header.StateRoot, isFinalized})
	path := "/puddlewick/v1/states/" + string(id)
	h.expectBytes(path, ssz.MarshalUnchecked(expected.State), isFinalized)
	manifest, chunks := proofs.SplitState(expected.State)
	h.expectBytes(path+"/manifest", ssz.MarshalUnchecked(&manifest), isFinalized)
	for index, chunk := range chunks {
		h.expectBytes(fmt.Sprintf("%s/chunks/%d", path, index), chunk, isFinalized)
	}
}

// expectCheckpoints checks the checkpoints from firstEpoch on. The chain must not be playing.
func (h *harness) expectCheckpoints(firstEpoch uint64) {
	var expected sdk.Checkpoint
	for epoch := firstEpoch; epoch <= h.chain.GetFinalizedEpoch(); epoch++ {
		header := h.chain.GetCheckpoint(epoch).Block.Header
		expected = sdk.Checkpoint{Epoch: epoch, Slot: header.Position.GetSlot(), Position: header.Position, BlockRoot: header.Root(), StateRoot: header.StateRoot}
		expectEqual(h, "FC-FINAL-4: checkpoint", requireValue(h.node.GetCheckpoint(h.ctx, epoch))(h), expected)
	}
	expectEqual(h, "FC-FINAL-4: checkpoints/finalized", requireValue(h.node.GetFinalizedCheckpoint(h.ctx))(h), expected)
	h.expectError(h.node.sendGet(fmt.Sprintf("/puddlewick/v1/checkpoints/%d", expected.Epoch+1)), http.StatusNotFound, sdk.ErrNotFound)
}

func checkChainEndpoints(h *harness) {
	h.startReadyNode(30)
	h.changeValidatorSet()
	for _, slot := range []uint64{15, 17, 18, 19, 20} { // Slot 16, the start of epoch 2, is empty.
		h.setChain(h.chain.ExtendCertified(slot, types.BlockBody{Transfers: h.buildTransfers(1, 2)}))
		h.waitUntilSynced()
	}
	head, finalized := h.chain.GetHead(), h.chain.GetFinalized()
	for id, snapshot := range map[sdk.ID]consensus.Snapshot{sdk.Head: head, sdk.Finalized: finalized, sdk.Genesis: h.Origin} {
		for _, alias := range []sdk.ID{id, sdk.AtSlot(snapshot.Block.Header.Position.GetSlot()), sdk.AtRoot(snapshot.Block.Root())} {
			h.expectBlock(alias, snapshot, id != sdk.Head)
		}
	}
	h.expectBlock(sdk.ID("0x"+strings.ToUpper(h.chain.Blocks[2].Block.Root().String()[2:])), h.chain.Blocks[2], true)
	h.expectState(sdk.Head, head, false)
	h.expectState(sdk.Finalized, finalized, true)
	for _, snapshot := range []consensus.Snapshot{head, finalized, h.chain.GetCheckpoint(1), h.chain.GetCheckpoint(2)} {
		h.expectState(sdk.AtRoot(snapshot.Block.Header.StateRoot), snapshot, snapshot != head)
	}
	root, _, err := h.node.GetStateRoot(h.ctx, sdk.Justified)
	expectEqual(h, "states/justified/root", requireValue(root, err)(h), h.chain.Blocks[h.chain.FindBlock(head.State.Core.Justified.Root)].Block.Header.StateRoot)
	h.expectError(h.node.sendGet("/eth/v1/beacon/headers/16"), http.StatusNotFound, sdk.ErrNotFound)

	h.expectCheckpoints(0)
	checkpoint := sdk.EpochRoot{Epoch: 2, Root: h.chain.GetCheckpoint(2).Block.Root()}
	expectEqual(h, "finality_checkpoints", requireValue(h.node.GetFinalityCheckpoints(h.ctx, sdk.Head))(h),
		sdk.FinalityCheckpoints{PreviousJustified: checkpoint, Finalized: checkpoint,
			CurrentJustified: sdk.EpochRoot{Epoch: 2, Root: head.State.Core.Justified.Root}})
	var headers []types.SignedBlockHeader
	for _, snapshot := range h.chain.Blocks[2:] {
		headers = append(headers, snapshot.Block.SignedHeader())
	}
	expectEqual(h, "headers?from_slot=2", requireValue(h.node.GetHeaders(h.ctx, types.NewPlainPosition(2), 64))(h), headers)
	expectEqual(h, "headers?from_slot=2&count=3", requireValue(h.node.GetHeaders(h.ctx, types.NewPlainPosition(2), 3))(h), headers[:3])
	expectSameRoot(h, "finality_proofs/latest", requireValue(h.node.GetLatestFinalityProof(h.ctx))(h), h.chain.Record)
	expectEqual(h, "source slot of finality_proofs/16",
		requireValue(h.node.GetFinalityProof(h.ctx, types.NewPlainPosition(16)))(h).SourceHeader.Position.GetSlot(), 17)
	expectSameRoot(h, "handoffs", &types.Handoffs{Records: requireValue(h.node.GetHandoffs(h.ctx, 0))(h)}, &h.chain.Handoffs)
	h.waitUntilNoError("anchor", func() error { return h.checkAnchor(h.node.GetAnchor(h.ctx)) })
	h.expectAccount(requireValue(h.node.GetAccount(h.ctx, 1))(h), finalized, true)
	h.expectAccount(requireValue(h.node.GetHeadAccount(h.ctx, 1))(h), head, false)
}

// changeValidatorSet adds the blocks that replace a group, up to the promotion of the new set.
func (h *harness) changeValidatorSet() {
	change := types.ChangeSet{SetNumber: h.getState().Core.Sets.SetNumber,
		Removed: []uint64{h.getState().Core.Sets.Active[1].GroupID}, Added: []types.NewGroup{h.Keys.NewGroup(1, 10)}}
	h.extendWithOperation(0, change)
	for h.getState().Core.Sets.SetNumber == change.SetNumber {
		h.extendBy(1)
	}
}

func (h *harness) extendWithOperation(member uint64, payload types.Payload) {
	h.extendWith(types.BlockBody{Operations: []types.SignedOperation{h.BuildOperation(h.getState(), member, payload)}})
}

// checkAnchor accepts any proved anchor of the finalized epoch (REQ-ANCHOR-1).
func (h *harness) checkAnchor(anchor *types.CheckpointAnchor, err error) error {
	if err != nil {
		return err
	}
	if err := proofs.NewVerifier(h.Chain, h.Origin.State.Core.Sets.Active).VerifyFromGenesis(h.chain.Handoffs, &anchor.Record); err != nil {
		return err
	}
	header, err := proofs.CheckAnchor(h.Config, anchor)
	if err != nil {
		return err
	}
	return compareValues("anchor block", header.Root(), h.chain.GetCheckpoint(h.chain.GetFinalizedEpoch()).Block.Root())
}

func (h *harness) expectAccount(actual sdk.Account, snapshot consensus.Snapshot, isFinalized bool) {
	account := snapshot.State.Accounts[actual.Index]
	expectEqual(h, "account", actual, sdk.Account{
		Index: actual.Index, Member: account.Member, PublicKey: account.PublicKey, Balance: account.Balance,
		Nonce: account.Nonce, PreviousHash: account.PreviousHash, Finalized: isFinalized,
		Slot: snapshot.Block.Header.Position.GetSlot(), Position: snapshot.Block.Header.Position, Height: snapshot.Block.Header.Height,
	})
}

func (h *harness) countChunks() uint64 {
	_, chunks := proofs.SplitState(h.getState())
	return uint64(len(chunks))
}

func checkErrors(h *harness) {
	h.startReadyNode(0)
	const standard, own = "/eth/v1/", "/puddlewick/v1/"
	unknownRoot := types.Root{1}.String()
	for _, path := range []string{
		"/no/such/path", standard + "beacon/headers/" + unknownRoot, standard + "beacon/headers/1000000", standard + "beacon/states/" + unknownRoot + "/root",
		standard + "beacon/states/genesis/finality_checkpoints", own + "blocks/" + unknownRoot,
		own + "states/" + unknownRoot, own + "accounts/16", own + "accounts/16/queue",
		own + "accounts/18446744073709551615", own + "checkpoints/18446744073709551615",
		own + "finality_proofs/1000", fmt.Sprint(own, "states/head/chunks/", h.countChunks()),
	} {
		h.expectError(h.node.sendGet(path), http.StatusNotFound, sdk.ErrNotFound)
	}
	for _, path := range []string{
		standard + "beacon/headers/tail", standard + "beacon/headers/0x12", standard + "beacon/headers/-1", standard + "events?topics=nothing",
		own + "accounts/x", own + "accounts/18446744073709551616", own + "accounts/1?state=other", own + "checkpoints/x", own + "transfers/0x12",
		own + "headers?from_slot=0&count=0", own + "headers?from_slot=0&count=1025", own + "members/0/transfers?cursor=x", own + "members/0/transfers?limit=10001",
	} {
		h.expectError(h.node.sendGet(path), http.StatusBadRequest, sdk.ErrMalformedRequest)
	}
	h.expectError(h.node.sendGet(transfersPath+"/"+types.Transfer{}.ID().String()), http.StatusNotFound, sdk.ErrTransferNotFound)
	h.expectError(h.node.sendRequest(http.MethodDelete, standard+"node/version", nil), http.StatusMethodNotAllowed, "method_not_allowed")
	h.expectError(h.node.sendGet(own+"blocks/head", "Accept", "text/html"), http.StatusNotAcceptable, "not_acceptable")
	h.expectStatus(h.node.sendGet(own+"blocks/head", "Accept", "text/html, */*;q=0.1"), http.StatusOK)
	h.expectError(h.node.sendGet(standard+"node/version", "Host", "bank.example"), http.StatusUnauthorized, sdk.ErrUnauthorized)
	h.expectStatus(h.node.sendGet(standard+"node/version", "Host", "localhost"), http.StatusOK)

	transfer := h.buildTransfers(1, 1)[0]
	encoded := ssz.MarshalUnchecked(&transfer)
	h.expectError(h.node.sendPost(transfersPath, "text/plain", encoded), http.StatusUnsupportedMediaType, "unsupported_media_type")
	item := string(requireValue(json.Marshal(flattenTransfer(transfer)))(h))
	for _, body := range []string{"", "[]", "null", item, "[" + item, "[" + item + "] trailing"} {
		h.expectError(h.node.sendPost(transfersPath, jsonType, []byte(body)), http.StatusBadRequest, sdk.ErrMalformedRequest)
	}
	for _, body := range [][]byte{nil, encoded[1:], append(slices.Clone(encoded), 0)} {
		h.expectError(h.node.sendPost(transfersPath, sszType, body), http.StatusBadRequest, sdk.ErrMalformedRequest)
	}
	h.expectError(h.node.sendPost(own+"operations", sszType, []byte{1, 2, 3}), http.StatusBadRequest, sdk.ErrMalformedRequest)
	h.expectError(h.node.sendPost(transfersPath, sszType, bytes.Repeat(encoded, sdk.MaxBatchSize+1)), http.StatusRequestEntityTooLarge, sdk.ErrBatchTooLarge)
	ids := requireValue(json.Marshal(slices.Repeat([]types.TransferID{transfer.Transfer.ID()}, sdk.MaxBatchSize+1)))(h)
	h.expectError(h.node.sendPost(transfersPath+"/status", jsonType, ids), http.StatusRequestEntityTooLarge, sdk.ErrBatchTooLarge)
	h.expectStatuses("after refused requests", []types.SignedTransfer{transfer}, string(sdk.ErrTransferNotFound))
}

// readEvents returns "topic block-root" for each event on stream up to last, and checks their schemas.
func (h *harness) readEvents(stream *bufio.Scanner, last string) (events []string) {
	responseSchema := h.schema.document.Paths.Find(eventsPath).Get.Responses.Status(http.StatusOK).Value
	schemaNames := responseSchema.Content["text/event-stream"].Extensions["x-events"].(map[string]any)
	for topic := ""; !slices.Contains(events, last); {
		h.requireTrue(stream.Scan(), "the event stream ended after %q, expected %q: %v", events, last, stream.Err())
		switch field, value, _ := strings.Cut(stream.Text(), ":"); field {
		case "event":
			topic = strings.TrimSpace(value)
		case "data":
			schemaName, isKnown := schemaNames[topic].(string)
			h.requireTrue(isKnown, "event=%q, expected a topic", topic)
			h.requireNoError(h.schema.validateJSON(schemaName, []byte(value)), "event "+topic)
			var event sdk.Event
			var target any = &event
			if topic == "head_v2" {
				target = &struct{ Data *sdk.Event }{&event}
			}
			h.requireNoError(json.Unmarshal([]byte(value), target), "decode an event")
			if topic == "chain_reorg" {
				events = append(events, fmt.Sprintf("chain_reorg %s %s %d", event.OldHeadBlock, event.NewHeadBlock, event.Depth))
			} else {
				events = append(events, topic+" "+event.Block.String())
			}
		}
	}
	return events
}

func checkEvents(h *harness) {
	h.startReadyNode(20)
	request := h.node.newRequest(http.MethodGet, eventsPath+"?topics=block,head,chain_reorg&topics=finalized_checkpoint&topics=finalized_block", nil)
	response := requireValue(h.node.transport.RoundTrip(request))(h) //nolint:bodyclose // Closed below.
	defer response.Body.Close()
	h.requireTrue(strings.HasPrefix(response.Header.Get("Content-Type"), "text/event-stream"), "events: status=%d Content-Type=%q",
		response.StatusCode, response.Header.Get("Content-Type"))
	stream := bufio.NewScanner(response.Body)

	parent := h.chain
	orphan := h.setChain(parent.Extend(4, types.BlockBody{})).Block.Root().String()
	events := h.readEvents(stream, "head "+orphan)
	winner := h.setChain(parent.Extend(5, types.BlockBody{})).Block.Root().String()
	events = append(events, h.readEvents(stream, "head "+winner)...)
	h.expectTrue(slices.Contains(events, "chain_reorg "+orphan+" "+winner+" 1"), "events=%q, expected chain_reorg of depth 1 before the new head", events)
	h.extendBy(5)
	for _, expected := range []string{"block " + orphan, "block " + winner, "finalized_checkpoint " + h.chain.GetCheckpoint(1).Block.Root().String(),
		"finalized_block " + h.chain.GetFinalized().Block.Root().String()} {
		if !slices.Contains(events, expected) {
			events = append(events, h.readEvents(stream, expected)...)
		}
	}
	h.waitForMetric("beacon_reorgs_total", 1)
}

func (h *harness) waitForState(description string, state sdk.NodeState) {
	h.waitUntilNoError(description, func() error { return compareValues("state", requireValue(h.node.GetSyncStatus(h.ctx))(h).State, state) })
}

// expectHeadRefused checks API-READY-1 on a node whose finalized block is below the chain's head.
func (h *harness) expectHeadRefused(code sdk.Code) {
	head := h.chain.GetHead().Block
	for _, path := range []string{
		"/eth/v1/beacon/headers/head", fmt.Sprintf("/eth/v1/beacon/headers/%d", head.Header.Position.GetSlot()), "/eth/v1/beacon/headers/" + head.Root().String(),
		"/eth/v1/beacon/states/head/root", "/eth/v1/beacon/states/justified/root", "/eth/v1/beacon/states/head/finality_checkpoints",
		"/puddlewick/v1/blocks/head", "/puddlewick/v1/states/head", "/puddlewick/v1/states/head/manifest", "/puddlewick/v1/accounts/1?state=head",
		"/puddlewick/v1/accounts/1/queue", "/puddlewick/v1/participation", "/puddlewick/v1/blocks/head/manifest", "/puddlewick/v1/blocks/head/parts/0",
		transfersPath + "/" + types.Transfer{Nonce: 1000}.ID().String(),
	} {
		h.expectError(h.node.sendGet(path), http.StatusServiceUnavailable, code)
	}
	h.expectError(h.node.sendPost(transfersPath, sszType, ssz.MarshalUnchecked(&h.buildTransfers(3, 1)[0])), http.StatusServiceUnavailable, code)
	operation := h.BuildOperation(h.getState(), 0, types.Issue{Account: 1, Amount: 1})
	h.expectError(h.node.sendPost("/puddlewick/v1/operations", sszType, ssz.MarshalUnchecked(&operation)), http.StatusServiceUnavailable, code)
}

func checkSyncingAnswers(h *harness) {
	h.startReadyNode(10)
	transfers := h.buildTransfers(1, 1)
	h.extendWith(types.BlockBody{Transfers: transfers})
	h.finalizeHead()
	h.peer.Mute()
	h.waitForState("SYNC-RETURN-1: a node without a live peer returns to syncing", sdk.NodeSyncing)
	h.expectStatus(h.node.sendGet("/eth/v1/node/health"), http.StatusPartialContent)
	expectEqual(h, "is_syncing", requireValue(h.node.GetSyncStatus(h.ctx))(h).IsSyncing, true)
	h.expectHeadRefused(sdk.ErrSyncing)
	finalized := h.chain.GetFinalized()
	h.expectGenesisStateRoot()
	h.expectProtocol(types.LatestVersion, 0)
	h.expectBlock(sdk.Finalized, finalized, true)
	h.expectState(sdk.Finalized, finalized, true)
	h.expectAccount(requireValue(h.node.GetAccount(h.ctx, 1))(h), finalized, true)
	h.expectStatuses("while syncing", append(transfers, h.buildTransfers(2, 1)...), "settled", "syncing")
	expectEqual(h, "count of headers?from_slot=1 while syncing", len(requireValue(h.node.GetHeaders(h.ctx, types.NewPlainPosition(1), 64))(h)),
		int(finalized.Block.Header.Position.GetSlot()))
	h.waitForMetric("puddlewick_gossip_subscriptions", 0)
	h.connectExistingPeer(h.startServer(h.newPeerOptions()))
	h.finalizeHead()
}
