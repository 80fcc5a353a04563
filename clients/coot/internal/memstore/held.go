package memstore

import (
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/pool"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// HeldLog implements pool.Log for one goroutine. The zero value is empty.
type HeldLog struct {
	entries     []pool.LogEntry
	syncedCount int
}

// CopyDurable returns what a power loss would leave.
func (h *HeldLog) CopyDurable() *HeldLog {
	return &HeldLog{slices.Clone(h.entries[:h.syncedCount]), h.syncedCount}
}

func (h *HeldLog) Append(entries []pool.LogEntry) { h.entries = append(h.entries, entries...) }
func (h *HeldLog) Sync()                          { h.syncedCount = len(h.entries) }

func (h *HeldLog) Scan(visit func(*pool.LogEntry)) {
	for _, entry := range h.entries {
		visit(&entry)
	}
}

func (h *HeldLog) Compact(isObsolete func(*pool.LogEntry) bool) {
	h.entries = slices.DeleteFunc(h.entries, func(entry pool.LogEntry) bool { return isObsolete(&entry) })
	h.Sync()
}

// Chunks implements syncer.ChunkStore for one goroutine.
type Chunks map[types.Root][]byte

func (c Chunks) WriteChunk(root types.Root, chunk []byte) { c[root] = chunk }
func (c Chunks) ReadChunk(root types.Root) []byte         { return c[root] }
func (c Chunks) DeleteChunks()                            { clear(c) }
