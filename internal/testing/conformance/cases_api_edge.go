package conformance

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

func (h *harness) expectGenesisStateRoot() {
	h.expectStatus(h.node.sendGet("/eth/v1/beacon/states/"+h.Origin.Block.Header.StateRoot.String()+"/root"), http.StatusOK)
}

func checkEdgeCases(h *harness) {
	h.startReadyNode(0)
	const own = "/puddlewick/v1/"
	for _, path := range []string{"/eth/v1/node/health", "/eth/v1/node/version", own + "blocks/head", own + "accounts/16", "/metrics"} {
		head, get := h.node.sendRequest(http.MethodHead, path, nil), h.node.sendGet(path)
		expectEqual(h, "HEAD "+path+": status and Content-Type", []any{head.status, head.header.Get("Content-Type")},
			[]any{get.status, get.header.Get("Content-Type")})
	}
	for _, path := range []string{
		"members/0/transfers?cursor=70-0%zz", "members/0/transfers?cursor=70-0;limit=1", "accounts/1?state=%zz", "config?unused=%",
		"blocks/0X" + h.GenesisRoot.String()[2:], "transfers/0X" + types.Transfer{}.ID().String()[2:],
	} {
		h.expectError(h.node.sendGet(own+path), http.StatusBadRequest, sdk.ErrMalformedRequest)
	}
	for path, equivalent := range map[string]string{
		"members/0/transfers?cursor=&limit=": "members/0/transfers", "accounts/1?state=": "accounts/1", "handoffs?first_set_number=": "handoffs",
		"headers?from_slot=&count=": "headers", "headers": "headers?from_slot=0&count=64", "accounts/1/queue?from_nonce=": "accounts/1/queue",
	} {
		actual := h.node.sendGet(own + path)
		h.expectStatus(actual, http.StatusOK)
		h.expectTrue(bytes.Equal(actual.body, h.node.sendGet(own+equivalent).body), "%s: body=%.100q, expected that of %s", path, actual.body, equivalent)
	}
	for accept, status := range map[string]int{
		sszType + ";q=0,*/*": http.StatusNotAcceptable, "application/*;q=0, */*": http.StatusNotAcceptable,
		"*/*;q=0," + sszType: http.StatusOK, "application/*": http.StatusOK,
	} {
		h.expectStatus(h.node.sendGet(own+"blocks/head", "Accept", accept), status)
	}
	for path, item := range map[string]string{transfersPath: "{},", transfersPath + "/status": `"0x",`} {
		h.expectError(h.node.sendPost(path, jsonType, []byte("["+strings.Repeat(item, sdk.MaxBatchSize+1))), http.StatusRequestEntityTooLarge, sdk.ErrBatchTooLarge)
	}
	h.expectBytes(own+"headers?from_slot=1000", ssz.MarshalUnchecked(&types.Headers{}), false)
	h.expectGenesisStateRoot()
}

func checkBlockParts(h *harness) {
	h.startReadyNodeOn(networkOptions{clockSlot: 30, maxTransfersPerBlock: maxPartsPerBlock * types.TransfersPerPart})
	empty, large := h.chain.GetHead(), h.setChain(h.buildSplitBlock(3).chain)
	for _, isFinalized := range []bool{false, true} {
		h.waitUntilSynced()
		for _, snapshot := range []consensus.Snapshot{empty, large} {
			manifest, parts := types.SplitBlock(snapshot.Block)
			path := fmt.Sprintf("/puddlewick/v1/blocks/%d/", snapshot.Block.Header.Position.GetSlot())
			h.expectBytes(path+"manifest", ssz.MarshalUnchecked(manifest), isFinalized)
			for index, part := range parts {
				h.expectBytes(fmt.Sprint(path, "parts/", index), ssz.MarshalUnchecked(&part), isFinalized)
			}
			h.expectError(h.node.sendGet(fmt.Sprint(path, "parts/", len(parts))), http.StatusNotFound, sdk.ErrNotFound)
			h.expectError(h.node.sendGet(fmt.Sprint(path, "parts/", uint64(1)<<54)), http.StatusNotFound, sdk.ErrNotFound)
		}
		h.finalizeHead()
		h.node.stopProcess()
		h.node.startProcess()
	}
}
