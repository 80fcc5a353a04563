package runner

import (
	"crypto/sha256"
	"reflect"

	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// containers maps the specification's type names to Go types.
var containers = func() map[string]reflect.Type {
	named := map[string]reflect.Type{}
	for name, value := range map[string]any{
		"State": types.FlatState{}, "AdmitMember": types.AdmitMember{}, "Issue": types.SupplyChange{}, "Redeem": types.SupplyChange{},
		"RotateMemberKey": types.KeyRotation{}, "RotateAccountKey": types.KeyRotation{}, "Ledger": types.MemberLedger{},
	} {
		named[name] = reflect.TypeOf(value)
	}
	for _, value := range []any{
		types.Account{}, types.Aggregate{}, types.AncestorsRequest{}, types.Approval{}, types.Attach{}, types.BlockBody{},
		types.BlockEvidence{}, types.BlockHeader{}, types.BlocksAfterRequest{}, types.BuildRequest{}, types.BuildResponse{},
		types.Certificate{}, types.ChangeSet{}, types.CheckpointAnchor{}, types.CheckpointBundle{}, types.ChunksRequest{},
		types.Config{}, types.ConfirmRequest{}, types.ConfirmResponse{}, types.Credential{}, types.FinalityProof{},
		types.FinalizedRecord{}, types.Genesis{}, types.GenesisAccount{}, types.GenesisGroup{}, types.GenesisMember{},
		types.GenesisValidator{}, types.Goodbye{}, types.Group{}, types.Handoffs{}, types.HandoffsRequest{}, types.Headers{},
		types.Hello{}, types.Justified{}, types.Member{}, types.NewGroup{}, types.NewValidator{}, types.NodeClock{}, types.NodeStatus{}, types.Offer{},
		types.OpenAccounts{}, types.Operation{}, types.PeerEntry{}, types.PeerEntries{}, types.RemoveMember{}, types.Revocation{},
		types.RevokeCredential{}, types.Route{}, types.RouteNode{}, types.SetDelta{}, types.SetEntry{}, types.Sets{},
		types.SignedBlock{}, types.SignedBlockHeader{}, types.SignedCredential{}, types.SignedOperation{}, types.SignedRoute{},
		types.SignedTransfer{}, types.SignedVote{}, types.StateCore{}, types.StateManifest{}, types.Status{},
		types.Transfer{}, types.TransferBatch{}, types.Validator{}, types.Vote{}, types.VoteData{}, types.VoteEvidence{},
		types.BlockManifest{}, types.BlockPart{}, types.PartSet{}, types.Preview{}, types.SignedPreview{}, types.RecordAtRequest{},
		types.PointVote{}, types.PointAggregate{}, types.PointCertificate{}, types.MemberSum{}, types.LinkState{}, types.Attendance{},
		types.Proposal{}, types.SubmittedVote{}, types.Certified{}, types.ScheduleUpgrade{}, types.SetAccountAllowance{}, types.SetBlockLimit{},
		types.SetSegmentInterval{}, types.SuspendMember{}, types.BlockAccounts{}, types.Segments{}, types.Backing{}, types.SignerStatus{}, types.Time{},
		types.Ping{}, types.SegmentRequest{}, types.SegmentStatus{}, types.SignerClock{}, types.GroupClock{}, types.GroupClocks{},
		types.ClockSurvey{}, types.Reachability{},
		types.BlockID{}, types.Attempt{}, types.Poll{}, types.Answer{}, types.Answers{}, types.WeightedAnswer{}, types.Tally{},
	} {
		named[reflect.TypeOf(value).Name()] = reflect.TypeOf(value)
	}
	return named
}()

func runSSZ(in *input) (object, error) {
	container, isKnown := containers[in.Type]
	if !isKnown {
		return nil, errUnsupported
	}
	value := reflect.New(container).Interface()
	if err := types.DecodeInto(value, in.Bytes); err != nil {
		return nil, err
	}
	// The node hashes these types with its own batched code.
	var root types.Root
	switch typed := value.(type) {
	case *types.FlatState:
		decoded := state.FromFlat(typed)
		return object{"root": decoded.ComputeRoot(), "sha256": hashEncoding(decoded)}, nil
	case *types.Transfer:
		root = types.HashTransfers([]types.SignedTransfer{{Transfer: *typed}})[0]
	default:
		root = types.ComputeRoot(value)
	}
	return object{"root": root, "sha256": types.Root(sha256.Sum256(types.Encode(value)))}, nil
}

func hashEncoding(post *state.State) types.Root {
	digest := sha256.New()
	_ = state.WriteSSZ(digest, post) // Neither side can fail.
	return types.Root(digest.Sum(nil))
}
