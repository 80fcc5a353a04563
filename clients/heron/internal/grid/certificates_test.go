package grid

import (
	"slices"
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// GRID-CERT-1, step 3. Node 0 has 15 foreign links, of which 1 to 5 are the nearest third.
func TestTwoOfACertificatesForeignLinksAreNear(t *testing.T) {
	g, roundTrips := newTestGrid(t), map[types.EdKey]time.Duration{}
	for index := range g.nodes {
		roundTrips[getLinkOrigin(index).Key] = time.Duration(index) * time.Millisecond
	}
	g.nodes[0].SetRoundTrips(roundTrips)
	var receivers []byte
	g.nodes[0].distort = func(message Message) (wire.Frame, bool) {
		if message.Frame.Kind == wire.KindCertificate && message.To.Member != 0 {
			receivers = append(receivers, message.To.Key[0])
		}
		return message.Frame, !message.To.IsSigner()
	}
	for number := range uint64(namedDataPerSegment) {
		receivers = nil
		g.voteOnSegment(t, number+1, -1)
		slices.Sort(receivers)
		if len(slices.Compact(receivers)) != foreignFanout || receivers[1] > 5 {
			t.Fatalf("receivers=%v, expected three, two of them among 1 to 5", receivers)
		}
	}
}
