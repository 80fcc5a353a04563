package vectors

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/gossip"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

type step struct {
	ClockMs     *number `json:"clock_ms"`
	Block       *hexBytes
	Record      *hexBytes
	Topic       string
	Data        hexBytes
	Propose     *number
	Certificate *hexBytes
	Sets        *hexBytes
	Link, Frame number
}

// node is the chain and the gossip validator of a running node, over a store in memory.
type node struct {
	clock     types.ManualClock
	chain     *chain.Chain
	validator *gossip.Validator
}

func withNode(encodedGenesis []byte, use func(*node) error) error {
	h, err := startHistory(encodedGenesis)
	if err != nil {
		return err
	}
	database, err := store.Open(store.Options{FS: vfs.NewMem(), Directory: "/node", Fatal: func(err error) { panic(err) }})
	if err != nil {
		return err
	}
	defer database.Close()
	chain.InitializeStore(database, &h.rules.Config, h.state, h.block)
	n := &node{clock: types.ManualClock{UnixMs: h.rules.Config.SlotStartMs(0)}}
	n.chain, err = chain.Open(chain.Options{Rules: h.rules, Store: database, Clock: &n.clock, Logger: slog.New(slog.DiscardHandler)}, h.state)
	if err != nil {
		return err
	}
	n.validator = gossip.NewValidator(n.chain)
	n.chain.Hooks.OnChange = func(_, _ *chain.View, _ *chain.Import) { n.validator.Operations.Prune() }
	return use(n)
}

func runForkChoice(in *input) (object, error) {
	outputs := make([]object, len(in.Steps))
	err := withNode(in.Genesis, func(n *node) error {
		for i := range in.Steps {
			result := n.runStep(&in.Steps[i])
			view := n.chain.GetView()
			var highest types.Position
			if view.Highest != nil {
				highest = view.Highest.Data.Position
			}
			outputs[i] = object{
				"result": result, "head": view.Head.Root, "finalized_root": view.Finalized.Root, "finalized_horizon": formatNumber(view.Horizon.Encode()),
				"checkpoint_root": view.Checkpoint.Root, "is_diverged": n.chain.Failures.IsDiverged(),
				"highest_certificate_slot": formatNumber(highest.Encode()), "is_upgrade_required": n.chain.IsUpgradeRequired(),
			}
		}
		return nil
	})
	return object{"steps": outputs}, err
}

func (n *node) runStep(s *step) string {
	switch {
	case s.ClockMs != nil:
		n.clock.UnixMs = int64(*s.ClockMs)
		return "ok"
	case s.Block != nil:
		block, err := types.DecodeBlock(*s.Block)
		if err == nil {
			err = n.chain.ImportBlock(block)
		}
		return formatResult(err)
	case s.Record != nil:
		record, err := ssz.Decode[types.FinalizedRecord](*s.Record)
		if err == nil {
			err = n.chain.AddRecord(record)
		}
		return formatResult(err)
	case s.Certificate != nil:
		return formatResult(ssz.DecodeThen(*s.Certificate, n.addCertificate))
	case s.Propose != nil:
		return n.proposeBlock(uint64(*s.Propose))
	}
	message, err := n.validator.ValidateMessage(s.Topic, s.Data)
	switch {
	case errors.Is(err, rule.ErrReject):
		return "reject:" + formatResult(err)
	case err != nil:
		return "ignore:" + formatResult(err)
	case s.Topic == gossip.TopicBlock:
		_ = n.chain.ImportBlock(message.Block) // The step's result is the validation's.
	}
	return "accept"
}

func (n *node) proposeBlock(slot uint64) string {
	parent, parentState := n.chain.Proposals.ChooseParent(slot)
	if parent == nil {
		return "none"
	}
	var certified types.Position
	if certificate := n.chain.Proposals.ChooseCertificate(parent, parentState, slot); certificate != nil {
		certified = certificate.Data.Position
	}
	return fmt.Sprintf("%s:%d", parent.Root, certified)
}

// addCertificate stands in for the grid.
func (n *node) addCertificate(certificate *types.Certificate) error {
	committee := n.chain.States.FindVotingCommittee(&certificate.Data)
	if committee == nil {
		return rule.NewError("FC-SETS-1", rule.CodeUnknownSets, "sets_root=%s is unknown", certificate.Data.SetsRoot)
	}
	if err := n.chain.Rules.VerifyCertificate(committee, certificate); err != nil {
		return err
	}
	n.chain.AddCertificate(certificate, committee)
	return nil
}
