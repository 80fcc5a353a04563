package syncer

import (
	"context"
	"fmt"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// ProbeRecord applies SYNC-FETCH-1 to a peer whose credential the head state cannot verify. It returns
// nil if the peer has proved a horizon above the finalized one (NET-SESSION-5). A record that
// is already waiting counts too, since this peer may be the only one with its source.
func (f *Fetcher) ProbeRecord(ctx context.Context, key types.EdKey, status *wire.Status) error {
	if horizon := f.chain.GetView().Horizon; status.FinalizedHorizon.IsAtOrBefore(horizon) {
		return fmt.Errorf("the status has finalized_horizon=%d, expected above %d", status.FinalizedHorizon, horizon)
	}
	source := &server{Fetcher: f, ctx: ctx, peer: Peer{Key: key, IsUnverified: true}, isProbed: true}
	record, err := source.fetchVerifiedRecord()
	if err != nil {
		return err
	}
	if actual, horizon := f.chain.GetHorizon(record), f.chain.GetView().Horizon; actual.IsAtOrBefore(horizon) {
		return fmt.Errorf("the record has horizon=%d, expected above %d", actual, horizon)
	}
	if err := f.chain.AddRecord(record); err != nil {
		return err
	}
	f.machine.endReadinessIfProofWaits()
	return nil
}
