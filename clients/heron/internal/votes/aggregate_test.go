package votes

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/bls"
	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// GOSSIP-AGGREGATE-6
func TestOnlyTheExactSumOfVerifiedVotesSkipsVerification(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 1)
	block, c := network.Extend(network.Genesis, 1, false)[0], network.OpenChain(t, vfs.NewMem(), chain.Options{})
	pool, data := NewPool(Options{Chain: c, IsAggregator: true}), block.State.GetVoteData(block.Root)
	for _, groupID := range []uint64{0, 2} {
		_, err := pool.AddVote(network.MakeVote(block, groupID), 0, c.Rules.BLS.VerifyChecks)
		fixture.Check(t, err)
	}
	valid := wire.SubnetAggregate{Certificate: *pool.getSlot(1).findSubnet(&data, 0).candidate.toCertificate(&data)}
	wrongSignature, wrongBits := valid, valid
	wrongSignature.Certificate.Commit.Signature = network.MakeVote(block, 0).Signature
	wrongBits.Certificate.Commit.Bits = []byte{0b10001}
	for _, invalid := range []wire.SubnetAggregate{wrongSignature, wrongBits} {
		if err := pool.AddAggregate(&invalid, c.Rules.BLS.VerifyChecks); rule.GetCode(err) != rule.CodeBadCertificateSignature {
			t.Fatalf("error=%v, expected bad_certificate_signature", err)
		}
	}
	fixture.Check(t, pool.AddAggregate(&valid, func(checks []bls.Check) []bool {
		t.Errorf("check_count=%d, expected no verification", len(checks))
		return nil
	}))
}
