package vectors

import (
	"cmp"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/jsontext"
	"puddlewick.example/puddlewick/clients/teal/internal/proof"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// replay is a state with the last block that was applied to it.
type replay struct {
	verifier *committee.Verifier
	state    *state.State
	block    *types.SignedBlock
}

func openGenesis(in *input) (*replay, error) {
	genesis, err := types.Decode[types.Genesis](in.Genesis)
	if err != nil {
		return nil, err
	}
	genesisState, block, err := state.BuildGenesis(genesis)
	if err != nil {
		return nil, err
	}
	return &replay{committee.NewVerifier(types.NewNetwork(genesis.Config, block.Header.ComputeRoot())), genesisState, block}, nil
}

func (l *replay) applyBlock(data []byte) error {
	block, err := types.Decode[types.SignedBlock](data)
	if err != nil {
		return err
	}
	if err := state.CheckSigned(l.verifier, &l.block.Header, l.state.GetSchedule(&l.verifier.Config), block); err != nil {
		return err
	}
	if _, err := l.state.ApplyBlock(l.verifier, block, state.Options{ComputeRoot: (*state.State).ComputeRoot}); err != nil {
		return err
	}
	l.block = block
	return nil
}

func describeState(current *state.State) object {
	return object{"state_root": jsontext.FormatRoot(current.ComputeRoot()), "state_sha256": digestEncoding(current.GetView())}
}

func runGenesis(in *input) (object, error) {
	current, err := openGenesis(in)
	if err != nil {
		return nil, err
	}
	output := describeState(current.state)
	output["genesis_root"] = jsontext.FormatRoot(current.verifier.GenesisRoot)
	return output, nil
}

// openLedgerWithBlocks returns the state after the input's blocks.
func replayBlocks(in *input) (*replay, error) {
	current, err := openGenesis(in)
	for index := 0; err == nil && index < len(in.Blocks); index++ {
		err = current.applyBlock(in.Blocks[index])
	}
	return current, err
}

func runProposers(in *input) (object, error) {
	current, err := replayBlocks(in)
	if err != nil {
		return nil, err
	}
	schedule, genesisRoot := current.state.GetSchedule(&current.verifier.Config), current.verifier.GenesisRoot
	proposers, possible := make([]jsontext.Uint, len(in.Slots)), make([][]jsontext.Uint, len(in.Slots))
	for index, slot := range in.Slots {
		proposers[index] = jsontext.Uint(schedule.GetProposer(genesisRoot, uint64(slot)).GroupID)
		possible[index] = formatSet(schedule.ListPossibleProposers(genesisRoot, uint64(slot)))
	}
	return object{"proposers": proposers, "possible_proposers": possible}, nil
}

// formatSet returns the distinct values, ascending.
func formatSet(values []uint64) []jsontext.Uint {
	formatted := []jsontext.Uint{}
	for _, value := range slices.Compact(slices.Sorted(slices.Values(values))) {
		formatted = append(formatted, jsontext.Uint(value))
	}
	return formatted
}

func runTransition(in *input) (object, error) {
	current, err := openGenesis(in)
	if err != nil {
		return nil, err
	}
	results := make([]object, len(in.Blocks))
	for index, data := range in.Blocks {
		if err := current.applyBlock(data); err != nil {
			results[index] = object{"error": types.GetCode(err)}
			continue
		}
		results[index] = describeState(current.state)
		results[index]["block_root"] = jsontext.FormatRoot(current.block.Header.ComputeRoot())
	}
	output := object{"results": results}
	if in.IncludeState {
		output["state"] = jsontext.Bytes(ssz.Encode(current.state.GetView()))
	}
	return output, nil
}

func runCredential(in *input) (object, error) {
	credential, credentialErr := types.Decode[wire.SignedCredential](in.Credential)
	subject, subjectErr := types.Decode[[32]byte](in.Subject)
	current, err := replayBlocks(in)
	if err := cmp.Or(credentialErr, subjectErr, err); err != nil {
		return nil, err
	}
	return nil, wire.CheckCredential(current.verifier.Network, &current.state.Core, credential, uint8(in.Role), *subject, int64(in.NowMs))
}

func runRecord(in *input) (object, error) {
	handoffs, handoffsErr := types.Decode[types.Handoffs](in.Handoffs)
	record, recordErr := types.Decode[types.FinalizedRecord](in.Record)
	current, err := openGenesis(in)
	if err := cmp.Or(handoffsErr, recordErr, err); err != nil {
		return nil, err
	}
	history := proof.NewSetHistory(current.verifier, current.state.Core.Sets.Active)
	if err := history.AddHandoffs(handoffs.Records...); err != nil {
		return nil, err
	}
	return nil, history.VerifyRecord(record)
}

func runBundle(in *input) (object, error) {
	bundle, bundleErr := types.Decode[types.CheckpointBundle](in.Bundle)
	current, err := openGenesis(in)
	if err := cmp.Or(bundleErr, err); err != nil {
		return nil, err
	}
	history := proof.NewSetHistory(current.verifier, current.state.Core.Sets.Active)
	data, err := history.VerifyBundle(bundle)
	if err != nil {
		return nil, err
	}
	return describeState(state.NewFromChunks(&bundle.Anchor.Manifest, data)), nil
}
