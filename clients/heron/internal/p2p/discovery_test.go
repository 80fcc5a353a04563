package p2p

import (
	"testing"

	"puddlewick.example/puddlewick/clients/heron/internal/addressbook"
)

// The expected count is 500 with a standard deviation of 16. A uniform choice of entries gives 4.
func TestReporterWithManyKeysGetsNoMoreDials(t *testing.T) {
	entries := []*addressbook.SavedEntry{{Reporter: 1}}
	for range 256 {
		entries = append(entries, &addressbook.SavedEntry{Reporter: 2})
	}
	selectedCount := 0
	for range 1000 {
		if selectRandomEntry(entries) == &entries[0].Entry {
			selectedCount++
		}
	}
	if selectedCount < 250 {
		t.Fatalf("reporter 1's only entry was selected %d of 1000 times, expected about 500", selectedCount)
	}
}
