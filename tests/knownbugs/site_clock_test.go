//go:build knownbugs

package knownbugs

import (
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/tests/testnet"
)

// testSiteWithWrongClock restarts one site first after an outage, with its clocks an hour ahead. It has half
// of the nodes of three of the four members, which is 37.5% of the stake. Then its clocks are corrected,
// and all other processes start.
func testSiteWithWrongClock(t *testing.T) {
	const wrongClockDuration, recoveryTimeout = 20 * time.Second, 40 * time.Second
	options := devnet.NewOptions()
	options.ProtocolVersion = types.Version2 // finality/site-with-wrong-clock.yaml shows the fix in version 3.
	d := testnet.Create(t, 24, 4, options)
	d.Must(d.Network.StartAll(d.Ctx))
	d.RequireFinalizedSlot(d.Clients, 1)
	var site, others []devnet.Target
	nodeCountByMember := map[uint64]int{}
	for _, node := range d.Network.GetDirectory().Nodes {
		targets, err := d.Network.GetTargets(node.Index)
		d.Must(err)
		nodeCountByMember[node.Member]++
		if node.Member < 3 && nodeCountByMember[node.Member] <= 3 {
			site = append(site, targets...)
		} else {
			others = append(others, targets...)
		}
	}
	setSiteClockOffset := func(offset time.Duration) {
		for _, target := range site {
			d.Must(d.Network.SetFaults(target, devnet.Faults{ClockOffsetMs: offset.Milliseconds()}))
		}
	}
	d.Must(d.Network.Kill(slices.Concat(site, others)))
	setSiteClockOffset(time.Hour)
	d.StartTargets(site)
	d.Must(sdk.Sleep(d.Ctx, wrongClockDuration))
	setSiteClockOffset(0)
	d.Must(sdk.Sleep(d.Ctx, time.Second)) // The processes poll their fault files.
	d.StartTargets(others)

	restartSlot := d.GetClockSlot()
	finalizedSlot := testnet.WaitForFinalizedSlot(d.Shell, d.Clients, restartSlot, recoveryTimeout)
	futureSignerCount := 0
	for index := range d.Clients {
		if readHighestSignedSlot(d, index) > d.GetClockSlot()+1 {
			futureSignerCount++
		}
	}
	if finalizedSlot < restartSlot && futureSignerCount == 0 {
		t.Fatalf("finalized_slot=%d, expected at least %d, because no signer has signed for a future slot", finalizedSlot, restartSlot)
	}
	ExpectFailure(t, futureSignerCount > 0, "%d signers have signed for a future slot, expected 0; finalized_slot=%d at clock_slot=%d",
		futureSignerCount, finalizedSlot, d.GetClockSlot())
}

func readHighestSignedSlot(d *testnet.Devnet, index int) (highestSlot uint64) {
	content, err := os.ReadFile(d.Network.GetDirectory().GetSignatureLogPath(index))
	d.Must(err)
	for line := range strings.Lines(string(content)) {
		if !strings.HasSuffix(line, "\n") { // The signer is appending it.
			break
		}
		var entry struct {
			Slot uint64 `json:"slot,string"`
		}
		d.Must(json.Unmarshal([]byte(line), &entry))
		highestSlot = max(highestSlot, entry.Slot)
	}
	return highestSlot
}
