package votes

import (
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/bls"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// The two measures of an aggregate's weight.
const (
	bySigners = iota
	byCommit
)

type weights [2]uint64

// part is the verified votes with one value of commit. Signatures are added up only on use.
type part struct {
	bits       ssz.Bitlist
	signatures []*bls.Signature
}

// sumsTo reports whether aggregate is the valid sum of these votes. Signatures that sum to infinity
// have keys that do, under which nothing verifies (CRYPTO-BLS-1).
func (p *part) sumsTo(aggregate *types.Aggregate) bool {
	return slices.Equal(p.bits, aggregate.Bits) && bls.SumSignatures(p.signatures) == aggregate.Signature &&
		(len(p.signatures) == 0 || aggregate.Signature != bls.InfinitySignature())
}

// tally is a set of verified votes for one vote data.
type tally struct {
	commit, plain part
	weights       weights
}

func newTally(committee *state.Committee) *tally {
	return &tally{commit: part{bits: ssz.NewBitlist(len(committee.Entries))}, plain: part{bits: ssz.NewBitlist(len(committee.Entries))}}
}

func (t *tally) getPart(isCommit bool) *part {
	if isCommit {
		return &t.commit
	}
	return &t.plain
}

func (t *tally) addWeight(stake uint64, isCommit bool) {
	t.weights[bySigners] += stake
	if isCommit {
		t.weights[byCommit] += stake
	}
}

func (t *tally) addVote(index int, stake uint64, isCommit bool, signature *bls.Signature) {
	target := t.getPart(isCommit)
	target.bits.Set(index)
	target.signatures = append(target.signatures, signature)
	t.addWeight(stake, isCommit)
}

// merge adds the votes of other, whose signers are disjoint from t's.
func (t *tally) merge(other *tally) {
	for _, isCommit := range []bool{true, false} {
		target, source := t.getPart(isCommit), other.getPart(isCommit)
		for i := range target.bits {
			target.bits[i] |= source.bits[i]
		}
		target.signatures = append(target.signatures, source.signatures...)
	}
}

func (t *tally) hasSigner(index int) bool { return t.commit.bits.Has(index) || t.plain.bits.Has(index) }

func (t *tally) getSigners() ssz.Bitlist { return t.commit.bits.Union(t.plain.bits) }

func (t *tally) toCertificate(data *types.VoteData) *types.Certificate {
	toAggregate := func(p *part) types.Aggregate {
		return types.Aggregate{Bits: slices.Clone(p.bits), Signature: bls.SumSignatures(p.signatures)}
	}
	return &types.Certificate{Data: *data, Commit: toAggregate(&t.commit), Plain: toAggregate(&t.plain)}
}
