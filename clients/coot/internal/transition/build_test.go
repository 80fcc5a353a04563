package transition_test

import (
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

func TestBuildLeavesOutAnInvalidCertificate(t *testing.T) {
	network := testchain.New(t, 1, 1)
	parent := network.ExtendCertified(network.Genesis)
	certificate := network.ExtendCertified(parent).Body.Certificates[0]
	// The point at infinity is the sum of valid votes under keys that cancel.
	certificate.Commit.Signature = parent.State.Committee.NewEmptyAggregate().Signature
	built := network.ExtendChain(parent, 2, types.BlockBody{Certificates: []types.Certificate{certificate}})
	if len(built.Body.Certificates) != 0 {
		t.Fatalf("FC-BUILD-3: certificate_count=%d, expected 0", len(built.Body.Certificates))
	}
}
