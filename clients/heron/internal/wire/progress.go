package wire

import "io"

// MinProgressBytes have to arrive within each timeout of a download (REQ-LIMIT-3, SYNC-BUNDLE-1).
const MinProgressBytes = 32 << 10

type progressReader struct {
	reader     io.Reader
	onProgress func()
	byteCount  int
}

// NewProgressReader returns a reader that calls onProgress after each MinProgressBytes.
func NewProgressReader(reader io.Reader, onProgress func()) io.Reader {
	return &progressReader{reader: reader, onProgress: onProgress}
}

func (r *progressReader) Read(output []byte) (int, error) {
	count, err := r.reader.Read(output)
	r.byteCount += count
	if r.byteCount >= MinProgressBytes {
		r.byteCount %= MinProgressBytes
		r.onProgress()
	}
	return count, err
}
