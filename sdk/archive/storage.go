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
	visitContent(ctx context.Context, entry FileEntry, visit func(storedFile) error) error
}

// storedFile is the content of a block file.
type storedFile interface {
	io.ReaderAt
	// getSize may differ from the manifest's size, which can describe another copy of the file (ARCHIVE-MANIFEST-1).
	getSize() (int64, error)
}

type localFile struct{ *os.File }

func (f localFile) getSize() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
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

func (d directoryStorage) visitContent(_ context.Context, entry FileEntry, visit func(storedFile) error) error {
	file, err := os.Open(filepath.Join(string(d), entry.Range.GetFileName()))
	if err != nil {
		return err
	}
	defer file.Close()
	return visit(localFile{file})
}
