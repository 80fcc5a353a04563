package syncer

import (
	"sync/atomic"
	"time"
)

// syncedFlag records that the node has been synced before (SYNC-MARKER-1).
const syncedFlag = "synced"

// syncedMarker has the flag for readers that must not wait for the store.
type syncedMarker struct {
	isStored atomic.Bool
	// earlyOrigin is the system time at monotonic time zero if the process started before genesis. A forward clock step makes it nil.
	earlyOrigin atomic.Pointer[time.Time]
}

func (m *monitor) writeSyncedMarker() {
	if !m.marker.isStored.Load() {
		m.Chain.SetFlag(syncedFlag)
		m.marker.isStored.Store(true)
	}
}

func (m *monitor) getClockOrigin() time.Time { return m.Clock.Now().Add(-m.Clock.Elapsed()) }

// HasSyncedMarker reports whether the store has the marker, or the process acts as if it had.
func (m *monitor) HasSyncedMarker() bool {
	if origin := m.marker.earlyOrigin.Load(); origin != nil && m.getClockOrigin().Sub(*origin) > m.getDuration(maxTickDistanceSlots) {
		m.marker.earlyOrigin.Store(nil)
	}
	return m.marker.isStored.Load() || m.marker.earlyOrigin.Load() != nil
}
