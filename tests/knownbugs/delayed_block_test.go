//go:build knownbugs

package knownbugs

import (
	"encoding/json"
	"io"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/internal/testing/scenario"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/tests/testnet"
)

// testFirstBlockInTransit stops the signers and the nodes without stake. Those nodes restart on delayed links,
// at intervals below the delay, so that one becomes ready while the signers' first block is in transit.
func testFirstBlockInTransit(t *testing.T) {
	const stakedCount, maxLagSlots = 3, 2
	const observedDuration = 40 * time.Second // On such links a node need not become ready once the blocks have resumed.
	const linkDelay, restartInterval, outageDuration = 1200 * time.Millisecond, 800 * time.Millisecond, 10 * time.Second
	options := devnet.NewOptions()
	options.AdvertisedHost = "127.0.0.2" // Where scenario.ServeRelay listens.
	d := testnet.Create(t, stakedCount, stakedCount, options)
	var relays []func(time.Duration)
	restarted := d.AddNodes(12)
	for _, node := range d.Network.GetDirectory().Nodes {
		relays = append(relays, startRelay(d, node))
	}
	d.Must(d.Network.StartAll(d.Ctx))
	d.RequireFinalizedSlot(d.Clients, 4)
	d.WaitUntil("the nodes without stake are ready", func() bool { return d.CountReadyNodes(restarted) == len(restarted) })

	var signers []devnet.Target
	for index := range stakedCount {
		signers = append(signers, devnet.Target{Index: index, Process: devnetdir.SignerProcess})
	}
	d.Must(d.Network.Kill(signers))
	d.Must(sdk.Sleep(d.Ctx, outageDuration))
	d.Must(d.Network.Kill(restarted))
	for _, setDelay := range relays {
		setDelay(linkDelay)
	}

	var lagSlots int64
	// peerHeadSlots has, by node index, the staked nodes' highest head when that node was last seen syncing.
	peerHeadSlots, hasBeenReady := map[int]uint64{}, map[int]bool{}
	for startedCount, startTime := 0, time.Now(); time.Since(startTime) < observedDuration && lagSlots <= maxLagSlots; {
		if startedCount < len(restarted) && time.Since(startTime) >= time.Duration(startedCount)*restartInterval {
			d.Must(d.Network.Start(restarted[startedCount : startedCount+1]))
			startedCount++
			// No node becomes ready before a signer backs its peers (SYNC-BACKING-1), and the first has connected only by now.
			if startedCount == len(restarted) {
				d.Must(d.Network.Start(signers))
			}
		}
		var headSlot uint64
		for index := range stakedCount {
			headSlot = max(headSlot, d.GetSyncStatus(index).HeadSlot)
		}
		for _, target := range restarted[:startedCount] {
			if hasBeenReady[target.Index] {
				continue
			}
			status, err := d.Clients[target.Index].GetSyncStatus(d.Ctx)
			if err != nil || status.IsSyncing { // A node that is starting gives an error.
				peerHeadSlots[target.Index] = headSlot
				continue
			}
			hasBeenReady[target.Index] = true
			lagSlots = max(lagSlots, int64(peerHeadSlots[target.Index])-int64(status.HeadSlot))
		}
		d.Must(sdk.Sleep(d.Ctx, 50*time.Millisecond))
	}
	ExpectFailure(t, lagSlots > maxLagSlots, "a node became ready %d slots behind a peer's head, expected at most %d", lagSlots, maxLagSlots)
}

// startRelay relays the connections to node until the test ends, at first without a delay.
func startRelay(d *testnet.Devnet, node devnetdir.Node) (setDelay func(time.Duration)) {
	settingsReader, settingsWriter := io.Pipe()
	replyReader, replyWriter := io.Pipe()
	d.Cleanup(func() { d.Must(settingsWriter.Close()) })
	go func() {
		err := scenario.ServeRelay(d.Ctx, settingsReader, replyWriter)
		settingsReader.CloseWithError(err)
		replyWriter.CloseWithError(err)
	}()
	setDelay = func(delay time.Duration) {
		d.Must(json.NewEncoder(settingsWriter).Encode(map[string]any{
			"PeerAddress": node.GetAddress(node.PeerPort), "PeerDelayMs": delay.Milliseconds(),
			"DirectAddress": node.GetAddress(node.DirectPort), "DirectDelayMs": delay.Milliseconds(),
		}))
		_, err := replyReader.Read(make([]byte, 1))
		d.Must(err)
	}
	setDelay(0)
	return setDelay
}
