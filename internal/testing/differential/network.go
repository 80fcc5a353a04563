package differential

import (
	"math"
	"slices"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
	"puddlewick.example/puddlewick/reference/sample"
	"puddlewick.example/puddlewick/reference/transition"
	"puddlewick.example/puddlewick/reference/vectors"
)

type snapshot = consensus.Snapshot

// network generates the contents of blocks for one random genesis. Each rate r
// means "in one of r blocks". The rates differ between cases, so that features
// that are rare on average are frequent together in some cases.
type network struct {
	*generator
	*builder.Builder
	gapRate, missingCertificateRate, plainVoteRate, evidenceRate, setChangeRate, operationRate, transferRate int
	// mayFinalize reports whether a certificate for data may contain a finality proof.
	mayFinalize func(data types.VoteData) bool
	// cancellingIDs are groups whose keys sum to infinity. absentIDs vote only if a quorum needs them.
	cancellingIDs, absentIDs         []uint64
	schedulesUpgrade, hasLargeBlocks bool
	// slotRate is the rate at which a version 3 block begins a new slot although the last has room.
	slotRate int
	// fillsWindow makes the member of account 0 fill its window of references, which takes 4,096 signatures.
	fillsWindow bool
}

func (g *generator) newNetwork() *network {
	keys := builder.NewKeyring(g.Uint64())
	genesis := keys.NewGenesis(g.newLayout())
	if len(genesis.Accounts) > 0 && g.OneIn(12) {
		// Grow the ledger to just below a power of two, so that new accounts start a new page or subtree.
		unfunded := genesis.Accounts[0]
		unfunded.Balance = 0
		count := sample.Choose(g.Random, 16, 32, 64, 128, 256, 512, 1024) - g.IntN(3) - len(genesis.Accounts)
		genesis.Accounts = append(genesis.Accounts, slices.Repeat([]types.GenesisAccount{unfunded}, count)...)
	}
	if genesis.Shape == types.BaseShape && len(genesis.Accounts) > 0 && g.OneIn(3) {
		genesis.Accounts[0].PublicKey = g.newWeakKey()
	}
	cancellingIDs := g.relateGroupKeys(keys, genesis)
	choose := func(rates ...int) int { return sample.Choose(g.Random, rates...) }
	return &network{
		generator: g, Builder: builder.NewForGenesis(keys, genesis),
		gapRate: choose(3, 6, 30), missingCertificateRate: choose(2, 5, 20, 20), plainVoteRate: choose(2, 6, 30), evidenceRate: choose(3, 8, 100),
		setChangeRate: choose(2, 4, 100), operationRate: choose(1, 3, 10), transferRate: choose(1, 2, 5),
		mayFinalize:   func(types.VoteData) bool { return true },
		cancellingIDs: cancellingIDs, absentIDs: g.chooseGroups(genesis, sample.Choose(g.Random, 0, 1, 3)),
		schedulesUpgrade: g.OneIn(2), hasLargeBlocks: g.OneIn(20), slotRate: choose(1, 2, 2, 5),
		fillsWindow: genesis.Shape == types.LedgerShape && genesis.Config.MaxTransfersPerBlock > types.ReferenceWindow && len(genesis.Accounts) > 0 && g.OneIn(6),
	}
}

// chooseGroups returns up to count different groups.
func (g *generator) chooseGroups(genesis *types.Genesis, count int) (groupIDs []uint64) {
	for _, index := range g.Perm(len(genesis.Groups))[:min(count, len(genesis.Groups))] {
		groupIDs = append(groupIDs, uint64(index))
	}
	return groupIDs
}

// relateGroupKeys sometimes gives two groups one key, or makes the keys of the returned groups sum to infinity.
func (g *generator) relateGroupKeys(keys *builder.Keyring, genesis *types.Genesis) (cancellingIDs []uint64) {
	groupIDs := g.chooseGroups(genesis, sample.Choose(g.Random, 0, 0, 0, 0, 2, 2, 3))
	if len(groupIDs) < 2 {
		return nil
	}
	var otherKeys []types.BLSKey
	for _, groupID := range groupIDs[1:] {
		otherKeys = append(otherKeys, genesis.Groups[groupID].PublicKey)
	}
	if g.OneIn(4) {
		keys.SetGroupKey(genesis, groupIDs[0], otherKeys[0])
		return nil
	}
	keys.SetGroupKey(genesis, groupIDs[0], keys.NewOppositeBLSKey(otherKeys...))
	return groupIDs
}

func (g *generator) newWeakKey() types.EdKey {
	return sample.Choose(g.Random, append(sample.ListSmallOrderEncodings(), sample.GetOffCurveEncoding())...)
}

func (n *network) encodeGenesis() vectors.Bytes { return vectors.Encode(n.Genesis) }

// chooseGap returns the distance to the next block. Long ones lie around the certificate age and the length of recent_roots.
func (n *network) chooseGap() uint64 {
	if !n.OneIn(n.gapRate) {
		return 1
	}
	return sample.Choose(n.Random, 2, 2, 3, 1+n.Uint64N(9), 30+n.Uint64N(4), 62+n.Uint64N(5), n.Uint64N(300)+1)
}

func (n *network) getParent(child snapshot) snapshot {
	return requireValue(n.GetSnapshot(child.Block.Header.ParentRoot))
}

// chooseSigners returns all groups of sets, a quorum that needs its last group, or that quorum without it.
func (n *network) chooseSigners(sets types.Sets) (groupIDs []uint64) {
	groupIDs = builder.GetGroupIDs(sets)
	present := consensus.Signers{}
	for _, groupID := range groupIDs {
		present[groupID] = !slices.Contains(n.absentIDs, groupID)
	}
	if len(n.absentIDs) > 0 && present.AreQuorum(sets) && !n.OneIn(12) {
		return slices.DeleteFunc(groupIDs, func(groupID uint64) bool { return !present[groupID] })
	}
	if n.OneIn(2) {
		return groupIDs
	}
	n.Shuffle(len(groupIDs), func(i, j int) { groupIDs[i], groupIDs[j] = groupIDs[j], groupIDs[i] })
	signers := consensus.Signers{}
	for !signers.AreQuorum(sets) {
		signers[groupIDs[len(signers)]] = true
	}
	if n.OneIn(12) {
		return groupIDs[:len(signers)-1]
	}
	return groupIDs[:len(signers)]
}

// newCertificate returns a certificate for target. Often the groups whose keys cancel are alone in one aggregate.
func (n *network) newCertificate(target snapshot) types.Certificate {
	groupIDs, plainCount := n.chooseSigners(target.State.Core.Sets), 0
	if !n.mayFinalize(target.GetVoteData()) {
		return n.Certify(target, nil, groupIDs)
	}
	if len(n.cancellingIDs) > 0 && n.OneIn(2) {
		n.events["cancelling_aggregates"]++
		otherIDs := slices.DeleteFunc(groupIDs, func(groupID uint64) bool { return slices.Contains(n.cancellingIDs, groupID) })
		if n.OneIn(3) {
			return n.Certify(target, n.cancellingIDs, otherIDs)
		}
		return n.Certify(target, otherIDs, n.cancellingIDs)
	}
	if n.OneIn(n.plainVoteRate) {
		plainCount = n.IntN(len(groupIDs) + 1)
	}
	return n.Certify(target, groupIDs[plainCount:], groupIDs[:plainCount])
}

func (n *network) addEvidence(body *types.BlockBody, state *types.State) {
	offender := n.chooseIndex(len(state.Core.Groups))
	if n.OneIn(3) {
		offender = uint64(len(state.Core.Groups) - 1)
	}
	if n.OneIn(2) {
		body.BlockEvidence = append(body.BlockEvidence, n.BuildBlockEvidence(state, offender, n.NewEdgeUint()))
	} else {
		body.VoteEvidence = append(body.VoteEvidence, n.BuildVoteEvidence(state, offender, n.NewEdgeUint()))
	}
}

func (n *network) newSetChange(state *types.State) *types.ChangeSet {
	sets := state.Core.Sets
	change := &types.ChangeSet{SetNumber: sets.SetNumber}
	for _, entry := range sets.Active {
		if n.OneIn(len(sets.Active) + 1) {
			change.Removed = append(change.Removed, entry.GroupID)
		}
	}
	for len(change.Removed)+len(change.Added) == 0 || n.OneIn(3) {
		scale := min(max(sets.Active[0].Stake/2, 1), types.MaxValidatorStake)
		stakes := []uint64{n.newStake(scale), n.newStake(scale)}
		change.Added = append(change.Added, n.Keys.NewGroup(n.chooseIndex(len(state.Core.Members)), stakes[:1+n.IntN(4)/3]...))
	}
	if len(change.Added) > 0 && n.OneIn(15) {
		key := sample.Choose(n.Random, state.Validators...).PublicKey
		change.Added[0].Validators[0] = types.NewValidator{PublicKey: key, Stake: 1, PossessionProof: n.Keys.GetBLSKey(key).ProvePossession()}
	}
	if len(change.Added) > 0 && n.OneIn(15) {
		change.Added = append(change.Added, types.NewGroup{Validators: slices.Clone(change.Added[0].Validators)})
	}
	return change
}

// newPayload returns a payload of any kind but ChangeSet, and the member that would submit it.
func (n *network) newPayload(state *types.State) (member uint64, payload types.Payload) {
	core, account := &state.Core, n.chooseAccount(state)
	member, key := n.chooseIndex(len(core.Members)), n.Keys.NewEdKey()
	if n.OneIn(10) {
		key = sample.Choose(n.Random, core.Members...).PublicKey
	}
	if n.OneIn(8) {
		key = n.newWeakKey()
	}
	kindCount := 11
	if core.UpgradeVersion >= types.Version3 || n.OneIn(10) {
		kindCount = 16
	}
	switch n.IntN(kindCount) {
	case 0:
		return 0, &types.Issue{Account: account, Amount: sample.Choose(n.Random, n.Uint64N(500), n.Uint64N(500), math.MaxUint64-core.TotalSupply+n.Uint64N(2))}
	case 1:
		return 0, &types.Redeem{Account: account, Amount: n.chooseAmount(state, account)}
	case 2:
		return 0, &types.AdmitMember{PublicKey: key, Name: n.NewRoot()}
	case 3:
		return 0, &types.RemoveMember{Member: sample.Choose(n.Random, member, uint64(len(core.Members)-1))}
	case 4:
		return 0, &types.RotateMemberKey{Member: member, PublicKey: key}
	case 5:
		return member, &types.OpenAccounts{PublicKeys: slices.Repeat([]types.EdKey{key}, sample.Choose(n.Random, 1, 1, 2, 3, n.IntN(70)))}
	case 6:
		if account < uint64(len(state.Accounts)) && !n.OneIn(6) {
			member = state.Accounts[account].Member
		}
		return member, &types.RotateAccountKey{Account: account, PublicKey: key}
	case 7:
		version := core.GetVersion(core.Position.GetSlot()) + sample.Choose[uint64](n.Random, 0, 1, 1, 1, 2)
		return 0, &types.ScheduleUpgrade{Version: version, Epoch: n.Config.Epoch(core.Position.GetSlot()) + sample.Choose[uint64](n.Random, 1, 2, 3, 500, 500)}
	case 8:
		return 0, &types.SetAccountAllowance{Member: member, Allowance: sample.Choose(n.Random, n.Uint64N(4), n.Uint64N(4), types.MaxAccounts+n.Uint64N(2))}
	case 9:
		return 0, &types.SetBlockLimit{BlockLimit: sample.Choose(n.Random, n.Uint64N(5), 20, types.MaxTransfers+n.Uint64N(2))}
	case 11, 12:
		return 0, &types.SetSegmentInterval{SegmentIntervalMs: sample.Choose(n.Random, n.chooseInterval(n.Config), n.chooseInterval(n.Config), 0,
			n.Config.SlotDurationMs+1)}
	case 13:
		return 0, &types.SuspendMember{Member: member, Suspension: uint8(n.IntN(5))}
	case 14, 15:
		return member, &types.BlockAccounts{DebitBlocked: n.chooseAccounts(state), CreditBlocked: n.chooseAccounts(state)}
	}
	return member, &types.RevokeCredential{Serial: n.Uint64N(3)}
}

// newOperation returns an approved operation. Its payload or its envelope is sometimes changed before it is signed.
func (n *network) newOperation(state *types.State, slot uint64, isSetChange bool) types.SignedOperation {
	member, payload := n.newPayload(state)
	if isSetChange {
		payload = n.newSetChange(state)
	}
	if n.OneIn(12) {
		n.MutateValue(payload)
	}
	operation := builder.NewOperation(state, member, payload)
	operation.ExpirySlot = n.chooseExpiry(slot)
	if n.OneIn(25) {
		n.MutateValue(&operation)
	}
	if !n.OneIn(12) {
		return n.Approve(state, operation)
	}
	var approvers []uint64
	for index := range uint64(len(state.Core.Members)) {
		if !n.OneIn(3) {
			approvers = append(approvers, index)
		}
	}
	return n.ApproveAs(state, operation, approvers...)
}

// predictState returns the state that body leaves, or the state at the point where it breaks a rule.
func (n *network) predictState(parent snapshot, position types.Position, body types.BlockBody) *types.State {
	predicted, _ := transition.CompleteBlock(n.Chain, parent, &types.SignedBlock{Header: types.BlockHeader{Position: position}, Body: body})
	return predicted.State
}

// newUpgradeStep returns the operation that takes a network that upgrades toward several segments a slot, or nil.
func (n *network) newUpgradeStep(core *types.StateCore, slot uint64) types.Payload {
	switch version := core.GetVersion(slot); {
	case !n.schedulesUpgrade || core.UpgradeVersion > version:
		return nil
	case version < types.LatestVersion:
		return types.ScheduleUpgrade{Version: version + 1, Epoch: n.Config.Epoch(slot) + 2}
	case core.GetSegmentLimit(n.Config) == 1 && n.OneIn(2):
		return types.SetSegmentInterval{SegmentIntervalMs: n.chooseInterval(n.Config)}
	}
	return nil
}

// newBody returns a body that is usually valid.
func (n *network) newBody(parent snapshot, position types.Position) types.BlockBody {
	body, slot := types.BlockBody{Certificates: n.newCertificates(parent, position)}, position.GetSlot()
	if n.OneIn(n.transferRate) || n.fillsWindow {
		body.Transfers = n.newTransfers(parent.State, position)
	}
	if slot == getPosition(parent).GetSlot() && !n.OneIn(20) {
		return body // Only a slot's first segment may have more.
	}
	for count := 0; count < types.MaxEvidence/2 && n.OneIn(n.evidenceRate); count++ {
		n.addEvidence(&body, parent.State)
	}
	if payload := n.newUpgradeStep(&parent.State.Core, slot); payload != nil {
		body.Operations = append(body.Operations, n.BuildOperation(parent.State, 0, payload))
	}
	if n.OneIn(n.setChangeRate) {
		state := n.predictState(parent, position, body)
		if len(body.Certificates) > 0 && len(state.Core.Sets.Pending) == 0 || n.OneIn(10) {
			body.Operations = append(body.Operations, n.newOperation(state, slot, true))
		}
	}
	for hasMore := n.OneIn(n.operationRate); hasMore && len(body.Operations) < types.MaxOperations; hasMore = n.OneIn(3) {
		body.Operations = append(body.Operations, n.newOperation(n.predictState(parent, position, body), slot, false))
	}
	return body
}

// extendValidly returns a valid child of parent, usually at position. Signatures are checked too, because a mutated operation
// can store a key that nobody holds.
func (n *network) extendValidly(parent snapshot, position types.Position) snapshot {
	for {
		child, err := n.TryExtendAt(parent, position, n.newBody(parent, position))
		if err == nil {
			_, err = transition.ApplyCorrectlySignedBlock(n.Chain, parent, child.Block)
		}
		if err == nil {
			return child
		}
		if n.OneIn(4) {
			return n.Extend(parent, max(position.GetSlot(), getPosition(parent).GetSlot()+1), types.BlockBody{})
		}
	}
}
