package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"puddlewick.example/puddlewick/protocol/types"
)

// maxCachedFiles indexes cover a listing of 256 slots and the reads behind it. One of an epoch takes up to 170 KB.
const maxCachedFiles = 32

// source is one directory or URL. It is safe for concurrent use.
type source struct {
	location    string
	genesisRoot types.Root
	storage     storage
	manifest    atomic.Pointer[cachedManifest]
	files       *lru.Cache[FileEntry, *File]
}

type cachedManifest struct {
	*Manifest
	prefix []byte
}

func newSource(location string, options Options) (*source, error) {
	files, err := lru.New[FileEntry, *File](maxCachedFiles)
	s := &source{location: location, genesisRoot: options.GenesisRoot, storage: directoryStorage(location), files: files}
	if strings.Contains(location, "://") || location == "" {
		s.storage, err = newHTTPStorage(location, options)
	}
	return s, err
}

func (s *source) wrapError(name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("archive %s, file %s: %w", s.location, name, err)
}

// refreshManifest downloads the manifest only if it has changed.
func (s *source) refreshManifest(ctx context.Context) (*Manifest, error) {
	if cached := s.manifest.Load(); cached != nil {
		prefix, err := s.storage.readStart(ctx, ManifestName, int64(manifestPrefixBytes))
		if err != nil || bytes.Equal(prefix, cached.prefix) {
			return cached.Manifest, s.wrapError(ManifestName, err)
		}
	}
	encoded, err := s.storage.readStart(ctx, ManifestName, maxManifestBytes)
	if err != nil {
		return nil, s.wrapError(ManifestName, err)
	}
	manifest, err := DecodeManifest(encoded, s.genesisRoot)
	if err != nil {
		return nil, s.wrapError(ManifestName, err)
	}
	s.manifest.Store(&cachedManifest{manifest, bytes.Clone(encoded[:manifestPrefixBytes])})
	return manifest, nil
}

// querySource repeats a query that fails with the cached manifest, if there is a later one or a damaged file may have been cached.
func querySource[T any](ctx context.Context, s *source, query func(*source, *Manifest) (T, error)) (result T, err error) {
	cached := s.manifest.Load()
	if cached != nil {
		result, err = query(s, cached.Manifest)
		if err == nil {
			return result, nil
		}
	}
	manifest, manifestError := s.refreshManifest(ctx)
	switch {
	case manifestError != nil:
		return result, manifestError
	case cached != nil && manifest == cached.Manifest && !errors.Is(err, ErrDamaged):
		return result, err
	}
	return query(s, manifest)
}

func (s *source) visitContent(ctx context.Context, entry FileEntry, visit func(storedFile) error) error {
	err := s.storage.visitContent(ctx, entry, visit)
	if err != nil {
		s.files.Remove(entry)
	}
	return s.wrapError(entry.Range.GetFileName(), err)
}

// getFile uses the copy of an index that is unreadable. Its headers link the earlier files, and its entries locate the intact bodies.
func (s *source) getFile(ctx context.Context, entry FileEntry) (*File, error) {
	file, isCached := s.files.Get(entry)
	if isCached {
		return file, nil
	}
	err := s.visitContent(ctx, entry, func(content storedFile) (err error) {
		file, err = s.readIndex(entry.Range, content)
		return err
	})
	if err != nil {
		encoded, copyError := s.storage.readStart(ctx, entry.Range.GetIndexCopyName(), maxIndexBytes+footerBytes)
		if copyError == nil {
			file, copyError = decodeIndexCopy(encoded, entry.Range, s.genesisRoot)
		}
		if copyError != nil {
			return nil, err
		}
	}
	s.files.Add(entry, file)
	return file, nil
}

func (s *source) readIndex(r Range, content storedFile) (*File, error) {
	size, err := content.getSize()
	if err != nil {
		return nil, err
	}
	return ReadFile(content, FileEntry{Range: r, Size: uint64(size)}, s.genesisRoot)
}

func (s *source) visitFile(ctx context.Context, entry FileEntry, visit func(*File, io.ReaderAt) error) error {
	file, err := s.getFile(ctx, entry)
	if err != nil {
		return err
	}
	return s.visitContent(ctx, entry, func(content storedFile) error { return visit(file, content) })
}

// findFile returns the first file that isMatch accepts, of those that continue without a gap from the one that covers position.
func (s *source) findFile(ctx context.Context, manifest *Manifest, position types.Position, isMatch func(*File) bool) (*File, error) {
	for {
		index, isCovered := manifest.findFile(position)
		if !isCovered {
			return nil, ErrNotArchived
		}
		file, err := s.getFile(ctx, manifest.Files[index])
		if err != nil || isMatch(file) {
			return file, err
		}
		position = file.Range.End
	}
}
