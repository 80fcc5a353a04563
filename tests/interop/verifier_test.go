//go:build interop

package interop_test

import (
	"encoding/json"
	"path/filepath"
	"testing"

	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/protocol/types"
)

// checkWithVerifier runs the TypeScript program, which trusts only the genesis, and compares the
// roots that it computed with the node's.
func checkWithVerifier(t *testing.T, node target, directory *devnetdir.Directory) {
	waitUntil(node.ctx, t, "the finality proof is signed by the new set", func() bool {
		record, err := node.client.GetLatestFinalityProof(node.ctx)
		return err == nil && record.SetNumber == 1
	})
	output := runProgram(node.ctx, t, nil, "node", "verifier/build/main.js",
		filepath.Join(directory.GetNetworkPath(), "genesis.ssz"), directory.GenesisRoot.String(), node.client.URL())
	t.Logf("%s", output)
	var result struct {
		BlockRoot     types.Root `json:"block_root"`
		StateRoot     types.Root `json:"state_root"`
		ProofKind     string     `json:"proof_kind"`
		StateShape    string     `json:"state_shape"`
		Slot          uint64     `json:"slot"`
		HandoffCount  int        `json:"handoff_count"`
		TransferCount int        `json:"transfer_count"`
	}
	checkError(t, json.Unmarshal(output, &result))
	block, err := node.client.GetBlockByRoot(node.ctx, result.BlockRoot)
	checkError(t, err)
	expectEqual(t, "state_root", result.StateRoot, block.Header.StateRoot)
	expectEqual(t, "proof_kind", result.ProofKind,
		map[uint64]string{types.Version1: "epoch", types.Version2: "block", types.Version3: "block"}[node.protocolVersion])
	shapeByVersion := map[uint64]string{types.Version1: "base", types.Version2: "extended", types.Version3: "ledger"}
	expectEqual(t, "state_shape", result.StateShape, shapeByVersion[node.protocolVersion])
	expectEqual(t, "slot", result.Slot, block.Header.Position.GetSlot())
	expectEqual(t, "handoff_count", result.HandoffCount, 1)
	expectEqual(t, "transfer_count", result.TransferCount, 1)
}
