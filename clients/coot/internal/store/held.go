package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/coot/internal/pagefile"
	"puddlewick.example/puddlewick/clients/coot/internal/pool"
	"puddlewick.example/puddlewick/clients/coot/internal/recordlog"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	heldVolumeBytes = 4 << 20
	// heldEntryBytes has the SignedTransfer, its hash and the key that verified it.
	heldEntryBytes = types.SignedTransferBytes + 64
	// scanBufferEntries of a record are read at a time.
	scanBufferEntries = 128

	manifestName  = "manifest"
	watermarkName = "watermark"
)

// HeldLog implements pool.Log. A record is one submitted batch.
type HeldLog struct {
	log       *recordlog.Log
	exit      func(error)
	directory string

	// syncMutex guards the two files that tell lost records from a torn write (NODE-STORE-3). The watermark has the fsynced
	// end of the log, and the manifest that of each closed volume. Both are durable before an acknowledgement.
	syncMutex sync.Mutex
	watermark *pagefile.Watermark
}

// openHeldLog creates what is missing only if isRequired is false, as for a new store or one of an earlier format.
func openHeldLog(directory string, isRequired bool, exit func(error)) (held *HeldLog, err error) {
	if _, err := pagefile.OpenDirectory(directory); err != nil {
		return nil, err
	}
	held = &HeldLog{exit: exit, directory: directory}
	held.watermark, err = pagefile.OpenWatermark(filepath.Join(directory, watermarkName))
	if err != nil {
		return nil, err
	}
	if err := held.recoverLog(isRequired); err != nil {
		return nil, errors.Join(held.explainError(err), held.watermark.Close())
	}
	return held, nil
}

func (h *HeldLog) recoverLog(isRequired bool) (err error) {
	durable := recordlog.Position(h.watermark.GetValue())
	var requiredEnds []recordlog.Position
	if isRequired {
		if durable == 0 {
			return fmt.Errorf("%s is missing or has no intact copy: %w", filepath.Join(h.directory, watermarkName), pagefile.ErrDamaged)
		}
		requiredEnds, err = h.readManifest()
		if err != nil {
			return err
		}
		// Only earlier formats leave the watermark in a deleted volume.
		requiredEnds = append(requiredEnds, durable)
	}
	h.log, err = recordlog.Open(h.directory, heldVolumeBytes, durable, requiredEnds...)
	if err != nil {
		return err
	}
	// The recovered tail will be reported as held.
	if err := h.writeManifest(h.listClosedEnds()); err != nil {
		return err
	}
	return h.watermark.WriteValue(uint64(h.log.GetEnd()))
}

func (h *HeldLog) listClosedEnds() []recordlog.Position {
	ends := h.log.ListVolumeEnds()
	return ends[:len(ends)-1]
}

func (h *HeldLog) readManifest() (closedEnds []recordlog.Position, err error) {
	encoded, err := pagefile.ReadSized(filepath.Join(h.directory, manifestName))
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", err, pagefile.ErrDamaged)
	}
	for ; len(encoded) >= 8; encoded = encoded[8:] {
		closedEnds = append(closedEnds, recordlog.Position(binary.LittleEndian.Uint64(encoded)))
	}
	return closedEnds, err
}

func (h *HeldLog) writeManifest(closedEnds []recordlog.Position) error {
	var encoded []byte
	for _, end := range closedEnds {
		encoded = binary.LittleEndian.AppendUint64(encoded, uint64(end))
	}
	return pagefile.Create(filepath.Join(h.directory, manifestName), func(writer io.Writer) error {
		_, err := writer.Write(pagefile.PrefixSize(encoded))
		return err
	})
}

func (h *HeldLog) explainError(err error) error {
	if errors.Is(err, pagefile.ErrDamaged) {
		err = fmt.Errorf("%w; move %s away, start again, and have the banks resubmit their pending transfers", err, filepath.Dir(h.directory))
	}
	return fmt.Errorf("NODE-STORE-3: the log of held transfers: %w", err)
}

func (h *HeldLog) failOnError(err error) {
	if err != nil {
		h.exit(h.explainError(err))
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
	h.failOnError(err)
}

// Sync implements pool.Log.
func (h *HeldLog) Sync() {
	required := h.log.GetEnd()
	h.syncMutex.Lock()
	defer h.syncMutex.Unlock()
	recorded := recordlog.Position(h.watermark.GetValue())
	if recorded >= required {
		return
	}
	end, err := h.log.Sync() // It also covers the callers that are waiting for syncMutex.
	h.failOnError(err)
	if end.GetVolume() > recorded.GetVolume() {
		h.failOnError(h.writeManifest(h.listClosedEnds()))
	}
	h.failOnError(h.watermark.WriteValue(uint64(end)))
}

// errStop ends a scan early.
var errStop = errors.New("stop")

// Scan implements pool.Log.
func (h *HeldLog) Scan(volume uint32, visit func(*pool.LogEntry) bool) (isComplete bool) {
	var entry pool.LogEntry
	buffer := make([]byte, scanBufferEntries*heldEntryBytes)
	err := h.log.Scan(recordlog.GetVolumeStart(volume), recordlog.GetVolumeStart(volume+1), func(_ recordlog.Position, record *io.SectionReader) error {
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
		h.failOnError(err)
	}
	return err == nil
}

// Rotate implements pool.Log.
func (h *HeldLog) Rotate() { h.failOnError(h.log.Rotate()) }

// ListVolumes implements pool.Log.
func (h *HeldLog) ListVolumes() []uint32 { return h.log.ListVolumes() }

// DeleteVolume implements pool.Log.
func (h *HeldLog) DeleteVolume(volume uint32) {
	h.Sync() // The watermark leaves the volume.
	h.syncMutex.Lock()
	defer h.syncMutex.Unlock()
	h.failOnError(h.writeManifest(slices.DeleteFunc(h.listClosedEnds(), func(end recordlog.Position) bool { return end.GetVolume() == volume })))
	h.failOnError(h.log.DeleteVolume(volume))
}

func (h *HeldLog) close() error { return errors.Join(h.log.Close(), h.watermark.Close()) }
