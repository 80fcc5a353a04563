package simulation

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/proofs"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/forkchoice"
	"puddlewick.example/puddlewick/reference/transition"
)

// defect names a planted fault of the model. The empty string is none.
type defect string

// model is a node over the reference's fork choice, for testing the simulator. It replays instead
// of using checkpoint sync, forwards no transfers, and sends each vote on every link instead of adding sums.
type model struct {
	environment Environment
	host        *Host
	disk        *MemoryDisk
	defect      defect
	store       *forkchoice.Store
	random      *rand.Rand
	// operations has the accepted set change, which is not stored.
	operations []types.SignedOperation

	// blocks has every imported block. It and transfers stand for data on disk.
	blocks    map[types.Root]consensus.Snapshot
	transfers []types.SignedTransfer
	// sets is by root, and proofs by horizon.
	sets    map[types.Root]types.Sets
	proofs  map[types.Position]types.FinalityProof
	rounds  map[types.VoteData]*modelRound
	signers map[int]*modelSigner

	// view and lastTickSlot are as last announced.
	view         Observation
	lastTickSlot int64
	modelSync
}

type modelSigner struct {
	groupID           uint64
	certifiedPosition types.Position
	// blocks has those that the node built or confirmed for the connection's latest slot.
	blocks map[types.Root]types.SignedBlock
	// buildSlot is that of the open BuildRequest, or 0.
	buildSlot      uint64
	segmentRequest *modelSegmentRequest
}

func getModelOptions(planted defect) Options {
	return Options{StallSlots: 80, NewNode: func(environment Environment) (Node, error) {
		chain, origin, err := consensus.BuildGenesis(mustDecode[types.Genesis](environment.Genesis))
		if err != nil {
			return nil, err
		}
		m := &model{
			environment: environment, host: environment.Host, disk: environment.Disk.(*MemoryDisk), defect: planted, store: forkchoice.NewStore(chain, origin),
			blocks: map[types.Root]consensus.Snapshot{chain.GenesisRoot: origin},
			sets:   map[types.Root]types.Sets{origin.Block.Header.SetsRoot: origin.State.Core.Sets},
			proofs: map[types.Position]types.FinalityProof{}, rounds: map[types.VoteData]*modelRound{}, signers: map[int]*modelSigner{},
			random: rand.New(rand.NewPCG(environment.Seed, 0)),
		}
		return m, m.recoverDisk()
	}}
}

func (m *model) recoverDisk() error {
	m.store.SetClock(m.store.Config.SlotStartMs(1 << 20))
	for _, name := range m.disk.List("block/") {
		content, _ := m.disk.Read(name)
		// A block whose parent was not synced is discarded.
		_ = m.importBlock(mustDecode[types.SignedBlock](content))
	}
	if content, exists := m.disk.Read("record"); exists {
		if err := m.addRecord(content); err != nil {
			return err
		}
	}
	if content, exists := m.disk.Read("highest"); exists {
		m.cacheEncodedCertificate(content)
	}
	for _, name := range m.disk.List("transfer/") {
		content, _ := m.disk.Read(name)
		m.transfers = append(m.transfers, *mustDecode[types.SignedTransfer](content))
	}
	m.lastTickSlot = m.getClockSlot()
	if m.lastTickSlot < 0 {
		m.markSynced()
	}
	m.setClock()
	m.announceChanges()
	return nil
}

func (m *model) getClockSlot() int64 { return m.store.Config.SlotAt(m.host.GetUnixMs()) }

func (m *model) getHead() types.BlockHeader { return m.store.GetHead().Block.Header }

// setClock starts every call.
func (m *model) setClock() {
	m.store.SetClock(max(m.host.GetUnixMs(), m.store.Config.SlotStartMs(0)))
	if difference := m.getClockSlot() - m.lastTickSlot; max(difference, -difference) > 4 && m.defect != "ignores pauses" {
		m.returnToSyncing()
		m.lastTickSlot = m.getClockSlot()
	}
}

// announceChanges ends every call.
func (m *model) announceChanges() {
	m.advanceSync()
	previous, finalized := m.view, m.store.GetFinalized().Block.Header
	m.view = Observation{State: m.state, HeadRoot: m.getHead().Root(), FinalizedRoot: finalized.Root(),
		FinalizedStateRoot: finalized.StateRoot, FinalizedHorizon: m.store.GetFinalizedHorizon().Encode()}
	if m.state == Ready || m.defect == "subscribes while syncing" {
		m.view.Topics = []string{"block", "operation"}
	}
	if m.view.FinalizedHorizon != previous.FinalizedHorizon && m.defect != "does not store finality" {
		m.disk.Write("record", m.encodeRecord())
		m.disk.Sync("record")
		m.disk.Sync("block/")
	}
	m.reportHighestCertificate()
	m.answerBuildRequests()
	if m.view.FinalizedRoot != previous.FinalizedRoot {
		for _, connection := range slices.Sorted(maps.Keys(m.signers)) {
			m.sendSegmentStatus(connection)
		}
	}
	if m.view.HeadRoot != previous.HeadRoot {
		m.broadcastStatus()
	}
	if m.view.HeadRoot != previous.HeadRoot || m.state != previous.State {
		for _, connection := range slices.Sorted(maps.Keys(m.signers)) {
			m.sendNodeStatus(connection)
			if m.state != previous.State {
				m.sendOffer(connection, m.store.GetHead())
			}
		}
	}
}

func (m *model) Observe() Observation {
	view := m.view
	switch m.defect {
	case "reports the head as finalized":
		view.FinalizedRoot, view.FinalizedStateRoot = view.HeadRoot, m.getHead().StateRoot
	case "reports another state root":
		view.FinalizedStateRoot[0] ^= byte(view.FinalizedHorizon)
	}
	return view
}

func (m *model) GetMemoryBytes() uint64 { return uint64(len(m.rounds)) * 1024 }

func (m *model) Close() {}

func (m *model) HandleTransferBatch(int, []byte) {}

func (m *model) Tick() {
	m.setClock()
	if slot := m.getClockSlot(); slot != m.lastTickSlot {
		m.lastTickSlot = slot
		maps.DeleteFunc(m.rounds, func(data types.VoteData, _ *modelRound) bool {
			if m.defect == "prunes votes only at finality" {
				return data.GetBlockPosition().IsBefore(m.store.GetFinalizedHorizon())
			}
			return m.store.IsOldSlot(data.GetBlockPosition().GetSlot())
		})
		m.checkLivePeers()
		m.broadcastStatus()
		for _, connection := range slices.Sorted(maps.Keys(m.signers)) {
			m.sendNodeStatus(connection)
		}
	}
	m.announceChanges()
}

func (m *model) importBlock(signed *types.SignedBlock) error {
	parent := m.blocks[signed.Header.ParentRoot]
	if err := m.store.ImportBlock(signed); err != nil {
		return err
	}
	snapshot, exists := m.store.FindBlock(signed.Root())
	if !exists {
		return errors.New("the block's own certificate finalized another branch")
	}
	m.blocks[signed.Root()], m.sets[signed.Header.SetsRoot] = snapshot, snapshot.State.Core.Sets
	m.disk.Write("block/"+formatSortable(signed.Header.Position.GetOrder())+signed.Root().String(), ssz.MarshalUnchecked(signed))
	for _, certificate := range signed.Body.Certificates {
		m.noteProof(parent.State.Core.Sets, certificate)
	}
	for _, connection := range slices.Sorted(maps.Keys(m.signers)) {
		m.sendOffer(connection, snapshot)
	}
	return nil
}

func (m *model) noteProof(sets types.Sets, certificate types.Certificate) {
	if consensus.ContainsFinalityProof(sets, certificate) {
		m.proofs[certificate.GetFinalityProof().GetHorizon(m.store.Config)] = types.FinalityProof{Data: certificate.Data, Commit: certificate.Commit}
	}
}

func (m *model) addRecord(data []byte) error {
	var record types.FinalizedRecord
	if err := ssz.Unmarshal(data, &record); err != nil {
		return err
	}
	if err := m.store.AddRecord(&record); err != nil {
		return err
	}
	m.proofs[record.Proof.GetHorizon(m.store.Config)] = record.Proof
	return nil
}

func (m *model) encodeRecord() []byte {
	proof := m.proofs[m.store.GetFinalizedHorizon()]
	return ssz.MarshalUnchecked(proofs.BuildRecord(proof, m.store.GetFinalized().Block.Header, m.sets[proof.Data.SetsRoot]))
}

func (m *model) HandleGossip(_ int, topic string, data []byte, report func(Verdict)) {
	m.setClock()
	if topic == "operation" {
		m.operations = append(m.operations, *mustDecode[types.SignedOperation](data))
		report(Accept)
	} else if m.importBlock(mustDecode[types.SignedBlock](data)) == nil {
		report(Accept)
	} else if m.defect == "rejects blocks that it cannot verify yet" {
		report(Reject)
	}
	m.announceChanges()
}

func (m *model) SubmitTransfer(data []byte, acknowledge func()) {
	m.setClock()
	if m.state == Ready {
		signed := mustDecode[types.SignedTransfer](data)
		m.transfers = append(m.transfers, *signed)
		m.disk.Write("transfer/"+formatSortable(signed.Transfer.Nonce), data)
		if m.defect != "does not sync transfers" {
			m.disk.Sync("transfer/")
		}
		acknowledge()
	}
	m.announceChanges()
}

func (m *model) sendMessage(connection int, message direct.Message) {
	m.host.SendSignerFrame(connection, Frame{Kind: uint8(message.FrameKind()), Payload: ssz.MarshalUnchecked(message)})
}

func (m *model) sendNodeStatus(connection int) {
	status := &direct.NodeStatus{State: uint8(m.state), PeerClockMs: uint64(m.getPeerClockMs()), Head: m.getHead()}
	for slot := max(m.getClockSlot(), 1); slot <= max(m.getClockSlot(), 0)+4 && m.state == Ready; slot++ {
		proposers := slices.Concat(m.store.GetPossibleProposers(&m.store.GetHead().State.Core, uint64(slot)),
			m.store.GetPossibleProposers(&m.store.GetBuildParent(uint64(slot)).State.Core, uint64(slot)))
		if slices.Contains(proposers, m.signers[connection].groupID) {
			status.ProposalSlots = append(status.ProposalSlots, uint64(slot))
		}
	}
	m.sendSegmentStatus(connection)
	m.sendMessage(connection, m.getNodeClock())
	m.sendMessage(connection, status)
}

func (m *model) sendOffer(connection int, snapshot consensus.Snapshot) {
	header := snapshot.Block.Header
	if m.state != Ready && m.defect != "offers while syncing" || header.Position.GetSlot() == 0 || int64(header.Position.GetSlot()) < m.getClockSlot()-4 {
		return
	}
	if m.defect != "does not sync before an offer" {
		m.disk.Sync("block/")
	}
	m.sendMessage(connection, &direct.Offer{Header: header, Data: snapshot.GetVoteData(), RecentRoots: snapshot.State.Core.RecentRoots})
}

func (m *model) HandleSignerConnected(int, Signer) {}

func (m *model) HandleSignerDisconnected(connection int) { delete(m.signers, connection) }

func (m *model) HandleSignerFrame(connection int, frame Frame) {
	m.setClock()
	defer m.announceChanges()
	switch signer := m.signers[connection]; direct.Kind(frame.Kind) {
	case direct.KindAttach:
		if m.defect == "serves signers only from the start" && m.getClockSlot() > 0 {
			return
		}
		m.signers[connection] = &modelSigner{groupID: mustDecode[types.Attach](frame.Payload).GroupID, blocks: map[types.Root]types.SignedBlock{}}
		m.reportHighestCertificate()
		m.sendNodeStatus(connection)
		m.sendOffer(connection, m.store.GetHead())
		m.host.SendSignerFrame(connection, Frame{Kind: uint8(direct.KindPeersAnswered)}) // The model omits SERVE-12's round trip.
	case direct.KindSubmitVote:
		m.submitVote(mustDecode[types.SubmittedVote](frame.Payload).Vote)
	case direct.KindBuildRequest:
		signer.buildSlot = mustDecode[types.BuildRequest](frame.Payload).Slot
	case direct.KindSegmentRequest:
		m.openSegmentRequest(signer, mustDecode[types.SegmentRequest](frame.Payload))
	case direct.KindPoll:
		m.relayPoll(mustDecode[direct.Poll](frame.Payload), true)
	case direct.KindAnswers:
		m.relayAnswers(mustDecode[direct.Answers](frame.Payload), true)
	case direct.KindConfirmRequest:
		proposal := mustDecode[types.ConfirmRequest](frame.Payload).Proposal
		proposed := proposal.Manifest.JoinParts(proposal.Parts)
		signer.keepBlock(*proposed)
		response := &direct.ConfirmResponse{BlockRoot: proposed.Root(), Verdict: direct.VerdictCannotTell}
		if _, hasParent := m.blocks[proposed.Header.ParentRoot]; hasParent && m.state == Ready {
			response.Verdict = direct.VerdictConfirmed
		}
		m.sendMessage(connection, response)
	case direct.KindPublishHeader:
		signed := mustDecode[types.SignedBlockHeader](frame.Payload)
		if kept, exists := signer.blocks[signed.Header.Root()]; exists {
			kept.Signature = signed.Signature
			m.publishBlock(ssz.Clone(&kept))
		}
	case direct.KindPublishBlock:
		proposal := mustDecode[types.Proposal](frame.Payload)
		m.publishBlock(proposal.Manifest.JoinParts(proposal.Parts))
	}
}

func (m *model) publishBlock(signed *types.SignedBlock) {
	if m.state == Ready && m.importBlock(signed) == nil {
		m.host.Publish("block", ssz.MarshalUnchecked(signed))
	}
}

func (m *model) buildBlock(proposal forkchoice.Proposal, position types.Position) types.SignedBlock {
	slot := position.GetSlot()
	built := types.SignedBlock{Header: types.BlockHeader{Position: position}, Body: types.BlockBody{Certificates: proposal.Certificates}}
	for _, signed := range m.operations {
		// A set change needs the block's signers, and an upgrade two epochs of notice.
		isValid := len(proposal.Certificates) > 0
		if signed.Operation.Kind == types.KindScheduleUpgrade {
			isValid = m.store.Config.Epoch(slot)+2 <= upgradeEpoch
		}
		isFirstOfSlot := proposal.Parent.Block.Header.Position.GetSlot() < slot
		if isValid && isFirstOfSlot && signed.Operation.Nonce == proposal.Parent.State.Core.GovernanceNonce {
			built.Body.Operations = []types.SignedOperation{signed}
		}
	}
	built.Body.Transfers = m.selectTransfers(proposal.Parent, slot)
	if _, err := transition.CompleteBlock(m.store.Chain, proposal.Parent, &built); err != nil {
		m.host.Fail(err)
	}
	if m.defect == "builds with a wrong state root" && len(built.Body.Transfers) > 0 {
		built.Header.StateRoot[0] ^= 1
	}
	return built
}

func (m *model) selectTransfers(parent consensus.Snapshot, slot uint64) (selected []types.SignedTransfer) {
	nonces, maxCount := map[uint64]uint64{}, parent.State.Core.GetTransferRoom(m.store.Config, slot)
	for _, held := range m.transfers {
		sender := held.Transfer.Sender
		if held.Transfer.Nonce == parent.State.Accounts[sender].Nonce+nonces[sender] && uint64(len(selected)) < maxCount {
			selected = append(selected, held)
			nonces[sender]++
		}
	}
	return selected
}
