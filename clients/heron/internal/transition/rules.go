// Package transition is the block transition (transition.md). It performs no I/O.
package transition

import (
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/bls"
	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/edbatch"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// Kinds of bls.Claim.
const (
	claimSingle byte = iota
	claimAggregate
)

// KeyCacheBytes holds 32,768 decompressed Ed25519 keys.
const KeyCacheBytes = 2 << 20

// Rules holds one chain's parameters and its signature verifiers. It is safe for concurrent use.
type Rules struct {
	Config      types.Config
	GenesisRoot types.Root
	Domains     types.Domains
	BLS         *bls.Verifier
	Ed25519     *edbatch.Verifier
	// DistortStateRoot is nil except in the test build, where it may replace a computed state root.
	DistortStateRoot func(postState *state.State, stateRoot types.Root) types.Root

	possessions possessionCache
}

// NewRules returns the rules of the chain with genesisRoot.
func NewRules(config types.Config, genesisRoot types.Root) *Rules {
	rules := &Rules{Config: config, GenesisRoot: genesisRoot, Domains: types.NewDomains(genesisRoot), BLS: bls.NewVerifier()}
	rules.Ed25519 = edbatch.NewVerifier(KeyCacheBytes)
	rules.Ed25519.LimitWorkingMemory(int(config.MaxTransfersPerBlock))
	rules.possessions.groupKeys = bounded.NewMap[types.Root, []types.BLSKey](maxPossessionResults)
	return rules
}

// VerifyGroupSignature verifies a signature under a group's key. committee supplies the parsed
// key if the group is in it.
func (r *Rules) VerifyGroupSignature(committee *state.Committee, groupID uint64, key *types.BLSKey, message types.Root, signature *types.BLSSignature) bool {
	return r.verifyWithCertificates(committee, groupID, key, message, signature, nil)
}

// verifyWithCertificates is VerifyGroupSignature, and verifies the aggregates of certificates in the same
// multi-pairing. Their results only fill the cache of claims, from which VerifyCertificate takes them.
func (r *Rules) verifyWithCertificates(
	committee *state.Committee, groupID uint64, key *types.BLSKey, message types.Root, signature *types.BLSSignature, certificates []types.Certificate,
) bool {
	check := newSingleCheck(key, message, signature)
	return r.BLS.VerifyOnce(check.Claim, func() bool {
		if index, isFound := committee.FindGroup(groupID); isFound && committee.Entries[index].PublicKey == *key {
			check.Key = committee.GetKey(index)
		} else {
			check.Key = bls.ParsePublicKey(key)
		}
		check.Signature = bls.ParseSignature(signature)
		var others []bls.Check
		for index := range certificates {
			others = r.appendUnverifiedAggregates(others, committee, &certificates[index])
		}
		return r.BLS.VerifyWithOthers(check, others)
	})
}

// newSingleCheck leaves the parsing of the key and the signature to the caller.
func newSingleCheck(key *types.BLSKey, message types.Root, signature *types.BLSSignature) bls.Check {
	return bls.Check{Claim: bls.NewClaim(claimSingle, key[:], message[:], signature[:]), SigningRoot: message}
}

// VerifyBlockBatch reports whether each block is signed by its proposer, a group of committee. That batch also
// has the certificates of the blocks that are not final. The transitions then find all results in the cache of claims.
func (r *Rules) VerifyBlockBatch(committee *state.Committee, blocks []*types.Block, isFinal func(types.Root) bool) bool {
	var checks []bls.Check
	for _, block := range blocks {
		index, isInCommittee := committee.FindGroup(block.Header.Proposer)
		if !isInCommittee {
			return false
		}
		check := newSingleCheck(&committee.Entries[index].PublicKey, r.Domains.Block.ComputeMessage(block.Root), &block.Signature)
		check.Key, check.Signature = committee.GetKey(index), bls.ParseSignature(&block.Signature)
		checks = append(checks, check)
		if !isFinal(block.Root) {
			for index := range block.Body.Certificates {
				checks = r.appendUnverifiedAggregates(checks, committee, &block.Body.Certificates[index])
			}
		}
	}
	return r.BLS.VerifyBatch(checks)
}

func (r *Rules) appendUnverifiedAggregates(checks []bls.Check, committee *state.Committee, certificate *types.Certificate) []bls.Check {
	// A claim names its keys only through the data's sets root.
	if certificate.Data.SetsRoot != committee.Root || !HasWellFormedBits(committee, certificate) {
		return checks
	}
	for _, aggregate := range []*types.Aggregate{&certificate.Commit, &certificate.Plain} {
		if aggregate.Bits.Count() == 0 {
			continue
		}
		message := r.ComputeVoteMessage(&certificate.Data, aggregate == &certificate.Commit)
		if claim := NewAggregateClaim(message, aggregate); !r.BLS.IsValid(claim) {
			signature := bls.ParseSignature(&aggregate.Signature)
			checks = append(checks, bls.Check{Claim: claim, SigningRoot: message, Key: committee.SumKeys(aggregate.Bits), Signature: signature})
		}
	}
	return checks
}

// VerifyRegistrySignature verifies a signature under the key that s registers for groupID, if any.
func (r *Rules) VerifyRegistrySignature(s *state.State, groupID uint64, message types.Root, signature *types.BLSSignature) bool {
	return groupID < uint64(len(s.Core.Groups)) && r.VerifyGroupSignature(s.Committee, groupID, &s.Core.Groups[groupID].PublicKey, message, signature)
}

// VerifyBlockSignature verifies a block's signature under the key that s registers for its proposer.
func (r *Rules) VerifyBlockSignature(s *state.State, block *types.Block) bool {
	return r.VerifyRegistrySignature(s, block.Header.Proposer, r.Domains.Block.ComputeMessage(block.Root), &block.Signature)
}

// ComputeVoteMessage returns the signing root of a vote.
func (r *Rules) ComputeVoteMessage(data *types.VoteData, isCommit bool) types.Root {
	return r.Domains.Vote.ComputeMessage(ssz.Root(&types.Vote{Data: *data, Commit: isCommit}))
}

// NewAggregateClaim identifies the verification of an aggregate. message covers the sets.
func NewAggregateClaim(message types.Root, aggregate *types.Aggregate) bls.Claim {
	return bls.NewClaim(claimAggregate, message[:], aggregate.Signature[:], aggregate.Bits)
}

// VerifyAggregate implements SET-4 for a well-formed aggregate; data.SetsRoot is committee's root.
func (r *Rules) VerifyAggregate(committee *state.Committee, data *types.VoteData, isCommit bool, aggregate *types.Aggregate) bool {
	if aggregate.Bits.Count() == 0 {
		return aggregate.Signature == bls.InfinitySignature()
	}
	message := r.ComputeVoteMessage(data, isCommit)
	return r.BLS.VerifyOnce(NewAggregateClaim(message, aggregate), func() bool {
		return r.BLS.VerifySum(message, committee.SumKeys(aggregate.Bits), bls.ParseSignature(&aggregate.Signature))
	})
}

// HasWellFormedBits reports whether both bitlists have the committee's length and share no signer (STF-CERT-4).
func HasWellFormedBits(committee *state.Committee, certificate *types.Certificate) bool {
	return committee.IsWellFormed(certificate.Commit.Bits) && committee.IsWellFormed(certificate.Plain.Bits) &&
		certificate.Commit.Bits.CountCommon(certificate.Plain.Bits) == 0
}

// VerifyCertificate checks the bitlists, the quorum and the signatures, in that order (STF-CERT-4 to STF-CERT-6).
func (r *Rules) VerifyCertificate(committee *state.Committee, certificate *types.Certificate) error {
	if !HasWellFormedBits(committee, certificate) {
		return rule.NewError("STF-CERT-4", rule.CodeWrongCertificateBits, "aggregates have %d and %d bits, expected %d each and none set in both",
			certificate.Commit.Bits.Len(), certificate.Plain.Bits.Len(), len(committee.Entries))
	}
	if signers := certificate.GetSigners(); !committee.IsQuorum(signers) {
		return rule.NewError("STF-CERT-5", rule.CodeNoQuorum, "%d of %d groups signed, expected two thirds of the stake", signers.Count(),
			len(committee.Entries))
	}
	if !r.VerifyAggregate(committee, &certificate.Data, true, &certificate.Commit) ||
		!r.VerifyAggregate(committee, &certificate.Data, false, &certificate.Plain) {
		return rule.NewError("STF-CERT-6", rule.CodeBadCertificateSignature, "an aggregate for position=%d does not verify", certificate.Data.Position)
	}
	return nil
}

// FindInvalidTransfers returns the members of indices whose transfer's signature fails under its
// sender's key in s, or whose sender's key is weak (FC-POLICY-1), in ascending order. The senders exist.
func (r *Rules) FindInvalidTransfers(s *state.State, transfers []types.SignedTransfer, hashes []ssz.Hash, indices []int) []int {
	invalid := r.Ed25519.FindInvalid(len(indices), r.newItemGetter(s, transfers, hashes, indices))
	for i := range invalid {
		invalid[i] = indices[invalid[i]]
	}
	for _, index := range indices {
		if edbatch.IsSmallOrderKey(s.Accounts.GetKey(int(transfers[index].Transfer.GetSender()))) {
			invalid = append(invalid, index)
		}
	}
	slices.Sort(invalid)
	return slices.Compact(invalid)
}

func (r *Rules) newItemGetter(s *state.State, transfers []types.SignedTransfer, hashes []ssz.Hash, indices []int) func(int, *edbatch.Item) {
	return func(i int, item *edbatch.Item) {
		transfer := &transfers[indices[i]]
		item.PublicKey, item.Signature = *s.Accounts.GetKey(int(transfer.Transfer.GetSender())), transfer.Signature
		item.Message = r.Domains.Transfer.ComputeMessage(hashes[indices[i]])
	}
}

// VerifyTransfer verifies one transfer's signature under key, which must not be weak.
func (r *Rules) VerifyTransfer(key *types.EdKey, hash types.Root, signature *types.EdSignature) bool {
	message := r.Domains.Transfer.ComputeMessage(hash)
	return !edbatch.IsSmallOrderKey(key) && edbatch.Verify(key, message[:], signature)
}
