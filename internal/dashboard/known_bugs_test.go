package dashboard

import (
	"context"
	"errors"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
	"puddlewick.example/puddlewick/tests/knownbugs"
)

// Node i belongs to member i. Only the node of the sender's member holds the transfer.
func TestSearchFindsAPendingTransferOfAnyMember(t *testing.T) {
	const sender = 3
	network, f := sdktest.NewNetwork(1, sdktest.MemberCount), newFixture(sdktest.MemberCount)
	network.Advance()
	for index, node := range network.Nodes {
		node.SetBehavior(sdktest.Behavior{WithholdsTransfers: true})
		f.nodes[index].Client, f.nodes[index].Member = node.NewClient(), new(uint64(index))
	}
	f.selectTips(0)
	transfer := types.Transfer{Sender: sender, Recipient: 1, Amount: 1, ExpirySlot: types.MaxSlot, Reference: sdk.NewUETR()}
	signed := sdk.SignTransfer(network.GetAccountKey(sender), transfer, network.GenesisRoot)
	if _, err := f.nodes[sender].Client.SubmitTransfers(t.Context(), []types.SignedTransfer{signed}); err != nil {
		t.Fatal(err)
	}
	search := func(clients ...*sdk.Client) card {
		return searcher{ctx: t.Context(), config: network.Config, clients: clients}.search(transfer.ID().String())[0]
	}
	if result := search(f.nodes[sender].Client); !slices.Contains(result.Fields, field{Name: "Status", Value: "pending"}) {
		t.Fatalf("the sender's node gives %+v, expected the status pending", result)
	}
	result := search(f.selectSearchClients()...)
	knownbugs.ExpectFailure(t, strings.Contains(result.Notice, "know no transfer"), "notice=%q, expected the status pending", result.Notice)
}

func TestInconclusiveSearchResultRefreshes(t *testing.T) {
	const uetr = "00000000-0000-4000-8000-000000000001"
	for _, test := range []struct {
		query, expectedNotice string
		lookupErr             error
	}{
		{types.TransferID{}.String(), "know no transfer", nil},
		{"slot 1000", "no such block", nil},
		{uetr, "knows no payment", ErrUnknownUETR},
		{uetr, "cannot answer", errors.New("connection refused")},
	} {
		t.Run(test.expectedNotice, func(t *testing.T) {
			d := newSearchableDashboard()
			d.findPayment = func(context.Context, sdk.UETR) ([]outbox.Result, error) { return nil, test.lookupErr }
			result := d.buildPage(t.Context(), url.Values{"q": {test.query}}, time.Now())
			if notice := result.Cards[0].Notice; !strings.Contains(notice, test.expectedNotice) {
				t.Fatalf("notice=%q, expected %q", notice, test.expectedNotice)
			}
			knownbugs.ExpectFailure(t, result.RefreshMs == 0, "RefreshMs=%d, expected %d", result.RefreshMs, searchRefreshMs)
		})
	}
}

// newPartitionedFixture has node 0 ready on its own branch from slot 90 to slot 100, while the others have finalized slot 99.
func newPartitionedFixture() fixture {
	f := newFixture(4)
	f.setPosition(0, f.addBlock(f.headers[90], 100, 0), f.headers[90])
	return f
}

func TestSearchAsksANodeWithTheLatestFinalizedStateFirst(t *testing.T) {
	f := newPartitionedFixture()
	finalizedSlots := map[*sdk.Client]uint64{}
	for index, node := range sdktest.NewNetwork(1, len(f.nodes)).Nodes {
		f.nodes[index].Client = node.NewClient()
		finalizedSlots[f.nodes[index].Client] = f.nodes[index].FinalizedSlot
	}
	f.selectTips(0)
	slot := finalizedSlots[f.selectSearchClients()[0]]
	knownbugs.ExpectFailure(t, slot == 90, "a balance comes from a node with finalized_slot=%d, expected 99", slot)
}

// The partition began after slot 98. The minority has built two blocks since, and the majority has finalized one.
func TestTimelineDoesNotDrawAFinalizedBlockAsAFork(t *testing.T) {
	f := newFixture(4)
	f.clockSlot = 101
	delete(f.tree, f.headers[100].Root)
	for index := range f.nodes {
		f.setPosition(index, f.headers[99], f.headers[99])
	}
	f.setPosition(0, f.addBlock(f.addBlock(f.headers[98], 100, 0), 101, 0), f.headers[98])
	cells := f.buildView().Timeline.Cells
	index := slices.IndexFunc(cells, func(cell timelineCell) bool { return cell.Root == f.headers[99].Root.String() })
	if index < 0 {
		t.Fatal("the timeline lacks the block of slot 99")
	}
	knownbugs.ExpectFailure(t, cells[index].Class == "fork", "slot 99 has class=%s, expected finalized", cells[index].Class)
}

func TestVerdictWarnsOfANodeWithoutPeers(t *testing.T) {
	f := newFixture(4)
	f.setPosition(0, sdk.Header{}, f.headers[60])
	f.nodes[0].State, f.nodes[0].Phase, f.nodes[0].TotalStake = sdk.NodeSyncing, "connecting", 4
	result := f.buildView().Verdict
	knownbugs.ExpectFailure(t, result.Level == levelGood, "verdict=%+v, expected a warning", result)
}
