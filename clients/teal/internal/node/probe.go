package node

import (
	"context"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// ShouldProbe implements p2p.Handler.
func (h peerHandler) ShouldProbe(signed *wire.SignedCredential, code types.Code) bool {
	n, credential := h.node, &signed.Credential
	snapshot := n.snapshot.Load()
	isStalled := snapshot.IsReady() && int64(snapshot.GetHead().Header.GetJustifiedSlot()) < n.GetClockSlot()-stallSlots
	isNewMember := code == types.CodeUnknownMember && credential.Member >= uint64(len(snapshot.HeadCore.Members))
	hasNewKey := code == types.CodeBadCredentialSignature && !credential.IsRevoked(n.Network.GenesisRoot, snapshot.HeadCore.Revocations)
	return (isStalled || snapshot.State.IsCatchingUp()) && (isNewMember || hasNewKey) && !slices.Contains(n.Options.DeniedMembers, credential.Member)
}

// ProbePeer implements p2p.Handler. It also decides SYNC-RETURN-1 (f).
func (h peerHandler) ProbePeer(ctx context.Context, status *wire.PeerStatus) bool {
	n, service := h.node, h.node.Chain
	record := n.Syncer.FetchLaterRecord(ctx, status)
	if record == nil {
		return false
	}
	service.withLockAndPublish(func() {
		if service.isReady() && service.chain.GetFinalizedHorizon().IsBefore(record.GetHorizon(&n.Network.Config)) {
			service.returnToSyncing("a probe has found a later record (NET-SESSION-5)")
		}
	})
	return true
}
