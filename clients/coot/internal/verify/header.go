package verify

import (
	"slices"
	"sync/atomic"

	"puddlewick.example/puddlewick/clients/coot/internal/bls"
	"puddlewick.example/puddlewick/clients/coot/internal/parallel"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// VerifyHeader is VerifyGroupSignature for a block's header. Concurrent calls for one header, as from a push and from gossip, share one check.
// If the block's certificate is for committee and has not been verified, it joins that check, and VerifyCertificate then finds it cached.
// committee may be nil.
func (v *Verifier) VerifyHeader(key types.BLSKey, block *types.SignedBlock, committee *state.Committee) bool {
	signed := signedMessage{key, v.GetHeaderSigningRoot(&block.Header), block.Signature}
	if v.verified.Contains(signed) {
		return true
	}
	isValid, _, _ := v.headerChecks.Do(string(slices.Concat(key[:], signed.signingRoot[:], signed.signature[:])), func() (any, error) {
		certificate := block.Body.GetCertificate()
		if certificate != nil && committee != nil && !v.verified.Contains(signed) && v.verifyTogether(signed, committee, certificate) {
			v.verified.Add(signed, struct{}{})
			v.NoteCertificate(certificate)
		}
		return v.VerifyGroupSignature(key, signed.signingRoot, signed.signature), nil
	})
	return isValid.(bool)
}

// verifyTogether returns false if either is invalid, and also where separate checks are as cheap.
func (v *Verifier) verifyTogether(header signedMessage, committee *state.Committee, certificate *types.Certificate) bool {
	if certificate.Data.SetsRoot != committee.Root || GetSigners(committee, certificate.Commit.Bits, certificate.Plain.Bits) == nil ||
		v.isCertificateNoted(certificate) {
		return false
	}
	var checks []bls.Check
	addCheck := func(key *bls.PublicKey, signingRoot types.Root, encoded types.BLSSignature) bool {
		signature, err := bls.ParseSignature(encoded)
		if key == nil || err != nil {
			return false
		}
		checks = append(checks, bls.Check{Key: key, Message: v.loadMessage(signingRoot), Signature: &signature})
		return true
	}
	for _, aggregate := range []*types.Aggregate{&certificate.Commit, &certificate.Plain} {
		vote := &types.Vote{Data: certificate.Data, Commit: aggregate == &certificate.Commit}
		if aggregate.Bits.Count() == 0 && aggregate.Signature == new(bls.Signature).Bytes() {
			continue
		}
		if !addCheck(v.loadCommitteeKeys(committee).sumKeys(aggregate.Bits), v.GetVoteSigningRoot(vote), aggregate.Signature) {
			return false
		}
	}
	return addCheck(v.loadKey(header.key), header.signingRoot, header.signature) && bls.VerifyBatch(checks)
}

// VerifyHeaders reports whether every block's header verifies under the key that groups has for its proposer. It caches nothing.
func (v *Verifier) VerifyHeaders(groups []types.Group, blocks []*types.Block) bool {
	const batchLength = 32
	var headers []signedMessage
	for _, block := range blocks {
		if block.Header.Proposer >= uint64(len(groups)) {
			return false
		}
		headers = append(headers, signedMessage{groups[block.Header.Proposer].PublicKey, v.Domains.Block.GetSigningRoot(block.Root), block.Signature})
	}
	var hasInvalid atomic.Bool
	parallel.RunRanges(len(headers), batchLength, batchLength, func(start, end int) {
		if !v.verifyByKey(headers[start:end]) {
			hasInvalid.Store(true)
		}
	})
	return !hasInvalid.Load()
}

// verifyByKey combines consecutive signatures under one key, as those of a slot's segments are.
func (v *Verifier) verifyByKey(batch []signedMessage) bool {
	var checks []bls.Check
	var messages [][]byte
	var signatures []bls.Signature
	for index := range batch {
		key := v.loadKey(batch[index].key)
		signature, err := bls.ParseSignature(batch[index].signature)
		if key == nil || err != nil {
			return false
		}
		messages, signatures = append(messages, batch[index].signingRoot[:]), append(signatures, signature)
		if index+1 == len(batch) || batch[index+1].key != batch[index].key {
			checks, messages, signatures = append(checks, bls.CombineChecks(key, messages, signatures)), nil, nil
		}
	}
	return bls.VerifyBatch(checks)
}
