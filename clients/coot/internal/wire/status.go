package wire

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// StallSlots is the age of the head's justified slot past which a node sees a stall (NET-PEERS-4).
const StallSlots = 4

// PeerStatus is the latest status of an authenticated or an unverified peer.
type PeerStatus struct {
	types.Status
	Key types.EdKey
	// Member is GetUnverifiedMember(Key) for an unverified peer.
	Member uint64
	// Client is the result of GetClientName.
	Client string
	// ConnectedAt and ReceivedAt are monotonic times.
	ConnectedAt, ReceivedAt time.Duration
	// IsEstablished says that the peer has sent Synced or a ready status since it connected (NET-STATUS-4).
	IsEstablished bool
	// IsUnbacked says that the peer hears no signer that agrees with its head (SYNC-BACKING-1).
	IsUnbacked bool
	// IsSilent says that the status arrived more than timing.PeerLiveness ago.
	IsSilent bool
}

// GetUnverifiedMember returns an index that no member has, so that an unverified peer has its own quotas and no stake (NET-SESSION-4).
func GetUnverifiedMember(key types.EdKey) uint64 { return 1<<63 | binary.LittleEndian.Uint64(key[:]) }

// IsLive reports whether the peer is authenticated and not silent.
func (p PeerStatus) IsLive() bool { return p.Member < types.MaxMembers && !p.IsSilent }

// GetAge returns the distance between the status's clock and now, which includes the time that it waited in a queue (NET-STATUS-5).
func (p PeerStatus) GetAge(now time.Time) time.Duration {
	return p.GetClockTime().Sub(now).Abs()
}

// GetClockTime returns the peer's clock when it wrote the status.
func (p PeerStatus) GetClockTime() time.Time {
	return time.UnixMilli(int64(min(p.ClockMs, math.MaxInt64/2)))
}

// EstimateClockMs returns the peer's clock at a monotonic time of this node (NET-STATUS-2).
func (p PeerStatus) EstimateClockMs(elapsed time.Duration) uint64 {
	return uint64(p.GetClockTime().UnixMilli() + (elapsed - p.ReceivedAt).Milliseconds())
}

// ClockSample is a clock in Unix milliseconds with its weight in a median.
type ClockSample struct{ ClockMs, Weight uint64 }

// computeMedian sorts samples, and returns the weighted median that is nearest to ownMs.
func computeMedian(samples []ClockSample, ownMs uint64) uint64 {
	slices.SortFunc(samples, func(left, right ClockSample) int { return cmp.Compare(left.ClockMs, right.ClockMs) })
	var total, before uint64
	for _, sample := range samples {
		total += sample.Weight
	}
	for _, sample := range samples {
		if 2*before < total {
			ownMs = max(ownMs, sample.ClockMs)
		}
		before += sample.Weight
		if 2*before > total {
			return min(ownMs, sample.ClockMs)
		}
	}
	return ownMs
}

// SampleMemberClocks returns the clock and the stake of each member with a live peer (NET-STATUS-2).
func SampleMemberClocks(statuses []PeerStatus, committee *state.Committee, own clock.Clock) map[uint64]ClockSample {
	peerClocks, now := map[uint64][]ClockSample{}, own.Elapsed()
	for _, status := range statuses {
		if status.IsLive() {

			peerClocks[status.Member] = append(peerClocks[status.Member], ClockSample{status.EstimateClockMs(now), 1})
		}
	}
	samples := make(map[uint64]ClockSample, len(peerClocks))
	for member, clocks := range peerClocks {
		samples[member] = ClockSample{computeMedian(clocks, uint64(own.Now().UnixMilli())), committee.GetMemberStake(member)}
	}
	return samples
}

// ComputePeerClockMs weights the members' clocks by stake, so that a member gains nothing from many nodes (NET-STATUS-2).
func ComputePeerClockMs(statuses []PeerStatus, committee *state.Committee, own clock.Clock, slotDurationMs uint64) uint64 {
	return combineClocks(slices.Collect(maps.Values(SampleMemberClocks(statuses, committee, own))), uint64(own.Now().UnixMilli()), slotDurationMs)
}

// combineClocks returns the median plus the mean of the middle half's differences from it.
// If half of the clocks are off, the median alone would be either half's, by the chance of a node's peers.
func combineClocks(samples []ClockSample, ownMs, slotDurationMs uint64) uint64 {
	center, limitMs := int64(computeMedian(samples, ownMs)), int64(slotDurationMs/6)
	var total, before, offsetMs float64
	for _, sample := range samples {
		total += float64(sample.Weight)
	}
	for _, sample := range samples {
		after := before + float64(sample.Weight)
		if middleWeight := min(after, 3*total/4) - max(before, total/4); middleWeight > 0 {
			offsetMs += middleWeight / (total / 2) * float64(min(max(int64(sample.ClockMs)-center, -limitMs), limitMs))
		}
		before = after
	}
	return uint64(max(0, center+int64(math.Round(offsetMs))))
}
