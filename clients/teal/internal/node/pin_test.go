package node

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"puddlewick.example/puddlewick/clients/teal/internal/options"
	"puddlewick.example/puddlewick/clients/teal/internal/p2p"
	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// recordingPorts counts the requests of each kind, and keeps the last demand for dials.
type recordingPorts struct {
	servingPorts
	requestCounts [256]atomic.Int64
	demand        p2p.DialDemand
}

func (p *recordingPorts) RequestDials(demand p2p.DialDemand) { p.demand = demand }

func (p *recordingPorts) Request(ctx context.Context, key types.EdKey, kind uint8, request any, receive func([]byte) error) error {
	p.requestCounts[kind].Add(1)
	return p.servingPorts.Request(ctx, key, kind, request, receive)
}

func (f *fixture) setPeerPort(port PeerPort) {
	f.Host, f.Syncer = port, syncer.New(f.Chain, port, syncer.SystemClock{}, f.store, f.verifier, f.Logger)
}

func (f *fixture) runSyncer(t *testing.T, slotCount int64) {
	ctx, cancel := context.WithTimeout(t.Context(), f.Network.GetDuration(slotCount))
	defer cancel()
	f.Syncer.Run(ctx)
}

func TestPrunedPinIsReportedUntilAPeerHasIt(t *testing.T) {
	for _, hasCheckpoint := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			pruned, archive, joiner := newFixture(t, 1), newFixture(t, 1), newFixture(t, 44)
			pruned.importBlocks(t, 44, true)
			archive.importBlocks(t, 44, true)
			pinned, err := archive.EvaluateSnapshot().GetCheckpoint(1)
			testchain.Check(t, errors.Join(err, pruned.store.Prune(types.NewPlainPosition(16))))
			joiner.pin = &options.Pin{Root: pinned.ComputeRoot(), Epoch: 1}
			joiner.Chain.withLockAndPublish(func() { joiner.Chain.isPinned = false })
			if hasCheckpoint {
				joiner.adoptCheckpoint(t, pruned)
			}
			var output strings.Builder
			joiner.Logger = slog.New(slog.NewTextHandler(&output, nil))
			ports := &recordingPorts{servingPorts: servingPorts{server: pruned}}
			joiner.setPeerPort(ports)
			joiner.runSyncer(t, 4)
			ports.requestCounts[wire.RequestAncestors].Store(0)
			joiner.runSyncer(t, 8)
			if count := ports.requestCounts[wire.RequestAncestors].Load(); count != 1 {
				t.Errorf("has_checkpoint=%t: request_count=%d in 8 slots, expected 1", hasCheckpoint, count)
			}
			slotScheduler := newScheduler(joiner.Node)
			slotScheduler.startSlot(44)
			slotScheduler.runHalfSlot()
			slotScheduler.runHalfSlot()
			slotScheduler.maintenance.Wait()
			if log := output.String(); strings.Count(log, "no peer has the pinned block") != 1 ||
				!strings.Contains(log, "earliest_slot=16") || strings.Contains(log, "excluded") || !ports.demand.NeedsNewPeer {
				t.Errorf("has_checkpoint=%t: needs_new_peer=%t and log=%q, expected a dial, one error and no exclusion", hasCheckpoint, ports.demand.NeedsNewPeer, log)
			}
			ctx, cancel := context.WithCancel(t.Context())
			cancel()
			joiner.logProgress(ctx)
			if expected := `waiting_for="a peer that has not pruned`; !strings.Contains(output.String(), expected) {
				t.Errorf("log=%q, expected %q", output.String(), expected)
			}
			ports.server = archive
			joiner.runSyncer(t, 12)
			if _, isUnavailable := joiner.Syncer.FindPinUnavailability(); isUnavailable || !joiner.EvaluateSnapshot().IsPinned {
				t.Errorf("has_checkpoint=%t: is_pin_unavailable=%t, expected an established pin", hasCheckpoint, isUnavailable)
			}
		})
	}
}
