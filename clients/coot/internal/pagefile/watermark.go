package pagefile

import (
	"encoding/binary"
	"errors"
	"os"
)

// watermarkCopyPages separates the two copies of a Watermark, so that they share no file system block.
const watermarkCopyPages = 4

// Watermark is a durable, rising number that records how much of another file has been fsynced.
// Writes alternate between two copies, so a torn write leaves the previous value. It is not safe for concurrent use.
type Watermark struct {
	file     *os.File
	value    uint64
	nextCopy int64
}

// OpenWatermark opens or creates a watermark. The caller must sync the directory.
func OpenWatermark(path string) (*Watermark, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	w := &Watermark{file: file}
	for copyIndex := range int64(2) {
		var encoded [8]byte
		_, err := NewReader(file).ReadAt(encoded[:], copyIndex*watermarkCopyPages*PayloadBytes)
		if err != nil && !errors.Is(err, ErrDamaged) {
			return nil, errors.Join(err, file.Close())
		}
		if value := binary.LittleEndian.Uint64(encoded[:]); value > w.value {
			w.value, w.nextCopy = value, 1-copyIndex
		}
	}
	return w, nil
}

// GetValue returns zero if the file has no intact copy.
func (w *Watermark) GetValue() uint64 { return w.value }

// WriteValue returns once value is durable.
func (w *Watermark) WriteValue(value uint64) error {
	writer := NewWriter(w.file, w.nextCopy*watermarkCopyPages)
	_, writeErr := writer.Write(binary.LittleEndian.AppendUint64(nil, value))
	_, finishErr := writer.Finish()
	if err := errors.Join(writeErr, finishErr, w.file.Sync()); err != nil {
		return err
	}
	w.value, w.nextCopy = value, 1-w.nextCopy
	return nil
}

// Close closes the file.
func (w *Watermark) Close() error { return w.file.Close() }
