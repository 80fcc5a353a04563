package broadcast

import (
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// assembly is a block or a preview whose parts are exchanged with peers (PART-ASSEMBLE-1, PART-PREVIEW-3). All its times are monotonic.
type assembly struct {
	*Draft
	// requests has, for each missing part, its request that is not overdue, or the zero value.
	requests       []partRequest
	progressByPeer map[*Peer]*peerProgress
	// granted has the parts that were queued for each node key (PART-SERVE-1).
	granted   map[types.EdKey]types.Bits
	isStopped bool
	// unchecked has the parts of a preview or of an incomplete block that TakePreviewParts has not returned.
	unchecked []int

	acceptedAt, progressAt, servedAt time.Duration
	// nextHaveAt is the earliest time of the next announcement, which is needed if hasUnannouncedParts.
	nextHaveAt          time.Duration
	hasUnannouncedParts bool
}

type partRequest struct {
	peer      *Peer
	overdueAt time.Duration
	wasSlow   bool
}

// peerProgress is the state of one assembly and one peer.
type peerProgress struct {
	// requested has all parts that were asked of the peer, and unsent those that TakePartSets has not returned, or is nil.
	requested, unsent types.Bits
	// deadline is when the peer times out unless it delivers a part.
	deadline time.Duration
	// queued has the indices that TakePart has not returned.
	queued []int
	// announcedCount is the number of parts in the last have that was sent.
	announcedCount int
	isHaveDue      bool
}

func (a *assembly) ensurePeerProgress(peer *Peer) *peerProgress {
	if a.progressByPeer[peer] == nil {
		a.progressByPeer[peer] = &peerProgress{requested: types.NewBits(a.countParts())}
	}
	return a.progressByPeer[peer]
}
