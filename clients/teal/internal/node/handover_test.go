package node

import (
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

func (f *fixture) measureHandOver() time.Duration {
	start := time.Now()
	f.HandOver()
	return time.Since(start)
}

func TestHandOverAnswersOpenRequestsAndDoesNotDelayAnIdleNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newStreamingFixture(t, 100)
		signer := f.attachProposer(t)
		f.requestSegment(signer, f.builder.Block.Header.Position.GetSuccessor(), 0)
		synctest.Wait()
		if duration := f.measureHandOver(); duration != 0 {
			t.Errorf("duration=%s, expected 0", duration)
		}
		responses := expectCount(t, "responses", takeMessages[wire.BuildResponse](t, signer, wire.KindBuildResponse), 1)
		expectCount(t, "proposals", responses[0].Proposals, 0)
	})
}

func TestHandOverWaitsForQueuedTransfersAndForTheCertificateOfABuiltSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newStreamingFixture(t, 100)
		signer := f.attachProposer(t)
		f.Chain.addCertificate(&f.builder.CertifyBlock()[0])
		f.submitTransfers(t, 1)
		f.requestSegment(signer, f.builder.Block.Header.Position.GetSuccessor(), 0)
		built, err := assembleProposal(&takeMessages[wire.BuildResponse](t, signer, wire.KindBuildResponse)[0].Proposals[0])
		testchain.Check(t, err)
		if duration := f.measureHandOver(); duration != handOverTimeout {
			t.Errorf("without progress: duration=%s, expected %s", duration, handOverTimeout)
		}
		signed := f.builder.ExtendSlot(built.Body.Transfers).GetSignedHeader()
		time.AfterFunc(10*time.Millisecond, func() { signer.inbound <- wire.EncodeFrame(wire.KindPublishHeader, &signed) })
		time.AfterFunc(50*time.Millisecond, func() { f.Chain.addCertificate(&f.builder.CertifyBlock()[0]) })
		if duration := f.measureHandOver(); duration != 50*time.Millisecond {
			t.Errorf("duration=%s, expected the 50 ms until the certificate", duration)
		}
	})
}

func TestHandOverReportsSyncingToSignersAndEndsTheOffers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newStreamingFixture(t, 100)
		signer := f.attachProposer(t)
		expectCount(t, "offers before the handover", takeMessages[wire.Offer](t, signer, wire.KindOffer), 1)
		f.HandOver()
		status := expectCount(t, "statuses", takeMessages[wire.NodeStatus](t, signer, wire.KindNodeStatus), 1)[0]
		if syncer.State(status.State) != syncer.StateSyncing || len(status.ProposalSlots) > 0 {
			t.Errorf("state=%d and proposal_slots=%v, expected syncing and none", status.State, status.ProposalSlots)
		}
		testchain.Check(t, f.Chain.ImportFetched(f.builder.ExtendSlot(nil)))
		expectCount(t, "offers after the handover", takeMessages[wire.Offer](t, signer, wire.KindOffer), 0)
	})
}
