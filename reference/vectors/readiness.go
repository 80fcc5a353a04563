package vectors

import "puddlewick.example/puddlewick/reference/readiness"

// Readiness is the input of the kind readiness.
type Readiness struct {
	readiness.View
	Stakes []Uint `json:"stakes"`
}

// NewReadiness returns view as an input.
func NewReadiness(view readiness.View) Readiness { return Readiness{view, ConvertUints(view.Stakes)} }

// Kind implements Input.
func (Readiness) Kind() string { return "readiness" }

// Run implements Input.
func (in Readiness) Run(failures *Failures) Object {
	view := in.View
	view.Stakes = nil
	for _, stake := range in.Stakes {
		view.Stakes = append(view.Stakes, uint64(stake))
	}
	decision := readiness.Decide(view)
	switch {
	case decision.IsReady:
	case view.IsReady:
		failures.addRule("SYNC-READY-3")
	default:
		failures.addRule("SYNC-READY-2")
	}
	return Object{"is_ready": decision.IsReady, "reason": decision.Reason, "is_behind": decision.IsBehind}
}
