package syncer

import (
	"context"
	"errors"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// recordResponse notes a peer that lacks the anchor's block or chunks.
func (d *download) recordResponse(peer Peer, err error) {
	if errors.Is(err, wire.ErrUnavailable) {
		d.lackingPeers.Store(peer, true)
	}
}

// waitForLaterAnchor returns a verified anchor above d's from a peer that lacks d's data, or nil when ctx ends (SYNC-FETCH-3, step 6).
func (f *Fetcher) waitForLaterAnchor(ctx context.Context, d *download) *download {
	for delay := f.machine.getFrameTimeout(); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(delay):
		}
		if len(f.listLaterAnchorPeers(d)) == 0 {
			continue
		}
		later, _, err := fetchHedged(ctx, f, func() []Peer { return f.listLaterAnchorPeers(d) }, func(source *server) (*download, error) {
			later, err := source.fetchVerifiedAnchor()
			if err == nil && !later.header.Position.IsAfter(d.header.Position) {
				err = wire.ErrUnavailable
			}
			return later, err
		})
		if err == nil {
			return later
		}
		delay = max(delay, f.machine.config.Slots(1))
	}
}

// listLaterAnchorPeers returns the peers that lack d's data and have finalized a later epoch. It returns none while
// their members are fewer than those that may still serve d, so that one member cannot restart a download in each epoch.
func (f *Fetcher) listLaterAnchorPeers(d *download) []Peer {
	lackingMembers, servingMembers := map[Peer]bool{}, map[Peer]bool{}
	for _, peer := range f.listPeersWithFinalized(d.header) {
		if _, isLacking := d.lackingPeers.Load(peer); !isLacking {
			servingMembers[peer.getQuotaID()] = true
		}
	}
	config := f.machine.config
	peers := f.machine.ListPeers(func(status *wire.Status) bool {
		return config.GetEpoch(status.FinalizedHorizon.GetSlot()) > config.GetEpoch(d.header.GetSlot())
	})
	peers = slices.DeleteFunc(peers, func(peer Peer) bool {
		_, isLacking := d.lackingPeers.Load(peer)
		return !isLacking || f.machine.isAnchorRequestDelayed(peer)
	})
	for _, peer := range peers {
		lackingMembers[peer.getQuotaID()] = true
	}
	if len(lackingMembers) < len(servingMembers) {
		return nil
	}
	return peers
}
