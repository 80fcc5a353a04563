package sdktest

import "puddlewick.example/puddlewick/protocol/types"

// IncludeOperation adds an unfinalized block with an operation that is already approved.
func (n *Network) IncludeOperation(operation types.SignedOperation) {
	defer n.lock()()
	n.extendChain(nil, operation)
}

// IncludeTransfers adds an unfinalized block with valid transfers that no node has to have admitted.
func (n *Network) IncludeTransfers(transfers ...types.SignedTransfer) {
	defer n.lock()()
	n.extendChain(transfers)
}

// ApplyOperation adds a block without transfers, in which member or the consortium approves payload.
func (n *Network) ApplyOperation(member uint64, payload types.Payload) {
	defer n.lock()()
	n.extendChain(nil, n.builder.BuildOperation(n.getHead().State, member, payload))
}

// RotateAccountKey applies the operation that gives account a new key.
func (n *Network) RotateAccountKey(account uint64) {
	n.mutex.Lock()
	publicKey := n.builder.Keys.NewEdKey()
	n.mutex.Unlock()
	n.ApplyOperation(account%MemberCount, types.RotateAccountKey{Account: account, PublicKey: publicKey})
}

// ReplaceGroup starts a set change that replaces the first active group. It takes effect after a few blocks.
func (n *Network) ReplaceGroup() {
	n.mutex.Lock()
	sets := n.getHead().State.Core.Sets
	change := types.ChangeSet{SetNumber: sets.SetNumber, Removed: []uint64{sets.Active[0].GroupID}, Added: []types.NewGroup{n.builder.Keys.NewGroup(0, 10)}}
	n.mutex.Unlock()
	n.ApplyOperation(0, change)
}

// ScheduleUpgrade applies the operation that starts version at the earliest epoch, and returns that epoch's first slot.
// The network has it once a block is added there; see SkipToSlot. An upgraded chain has one segment a slot until a types.SetSegmentInterval.
func (n *Network) ScheduleUpgrade(version uint64) (firstSlot uint64) {
	const noticeEpochs = 2 // GOV-UPGRADE-2
	n.mutex.Lock()
	epoch := n.Config.Epoch(n.lastSlot+1) + noticeEpochs
	n.mutex.Unlock()
	n.ApplyOperation(0, types.ScheduleUpgrade{Version: version, Epoch: epoch})
	return epoch * n.Config.SlotsPerEpoch
}

// Upgrade is ScheduleUpgrade, followed by Advance until a block of version is finalized.
func (n *Network) Upgrade(version uint64) {
	firstSlot := n.ScheduleUpgrade(version)
	for n.GetFinalizedPosition().GetSlot() < firstSlot {
		n.Advance()
	}
}
