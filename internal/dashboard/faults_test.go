package dashboard

import (
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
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
		return searcher{ctx: t.Context(), config: network.Config, clients: clients, allClients: listClients(f.rankSearchNodes())}.findCards(transfer.ID().String())[0]
	}
	if result := search(f.nodes[sender].Client); !slices.Contains(result.Fields, field{Name: "Status", Value: "pending"}) {
		t.Fatalf("the sender's node gives %+v, expected the status pending", result)
	}
	result := search(f.selectSearchClients()...)
	if !slices.Contains(result.Fields, field{Name: "Status", Value: "pending"}) {
		t.Errorf("notice=%q, expected the status pending", result.Notice)
	}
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
			d.findPayment = func(context.Context, sdk.UETR, *uint64) ([]outbox.Result, error) { return nil, test.lookupErr }
			result := d.buildPage(t.Context(), url.Values{"q": {test.query}}, time.Now())
			if notice := result.Cards[0].Notice; !strings.Contains(notice, test.expectedNotice) {
				t.Fatalf("notice=%q, expected %q", notice, test.expectedNotice)
			}
			if result.RefreshMs != searchRefreshMs {
				t.Errorf("RefreshMs=%d, expected %d", result.RefreshMs, searchRefreshMs)
			}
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
	if slot != 99 {
		t.Errorf("a balance comes from a node with finalized_slot=%d, expected 99", slot)
	}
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
	index := slices.IndexFunc(cells, func(cell timelineCell) bool { return cell.Query == f.headers[99].Root.String() })
	if index < 0 {
		t.Fatal("the timeline lacks the block of slot 99")
	}
	if cells[index].Class != "finalized" {
		t.Errorf("slot 99 has class=%s, expected finalized", cells[index].Class)
	}
}

func TestVerdictWarnsOfANodeWithoutPeers(t *testing.T) {
	f := newFixture(4)
	f.setPosition(0, sdk.Header{}, f.headers[60])
	f.nodes[0].State, f.nodes[0].Phase, f.nodes[0].TotalStake = sdk.NodeSyncing, "connecting", 4
	result := f.buildView().Verdict
	if result.Level != levelWarning {
		t.Errorf("verdict=%+v, expected a warning", result)
	}
}

func TestNodeOnAnAbandonedBranchIsNotReady(t *testing.T) {
	v := newPartitionedFixture().buildView()
	expectEqual(t, "ready count", v.ReadyCount, 3)
	expectEqual(t, "problem count", len(v.Problems), 1)
	expectEqual(t, "level", v.Verdict.Level, levelWarning)
}

func TestIsolatedNodesDoNotReportAStallOfTheNetwork(t *testing.T) {
	f := newFixture(3)
	for index := range f.nodes {
		f.setPosition(index, f.headers[100], f.headers[80])
		f.nodes[index].ReachedStake, f.nodes[index].TotalStake = 1, 4
	}
	expectEqual(t, "verdict", f.buildView().Verdict.Title, "Nodes are isolated")
}

func TestLatencyIsMissingWithoutAReadyNode(t *testing.T) {
	f := newFixture(1)
	f.transfers.latencies = histogram{1: 1, math.Inf(1): 1}
	f.nodes[0].Position, f.nodes[0].err = sdk.Position{}, errors.New("refused")
	expectEqual(t, "latency", getFigure(f.buildView(), "latency"), missingValue)
}

func TestBalanceIsTheLatestOfTheSearchedNodes(t *testing.T) {
	lagging, current := sdktest.NewNetwork(1, 1), sdktest.NewNetwork(1, 1)
	current.AddBlock()
	current.FinalizeHead()
	s := searcher{ctx: t.Context(), config: current.Config, clients: []*sdk.Client{lagging.Nodes[0].NewClient(), current.Nodes[0].NewClient()}}
	result := s.findAccount(1)
	expectEqual(t, "field", result.Fields[1], newSlotField("As of slot", 1))
	expectEqual(t, "canChange", result.canChange, true)
}

func TestUnverifiedPaymentIsExplainedAsSettled(t *testing.T) {
	if notice := explainStatus(sdk.TransferStatus{Status: outbox.StatusUnverified, Finalized: true}); !strings.Contains(notice, "has settled") {
		t.Errorf("notice=%q, expected it to report a settled transfer", notice)
	}
}

func TestLookupDeadlinePrecedesTheBrowsersTimeout(t *testing.T) {
	d, query := newSearchableDashboard(), url.Values{"q": {sdk.NewUETR().String()}}
	var timeout time.Duration
	d.findPayment = func(ctx context.Context, _ sdk.UETR, _ *uint64) ([]outbox.Result, error) {
		deadline, _ := ctx.Deadline()
		timeout = time.Until(deadline)
		return nil, context.DeadlineExceeded
	}
	request := httptest.NewRequest(http.MethodGet, "http://localhost/?"+query.Encode(), nil)
	request.Header.Set("Sec-Fetch-User", "?1")
	d.ServeHTTP(httptest.NewRecorder(), request)
	expectEqual(t, "a user waits at most navigationTimeout", timeout <= navigationTimeout, true)
	result := d.buildPage(t.Context(), query, time.Now())
	expectEqual(t, "a refresh outlasts the lookup", result.TimeoutMs > timeout.Milliseconds(), true)
}

// identityTransport adds the version and identity endpoints, which sdktest lacks.
type identityTransport struct{ http.RoundTripper }

func (i identityTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path != "/eth/v1/node/version" && request.URL.Path != "/eth/v1/node/identity" {
		return i.RoundTripper.RoundTrip(request)
	}
	return &http.Response{StatusCode: http.StatusOK, ContentLength: -1, Body: io.NopCloser(strings.NewReader(`{"data":{}}`))}, nil
}

func newPolledClient(t *testing.T, network *sdktest.Network) *sdk.Client {
	client, err := sdk.NewClient(network.Nodes[0].URL(), sdk.Options{Transport: identityTransport{network}})
	if err != nil {
		t.Fatal(err)
	}
	return client
}

func TestUETRSearchSelectsASender(t *testing.T) {
	var selected uint64
	searcher{ctx: t.Context(), findPayment: func(_ context.Context, _ sdk.UETR, sender *uint64) ([]outbox.Result, error) {
		selected = *sender
		return nil, ErrUnknownUETR
	}}.findCards(sdk.NewUETR().String() + "  Sender 64")
	expectEqual(t, "sender", selected, 64)
}

// newForkedDashboard polls one node of each of two chains, whose unfinalized blocks at slot 1 differ.
func newForkedDashboard(t *testing.T) (main, fork *sdktest.Network, pollAndSearch func(query string) string) {
	main, fork = sdktest.NewNetwork(1, 1), sdktest.NewNetwork(1, 1)
	main.AddBlock()
	fork.RotateAccountKey(1)
	network, err := main.WriteDirectory(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	inventory := Inventory{Nodes: []Node{{Name: "main", Client: newPolledClient(t, main)}, {Name: "fork", Client: newPolledClient(t, fork)}}}
	d := New(network, func() (Inventory, error) { return inventory, nil }, nil)
	return main, fork, func(query string) string {
		now := time.UnixMilli(main.Config.SlotStartMs(uint64(len(main.GetFinalizedChain()))))
		expectEqual(t, "poll error", d.Poll(t.Context(), func() time.Time { return now }), nil)
		return fetchPage(d, "localhost", query).Body.String()
	}
}

func TestConflictOutlastsTheWindowAndEitherSide(t *testing.T) {
	main, fork, pollAndSearch := newForkedDashboard(t)
	hasConflict := func() bool { return strings.Contains(pollAndSearch(""), "Finalized roots conflict") }
	for range windowSlots + 8 {
		main.AddBlock()
	}
	main.FinalizeHead()
	expectEqual(t, "conflict with a node that is only behind", hasConflict(), false)
	fork.FinalizeHead()
	expectEqual(t, "conflict before the window", hasConflict(), true)
	for _, side := range []*sdktest.Network{main, fork} {
		side.Nodes[0].SetBehavior(sdktest.Behavior{IsDown: true})
		expectEqual(t, "conflict with one side down", hasConflict(), true)
		side.Nodes[0].SetBehavior(sdktest.Behavior{})
		expectEqual(t, "conflict after its restart", hasConflict(), true)
	}
}

func TestConflictEndsWhenItsNodesAgree(t *testing.T) {
	f := newFixture(3)
	f.unresolvedNodes = map[string]bool{}
	for _, finalized := range []sdk.Header{f.addBlock(f.headers[90], 96, 1), f.headers[99]} {
		f.setPosition(2, finalized, finalized)
		f.selectTips(0)
		f.updateUnresolvedNodes()
		expectEqual(t, "the verdict is good", f.buildView().Verdict.Level == levelGood, finalized.Root == f.headers[99].Root)
	}
}

func TestSearchFindsAForkBlockThatNoNodeServes(t *testing.T) {
	main, fork, pollAndSearch := newForkedDashboard(t)
	main.FinalizeHead()
	header, err := fork.Nodes[0].NewClient().GetHeader(t.Context(), sdk.Head)
	expectEqual(t, "error", err, nil)
	pollAndSearch("")
	fork.Nodes[0].SetBehavior(sdktest.Behavior{IsDown: true})
	expectEqual(t, "the page has the block", strings.Contains(pollAndSearch(header.Root.String()), "Block at slot 1"), true)
}

func TestRejectedTransferDoesNotAnswerForItsUETR(t *testing.T) {
	s := searcher{ctx: t.Context(), findPayment: func(context.Context, sdk.UETR, *uint64) ([]outbox.Result, error) {
		return []outbox.Result{{TransferStatus: sdk.TransferStatus{Status: sdk.StatusRejected, Finalized: true}, IsOutgoing: true}}, nil
	}}
	if result := s.findUETR(sdk.NewUETR(), nil); !result.canChange || !strings.Contains(result.Notice, "Another account") {
		t.Errorf("card=%+v, expected a refresh and a notice about other accounts", result)
	}
}

// With 10 peers, a node reaches a quarter of 40 members.
func TestNodeWithRecentCertificateIsNotIsolated(t *testing.T) {
	for _, test := range []struct{ justifiedSlot, finalizedSlot uint64 }{{0, 99}, {99, 80}, {90, 80}} {
		f := newFixture(40)
		for index := range f.nodes {
			f.setPosition(index, f.headers[100], f.headers[test.finalizedSlot])
			node := &f.nodes[index]
			node.ReachedStake, node.TotalStake, node.Head.Header.JustifiedPosition = 10, 40, types.NewPlainPosition(test.justifiedSlot)
		}
		v := f.buildView()
		expectEqual(t, "ready count", v.ReadyCount, 40)
		expectEqual(t, "search warning", f.getSearchWarning(), "")
		expectedTitle := "Finality has stalled"
		if test.finalizedSlot == 99 {
			expectedTitle = "Finalizing"
		}
		expectEqual(t, "verdict", v.Verdict.Title, expectedTitle)
	}
}
