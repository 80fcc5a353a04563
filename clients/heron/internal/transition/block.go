package transition

import (
	"runtime"

	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// Options selects the signatures that a transition may take as verified.
type Options struct {
	// IsUnsigned skips STF-HEADER-4, for a block that is not signed yet.
	IsUnsigned bool
	// IsReplay skips STF-HEADER-4, STF-CERT-4 to STF-CERT-6 and STF-TRANSFER-7, for a stored
	// block that has passed them before.
	IsReplay bool
	// ListUnverified returns the indices of the transfers that are not known to verify under
	// their sender's key in parent. If it is nil, all are verified.
	ListUnverified func(parent *state.State, transfers []types.SignedTransfer) []int
}

// execution is one block's transition in progress.
type execution struct {
	rules *Rules
	state *state.State
	// signerIDs holds the group ids of the certificate's signers.
	signerIDs map[uint64]bool
	// isSignerCheckSkipped omits the signer condition of GOV-SET-7 (GOSSIP-OPERATION-3).
	isSignerCheckSkipped bool
}

// CheckHeader implements STF-HEADER-2 to STF-HEADER-5. committee is that of the parent's post-state.
func (r *Rules) CheckHeader(parentSlot uint64, committee *state.Committee, block *types.Block, options Options) error {
	header := &block.Header
	if header.Slot <= parentSlot || header.Slot >= types.MaxSlot {
		return rule.NewError("STF-HEADER-2", rule.CodeWrongSlot, "slot=%d, expected above the parent's %d and below 2^40", header.Slot, parentSlot)
	}
	if expected := committee.GetProposer(r.GenesisRoot, header.Slot); header.Proposer != expected {
		return rule.NewError("STF-HEADER-3", rule.CodeWrongProposer, "proposer=%d, expected %d for slot=%d", header.Proposer, expected, header.Slot)
	}
	index, _ := committee.FindGroup(header.Proposer)
	if !options.IsUnsigned && !options.IsReplay &&
		!r.VerifyGroupSignature(committee, header.Proposer, &committee.Entries[index].PublicKey, r.Domains.Block.ComputeMessage(block.Root), &block.Signature) {
		return rule.NewError("STF-HEADER-4", rule.CodeBadBlockSignature, "the signature of block %s does not verify for proposer=%d", block.Root, header.Proposer)
	}
	if bodyRoot := block.GetBodyRoot(); header.BodyRoot != bodyRoot {
		return rule.NewError("STF-HEADER-5", rule.CodeWrongBodyRoot, "body_root=%s, expected %s", header.BodyRoot, bodyRoot)
	}
	return nil
}

// Apply runs the transition on a copy of parent and returns the committed post-state. With an
// error, the state is nil unless the block is correctly signed; then it is the state at the
// point of failure (FC-DIVERGE-2).
func (r *Rules) Apply(parentRoot types.Root, parent *state.State, block *types.Block, options Options) (*state.State, error) {
	if block.Header.ParentRoot != parentRoot {
		return nil, rule.NewError("STF-HEADER-1", rule.CodeWrongParent, "parent_root=%s, expected %s", block.Header.ParentRoot, parentRoot)
	}
	if err := r.CheckHeader(parent.Core.Slot, parent.Committee, block, options); err != nil {
		return nil, err
	}
	e := r.startExecution(parentRoot, parent, block.Header.Slot)
	err := e.processBody(parent, block, options)
	computed := block.Header
	e.fillHeader(&computed, options.IsReplay)
	if err != nil {
		return e.state, err
	}
	stateRoot := computed.StateRoot
	computed.StateRoot = block.Header.StateRoot
	if computed != block.Header {
		return e.state, rule.NewError("STF-POST-1", rule.CodeWrongHeaderSummary, "header=%+v, expected %+v", block.Header, computed)
	}
	if stateRoot != block.Header.StateRoot {
		return e.state, rule.NewError("STF-POST-2", rule.CodeWrongStateRoot, "state_root=%s, expected %s", block.Header.StateRoot, stateRoot)
	}
	return e.state, nil
}

// startExecution implements STF-SLOT-1.
func (r *Rules) startExecution(parentRoot types.Root, parent *state.State, slot uint64) *execution {
	e := &execution{rules: r, state: parent.Clone()}
	core := &e.state.Core
	if core.Height == 0 {
		core.Justified.Root = parentRoot
	}
	for t := slot - min(slot-core.Slot, types.RecentRootCount); t < slot; t++ {
		core.RecentRoots[t%types.RecentRootCount] = parentRoot
	}
	core.Slot = slot
	core.Height++
	return e
}

func (e *execution) fillHeader(header *types.BlockHeader, isReplay bool) {
	e.state.FillHeader(header)
	if e.rules.DistortStateRoot != nil && !isReplay {
		header.StateRoot = e.rules.DistortStateRoot(e.state, header.StateRoot)
	}
}

func (e *execution) processBody(parent *state.State, block *types.Block, options Options) error {
	body := &block.Body
	for i := range body.Certificates {
		if err := e.processCertificate(&body.Certificates[i], options.IsReplay); err != nil {
			return err
		}
	}
	for i := range body.BlockEvidence {
		if err := e.processEvidence(e.rules.NewBlockConflict(&body.BlockEvidence[i])); err != nil {
			return err
		}
	}
	for i := range body.VoteEvidence {
		if err := e.processEvidence(e.rules.NewVoteConflict(&body.VoteEvidence[i])); err != nil {
			return err
		}
	}
	if err := e.processTransfers(body, block.GetTransferHashes()); err != nil {
		return err
	}
	if !options.IsReplay {
		if err := e.rules.verifyTransfers(parent, block, options); err != nil {
			return err
		}
	}
	for i := range body.Operations {
		if err := e.processOperation(&body.Operations[i]); err != nil {
			return err
		}
	}
	e.removeConvictedGroups()
	return nil
}

// processCertificate implements STF-CERT-1 to STF-CERT-8. On error, the state is unchanged.
func (e *execution) processCertificate(certificate *types.Certificate, isReplay bool) error {
	core, data, committee := &e.state.Core, &certificate.Data, e.state.Committee
	if data.Slot <= core.Justified.Slot || data.Slot >= core.Slot || core.Slot-data.Slot > types.MaxCertificateAge {
		return rule.NewError("STF-CERT-1", rule.CodeWrongCertificateSlot, "data.slot=%d, expected above justified.slot=%d and 1..%d below slot=%d",
			data.Slot, core.Justified.Slot, types.MaxCertificateAge, core.Slot)
	}
	getRecentRoot := func(slot uint64) types.Root { return core.RecentRoots[slot%types.RecentRootCount] }
	if getRecentRoot(data.Slot) != data.BlockRoot || getRecentRoot(data.Slot-1) == data.BlockRoot {
		return rule.NewError("STF-CERT-2", rule.CodeWrongCertificateBlock, "data.block_root=%s is not this chain's block at slot=%d", data.BlockRoot, data.Slot)
	}
	if data.SetsRoot != committee.Root {
		return rule.NewError("STF-CERT-3", rule.CodeWrongCertificateSets, "data.sets_root=%s, expected %s", data.SetsRoot, committee.Root)
	}
	if !isReplay {
		if err := e.rules.VerifyCertificate(committee, certificate); err != nil {
			return err
		}
	}
	core.Justified = types.Justified{Slot: data.Slot, Root: getRecentRoot(e.rules.Config.Boundary(data.Slot))}
	participation := *e.state.EditParticipation()
	e.signerIDs = make(map[uint64]bool, len(committee.Entries))
	for index := range certificate.Commit.Bits.Union(certificate.Plain.Bits).Indices() {
		groupID := committee.Entries[index].GroupID
		participation[groupID]++
		e.signerIDs[groupID] = true
	}
	if len(core.Sets.Pending) > 0 && committee.IsQuorum(certificate.Commit.Bits) && e.rules.Config.Boundary(data.Source.Slot) >= core.PendingSlot {
		e.state.SetSets(types.Sets{SetNumber: core.Sets.SetNumber + 1, Active: core.Sets.Pending})
		core.PendingSlot = 0
	}
	return nil
}

// haveSignersTwoThirds reports whether this block's signers hold two thirds of set (SET-2).
func (e *execution) haveSignersTwoThirds(set []types.SetEntry) bool {
	var signerStake, totalStake uint64
	for _, entry := range set {
		totalStake += entry.Stake
		if e.signerIDs[entry.GroupID] {
			signerStake += entry.Stake
		}
	}
	return state.IsTwoThirds(signerStake, totalStake)
}

func (e *execution) setPending(pending []types.SetEntry) {
	sets := e.state.Core.Sets
	sets.Pending = pending
	e.state.SetSets(sets)
	e.state.Core.PendingSlot = e.state.Core.Slot
}

// removeConvictedGroups implements STF-REMOVE-1.
func (e *execution) removeConvictedGroups() {
	core := &e.state.Core
	var convicted []uint64
	for _, entry := range core.Sets.Active {
		if core.Groups[entry.GroupID].IsConvicted {
			convicted = append(convicted, entry.GroupID)
		}
	}
	if len(convicted) == 0 || len(core.Sets.Pending) > 0 {
		return
	}
	if remaining, _ := state.RemoveEntries(core.Sets.Active, convicted); len(remaining) > 0 && e.haveSignersTwoThirds(remaining) {
		e.setPending(remaining)
	}
}

// processTransfers implements STF-TRANSFER-1 to STF-TRANSFER-6.
func (e *execution) processTransfers(body *types.BlockBody, hashes []ssz.Hash) error {
	if limit := e.rules.Config.MaxTransfersPerBlock; uint64(len(body.Transfers)) > limit {
		return rule.NewError("STF-TRANSFER-1", rule.CodeTooManyTransfers, "transfer count=%d, expected at most %d", len(body.Transfers), limit)
	}
	if len(body.Results) != len(body.Transfers) {
		return rule.NewError("STF-TRANSFER-2", rule.CodeWrongResultCount, "result count=%d, expected %d", len(body.Results), len(body.Transfers))
	}
	for index := range body.Transfers {
		if index%prefetchLength == 0 {
			e.prefetchAccounts(body.Transfers[index:min(index+prefetchLength, len(body.Transfers))])
		}
		result, err := e.applyTransfer(&body.Transfers[index].Transfer, &hashes[index])
		if err != nil {
			return err
		}
		if result != body.Results[index] {
			return rule.NewError("STF-TRANSFER-6", rule.CodeWrongResult, "results[%d]=%d, expected %d", index, body.Results[index], result)
		}
	}
	return nil
}

// prefetchLength transfers touch at most 170 KB of pages and nodes, which fit the L2 cache.
const prefetchLength = 128

// prefetchAccounts reads the transfers' accounts in a loop without dependencies, so that the
// processor overlaps the cache misses that applyTransfer would take one after another.
func (e *execution) prefetchAccounts(transfers []types.SignedTransfer) {
	var sum uint64
	for index := range transfers {
		if transfer := &transfers[index].Transfer; e.state.HasAccount(max(transfer.Sender, transfer.Recipient)) {
			sum += e.state.Accounts.GetTail(int(transfer.Sender)).Member + e.state.Accounts.GetTail(int(transfer.Recipient)).Member
		}
	}
	runtime.KeepAlive(sum)
}

// applyTransfer implements STF-TRANSFER-3 to STF-TRANSFER-5 and STF-LEDGER-1. On error, the state is unchanged.
func (e *execution) applyTransfer(transfer *types.Transfer, hash *ssz.Hash) (result uint8, err error) {
	if !e.state.HasAccount(transfer.Sender) {
		return 0, rule.NewError("STF-TRANSFER-3", rule.CodeUnknownSender, "sender=%d, expected below %d", transfer.Sender, e.state.Accounts.Len())
	}
	sender := e.state.Accounts.GetTail(int(transfer.Sender))
	switch {
	case transfer.Nonce != sender.Nonce:
		return 0, rule.NewError("STF-TRANSFER-4", rule.CodeWrongNonce, "sender=%d has nonce=%d, expected %d", transfer.Sender, transfer.Nonce, sender.Nonce)
	case transfer.PreviousHash != sender.PreviousHash:
		return 0, rule.NewError("STF-TRANSFER-5", rule.CodeWrongPreviousHash, "sender=%d has previous_hash=%#x, expected %#x", transfer.Sender, transfer.PreviousHash, sender.PreviousHash)
	}
	sender = e.state.Accounts.EditTail(int(transfer.Sender))
	sender.Nonce++
	sender.PreviousHash = [8]byte(hash[:])
	switch {
	case e.state.Core.Slot > transfer.ExpirySlot:
		return types.ResultExpired, nil
	case !e.state.HasAccount(transfer.Recipient):
		return types.ResultUnknownRecipient, nil
	case !e.state.IsActiveMember(sender.Member) || !e.state.IsActiveMember(e.state.Accounts.GetTail(int(transfer.Recipient)).Member):
		return types.ResultInactiveMember, nil
	case transfer.Amount > sender.Balance:
		return types.ResultInsufficientFunds, nil
	}
	sender.Balance -= transfer.Amount
	e.state.Accounts.EditTail(int(transfer.Recipient)).Balance += transfer.Amount
	return types.ResultSettled, nil
}

// verifyTransfers implements STF-TRANSFER-7.
func (r *Rules) verifyTransfers(parent *state.State, block *types.Block, options Options) error {
	transfers := block.Body.Transfers
	var indices []int
	if options.ListUnverified != nil {
		indices = options.ListUnverified(parent, transfers)
	} else {
		indices = make([]int, len(transfers))
		for i := range indices {
			indices[i] = i
		}
	}
	if !r.Ed25519.VerifyAll(len(indices), r.newItemGetter(parent, transfers, block.GetTransferHashes(), indices)) {
		return rule.NewError("STF-TRANSFER-7", rule.CodeBadTransferSignature, "a signature among the %d transfers of block %s does not verify", len(transfers), block.Root)
	}
	return nil
}
