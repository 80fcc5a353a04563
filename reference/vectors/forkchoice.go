package vectors

import (
	"fmt"

	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/forkchoice"
	"puddlewick.example/puddlewick/reference/gossip"
	"puddlewick.example/puddlewick/reference/transition"
)

// Step is one step of a fork-choice case. Exactly one of its forms is set.
type Step struct {
	ClockMs     *Uint  `json:"clock_ms,omitempty"`
	Block       *Bytes `json:"block,omitempty"`
	Record      *Bytes `json:"record,omitempty"`
	Certificate *Bytes `json:"certificate,omitempty"`
	Topic       string `json:"topic,omitempty"`
	Data        *Bytes `json:"data,omitempty"`
	Propose     *Uint  `json:"propose,omitempty"`
}

// ForkChoice is the input of the kind fork_choice.
type ForkChoice struct {
	Genesis Bytes  `json:"genesis"`
	Steps   []Step `json:"steps"`
}

// Kind implements Input.
func (ForkChoice) Kind() string { return "fork_choice" }

// Run implements Input.
func (in ForkChoice) Run(failures *Failures) Object {
	run := StartForkChoice(in.Genesis)
	for _, step := range in.Steps {
		run.ApplyStep(step)
	}
	*failures = run.Failures
	return run.GetOutput()
}

// ForkChoiceRun runs a fork-choice case one step at a time, so that a generator can build on each result.
// Each method that applies a step appends it to Input and returns its result.
type ForkChoiceRun struct {
	Input    ForkChoice
	Failures Failures
	// Store is for reading only.
	Store   *forkchoice.Store
	node    *gossip.Node
	outputs []Object
}

// StartForkChoice returns a run without steps.
func StartForkChoice(genesis Bytes) *ForkChoiceRun {
	store := forkchoice.NewStore(requireGenesis(genesis))
	return &ForkChoiceRun{Input: ForkChoice{Genesis: genesis, Steps: []Step{}}, Store: store, node: gossip.NewNode(store), outputs: []Object{}}
}

// SetClock applies a clock step.
func (r *ForkChoiceRun) SetClock(nowMs int64) string {
	return r.ApplyStep(Step{ClockMs: new(Uint(nowMs))})
}

// ImportBlock applies a block step.
func (r *ForkChoiceRun) ImportBlock(block Bytes) string { return r.ApplyStep(Step{Block: &block}) }

// AddRecord applies a record step.
func (r *ForkChoiceRun) AddRecord(record Bytes) string { return r.ApplyStep(Step{Record: &record}) }

// AddCertificate applies a certificate step.
func (r *ForkChoiceRun) AddCertificate(certificate Bytes) string {
	return r.ApplyStep(Step{Certificate: &certificate})
}

// Publish applies a gossip step.
func (r *ForkChoiceRun) Publish(topic string, data Bytes) string {
	return r.ApplyStep(Step{Topic: topic, Data: &data})
}

// Propose applies a proposal step.
func (r *ForkChoiceRun) Propose(slot uint64) string {
	return r.ApplyStep(Step{Propose: new(Uint(slot))})
}

// ApplyStep applies any step.
func (r *ForkChoiceRun) ApplyStep(step Step) string {
	result := r.getResult(step)
	r.node.PruneOperations()
	r.Input.Steps = append(r.Input.Steps, step)
	highest, _ := r.Store.GetHighestCertificate()
	r.outputs = append(r.outputs, Object{
		"result":                   result,
		"head":                     r.Store.GetHead().Block.Root(),
		"finalized_root":           r.Store.GetFinalized().Block.Root(),
		"finalized_horizon":        Uint(r.Store.GetFinalizedHorizon().Encode()),
		"checkpoint_root":          r.Store.GetCheckpoint().Root(),
		"highest_certificate_slot": Uint(highest.Data.Position.Encode()),
		"is_upgrade_required":      r.Store.IsUpgradeRequired(),
		"is_diverged":              r.Store.IsDiverged(),
	})
	return result
}

func (r *ForkChoiceRun) getResult(step Step) string {
	switch {
	case step.ClockMs != nil:
		r.Store.SetClock(int64(*step.ClockMs))
		return "ok"
	case step.Block != nil:
		var block types.SignedBlock
		if err := decodeValue(*step.Block, &block); err != nil {
			return r.Failures.Add(err)
		}
		return r.Failures.Add(r.Store.ImportBlock(&block))
	case step.Record != nil:
		var record types.FinalizedRecord
		if err := decodeValue(*step.Record, &record); err != nil {
			return r.Failures.Add(err)
		}
		return r.Failures.Add(r.Store.AddRecord(&record))
	case step.Certificate != nil:
		return r.Failures.Add(r.handleCertificate(*step.Certificate))
	case step.Propose != nil:
		proposal, ok := r.Store.ChooseProposal(uint64(*step.Propose))
		if !ok {
			return "none"
		}
		var certified types.Position
		for _, certificate := range proposal.Certificates {
			certified = certificate.Data.Position
		}
		return fmt.Sprintf("%s:%d", proposal.Parent.Block.Root(), certified)
	}
	verdict, err := r.node.HandleMessage(step.Topic, *step.Data)
	requireNoError(err)
	r.Failures.Add(verdict.Cause)
	return verdict.String()
}

func (r *ForkChoiceRun) handleCertificate(data Bytes) error {
	var certificate types.Certificate
	if err := decodeValue(data, &certificate); err != nil {
		return err
	}
	sets, found := r.Store.FindSets(certificate.Data.SetsRoot)
	if !found {
		return rule.Errorf("FC-SETS-1", rule.UnknownSets, "sets_root=%s is unknown", certificate.Data.SetsRoot)
	}
	if err := transition.VerifyCertificate(r.Store.Chain, sets, certificate); err != nil {
		return err
	}
	r.Store.CacheCertificate(sets, certificate)
	return nil
}

// DropLastStep removes the last step from the input and the output, but not its effects, so no step may follow.
func (r *ForkChoiceRun) DropLastStep() {
	r.Input.Steps, r.outputs = r.Input.Steps[:len(r.outputs)-1], r.outputs[:len(r.outputs)-1]
}

// GetOutput returns the expected output for the steps so far.
func (r *ForkChoiceRun) GetOutput() Object { return Object{"steps": r.outputs} }
