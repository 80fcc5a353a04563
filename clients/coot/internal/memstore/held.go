package memstore

import (
	"maps"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/pool"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// HeldLog implements pool.Log for one goroutine. The zero value is empty.
type HeldLog struct {
	closed      map[uint32][]pool.LogEntry
	last        uint32
	entries     []pool.LogEntry
	syncedCount int
}

// CopyDurable returns what a power loss would leave.
func (h *HeldLog) CopyDurable() *HeldLog {
	return &HeldLog{maps.Clone(h.closed), h.last, slices.Clone(h.entries[:h.syncedCount]), h.syncedCount}
}

func (h *HeldLog) Append(entries []pool.LogEntry) { h.entries = append(h.entries, entries...) }
func (h *HeldLog) Sync()                          { h.syncedCount = len(h.entries) }
func (h *HeldLog) ListVolumes() []uint32          { return append(slices.Sorted(maps.Keys(h.closed)), h.last) }
func (h *HeldLog) DeleteVolume(volume uint32)     { delete(h.closed, volume) }

func (h *HeldLog) Rotate() {
	if h.closed == nil {
		h.closed = map[uint32][]pool.LogEntry{}
	}
	if len(h.entries) > 0 {
		h.closed[h.last] = h.entries
		h.last, h.entries, h.syncedCount = h.last+1, nil, 0
	}
}

func (h *HeldLog) Scan(volume uint32, visit func(*pool.LogEntry) bool) bool {
	entries := h.closed[volume]
	if volume == h.last {
		entries = h.entries
	}
	return !slices.ContainsFunc(entries, func(entry pool.LogEntry) bool { return !visit(&entry) })
}

// Chunks implements syncer.ChunkStore for one goroutine.
type Chunks map[types.Root][]byte

func (c Chunks) WriteChunk(root types.Root, chunk []byte) { c[root] = chunk }
func (c Chunks) ReadChunk(root types.Root) []byte         { return c[root] }
func (c Chunks) DeleteChunks()                            { clear(c) }
