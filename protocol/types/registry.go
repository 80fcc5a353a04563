package types

import "reflect"

// containers holds a zero value of every container of the specification.
var containers = []any{
	Config{}, GenesisMember{}, GenesisGroup{}, GenesisValidator{}, GenesisAccount{}, Genesis{},
	Member{}, Group{}, Validator{}, Account{}, Revocation{}, SetEntry{},
	Sets{}, Justified{}, StateCore{}, State{}, VoteData{}, Vote{},
	SignedVote{}, Aggregate{}, Certificate{}, Transfer{}, SignedTransfer{}, Operation{},
	Approval{}, SignedOperation{}, NewValidator{}, NewGroup{}, Issue{}, Redeem{},
	AdmitMember{}, RemoveMember{}, ChangeSet{}, RotateMemberKey{}, OpenAccounts{}, RotateAccountKey{},
	RevokeCredential{}, BlockHeader{}, SignedBlockHeader{}, BlockEvidence{}, VoteEvidence{}, BlockBody{},
	SignedBlock{}, FinalityProof{}, SetDelta{}, FinalizedRecord{}, Handoffs{}, StateManifest{},
	CheckpointAnchor{}, CheckpointBundle{}, AncestorLink{}, Receipt{}, Credential{}, SignedCredential{},
	Hello{}, Status{}, Goodbye{}, PeerEntry{}, PeerEntries{}, BlocksAfterRequest{},
	AncestorsRequest{}, HandoffsRequest{}, ChunksRequest{}, RouteNode{}, Route{},
	SignedRoute{}, TransferBatch{}, Attach{}, NodeStatus{}, Offer{}, BuildRequest{},
	BuildResponse{}, ConfirmRequest{}, ConfirmResponse{}, Headers{}, BlockManifest{}, PartSet{},
	BlockPart{}, ScheduleUpgrade{}, SetAccountAllowance{}, SetBlockLimit{}, Preview{}, SignedPreview{},
	Proposal{}, SubmittedVote{}, Certified{}, PointVote{}, PointAggregate{}, PointCertificate{},
	MemberSum{}, LinkState{}, Attendance{}, NodeClock{}, RecordAtRequest{},
	Ledger{}, SetSegmentInterval{}, SuspendMember{}, BlockAccounts{}, Segments{}, Backing{}, SignerStatus{}, Time{},
	Ping{}, SegmentRequest{}, SegmentStatus{}, SignerClock{}, ClockSurvey{}, Reachability{}, GroupClock{}, GroupClocks{},
	BlockID{}, Attempt{}, Poll{}, Answer{}, Answers{}, WeightedAnswer{}, Tally{},
}

// GetContainerNames returns the name of every container of the specification.
func GetContainerNames() (names []string) {
	for _, container := range containers {
		names = append(names, reflect.TypeOf(container).Name())
	}
	return names
}

// NewContainer returns a pointer to a zero value of the named container, or nil for an unknown name.
func NewContainer(name string) any {
	for _, container := range containers {
		if goType := reflect.TypeOf(container); goType.Name() == name {
			return reflect.New(goType).Interface()
		}
	}
	return nil
}
