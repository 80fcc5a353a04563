package runner

import (
	"fmt"
	"log/slog"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/gossip"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

type step struct {
	ClockMs                          *number `json:"clock_ms"`
	Propose                          *number
	Block, Record, Certificate, Sets *byteString
	Topic                            string
	Link, Frame                      number
	Data                             byteString
}

// isolatedNode is a node without peers or signers. It implements gossip.Host.
type isolatedNode struct {
	chain     *chain.Chain
	clock     *clock.Manual
	validator *gossip.Validator
}

func (*isolatedNode) WaitForImport(types.Root) {}

func (*isolatedNode) SubmitMessage(string, []byte) {}

func (*isolatedNode) HandleRoute(*types.Route) {}

func (*isolatedNode) HandleManifest(*types.BlockManifest) {}

func (*isolatedNode) HandlePreview(*types.Preview) {}

func (n *isolatedNode) QueueImport(block *types.Block) func() {
	return func() { _ = n.chain.ImportBlock(block) }
}

func (n *isolatedNode) handleCertificate(encoded []byte) error {
	certificate, err := types.Decode[types.Certificate](encoded)
	if err != nil {
		return err
	}
	committee := n.chain.States.GetCommittee(certificate.Data.SetsRoot)
	if committee == nil {
		return types.Reject("FC-SETS-1", types.CodeUnknownSets, "sets_root=%s is not known", certificate.Data.SetsRoot)
	}
	if err := n.chain.Processor.VerifyCertificate(committee, certificate); err != nil {
		return err
	}
	n.chain.HandleCertificate(certificate, committee)
	return nil
}

func runForkChoice(in *input) (object, error) {
	genesis, err := startChain(in.Genesis)
	if err != nil {
		return nil, err
	}
	node, store := &isolatedNode{clock: clock.NewManual(genesis.GetSlotStart(0))}, new(memstore.Store)
	chain.InitializeStore(store, genesis.Config, &genesis.block.Header, genesis.state)
	node.chain, err = chain.Open(chain.Options{
		Processor: genesis.Processor, Store: store, Clock: node.clock, Logger: slog.Default(),
		LoadGenesis: func() (*state.State, error) { return genesis.state, nil },
	})
	if err != nil {
		return nil, err
	}
	node.validator = gossip.NewValidator(node.chain, node.clock, node)
	outputs := []object{}
	for _, current := range in.Steps {
		result := node.runStep(&current)
		node.validator.ExpireMessages()
		view := node.chain.GetView()
		var highestSlot uint64
		if view.Highest != nil {
			highestSlot = view.Highest.Data.Round
		}
		outputs = append(outputs, object{
			"result": result, "head": view.Head.Root, "finalized_root": view.Finalized.Root, "checkpoint_root": view.Checkpoint.Root,
			"finalized_horizon": view.Horizon, "highest_certificate_slot": fmt.Sprint(highestSlot),
			"is_upgrade_required": node.chain.IsUpgradeRequired(), "is_diverged": node.chain.Failures.GetDivergence() != nil,
		})
	}
	return object{"steps": outputs}, nil
}

func (n *isolatedNode) runStep(current *step) string {
	switch {
	case current.ClockMs != nil:
		n.clock.Set(time.UnixMilli(int64(*current.ClockMs)))
		return "ok"
	case current.Block != nil:
		block, err := types.DecodeBlock(*current.Block)
		if err == nil {
			err = n.chain.ImportBlock(block)
		}
		return formatResult(err)
	case current.Record != nil:
		record, err := types.Decode[types.FinalizedRecord](*current.Record)
		if err == nil {
			err = n.chain.HandleRecord(record)
		}
		return formatResult(err)
	case current.Certificate != nil:
		return formatResult(n.handleCertificate(*current.Certificate))
	case current.Propose != nil:
		proposal, err := n.chain.PlanBlock(uint64(*current.Propose))
		if err != nil {
			return "none"
		}
		return fmt.Sprintf("%s:%d", proposal.Parent.Root, append(proposal.Certificates, types.Certificate{})[0].Data.Round)
	}
	result := n.validator.ValidateMessage(current.Topic, current.Data)
	if result.Effect != nil {
		result.Effect()
	}
	if result.Verdict == gossip.Accept {
		return result.Verdict.String()
	}
	return result.Verdict.String() + ":" + formatResult(result.Cause)
}
