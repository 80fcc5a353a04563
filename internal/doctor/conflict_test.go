package doctor

import (
	"strings"
	"testing"

	"puddlewick.example/puddlewick/protocol/networkdir"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// Bug 1446.
func TestSyncCheckNamesANodeWithAnotherFinalizedChain(t *testing.T) {
	for name, test := range map[string]struct {
		extendEarlier func(*sdktest.Network)
		hasConflict   bool
	}{
		"an ancestor":                {(*sdktest.Network).AddBlock, false},
		"another block":              {func(network *sdktest.Network) { network.RotateAccountKey(1) }, true},
		"a position without a block": {func(network *sdktest.Network) { network.AddBlock(); network.AddSegment() }, true},
	} {
		earlier, later := sdktest.NewNetwork(1, 1), sdktest.NewNetwork(1, 1)
		test.extendEarlier(earlier)
		earlier.FinalizeHead()
		earlier.Nodes[0].SetBehavior(sdktest.Behavior{IsSyncing: true})
		later.AddBlock()
		later.AddBlock()
		later.FinalizeHead()
		clients := []*sdk.Client{earlier.Nodes[0].NewClient(), later.Nodes[0].NewClient()}
		for index, client := range clients {
			options := Options{Network: &networkdir.Network{GenesisRoot: later.GenesisRoot}, Client: client, OtherClients: []*sdk.Client{clients[1-index]}}
			observed := newObservation()
			observed.conflictingURL = findConflictingNode(t.Context(), options)
			if finding := checkSync(observed); strings.Contains(finding.Message, "conflict") != test.hasConflict {
				t.Errorf("%s, node %d: finding=%+v, expected has_conflict=%t", name, index, finding, test.hasConflict)
			}
		}
	}
}
