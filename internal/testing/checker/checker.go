// Package checker tests a recorded history against the promises in docs/promises.md. It shares
// no code with any client or with the signer: its only model of the protocol is the reference.
package checker

import (
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/types"
)

// audit holds what the checks derive from one history. The steps of Check fill it in order.
type audit struct {
	*recording.History
	config types.Config
	chain  consensus.Chain
	slotMs int64
	result *Result

	// probes and starts have each node's probes and the start times of its node process.
	probes [][]recording.Event
	starts [][]int64
	// signedHeaders has every header in a signature log, and the genesis header.
	signedHeaders map[types.Root]types.BlockHeader
	// votes has the signatures of each distinct vote.
	votes map[types.Vote][]*recording.Signature

	// finalized is the replayed chain, indexed by height.
	finalized        []finalizedBlock
	heightOfRoot     map[types.Root]int
	heightOfPosition map[types.Position]int
	setsByRoot       map[types.Root]types.Sets
	lastState        *types.State
	// proposers has the scheduled group of each slot after genesis, up to the last finalized block.
	proposers map[uint64]uint64
	// finalityTimes has, by height, when any node first reported that block or a descendant as finalized.
	finalityTimes []int64
	// nodeClaims has each node's claims about its latest finalized block, in order of time.
	nodeClaims [][]nodeClaim
	// proofTimes has, by height, when a quorum had first signed a proof for that block or a descendant.
	proofTimes []int64

	transfers     []transfer
	transferIndex map[types.TransferID]int
	// replacedRows has the indices of the transfers of each row that has several, and forkedSenders their senders.
	replacedRows  map[uint64][]int
	forkedSenders map[uint64]bool
	// repeatedSubmissionCount submissions equal an earlier one: an outbox has returned to a transfer that it had replaced.
	repeatedSubmissionCount int

	expectedFeeds []recording.Feed
	stalls        []interval
}

// Check runs every check. It fails only if the history's genesis is invalid.
func Check(recorded *recording.History) (*Result, error) {
	chain, origin, err := consensus.BuildGenesis(recorded.Genesis)
	if err != nil {
		return nil, fmt.Errorf("genesis of the history: %w", err)
	}
	a := &audit{History: recorded, config: chain.Config, chain: chain, slotMs: int64(chain.Config.SlotDurationMs), result: newResult(recorded)}
	a.expectedFeeds = newExpectedFeeds(recorded.Manifest.Feeds)
	a.indexEvents()
	a.indexSignatures(origin.Block.Header)
	a.checkRecording()
	a.readSubmissions()
	a.replayChain()
	a.checkDurability()
	a.checkStateRoots()
	a.checkSignatures()
	a.checkJoins()
	a.checkFinalityLabels()
	a.checkAnswers()
	a.checkFeeds()
	a.checkProcesses()
	a.measureRun()
	a.checkExpectations()
	a.result.computeSummary()
	return a.result, nil
}

func (a *audit) indexEvents() {
	a.probes = make([][]recording.Event, len(a.Manifest.Nodes))
	a.starts = make([][]int64, len(a.Manifest.Nodes))
	for _, event := range a.Events {
		switch {
		case event.Kind == recording.KindProbe:
			a.probes[event.Node] = append(a.probes[event.Node], event)
		case event.Kind == recording.KindStart && event.Process == recording.ProcessNode:
			a.starts[event.Node] = append(a.starts[event.Node], event.TimeMs)
		}
	}
}

// hasStarted reports whether a node process started in fromMs..toMs.
func (a *audit) hasStarted(node int, fromMs, toMs int64) bool {
	index, _ := slices.BinarySearch(a.starts[node], fromMs)
	return index < len(a.starts[node]) && a.starts[node][index] <= toMs
}

// describeNode names a node and a time in a violation.
func (a *audit) describeNode(node int, timeMs int64) string {
	return fmt.Sprintf("node=%d (%s) at clock_slot=%.2f (time_ms=%d)", node, a.Manifest.Nodes[node].Client, a.toSlots(timeMs-a.config.SlotStartMs(0)), timeMs)
}

func (a *audit) toSlots(durationMs int64) float64 { return float64(durationMs) / float64(a.slotMs) }

// addViolation records a violation of the named check.
func (a *audit) addViolation(name, format string, arguments ...any) {
	check := a.result.GetCheck(name)
	check.ViolationCount++
	if len(check.Violations) < maxListedViolations {
		check.Violations = append(check.Violations, fmt.Sprintf(format, arguments...))
	}
}

// countObservation records that the named check examined one more observation.
func (a *audit) countObservation(name string) { a.result.GetCheck(name).ObservationCount++ }

// markExercised records that the run put the named check to the test, if isExercised.
func (a *audit) markExercised(name string, isExercised bool) {
	check := a.result.GetCheck(name)
	check.IsExercised = check.IsExercised || isExercised
}
