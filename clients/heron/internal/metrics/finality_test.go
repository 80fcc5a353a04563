package metrics

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

func TestFinalityRecorderCountsClosedSlotsAndTimesTransfers(t *testing.T) {
	network := fixture.NewNetworkOf(t, fixture.NewConfig(), fixture.Shape{MemberCount: 2, GroupCount: 4, AccountCount: 2, Version: 3})
	c, m := network.OpenChain(t, vfs.NewMem(), chain.Options{}), New()
	recorder := m.NewFinalityRecorder(c)
	transfers := network.MakeTransfers(1, nil, 17, 1)
	for index := range transfers {
		recorder.RecordAccepted([]types.TransferID{fixture.GetID(&transfers[index]), fixture.GetID(&transfers[0])})
	}
	first := network.ExtendChain(network.Genesis, 1, false, transfers[:6]...)[0]
	second := network.ContinueSlot(first, transfers[6:16]...)
	proposal := transition.Proposal{Certificates: []*types.Certificate{network.MakeCertificate(second)}}
	viewChange := network.ProposeAt(second, types.NewSegmentPosition(2, 1, 1), proposal)
	fixture.ImportBlocks(t, c, first, second, viewChange)
	c.AddCertificate(network.MakeBlockProof(viewChange), viewChange.State.Committee)
	recorder.FollowChain()
	response := httptest.NewRecorder()
	m.NewHandler().ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	for _, expected := range []string{
		"slot_segments_count 1\n", "slot_segments_sum 2\n", "view_changes_total 1\n", "full_slots_total 1\n",
		"transfer_finality_seconds_count 16\n", `transfer_finality_seconds_bucket{le="2"} 0`, `transfer_finality_seconds_bucket{le="3"} 16`,
	} {
		if !strings.Contains(response.Body.String(), "puddlewick_"+expected) {
			t.Errorf("the metrics lack %q", expected)
		}
	}
}
