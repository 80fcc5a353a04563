package pagefile

import (
	"io"
	"os"
)

// RewriteRange writes the bytes of file in [start, end) again and fsyncs them. After a failed fsync, Linux keeps
// the unwritten pages in its cache as clean, so a later process reads them although no fsync would store them.
func RewriteRange(file *os.File, start, end int64) error {
	if _, err := io.Copy(io.NewOffsetWriter(file, start), io.NewSectionReader(file, start, end-start)); err != nil {
		return err
	}
	return file.Sync()
}
