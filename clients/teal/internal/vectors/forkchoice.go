package vectors

import (
	"errors"
	"fmt"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/gossip"
	"puddlewick.example/puddlewick/clients/teal/internal/jsontext"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

type step struct {
	ClockMs                          *jsontext.Uint `json:"clock_ms"`
	Propose                          *jsontext.Uint
	Block, Record, Certificate, Sets *inputBytes
	Link, Frame                      jsontext.Uint
	Topic                            string
	Data                             inputBytes
}

// stepRunner is a ready node without peers or signers.
type stepRunner struct {
	chain     *chain.Chain
	validator *gossip.Validator
	nowMs     int64
}

func runForkChoice(in *input) (object, error) {
	genesis, err := openGenesis(in)
	if err != nil {
		return nil, err
	}
	tree, err := chain.NewAtGenesis(chain.Parameters{
		Verifier: genesis.verifier, GenesisSet: genesis.state.Core.Sets.Active, Store: chain.NewMemoryStore(), ComputeRoot: (*state.State).ComputeRoot,
	}, genesis.state, genesis.block)
	if err != nil {
		return nil, err
	}
	runner := &stepRunner{tree, gossip.NewValidator(tree), genesis.verifier.GetSlotStartMs(0)}
	outputs := make([]object, len(in.Steps))
	for index := range in.Steps {
		result, err := runner.runStep(&in.Steps[index])
		if types.IsFatal(err) {
			return nil, fmt.Errorf("steps[%d]: %w", index, err)
		}
		runner.validator.Expire(runner.nowMs)
		view := tree.GetView()
		var highest types.Position
		if view.HighestCertificate != nil {
			highest = view.HighestCertificate.Data.Position
		}
		outputs[index] = object{
			"result": result, "head": jsontext.FormatRoot(view.GetHead().Root), "finalized_root": jsontext.FormatRoot(view.GetFinalized().Root),
			"finalized_horizon": jsontext.Uint(view.FinalizedHorizon.Encoded), "checkpoint_root": jsontext.FormatRoot(view.Checkpoint.ComputeRoot()),
			"is_diverged": tree.GetDivergence() != nil, "is_upgrade_required": tree.IsUpgradeRequired(runner.nowMs),
			"highest_certificate_slot": jsontext.Uint(highest.Encoded),
		}
	}
	return object{"steps": outputs}, nil
}

func (r *stepRunner) runStep(current *step) (string, error) {
	switch {
	case current.ClockMs != nil:
		r.nowMs = int64(*current.ClockMs)
		return "ok", nil
	case current.Block != nil:
		block, err := types.Decode[types.SignedBlock](*current.Block)
		if err == nil {
			err = r.chain.Import(block, r.nowMs)
		}
		return formatResult(err), err
	case current.Record != nil:
		record, err := types.Decode[types.FinalizedRecord](*current.Record)
		if err == nil {
			err = r.chain.AddRecord(record, r.nowMs)
		}
		return formatResult(err), err
	case current.Certificate != nil:
		err := r.addCertificate(*current.Certificate)
		return formatResult(err), err
	case current.Propose != nil:
		return r.proposeBlock(uint64(*current.Propose))
	case current.Topic != "":
		return r.receiveGossip(current.Topic, current.Data)
	}
	return "", errors.New("the step has none of clock_ms, block, record, certificate, propose and topic")
}

func (r *stepRunner) proposeBlock(slot uint64) (string, error) {
	parent := r.chain.SelectParent(slot, r.nowMs)
	if parent == nil {
		return "none", nil
	}
	block, err := r.chain.BuildBlock(parent, slot, state.Candidates{})
	if err != nil || block == nil {
		return "none", err
	}
	var certified types.Position
	if len(block.Body.Certificates) > 0 {
		certified = block.Body.Certificates[0].Data.Position
	}
	return fmt.Sprintf("%#x:%d", parent.Root, certified), nil
}

func (r *stepRunner) receiveGossip(topic string, data []byte) (string, error) {
	message, err := gossip.Decode(topic, data)
	if err == nil {
		err = r.validator.Validate(message, r.nowMs)
	}
	switch {
	case gossip.IsIgnored(err):
		return "ignore:" + formatResult(err), err
	case err != nil:
		return "reject:" + formatResult(err), err
	}
	if block, isBlock := message.(*types.SignedBlock); isBlock {
		err = r.chain.Import(block, r.nowMs)
	}
	return "accept", err
}

func (r *stepRunner) addCertificate(data []byte) error {
	certificate, err := types.Decode[types.Certificate](data)
	if err != nil {
		return err
	}
	voters := r.chain.GetView().FindVoters(&certificate.Data)
	if voters == nil {
		return types.Reject("FC-SETS-1", types.CodeUnknownSets, "sets_root=%#x is unknown or retired", certificate.Data.SetsRoot)
	}
	if err := r.chain.Verifier.VerifyCertificate(voters, certificate); err != nil {
		return err
	}
	return r.chain.AddCertificate(certificate, voters, r.nowMs)
}
