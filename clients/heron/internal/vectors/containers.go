package vectors

import (
	"reflect"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// containers lists the containers of the specification. Their Go names are their names there.
var containers = []any{
	types.BlockHeader{}, types.SignedBlockHeader{}, types.BlockEvidence{}, types.VoteEvidence{}, types.BlockBody{},
	types.SignedBlock{}, types.Config{}, types.GenesisMember{}, types.GenesisGroup{}, types.GenesisValidator{},
	types.GenesisAccount{}, types.Genesis{}, types.Operation{}, types.Approval{}, types.SignedOperation{},
	types.NewValidator{}, types.NewGroup{}, types.Issue{}, types.Redeem{}, types.AdmitMember{},
	types.RemoveMember{}, types.ChangeSet{}, types.RotateMemberKey{}, types.OpenAccounts{}, types.RotateAccountKey{},
	types.RevokeCredential{}, types.FinalityProof{}, types.SetDelta{}, types.FinalizedRecord{}, types.Handoffs{},
	types.StateManifest{}, types.CheckpointAnchor{}, types.CheckpointBundle{}, types.Member{}, types.Group{},
	types.Validator{}, types.Account{}, types.Revocation{}, types.SetEntry{}, types.Sets{},
	types.Justified{}, types.StateCore{}, types.State{}, types.Transfer{}, types.SignedTransfer{},
	types.VoteData{}, types.Vote{}, types.SignedVote{}, types.Aggregate{}, types.Certificate{},
	wire.Credential{}, wire.SignedCredential{}, wire.Hello{}, wire.Status{}, wire.Goodbye{},
	wire.PeerEntry{}, wire.PeerEntries{}, wire.BlocksAfterRequest{}, wire.AncestorsRequest{}, wire.HandoffsRequest{}, wire.RecordAtRequest{},
	wire.ChunksRequest{}, wire.RouteNode{}, wire.Route{}, wire.SignedRoute{},
	wire.TransferBatch{}, wire.Attach{}, wire.NodeStatus{}, wire.Offer{}, wire.BuildRequest{},
	wire.BuildResponse{}, wire.ConfirmRequest{}, wire.ConfirmResponse{}, wire.Headers{}, types.BlockManifest{},
	wire.PartSet{}, wire.BlockPart{}, wire.PointVote{}, wire.PointAggregate{}, wire.PointCertificate{},
	wire.MemberSum{}, wire.LinkState{}, wire.Attendance{}, wire.SubmittedVote{}, wire.Certified{}, wire.Proposal{},
	wire.NodeClock{}, wire.Preview{}, wire.SignedPreview{}, types.ScheduleUpgrade{}, types.SetAccountAllowance{}, types.SetBlockLimit{},
	types.Ledger{}, types.SetSegmentInterval{}, types.SuspendMember{}, types.BlockAccounts{}, wire.Segments{}, wire.Backing{}, wire.Time{}, wire.SignerStatus{},
	wire.GroupClock{}, wire.GroupClocks{}, wire.SignerClock{}, wire.ClockSurvey{}, wire.Reachability{},
	wire.Ping{}, wire.SegmentRequest{}, wire.SegmentStatus{},
	wire.BlockID{}, wire.Attempt{}, wire.Poll{}, wire.Answer{}, wire.Answers{}, wire.WeightedAnswer{}, wire.Tally{},
}

// newContainer returns a pointer to a zero value of the named container, or nil.
func newContainer(name string) any {
	for _, container := range containers {
		if containerType := reflect.TypeOf(container); containerType.Name() == name {
			return reflect.New(containerType).Interface()
		}
	}
	return nil
}
