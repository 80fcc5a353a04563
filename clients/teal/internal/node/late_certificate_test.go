package node

import (
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
)

func TestCertificateThatArrivesAfterAnOutageIsDueAtOnce(t *testing.T) {
	for delaySlots, isDueExpected := range map[int64]bool{16: false, 17: true, 34: true} {
		const certifiedSlot = 1
		f := newFixture(t, certifiedSlot+delaySlots, testchain.UseVersion2)
		branch := f.builder.Fork()
		testchain.Check(t, f.Chain.ImportFetched(f.builder.Extend(certifiedSlot, state.Candidates{}, nil)))
		for range 2 {
			testchain.Check(t, f.Chain.ImportFetched(branch.Extend(2, state.Candidates{}, nil)))
		}
		testchain.Check(t, f.Chain.AddPeerCertificate(&f.builder.CertifyBlock()[0]))
		parent := f.Chain.chain.SelectParent(uint64(f.GetClockSlot()+1), f.GetTimeMs())
		if slot := parent.Header.GetSlot(); (slot == certifiedSlot) != isDueExpected {
			t.Errorf("delay_slots=%d: the parent has slot=%d, expected is_due=%t", delaySlots, slot, isDueExpected)
		}
	}
}
