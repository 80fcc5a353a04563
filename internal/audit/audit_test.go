package audit

import (
	"testing"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

func TestRunCrossesTheUpgradeAndEndsInsideASlot(t *testing.T) {
	network := sdktest.New(sdktest.Options{NodeCount: 1, ProtocolVersion: types.Version2})
	network.Upgrade(types.Version3)
	network.ApplyOperation(0, types.SetSegmentInterval{SegmentIntervalMs: 100})
	network.AddSegment()
	network.AddViewChange()
	network.FinalizeHead()
	network.AddSegment() // The audit must stop before this one, which is in the same slot but not final.

	bank := network.ServeBank(t)
	directory, err := sdk.OpenNetwork(bank.NetworkPath)
	if err != nil {
		t.Fatal(err)
	}
	client, err := sdk.NewClient(bank.NodeURLs[0], sdk.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	summary, err := Run(t.Context(), directory, client, nil)

	chain := network.GetFinalizedChain()
	last := chain[len(chain)-1].Block.Header
	expected := Summary{
		Node: client.URL(), BlockCount: last.Height, OperationCount: 2, Slot: last.Position.GetSlot(), Position: last.Position,
		BlockRoot: last.Root(), StateRoot: last.StateRoot, TotalSupply: sdktest.AccountCount * sdktest.InitialBalance,
	}
	if err != nil || summary != expected {
		t.Errorf("summary=%+v (error=%v), expected %+v", summary, err, expected)
	}
}
