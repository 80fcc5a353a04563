package wire

import (
	"context"
	"io"
)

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
	for ; r.byteCount >= MinProgressBytes; r.byteCount -= MinProgressBytes {
		r.onProgress()
	}
	return count, err
}

type progressKey struct{}

// WithProgress returns a context whose requests call onProgress when a further MinProgressBytes of a response frame have arrived.
func WithProgress(ctx context.Context, onProgress func()) context.Context {
	return context.WithValue(ctx, progressKey{}, onProgress)
}

// ReportProgress calls the function that WithProgress has attached to ctx, if there is one.
func ReportProgress(ctx context.Context) {
	if onProgress, isSet := ctx.Value(progressKey{}).(func()); isSet {
		onProgress()
	}
}
