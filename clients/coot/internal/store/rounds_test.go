package store

import (
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// runRounds does what a node with a signer does for a block: the import, the offer, both rounds and the report of the certificate.
func (f *fixture) runRounds(block *testchain.Tip, certificate, proof *types.Certificate) {
	committee := block.State.Committee
	f.ImportBlocks(f.chain, block)
	f.chain.SyncBlocks()
	mustSucceed(f.t, f.chain.Processor.VerifyCertificate(committee, certificate))
	f.chain.HandleCertificate(certificate, committee)
	f.chain.SyncHighestCertificate()
	mustSucceed(f.t, f.chain.Processor.VerifyCertificate(committee, proof))
	f.chain.HandleCertificate(proof, committee)
	if finalized := f.chain.GetView().Finalized; finalized.Root != block.Root {
		f.t.Fatalf("finalized_position=%d, expected %d", finalized.Header.Position, block.Header.Position)
	}
}

// BenchmarkEmptyBlock times the fixed cost of a segment, with its durable writes and the disk maintenance of each epoch.
func BenchmarkEmptyBlock(b *testing.B) {
	const segmentsPerSlot = 16
	f := newFixture(b, testchain.New(b, 1000, 1000, testchain.UseVersion3), chain.Options{})
	for tip := f.Genesis; b.Loop(); {
		b.StopTimer()
		if tip.Header.Position.GetNumber()%segmentsPerSlot == 0 {
			tip = f.ExtendCertified(tip)
		} else {
			tip = f.ExtendSegment(tip)
		}
		certificate, proof := f.CertifyBlock(tip), f.FinalizeBlock(tip)
		b.StartTimer()
		f.runRounds(tip, &certificate, &proof)
		if tip.Header.Height%(segmentsPerSlot*f.SlotsPerEpoch) == 0 {
			f.store.MaintainFiles()
		}
	}
}
