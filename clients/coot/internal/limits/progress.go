package limits

import (
	"io"
)

// MinProgressBytes of a download restart its timeout (REQ-LIMIT-3, SYNC-BUNDLE-1).
const MinProgressBytes = 32 << 10

type progressReader struct {
	source         io.Reader
	restartTimeout func()
	// byteCount is that since the last restart.
	byteCount int
}

// NewProgressReader returns a reader that calls restartTimeout whenever it has read a further MinProgressBytes of source.
func NewProgressReader(source io.Reader, restartTimeout func()) io.Reader {
	return &progressReader{source: source, restartTimeout: restartTimeout}
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	r.byteCount += count
	if r.byteCount >= MinProgressBytes {
		r.byteCount %= MinProgressBytes
		r.restartTimeout()
	}
	return count, err
}
