package grid

import (
	"slices"
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/bls"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

func TestTwoOfACertificatesThreeForeignLinksAreNear(t *testing.T) {
	const foreignCount, slotCount = 30, 30
	f := newSumFixture(t)
	for _, link := range f.links[1:] {
		f.pool.HandleOriginClosed(link)
	}
	f.pool.HandleLinkState(Origin{Key: types.EdKey{'o'}}, 1)
	roundTrips := map[types.EdKey]time.Duration{f.links[0].Key: 0, {'o'}: 0}
	for index := range byte(foreignCount) {
		roundTrips[types.EdKey{'f', index}] = time.Duration(1+index) * time.Millisecond
		f.pool.HandleLinkState(Origin{Key: types.EdKey{'f', index}, Member: 1 + uint64(index%3)}, 1)
	}
	f.pool.SetRoundTrips(roundTrips)
	receivers := map[types.EdKey]bool{}
	for slot := range uint64(slotCount) {
		data, _ := f.startSlot(1 + slot)
		votes := f.SignCertificate(data, 1, 2, 3)
		f.pool.TakeActions()
		if err := f.pool.HandleFrame(f.links[0].Key, KindCertificate, types.Encode(encodeCertificatePoints(votes))); err != nil {
			t.Fatal(err)
		}
		links := f.pool.TakeActions()[0].(SendFrame).Links
		for _, key := range links {
			receivers[key] = true
		}
		nearLinks := slices.DeleteFunc(slices.Clone(links), func(key types.EdKey) bool { return key[1] >= foreignCount/3 })
		if len(links) != 3 || len(nearLinks) < 2 {
			t.Errorf("GRID-CERT-1: link_count=%d near_count=%d, expected 3 and at least 2", len(links), len(nearLinks))
		}
	}
	if len(receivers) < foreignCount*2/3 {
		t.Errorf("receiver_count=%d of %d links, expected random ones, also far", len(receivers), foreignCount)
	}
}

func encodeCertificatePoints(certificate types.Certificate) *types.PointCertificate {
	signature, _ := bls.ParseSignature(certificate.Commit.Signature)
	return (&term{commit: aggregate{certificate.Commit.Bits, signature}, plain: aggregate{bits: certificate.Plain.Bits}}).toPointCertificate(&certificate.Data)
}
