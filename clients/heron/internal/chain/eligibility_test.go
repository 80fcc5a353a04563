package chain_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// FC-POLICY-2. The identity point is a key of small order, under which it also signs everything.
func TestWeakKeyBlockIsFollowedOnlyOnceCertified(t *testing.T) {
	network, fs := fixture.NewNetworkOf(t, fixture.NewConfig(), fixture.Shape{MemberCount: 2, GroupCount: 4, AccountCount: 2, Version: 1}, func(genesis *types.Genesis) {
		genesis.Accounts[1].PublicKey = types.EdKey{1}
	}), vfs.NewCrashableMem()
	transfers := network.MakeTransfers(1, nil, 1, 5)
	transfers[0].Signature = types.EdSignature{1}
	parent := network.Extend(network.Genesis, 1, false)[0]
	branch := network.Extend(parent, 3, true, transfers...)
	uncertified := network.Extend(branch[0], 2, false)
	competitor := network.Propose(parent, 5, transition.Proposal{})
	c := network.OpenChain(t, fs, chain.Options{})
	for _, step := range []struct{ block, expectedHead *fixture.Node }{
		{parent, parent}, {branch[0], parent}, {uncertified[0], parent}, {competitor, competitor}, {uncertified[1], competitor}, {branch[1], branch[1]}, {branch[2], branch[2]},
	} {
		isEligible := false
		c.Hooks.OnChange = func(_, _ *chain.View, imported *chain.Import) { isEligible = !imported.IsIneligible }
		fixture.Import(t, c, step.block)
		head := c.GetView().Head
		c.Store.Sync()
		fs = fs.CrashClone(vfs.CrashCloneCfg{})
		c = network.OpenChain(t, fs, chain.Options{})
		if restarted := c.GetView().Head; head.Root != step.expectedHead.Root || restarted.Root != head.Root || isEligible != (step.block == step.expectedHead) {
			t.Fatalf("slot=%d has is_eligible=%t: head slot=%d, and %d after a restart, expected %d",
				step.block.Header.Slot, isEligible, head.Header.Slot, restarted.Header.Slot, step.expectedHead.Header.Slot)
		}
	}
}
