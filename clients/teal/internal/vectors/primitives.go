package vectors

import (
	"crypto/sha256"
	"fmt"
	"reflect"
	"strconv"

	"puddlewick.example/puddlewick/clients/teal/internal/bls"
	"puddlewick.example/puddlewick/clients/teal/internal/edverify"
	"puddlewick.example/puddlewick/clients/teal/internal/jsontext"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// containers maps each name of the specification to its Go type.
var containers = func() map[string]reflect.Type {
	supplyChange := reflect.TypeFor[types.SupplyChange]()
	byName := map[string]reflect.Type{"Issue": supplyChange, "Redeem": supplyChange}
	for _, value := range []any{
		types.Config{}, types.GenesisMember{}, types.GenesisGroup{}, types.GenesisValidator{}, types.GenesisAccount{}, types.Genesis{},
		types.Member{}, types.Group{}, types.Validator{}, types.Account{}, types.Revocation{}, types.SetEntry{}, types.Sets{},
		types.Justified{}, types.StateCore{}, types.State{}, types.VoteData{}, types.Vote{}, types.SignedVote{}, types.Aggregate{},
		types.Certificate{}, types.Transfer{}, types.SignedTransfer{}, types.Operation{}, types.Approval{}, types.SignedOperation{},
		types.NewValidator{}, types.NewGroup{}, types.AdmitMember{}, types.RemoveMember{}, types.ChangeSet{}, types.RotateMemberKey{},
		types.OpenAccounts{}, types.RotateAccountKey{}, types.RevokeCredential{}, types.BlockHeader{}, types.SignedBlockHeader{},
		types.BlockEvidence{}, types.VoteEvidence{}, types.BlockBody{}, types.SignedBlock{}, types.FinalityProof{}, types.SetDelta{},
		types.FinalizedRecord{}, types.Handoffs{}, types.StateManifest{}, types.CheckpointAnchor{}, types.CheckpointBundle{},
		wire.Credential{}, wire.SignedCredential{}, wire.Hello{}, wire.Status{}, wire.Goodbye{}, wire.PeerEntry{}, wire.PeerEntries{},
		wire.BlocksAfterRequest{}, wire.AncestorsRequest{}, wire.HandoffsRequest{}, wire.RecordAtRequest{}, wire.ChunksRequest{},
		wire.RouteNode{}, wire.Route{}, wire.SignedRoute{}, wire.TransferBatch{}, wire.Attach{}, wire.NodeStatus{}, wire.NodeClock{}, wire.Offer{},
		wire.BuildRequest{}, wire.BuildResponse{}, wire.ConfirmRequest{}, wire.ConfirmResponse{}, wire.Headers{},
		types.BlockManifest{}, wire.PartSet{}, wire.BlockPart{}, wire.Preview{}, wire.SignedPreview{}, wire.Proposal{}, wire.SubmittedVote{},
		wire.Certified{}, wire.PointVote{}, wire.PointAggregate{}, wire.PointCertificate{}, wire.MemberSum{}, wire.LinkState{},
		wire.Attendance{},
		types.ScheduleUpgrade{}, types.SetAccountAllowance{}, types.SetBlockLimit{},
		types.Ledger{}, types.SetSegmentInterval{}, types.SuspendMember{}, types.BlockAccounts{}, wire.Segments{}, wire.Backing{}, wire.SignerStatus{},
		wire.Time{},
		wire.Ping{}, wire.SegmentRequest{}, wire.SegmentStatus{},
		wire.BlockID{}, wire.Attempt{}, wire.Poll{}, wire.Answer{}, wire.Answers{}, wire.WeightedAnswer{}, wire.Tally{},
	} {
		byName[reflect.TypeOf(value).Name()] = reflect.TypeOf(value)
	}
	return byName
}()

func digestEncoding(pointer any) jsontext.Bytes {
	return jsontext.FormatRoot(sha256.Sum256(ssz.Encode(pointer)))
}

func runSSZ(in *input) (object, error) {
	goType, found := containers[in.Type]
	if !found {
		return nil, errUnsupported
	}
	pointer := reflect.New(goType).Interface()
	if err := ssz.Decode(in.Bytes, pointer); err != nil {
		return nil, types.Reject("SSZ-2", types.CodeMalformed, "%v", err)
	}
	return object{"root": jsontext.FormatRoot(ssz.ComputeRoot(pointer)), "sha256": digestEncoding(pointer)}, nil
}

func runClock(in *input) (object, error) {
	config, err := types.Decode[types.Config](in.Config)
	if err != nil {
		return nil, err
	}
	nowMs, slot := int64(in.NowMs), uint64(in.Slot)
	return object{
		"clock_slot": strconv.FormatInt(config.GetSlotAt(nowMs), 10), "is_future": config.IsFuture(slot, nowMs),
		"epoch": jsontext.Uint(config.GetEpoch(slot)), "boundary": jsontext.Uint(config.GetBoundarySlot(slot)),
		"slot_start_ms": jsontext.Uint(config.GetSlotStartMs(int64(slot))),
	}, nil
}

func runEd25519(in *input) (object, error) {
	for index, item := range in.Items {
		if len(item.PublicKey) != len(types.EdKey{}) || len(item.Signature) != len(types.EdSignature{}) {
			return nil, fmt.Errorf("items[%d] has a key of %d and a signature of %d bytes, expected 32 and 64", index, len(item.PublicKey), len(item.Signature))
		}
	}
	return object{"valid": edverify.VerifyEach(len(in.Items), func(index int) (*[32]byte, []byte, *[64]byte) {
		item := &in.Items[index]
		return (*[32]byte)(item.PublicKey), item.Message, (*[64]byte)(item.Signature)
	})}, nil
}

func runBLS(in *input) (object, error) {
	var keys []bls.PublicKey
	for _, encoded := range in.PublicKeys {
		key, err := bls.ParsePublicKey(encoded)
		if err != nil {
			return object{"valid": false}, nil
		}
		keys = append(keys, *key)
	}
	return object{"valid": len(keys) > 0 && bls.VerifyEncoded(bls.SumPublicKeys(keys), bls.HashMessage(in.Message), in.Signature)}, nil
}

func runTransfer(in *input) (object, error) {
	genesisRoot, err := types.Decode[types.Root](in.GenesisRoot)
	if err != nil {
		return nil, err
	}
	if _, err := types.Decode[types.Transfer](in.Transfer); err != nil {
		return nil, err
	}
	var record types.TransferRecord
	copy(record[:], in.Transfer)
	id := types.NewTransferID(&record, record.ComputeHash())
	messages := types.NewNetwork(types.Config{}, *genesisRoot).TransferDomain.ComputeSigningRoots(1, func(int) types.Root { return id.GetHash() })
	return object{"id": jsontext.Bytes(id[:]), "signing_root": jsontext.FormatRoot(messages[0])}, nil
}
