package core

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/broadcast"
	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/gossip"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// testSigner is a signer's side of a connection. It implements SignerConnection.
type testSigner struct {
	*Signer
	t        testing.TB
	received map[byte][]byte
	kinds    []byte
	refusal  error
}

func (s *testSigner) Refuse(cause error) { s.refusal = cause }

func (s *testSigner) Send(frames ...wire.Frame) {
	for _, frame := range frames {
		s.received[frame.Kind] = frame.Payload
		s.kinds = append(s.kinds, frame.Kind)
	}
}

func attachSigner(t testing.TB, n *testNode, member, groupID uint64) *testSigner {
	s := &testSigner{t: t, received: map[byte][]byte{}}
	var err error
	s.Signer, err = n.Signers.ConnectSigner(types.EdKey{}, member, s)
	fixture.CheckError(t, err)
	s.submitFrame(wire.KindAttach, &wire.Attach{GroupID: groupID})
	return s
}

func (s *testSigner) submitFrame(kind byte, message any) *Job {
	job, err := s.HandleFrame(kind, ssz.Marshal(message))
	fixture.CheckError(s.t, err)
	return job
}

// sendRequest sends a request, runs its job and returns the answer, whose kind is the next.
func sendRequest[Response any](s *testSigner, kind byte, request any) *Response {
	if job := s.submitFrame(kind, request); job != nil {
		job.GetWait()
		job.Run()
	}
	response, err := ssz.Decode[Response](s.received[kind+1])
	fixture.CheckError(s.t, err)
	return response
}

func newVersion2Network(t *testing.T, blockLimit uint64) *fixture.Network {
	config := fixture.NewConfig()
	config.MaxTransfersPerBlock = blockLimit
	return fixture.NewNetworkOf(t, config, fixture.Shape{MemberCount: fixture.MemberCount, GroupCount: fixture.GroupCount, AccountCount: 4, Version: 2})
}

// startProposerNode returns a ready node at genesis, with the signer of slot's proposer.
func startProposerNode(t *testing.T, network *fixture.Network, slot uint64) (*testNode, *testSigner) {
	n := newTestNode(t, network, chain.Options{}, nil)
	n.runSlots(1)
	groupID := network.Genesis.State.GetSchedule().GetProposer(network.Genesis.Root, slot)
	return n, attachSigner(t, n, groupID%fixture.MemberCount, groupID)
}

func TestSignerCannotHaveArbitraryBlocksExecuted(t *testing.T) {
	network := newVersion2Network(t, 16)
	n, signer := startProposerNode(t, network, 1)
	if other := attachSigner(t, n, 1-signer.Origin.Member, signer.groupID); rule.GetCode(other.refusal) != rule.CodeWrongMember {
		t.Errorf("another member's signer got refusal=%v, expected wrong_member", other.refusal)
	}
	farBlock, _ := network.Rules.BuildBlock(network.Genesis.Root, network.Genesis.State, types.NewPlainPosition(9), new(transition.Proposal))
	farSigner := attachSigner(t, n, farBlock.Header.Proposer%fixture.MemberCount, farBlock.Header.Proposer)
	if response := sendRequest[wire.ConfirmResponse](farSigner, wire.KindConfirmRequest,
		&wire.ConfirmRequest{Proposal: wire.NewProposal(farBlock)}); response.Verdict != wire.VerdictCannotTell {
		t.Errorf("a block of a distant slot got verdict=%d, expected cannot tell", response.Verdict)
	}
	for index := range maxRequestsPerSlot + 1 {
		reconnected := attachSigner(t, n, signer.Origin.Member, signer.groupID)
		if response := sendRequest[wire.BuildResponse](reconnected, wire.KindBuildRequest,
			&wire.BuildRequest{Slot: 1}); (len(response.Proposals) == 1) != (index < maxRequestsPerSlot) {
			t.Errorf("connection %d got %d proposals", index, len(response.Proposals))
		}
	}
}

func TestBuilderWaitsForAQueuedParent(t *testing.T) {
	network := newVersion2Network(t, 16)
	n, signer := startProposerNode(t, network, 2)
	parent := network.ExtendChain(network.Genesis, 1, false)[0]
	removeFromQueue := n.Chain.Queue.Add(parent.Block)
	job := signer.submitFrame(wire.KindBuildRequest, &wire.BuildRequest{Slot: 2})
	if wait := job.GetWait(); wait != n.Config.Slots(2) {
		t.Fatalf("wait=%s, expected until the end of slot 2", wait)
	}
	n.ImportAccepted(parent.Block)
	removeFromQueue()
	if wait := job.GetWait(); wait > 0 {
		t.Fatalf("wait=%s after the import, expected none", wait)
	}
}

func TestPreviewedPartsAreNeitherFetchedNorVerifiedAgain(t *testing.T) {
	const previewedCount, remainingCount = minPreviewParts * types.PartTransfers, 5
	network := newVersion2Network(t, 4*previewedCount)
	builder, builderSigner := startProposerNode(t, network, 1)
	confirmer, confirmerSigner := startProposerNode(t, network, 1)
	builder.Pool.Submit(network.MakeTransfers(1, nil, previewedCount+remainingCount, 1))
	route := wire.Route{GroupID: builderSigner.groupID, Slot: 1, Nodes: []wire.RouteNode{{PublicKey: builder.PublicKey}}}
	signedRoute := &wire.SignedRoute{Route: route, Signature: fixture.SignAsGroup(route.GroupID, network.Rules.Domains.Route.ComputeMessage(ssz.Root(&route)))}
	builderSigner.submitFrame(wire.KindSubmitRoute, signedRoute)
	confirmerSigner.submitFrame(wire.KindSubmitRoute, signedRoute)
	network.Clock.Advance(builder.Config.Slots(1) / 2)
	builder.Builder.PrepareProposal()
	_, err := confirmer.ValidateGossip(types.EdKey{}, gossip.TopicPreview, builder.published[gossip.TopicPreview])
	fixture.CheckError(t, err)
	exchangeParts(t, builder.Parts, confirmer.Parts)
	confirmer.Previews.VerifyCompleted()

	proposal := sendRequest[wire.BuildResponse](builderSigner, wire.KindBuildRequest, &wire.BuildRequest{Slot: 1}).Proposals[0]
	block := builder.Signers.FindBuiltBlock(proposal.Manifest.Block.Header.Root())
	if unverified := confirmer.Previews.listUnverified(confirmer.Chain.GetView().HeadState, block); len(unverified) != remainingCount {
		t.Fatalf("%d transfers are unverified, expected %d", len(unverified), remainingCount)
	}
	rotated := network.Genesis.State.Clone()
	rotated.Accounts.Set(1, types.Account{PublicKey: network.GetPublicKey("rotated", 1)})
	if unverified := confirmer.Previews.listUnverified(rotated, block); len(unverified) != previewedCount+remainingCount {
		t.Fatalf("%d transfers are unverified under a new key, expected all", len(unverified))
	}
	job := confirmerSigner.submitFrame(wire.KindConfirmRequest, &wire.ConfirmRequest{Proposal: proposal, Builder: route.Nodes[0]})
	if wait := job.GetWait(); wait <= 0 || !slices.Equal(slices.Collect(confirmer.partRequest.Parts.Indices()), []int{minPreviewParts}) {
		t.Fatalf("wait=%s with request=%+v, expected a wait for only the last part", wait, confirmer.partRequest)
	}
	confirmer.Signers.HandleBuilderPart(builder.PublicKey, wire.NewBlockPart(block, minPreviewParts))
	job.Run()
	if response, _ := ssz.Decode[wire.ConfirmResponse](confirmerSigner.received[wire.KindConfirmResponse]); response.Verdict != wire.VerdictConfirmed {
		t.Fatalf("verdict=%d, expected a confirmation", response.Verdict)
	}
}

// exchangeParts connects two exchanges and carries one have, one request and the requested parts.
func exchangeParts(t *testing.T, server, client *broadcast.Exchange) {
	var key types.EdKey
	for _, e := range []*broadcast.Exchange{server, client} {
		e.AddPeer(key, 0)
		e.RecordStatus(key, &wire.Status{IsReady: true})
	}
	server.Schedule()
	client.HandleHave(key, &server.TakeFrames(key)[0].Set)
	client.Schedule()
	server.HandleRequest(key, &client.TakeFrames(key)[0].Set)
	for part := server.TakePart(key); part != nil; part = server.TakePart(key) {
		fixture.CheckError(t, client.HandlePart(key, part))
	}
}

// SERVE-9 and NODE-STORE-2: a signer may lock on a reported certificate, so it must survive a power loss.
func TestReportedCertificateSurvivesAPowerLossAndSpreads(t *testing.T) {
	network, fileSystem := newVersion2Network(t, 16), vfs.NewCrashableMem()
	n := new(testNode)
	n.Core = New(Options{Chain: network.OpenChain(t, fileSystem, chain.Options{}), Environment: n})
	n.runTasks()
	signer := attachSigner(t, n, 0, 0)
	certified, head := network.ProposeBlock(network.Genesis, 1, transition.Proposal{}), network.ProposeBlock(network.Genesis, 2, transition.Proposal{})
	fixture.ImportBlocks(t, n.Chain, certified, head)
	n.Signers.UpdateSigners()
	n.Chain.AddCertificate(network.MakeCertificate(certified), certified.State.Committee)
	n.Signers.UpdateSigners()
	if signer.received[wire.KindCertified] == nil {
		t.Fatal("the signer got no Certified")
	}

	network.Clock.Advance(n.Config.Slots(100))
	n.Core = New(Options{Chain: network.OpenChain(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}), chain.Options{}), Environment: n})
	peer := newTestNode(t, network, chain.Options{}, []*fixture.Node{head}, n)
	attachSigner(t, peer, 0, 0)
	peer.Chain.Store.MarkSynced()
	peer.runSlots(3)
	fixture.CheckError(t, peer.Sync.RecordCertificate(types.EdKey{}, n.FindStatusCertificate()))
	peer.runTasks()
	if parent := peer.Chain.Proposals.FindParent(105); parent.Root != certified.Root {
		t.Fatalf("the peer builds on slot=%d, expected the certified block", parent.Header.Position)
	}
}
