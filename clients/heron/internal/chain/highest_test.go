package chain_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
)

// FC-CERT-3: the certificate is stranded, because its block is not on the head's chain.
func TestCertificateThatIsOver16SlotsLateIsDueImmediately(t *testing.T) {
	for delaySlots, isExpectedDue := range map[uint64]bool{16: false, 17: true, 34: true} {
		network := fixture.NewNetworkOf(t, fixture.NewConfig(), fixture.Shape{MemberCount: 2, GroupCount: 4, AccountCount: 1, Version: 2})
		certified := network.ProposeBlock(network.Genesis, 1, transition.Proposal{})
		head := network.ProposeBlock(network.Genesis, 1+delaySlots, transition.Proposal{})
		c := network.OpenChain(t, vfs.NewMem(), chain.Options{})
		fixture.ImportBlocks(t, c, certified, head)
		c.AddCertificate(network.MakeCertificate(certified), certified.State.Committee)
		if isDue := c.Proposals.FindParent(head.Header.GetSlot()+1).Root == certified.Root; isDue != isExpectedDue {
			t.Errorf("is_due=%t with a delay of %d slots, expected %t", isDue, delaySlots, isExpectedDue)
		}
	}
}
