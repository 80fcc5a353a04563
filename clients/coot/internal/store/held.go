package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"puddlewick.example/puddlewick/clients/coot/internal/pagefile"
	"puddlewick.example/puddlewick/clients/coot/internal/pool"
	"puddlewick.example/puddlewick/clients/coot/internal/recordlog"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	heldSegmentBytes = 4 << 20
	// heldEntryBytes has the SignedTransfer, its hash and the key that verified it.
	heldEntryBytes = types.SignedTransferBytes + 64
	// scanBufferEntries of a record are read at a time.
	scanBufferEntries = 128
)

// HeldLog implements pool.Log. A record is one submitted batch.
type HeldLog struct {
	log  *recordlog.Log
	exit func(error)
	// watermark has the end of the log at a recent fsync. It is written after that fsync and is not fsynced itself,
	// so it is never ahead. Damage before it is not a torn write (NODE-STORE-3).
	watermarkMutex sync.Mutex
	watermark      *os.File
	watermarkEnd   recordlog.Position
}

func openHeldLog(directory string, exit func(error)) (held *HeldLog, err error) {
	if _, err := pagefile.OpenDirectory(directory); err != nil {
		return nil, err
	}
	held = &HeldLog{exit: exit}
	held.watermark, err = os.OpenFile(filepath.Join(directory, "watermark"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	var encoded [8]byte
	if _, err := pagefile.NewReader(held.watermark).ReadAt(encoded[:], 0); err == nil {
		held.watermarkEnd = recordlog.Position(binary.LittleEndian.Uint64(encoded[:]))
	}
	held.log, err = recordlog.Open(directory, heldSegmentBytes, held.watermarkEnd)
	if err != nil {
		return nil, errors.Join(explainHeldError(err), held.watermark.Close())
	}
	return held, nil
}

func explainHeldError(err error) error {
	return fmt.Errorf("NODE-STORE-3: the log of held transfers: %w", err)
}

func (h *HeldLog) check(err error) {
	if err != nil {
		h.exit(explainHeldError(err))
	}
}

// Append implements pool.Log.
func (h *HeldLog) Append(entries []pool.LogEntry) {
	encoded := make([]byte, 0, heldEntryBytes*len(entries))
	for index := range entries {
		entry := &entries[index]
		encoded = append(append(entry.Signed.AppendTo(encoded), entry.Hash[:]...), entry.Key[:]...)
	}
	_, err := h.log.Append(encoded)
	h.check(err)
}

// Sync implements pool.Log.
func (h *HeldLog) Sync() {
	end, err := h.log.Sync()
	h.check(err)
	h.watermarkMutex.Lock()
	defer h.watermarkMutex.Unlock()
	if end > h.watermarkEnd {
		h.watermarkEnd = end
		writer := pagefile.NewWriter(h.watermark, 0)
		_, err = writer.Write(binary.LittleEndian.AppendUint64(nil, uint64(end)))
		_, finishErr := writer.Finish()
		h.check(errors.Join(err, finishErr))
	}
}

// errStop ends a scan early.
var errStop = errors.New("stop")

// Scan implements pool.Log.
func (h *HeldLog) Scan(segment uint32, visit func(*pool.LogEntry) bool) (isComplete bool) {
	var entry pool.LogEntry
	buffer := make([]byte, scanBufferEntries*heldEntryBytes)
	err := h.log.Scan(recordlog.GetSegmentStart(segment), recordlog.GetSegmentStart(segment+1), func(_ recordlog.Position, record *io.SectionReader) error {
		for offset := int64(0); offset < record.Size(); offset += int64(len(buffer)) {
			rest := buffer[:min(int64(len(buffer)), record.Size()-offset)]
			if _, err := record.ReadAt(rest, offset); err != nil {
				return err
			}
			for ; len(rest) >= heldEntryBytes; rest = rest[heldEntryBytes:] {
				entry.Signed, entry.Hash, entry.Key = types.DecodeTransfer(rest), types.Root(rest[types.SignedTransferBytes:]), types.EdKey(rest[heldEntryBytes-32:])
				if !visit(&entry) {
					return errStop
				}
			}
		}
		return nil
	})
	if !errors.Is(err, errStop) {
		h.check(err)
	}
	return err == nil
}

// Rotate implements pool.Log.
func (h *HeldLog) Rotate() { h.check(h.log.Rotate()) }

// ListSegments implements pool.Log.
func (h *HeldLog) ListSegments() []uint32 { return h.log.ListSegments() }

// DeleteSegment implements pool.Log.
func (h *HeldLog) DeleteSegment(segment uint32) { h.check(h.log.DeleteSegment(segment)) }

func (h *HeldLog) close() error { return errors.Join(h.log.Close(), h.watermark.Close()) }
