package vectors

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"io"
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/bls"
	"puddlewick.example/puddlewick/clients/heron/internal/edbatch"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

func runSSZ(in *input) (object, error) {
	value := newContainer(in.Type)
	if value == nil {
		return nil, errUnsupported
	}
	if err := ssz.Unmarshal(in.Bytes, value); err != nil {
		return nil, err
	}
	return object{"root": types.Root(ssz.Root(value)), "sha256": types.Root(sha256.Sum256(ssz.Marshal(value)))}, nil
}

func runClock(in *input) (object, error) {
	config, err := ssz.Decode[types.Config](in.Config)
	if err == nil {
		err = state.CheckConfig(config)
	}
	if err != nil {
		return nil, err
	}
	slot, nowMs := uint64(in.Slot), int64(in.NowMs)
	return object{
		"clock_slot": formatNumber(config.SlotAt(nowMs)), "is_future": config.IsFuture(slot, nowMs), "epoch": formatNumber(config.GetEpoch(slot)),
		"boundary": formatNumber(config.GetBoundary(slot)), "slot_start_ms": formatNumber(config.SlotStartMs(int64(slot))),
	}, nil
}

func runEd25519(in *input) (output object, err error) {
	items, valid := make([]edbatch.Item, len(in.Items)), slices.Repeat([]bool{true}, len(in.Items))
	for i, item := range in.Items {
		items[i] = edbatch.Item{PublicKey: toFixed[[32]byte](item.PublicKey, &err),
			Message: toFixed[[32]byte](item.Message, &err), Signature: toFixed[[64]byte](item.Signature, &err)}
	}
	for _, index := range edbatch.NewVerifier(0).FindInvalid(len(items), func(index int, item *edbatch.Item) { *item = items[index] }) {
		valid[index] = false
	}
	return object{"valid": valid}, err
}

func runBLS(in *input) (output object, err error) {
	var keys []*bls.PublicKey
	for _, key := range in.PublicKeys {
		keys = append(keys, bls.ParsePublicKey(new(toFixed[[48]byte](key, &err))))
	}
	message, signature := toFixed[[32]byte](in.Message, &err), bls.ParseSignature(new(toFixed[[96]byte](in.Signature, &err)))
	return object{"valid": bls.NewVerifier().Verify(message, bls.SumKeys(keys), signature)}, err
}

func runTransfer(in *input) (object, error) {
	transfer, err := ssz.Decode[types.Transfer](in.Transfer)
	if err != nil {
		return nil, err
	}
	hash := types.HashTransfers([]types.SignedTransfer{{Transfer: *transfer}})[0]
	domains := types.NewDomains(toFixed[[32]byte](in.GenesisRoot, &err))
	id := types.TransferID{Sender: transfer.GetSender(), Nonce: transfer.Nonce, Hash: hash}.Bytes()
	return object{"id": types.FormatHex(id[:]), "signing_root": domains.Transfer.ComputeMessage(hash)}, err
}

// history is the last accepted block of a vector and its post-state.
type history struct {
	rules *transition.Rules
	block *types.Block
	state *state.State
}

func startHistory(encodedGenesis []byte) (*history, error) {
	genesis, err := ssz.Decode[types.Genesis](encodedGenesis)
	if err != nil {
		return nil, err
	}
	genesisState, block, err := state.BuildGenesis(genesis)
	if err != nil {
		return nil, err
	}
	return &history{transition.NewRules(genesis.Config, block.Root), block, genesisState}, nil
}

func (h *history) applyBlock(encoding []byte) error {
	block, err := types.DecodeBlock(encoding)
	if err != nil {
		return err
	}
	postState, err := h.rules.ApplyBlock(h.block.Root, h.state, block, transition.Options{})
	if err == nil {
		h.block, h.state = block, postState
	}
	return err
}

func writeState(writer io.Writer, s *state.State) {
	if err := state.WriteEncoding(writer, s.GetChunks()); err != nil {
		panic("vectors: encode a state in memory: " + err.Error())
	}
}

func describeState(s *state.State, output object) object {
	hasher := sha256.New()
	writeState(hasher, s)
	output["state_root"], output["state_sha256"] = s.Commit(), types.Root(hasher.Sum(nil))
	return output
}

func runGenesis(in *input) (object, error) {
	h, err := startHistory(in.Genesis)
	if err != nil {
		return nil, err
	}
	return describeState(h.state, object{"genesis_root": h.block.Root}), nil
}

func runProposers(in *input) (object, error) {
	h, err := startHistory(in.Genesis)
	for index := 0; err == nil && index < len(in.Blocks); index++ {
		err = h.applyBlock(in.Blocks[index])
	}
	if err != nil {
		return nil, err
	}
	schedule, proposers, possible := h.state.GetSchedule(), make([]string, len(in.Slots)), make([][]string, len(in.Slots))
	for i, slot := range in.Slots {
		proposers[i] = formatNumber(schedule.GetProposer(h.rules.GenesisRoot, uint64(slot)))
		for _, entry := range h.state.Core.Sets.Active {
			if schedule.IsPossibleProposer(h.rules.GenesisRoot, uint64(slot), entry.GroupID) {
				possible[i] = append(possible[i], formatNumber(entry.GroupID))
			}
		}
	}
	return object{"proposers": proposers, "possible_proposers": possible}, nil
}

func runTransition(in *input) (object, error) {
	h, err := startHistory(in.Genesis)
	if err != nil {
		return nil, err
	}
	results := make([]object, len(in.Blocks))
	for i, encoding := range in.Blocks {
		if err := h.applyBlock(encoding); err != nil {
			results[i] = object{"error": rule.GetCode(err)}
		} else {
			results[i] = describeState(h.state, object{"block_root": h.block.Root})
		}
	}
	output := object{"results": results}
	if in.IncludeState {
		var encoding bytes.Buffer
		writeState(&encoding, h.state)
		output["state"] = types.FormatHex(encoding.Bytes())
	}
	return output, nil
}

func runCredential(in *input) error {
	h, genesisErr := startHistory(in.Genesis)
	signed, err := ssz.Decode[wire.SignedCredential](in.Credential)
	subject := toFixed[[32]byte](in.Subject, &genesisErr)
	err = cmp.Or(genesisErr, err)
	if err != nil {
		return err
	}
	for _, encoding := range in.Blocks {
		if err := h.applyBlock(encoding); err != nil {
			return err
		}
	}
	checker := wire.CredentialChecker{Signed: *signed, Role: uint8(in.Role), Subject: subject}
	return checker.Check(&h.rules.Domains, h.state, int64(in.NowMs))
}

func runRecord(in *input) error {
	handoffs, handoffsErr := ssz.Decode[types.Handoffs](in.Handoffs)
	record, recordErr := ssz.Decode[types.FinalizedRecord](in.Record)
	if err := cmp.Or(handoffsErr, recordErr); err != nil {
		return err
	}
	return withNode(in.Genesis, func(n *node) error {
		extension := n.chain.Sets.StartExtension()
		if err := extension.AddHandoffs(0, handoffs); err != nil {
			return err
		}
		return extension.VerifyRecord(record)
	})
}

func runBundle(in *input) (output object, err error) {
	err = withNode(in.Genesis, func(n *node) error {
		bundle, err := syncer.VerifyBundle(n.chain, in.Bundle)
		if err == nil {
			output = describeState(bundle.State, object{})
		}
		return err
	})
	return output, err
}
