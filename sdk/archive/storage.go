package archive

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// storage has the files of one archive, by their relative paths. A missing file gives fs.ErrNotExist.
type storage interface {
	// readStart returns up to maxBytes of a file that may have changed since the last call.
	readStart(ctx context.Context, name string, maxBytes int64) ([]byte, error)
	// visitContent passes a block file to visit.
	visitContent(ctx context.Context, entry FileEntry, visit func(io.ReaderAt) error) error
}

// IsFileFailure reports whether err concerns one file, and not the access to the archive.
func IsFileFailure(err error) bool {
	return errors.Is(err, ErrDamaged) || errors.Is(err, ErrWrongChain) || errors.Is(err, fs.ErrNotExist)
}

type directoryStorage string

func (d directoryStorage) readStart(_ context.Context, name string, maxBytes int64) ([]byte, error) {
	file, err := os.Open(filepath.Join(string(d), name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, maxBytes))
}

func (d directoryStorage) visitContent(_ context.Context, entry FileEntry, visit func(io.ReaderAt) error) error {
	file, err := os.Open(filepath.Join(string(d), entry.Range.GetFileName()))
	if err != nil {
		return err
	}
	defer file.Close()
	return visit(file)
}
