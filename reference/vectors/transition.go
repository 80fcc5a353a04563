package vectors

import (
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/ssz"
)

// Transition is the input of the kind transition.
type Transition struct {
	Genesis      Bytes   `json:"genesis"`
	Blocks       []Bytes `json:"blocks"`
	IncludeState bool    `json:"include_state,omitempty"`
}

// Kind implements Input.
func (Transition) Kind() string { return "transition" }

// Run implements Input.
func (in Transition) Run(failures *Failures) Object {
	run := StartTransition(in.Genesis)
	run.Input.IncludeState = in.IncludeState
	for _, block := range in.Blocks {
		run.ApplyBlock(block)
	}
	*failures = run.Failures
	return run.GetOutput()
}

// TransitionRun runs a transition case one block at a time, so that a generator can build on each result.
type TransitionRun struct {
	Input    Transition
	Failures Failures
	// Head is the last accepted block.
	Head    consensus.Snapshot
	chain   consensus.Chain
	results []Object
}

// StartTransition returns a run without blocks.
func StartTransition(genesis Bytes) *TransitionRun {
	chain, origin := requireGenesis(genesis)
	return &TransitionRun{Input: Transition{Genesis: genesis, Blocks: []Bytes{}}, Head: origin, chain: chain, results: []Object{}}
}

// ApplyBlock appends block to the input and applies it to the head. It returns "ok" or the rejection code.
func (r *TransitionRun) ApplyBlock(block Bytes) string {
	r.Input.Blocks = append(r.Input.Blocks, block)
	snapshot, err := applyEncodedBlock(r.chain, r.Head, block)
	code := r.Failures.Add(err)
	if err != nil {
		r.results = append(r.results, Object{"error": code})
		return code
	}
	r.Head = snapshot
	r.results = append(r.results, Object{"block_root": snapshot.Block.Root(),
		"state_root": snapshot.Block.Header.StateRoot, "state_sha256": hashEncoding(snapshot.State)})
	return code
}

// GetOutput returns the expected output for the blocks so far.
func (r *TransitionRun) GetOutput() Object {
	output := Object{"results": r.results}
	if r.Input.IncludeState {
		output["state"] = ssz.FormatHex(Encode(r.Head.State))
	}
	return output
}
