package checker

import (
	"archive/zip"
	"iter"
	"os"
	"slices"
	"testing"

	"puddlewick.example/puddlewick/internal/testing/recording"
)

// The nodes of testdata/scenario.yaml that have a role in the tests.
const (
	killedNode = 0
	wipedNode  = 1
	bankNode   = 2
	steadyNode = 4
	joinerNode = 7
)

// fixture is a copy of a history that real nodes produced, for a test to alter.
type fixture struct {
	*recording.History
	t         *testing.T
	directory string
}

func loadFixture(t *testing.T) *fixture { return loadArchive(t, "testdata/history.zip") }

func loadArchive(t *testing.T, path string) *fixture {
	t.Helper()
	archive, err := zip.OpenReader(path)
	if err != nil {
		t.Fatal(err)
	}
	defer archive.Close()
	f := &fixture{t: t, directory: t.TempDir()}
	f.requireNoError(os.CopyFS(f.directory, archive))
	f.reloadHistory()
	return f
}

func (f *fixture) requireNoError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) reloadHistory() {
	var err error
	f.History, err = recording.Load(f.directory)
	f.requireNoError(err)
}

func (f *fixture) checkHistory() *Result {
	result, err := Check(f.History)
	f.requireNoError(err)
	return result
}

func (f *fixture) getTime(slot uint64) int64 { return f.Genesis.Config.SlotStartMs(slot) }

// findEvent returns a node's first event of a kind from a slot's start on.
func (f *fixture) findEvent(kind recording.Kind, node int, slot uint64) *recording.Event {
	return findFirst(f, f.Events, func(event recording.Event) bool {
		return event.Kind == kind && event.Node == node && event.TimeMs >= f.getTime(slot)
	})
}

// findProbe returns a node's first probe with a state from a slot's start on.
func (f *fixture) findProbe(state string, node int, slot uint64) *recording.Event {
	return findFirst(f, f.Events, func(event recording.Event) bool {
		return event.State == state && event.Node == node && event.TimeMs >= f.getTime(slot)
	})
}

// editProbes changes every probe of a node from the start of fromSlot to the start of toSlot.
func (f *fixture) editProbes(node int, fromSlot, toSlot uint64, edit func(*recording.Event)) {
	for index := range f.Events {
		if event := &f.Events[index]; event.Kind == recording.KindProbe && event.Node == node &&
			f.getTime(fromSlot) <= event.TimeMs && event.TimeMs < f.getTime(toSlot) {
			edit(event)
		}
	}
}

func (f *fixture) deleteEvents(isDeleted func(recording.Event) bool) {
	f.Events = slices.DeleteFunc(f.Events, isDeleted)
	f.Manifest.EventCount = len(f.Events)
}

// findVote returns the steady node's first vote from a slot on.
func (f *fixture) findVote(slot uint64) *recording.Signature {
	return findFirst(f, f.Signatures, func(signature recording.Signature) bool {
		return signature.Vote != nil && signature.GroupID == steadyNode && signature.GetSlot() >= slot
	})
}

func findFirst[T any](f *fixture, values []T, isMatch func(T) bool) *T {
	f.t.Helper()
	index := slices.IndexFunc(values, isMatch)
	if index < 0 {
		f.t.Fatalf("the fixture has no matching %T", *new(T))
	}
	return &values[index]
}

// editRecords replaces a stream by an edited copy, and returns its length.
func editRecords[T any](f *fixture, stream *iter.Seq2[T, error], edit func([]T) []T) int {
	var records []T
	for record, err := range *stream {
		f.requireNoError(err)
		records = append(records, record)
	}
	records = edit(records)
	*stream = func(yield func(T, error) bool) {
		for _, record := range records {
			if !yield(record, nil) {
				return
			}
		}
	}
	return len(records)
}

func (f *fixture) editAnswers(edit func([]recording.Answer) []recording.Answer) {
	f.Manifest.AnswerCount = editRecords(f, &f.Answers, edit)
}

func (f *fixture) editAnswer(status string, edit func(*recording.Answer)) {
	f.editAnswers(func(answers []recording.Answer) []recording.Answer {
		edit(findFirst(f, answers, func(answer recording.Answer) bool { return answer.Status == status }))
		return answers
	})
}

// appendAnswerAfter adds answer delayMs after bankNode's first answer with status, for the same
// transfer. A StartMs other than 0 is relative to that first answer too.
func (f *fixture) appendAnswerAfter(status string, delayMs int64, answer recording.Answer) {
	f.editAnswers(func(answers []recording.Answer) []recording.Answer {
		first := findFirst(f, answers, func(answer recording.Answer) bool { return answer.Node == bankNode && answer.Status == status })
		answer.ID, answer.Node, answer.TimeMs = first.ID, first.Node, first.TimeMs+delayMs
		if answer.StartMs != 0 {
			answer.StartMs += first.TimeMs
		}
		return append(answers, answer)
	})
}

// freezeChain makes a node repeat its probe of fromSlot, without an event, until toSlot.
func (f *fixture) freezeChain(node int, fromSlot, toSlot uint64) {
	frozen := *f.findProbe(recording.StateReady, node, fromSlot)
	f.editProbes(node, fromSlot, toSlot, func(probe *recording.Event) {
		frozen.StartMs, frozen.TimeMs = probe.StartMs, probe.TimeMs
		*probe = frozen
	})
	f.deleteEvents(func(event recording.Event) bool {
		return event.Node == node && event.Kind != recording.KindProbe && f.getTime(fromSlot) <= event.TimeMs && event.TimeMs < f.getTime(toSlot)
	})
}

func (f *fixture) addFault(action recording.Action, node int, fromSlot, toSlot uint64) {
	f.Manifest.Faults = append(f.Manifest.Faults,
		recording.Fault{Action: action, Nodes: []int{node}, Process: recording.ProcessNode, StartMs: f.getTime(fromSlot), EndMs: f.getTime(toSlot)})
}

func (f *fixture) editSubmissions(edit func([]recording.Submission) []recording.Submission) {
	f.Manifest.RowCount = editRecords(f, &f.Submissions, edit)
}
