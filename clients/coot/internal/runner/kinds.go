package runner

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/edbatch"
	"puddlewick.example/puddlewick/clients/coot/internal/proof"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/transition"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/verify"
)

func runClock(in *input) (object, error) {
	config, err := types.Decode[types.Config](in.Config)
	if err != nil {
		return nil, err
	}
	now, slot := time.UnixMilli(int64(in.NowMs)), uint64(in.Slot)
	return object{
		"clock_slot": fmt.Sprint(config.GetSlotAt(now)), "is_future": config.IsFuture(slot, now), "epoch": fmt.Sprint(config.GetEpoch(slot)),
		"boundary": fmt.Sprint(config.GetBoundarySlot(slot)), "slot_start_ms": fmt.Sprint(config.GetSlotStart(int64(slot)).UnixMilli()),
	}, nil
}

func runEd25519(in *input) (object, error) {
	items := make([]edbatch.Item, len(in.Items))
	for index, item := range in.Items {
		if len(item.PublicKey) != 32 || len(item.Signature) != 64 {
			return nil, fmt.Errorf("item %d has a key of %d and a signature of %d bytes, expected 32 and 64", index, len(item.PublicKey), len(item.Signature))
		}
		items[index] = edbatch.Item{PublicKey: (*[32]byte)(item.PublicKey), Message: item.Message, Signature: (*[64]byte)(item.Signature)}
	}
	valid := slices.Repeat([]bool{true}, len(items))
	for _, index := range edbatch.NewVerifier().FindInvalid(items) {
		valid[index] = false
	}
	return object{"valid": valid}, nil
}

func runBLS(in *input) (object, error) {
	var keys []types.BLSKey
	for _, key := range in.PublicKeys {
		if len(key) != len(types.BLSKey{}) {
			return object{"valid": false}, nil
		}
		keys = append(keys, types.BLSKey(key))
	}
	if len(in.Message) != len(types.Root{}) || len(in.Signature) != len(types.BLSSignature{}) {
		return object{"valid": false}, nil
	}
	return object{"valid": verify.New(nil).VerifyUnderKeys(keys, types.Root(in.Message), types.BLSSignature(in.Signature))}, nil
}

func runTransfer(in *input) (object, error) {
	transfer, err := types.Decode[types.Transfer](in.Transfer)
	if err != nil {
		return nil, err
	}
	hash := types.HashTransfers([]types.SignedTransfer{{Transfer: *transfer}})[0]
	return object{
		"id":           types.TransferID{Sender: transfer.GetSender(), Nonce: transfer.Nonce, Hash: hash},
		"signing_root": types.NewNetwork(types.Config{}, in.GenesisRoot).Domains.Transfer.GetSigningRoot(hash),
	}, nil
}

// tip is a chain without forks.
type tip struct {
	*transition.Processor
	block *types.Block
	state *state.State
}

func startChain(encodedGenesis []byte) (*tip, error) {
	genesis, err := types.Decode[types.Genesis](encodedGenesis)
	if err != nil {
		return nil, err
	}
	genesisState, block, err := state.NewGenesis(genesis)
	if err != nil {
		return nil, err
	}
	return &tip{transition.NewProcessor(types.NewNetwork(genesis.Config, block.Root)), block, genesisState}, nil
}

func (t *tip) applyBlock(encoded []byte) error {
	block, err := types.DecodeBlock(encoded)
	if err != nil {
		return err
	}
	if err := t.CheckCorrectlySigned(&t.block.Header, t.state, block); err != nil {
		return err
	}
	post, err := t.ApplyBody(t.state, block)
	if err == nil {
		t.block, t.state = block, post
	}
	return err
}

func describeState(post *state.State, fields object) object {
	fields["state_root"], fields["state_sha256"] = post.ComputeRoot(), hashEncoding(post)
	return fields
}

func runGenesis(in *input) (object, error) {
	current, err := startChain(in.Genesis)
	if err != nil {
		return nil, err
	}
	return describeState(current.state, object{"genesis_root": current.block.Root}), nil
}

func runProposers(in *input) (object, error) {
	current, err := buildValidChain(in)
	if err != nil {
		return nil, err
	}
	schedule, proposers, possibleProposers := current.state.GetSchedule(current.Network), []string{}, [][]string{}
	for _, slot := range in.Slots {
		var possible []string
		for _, entry := range schedule.Committee.Active {
			if schedule.IsPossibleProposer(uint64(slot), entry.GroupID) {
				possible = append(possible, fmt.Sprint(entry.GroupID))
			}
		}
		proposers, possibleProposers = append(proposers, fmt.Sprint(schedule.GetProposer(uint64(slot)).GroupID)), append(possibleProposers, possible)
	}
	return object{"proposers": proposers, "possible_proposers": possibleProposers}, nil
}

func buildValidChain(in *input) (*tip, error) {
	current, err := startChain(in.Genesis)
	for index := 0; index < len(in.Blocks) && err == nil; index++ {
		err = current.applyBlock(in.Blocks[index])
	}
	return current, err
}

func runTransition(in *input) (object, error) {
	current, err := startChain(in.Genesis)
	if err != nil {
		return nil, err
	}
	results := []object{}
	for _, encoded := range in.Blocks {
		if err := current.applyBlock(encoded); err != nil {
			results = append(results, object{"error": formatResult(err)})
		} else {
			results = append(results, describeState(current.state, object{"block_root": current.block.Root}))
		}
	}
	output := object{"results": results}
	if in.IncludeState {
		var encoded bytes.Buffer
		err = state.WriteSSZ(&encoded, current.state)
		output["state"] = types.Bytes(encoded.Bytes())
	}
	return output, err
}

func checkCredential(in *input) error {
	signed, credentialErr := types.Decode[types.SignedCredential](in.Credential)
	current, chainErr := buildValidChain(in)
	if err := errors.Join(credentialErr, chainErr); err != nil {
		return err
	}

	holder := verify.CredentialHolder{Signed: *signed, Role: uint8(in.Role)}
	copy(holder.Subject[:], in.Subject)
	return holder.CheckCredential(current.Network, current.state, time.UnixMilli(int64(in.NowMs)))
}

func checkRecord(in *input) error {
	handoffs, handoffsErr := types.Decode[types.Handoffs](in.Handoffs)
	record, recordErr := types.Decode[types.FinalizedRecord](in.Record)
	current, genesisErr := startChain(in.Genesis)
	if err := errors.Join(handoffsErr, recordErr, genesisErr); err != nil {
		return err
	}
	history, err := proof.NewSetHistory(current.state.Sets.Active).AppendHandoffs(current.Verifier, handoffs.Records)
	if err == nil {
		_, err = history.VerifyRecord(current.Verifier, record)
	}
	return err
}

func runBundle(in *input) (object, error) {
	current, err := startChain(in.Genesis)
	if err != nil {
		return nil, err
	}
	bundle, err := proof.NewSetHistory(current.state.Sets.Active).VerifyBundle(current.Verifier, in.Bundle)
	if err != nil {
		return nil, err
	}
	loaded, err := state.Load(bundle, bundle.AnchorBlock.Header.StateRoot, nil)
	if err != nil {
		return nil, err
	}
	return describeState(loaded, object{}), nil
}
