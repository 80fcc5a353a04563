package p2p

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/core"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/identity"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

func TestRemovedMemberDepartsOnlyWhileTheNodeStaysReady(t *testing.T) {
	for _, isReadyAtRemoval := range []bool{false, true} {
		keys := fixture.NewNetworkOf(t, fixture.NewConfig(), fixture.Shape{MemberCount: 3, GroupCount: 2, AccountCount: 1, Version: 1})
		c := core.New(core.Options{Chain: keys.OpenChain(t, vfs.NewMem(), chain.Options{}), Environment: isolatedEnvironment{}})
		n := &Network{Options: Options{Core: c, Identity: &identity.Identity{Options: identity.Options{Chain: c.Chain.Reader}}}}
		credential := wire.Credential{Member: 2, Role: wire.RoleNode, ExpiryTime: math.MaxUint64}
		signed := wire.SignedCredential{Credential: credential, Signature: fixture.Sign(keys.GetKey("member", 2), keys.Rules.Domains.Credential, &credential)}
		checkDeparting := func(stage string, isReady, expected bool) {
			if isReady {
				c.Sync.NextTask()
			}
			if actual := n.isDeparting(wire.CredentialChecker{Signed: signed, Role: wire.RoleNode}); actual != expected || c.IsReady() != isReady {
				t.Errorf("is_ready_at_removal=%t, %s: is_departing=%t with is_ready=%t, expected %t with %t",
					isReadyAtRemoval, stage, actual, c.IsReady(), expected, isReady)
			}
		}
		operation := types.Operation{Kind: types.KindRemoveMember, ExpirySlot: 9, Payload: ssz.Marshal(&types.RemoveMember{Member: 2})}
		removal := keys.ProposeBlock(keys.Genesis, 1,
			transition.Proposal{Operations: []*types.SignedOperation{keys.SignOperation(operation, "member", 0, 1, 2)}})
		fixture.ImportBlocks(t, c.Chain, removal)
		checkDeparting("unfinalized", isReadyAtRemoval, isReadyAtRemoval)
		blocks := keys.ExtendChain(removal, 2, true)
		fixture.ImportBlocks(t, c.Chain, blocks...)
		checkDeparting("finalized", true, isReadyAtRemoval)
		fixture.ImportBlocks(t, c.Chain, keys.ExtendChain(blocks[1], 5, true)...)
		c.Sync.Tick() // The clock's step ends readiness.
		checkDeparting("after syncing again", true, false)
	}
}
