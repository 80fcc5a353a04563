package runner

import (
	"fmt"
	"log/slog"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/bls"
	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/gossip"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

type step struct {
	ClockMs       *number `json:"clock_ms"`
	Propose       *number
	Block, Record *byteString
	Topic         string
	Data          byteString
}

// isolatedNode is a node without peers or signers. It implements gossip.Host.
type isolatedNode struct {
	chain     *chain.Chain
	clock     *clock.Manual
	validator *gossip.Validator
}

func (*isolatedNode) VerifyBatched(items []bls.Item) bool { return bls.FindInvalid(items) == nil }
func (*isolatedNode) WaitForImport(types.Root)            {}
func (*isolatedNode) Submit(string, []byte)               {}
func (*isolatedNode) HandleVote(*types.SignedVote, bool)  {}
func (*isolatedNode) HandleRoute()                        {}

func (*isolatedNode) AssembleBlock(types.Root, *types.BlockManifest) {}

func (n *isolatedNode) ImportBlock(block *types.Block) func() {
	return func() { _ = n.chain.Import(block) }
}

func runForkChoice(in *input) (object, error) {
	genesis, err := startChain(in.Genesis)
	if err != nil {
		return nil, err
	}
	node, store := &isolatedNode{clock: clock.NewManual(genesis.GetSlotStart(0))}, new(memstore.Store)
	chain.Initialize(store, genesis.Config, &genesis.block.Header, genesis.state)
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
		node.validator.Expire()
		view := node.chain.GetView()
		outputs = append(outputs, object{
			"result": result, "head": view.Head.Root, "finalized_root": view.Finalized.Root, "checkpoint_root": view.Checkpoint.Root,
			"finalized_boundary": fmt.Sprint(node.chain.GetBoundaryOf(view)), "is_diverged": node.chain.Failures.GetDivergence() != nil,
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
			err = n.chain.Import(block)
		}
		return formatResult(err)
	case current.Record != nil:
		record, err := types.Decode[types.FinalizedRecord](*current.Record)
		if err == nil {
			err = n.chain.HandleRecord(record)
		}
		return formatResult(err)
	case current.Propose != nil:
		proposal, err := n.chain.PrepareProposal(uint64(*current.Propose))
		if err != nil {
			return "none"
		}
		return fmt.Sprintf("%s:%d", proposal.ParentRoot, append(proposal.Certificates, types.Certificate{})[0].Data.Slot)
	}
	result := n.validator.Validate(current.Topic, current.Data)
	if result.Effect != nil {
		result.Effect()
	}
	if result.Verdict == gossip.Accept {
		return result.Verdict.String()
	}
	return result.Verdict.String() + ":" + formatResult(result.Cause)
}
