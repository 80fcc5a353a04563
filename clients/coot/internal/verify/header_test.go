package verify_test

import (
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/verify"
)

func TestJointCheckOfHeaderAndCertificateJudgesEachByItself(t *testing.T) {
	network := testchain.New(t, 2, 1, testchain.UseVersion3)
	parent := network.ExtendChain(network.Genesis, 1, types.BlockBody{})
	child, committee := network.ExtendSegment(parent), parent.State.Committee
	key, valid := parent.State.Groups[child.Header.Proposer].PublicKey, child.Body.Certificates[0]
	wrongSigners, wrongPlain := valid, valid
	wrongSigners.Commit.Signature = network.SignCertificate(valid.Data, 0, 1, 2).Commit.Signature
	wrongPlain.Plain.Signature = valid.Commit.Signature
	// The sum of these two signatures is that of the valid ones.
	swapped := valid
	swapped.Commit.Signature = child.Signature
	for name, current := range map[string]struct {
		signature   types.BLSSignature
		certificate types.Certificate
	}{
		"valid": {child.Signature, valid}, "wrong header": {parent.Signature, valid}, "swapped": {valid.Commit.Signature, swapped},
		"wrong signers": {child.Signature, wrongSigners}, "signature without signers": {child.Signature, wrongPlain},
	} {
		verifier := verify.New(network.Network)
		block := &types.SignedBlock{Header: child.Header, Signature: current.signature, Body: types.BlockBody{Certificates: []types.Certificate{current.certificate}}}
		if expected := current.signature == child.Signature; verifier.VerifyHeader(key, block, committee) != expected {
			t.Errorf("%s: expected is_header_valid=%t", name, expected)
		}
		if err := verifier.VerifyCertificate(committee, &current.certificate); (err == nil) != (name == "valid" || name == "wrong header") {
			t.Errorf("%s: the certificate has error=%v", name, err)
		}
	}
}
