package node

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

func TestSlotCountsOnceWhenAnIncludableTransferIsOmittedForFourIntervals(t *testing.T) {
	f := newStreamingFixture(t, 16)
	transfers := signTransfers(f.NewSender(0), 2)
	f.submitTransfers(transfers)
	tip := f.importInitial(f.Genesis, 1)
	sample := regexp.MustCompile(fmt.Sprintf(`puddlewick_omitting_slots_total\{member="%d".*`, tip.State.Groups[tip.Header.Proposer].Member))
	// The third segment advances the sender's nonce, which restarts the wait of its second transfer.
	for index, expected := range []string{"", "", "", "", "", "", "1", "1"} {
		f.clock.advanceTime(f.core.chain.GetSegmentInterval())
		var included []types.SignedTransfer
		if index == 2 {
			included = transfers[:1]
		}
		tip = f.ExtendSegment(tip, included...)
		f.ImportBlocks(f.core.chain, tip)
		f.core.pool.DropObsolete()
		if actual := sample.FindString(f.scrapeMetrics()); actual[strings.LastIndex(actual, " ")+1:] != expected {
			t.Fatalf("SEGMENT-OMIT-1: sample=%q after %d intervals, expected the value %q", actual, index+1, expected)
		}
	}
}
