package archive

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"strings"
	"sync/atomic"

	"puddlewick.example/puddlewick/protocol/types"
)

// Options configures an Archive.
type Options struct {
	GenesisRoot types.Root
	// RootCAs verifies a server's certificate. Nil means the system's roots.
	RootCAs *x509.CertPool
	// Transport replaces the HTTP transport, and with it RootCAs.
	Transport http.RoundTripper
}

// Archive reads one or more archives of a chain, and takes each answer from the first that has it. It is safe for concurrent use.
type Archive struct {
	sources []*source
	// firstIndex is that of the source that last answered after another one's failure, which may have taken a timeout.
	firstIndex atomic.Int64
}

// Open returns the archives at locations, which are directories or HTTP(S) URLs. It reads no file.
func Open(locations []string, options Options) (*Archive, error) {
	if len(locations) == 0 {
		return nil, errors.New("no archive, expected a directory or a URL")
	}
	var archive Archive
	for _, location := range locations {
		source, err := newSource(location, options)
		if err != nil {
			return nil, err
		}
		archive.sources = append(archive.sources, source)
	}
	return &archive, nil
}

// String returns the locations.
func (a *Archive) String() string {
	var locations []string
	for _, source := range a.sources {
		locations = append(locations, source.location)
	}
	return strings.Join(locations, ", ")
}

type (
	firstIndexKey   struct{}
	onlyLocationKey struct{}
)

// WithOnlyLocation returns a child of ctx whose queries skip every other location, and so never wait for one.
func WithOnlyLocation(ctx context.Context, location string) context.Context {
	return context.WithValue(ctx, onlyLocationKey{}, location)
}

func (s *source) isSkipped(ctx context.Context) bool {
	location, exists := ctx.Value(onlyLocationKey{}).(string)
	return exists && location != s.location
}

// ListSourceOrders yields a child of ctx for each location. A query with that context asks that location first.
func (a *Archive) ListSourceOrders(ctx context.Context) iter.Seq[context.Context] {
	return func(yield func(context.Context) bool) {
		for index := 0; index < len(a.sources) && yield(context.WithValue(ctx, firstIndexKey{}, index)); index++ {
		}
	}
}

// querySources returns ErrNotArchived only if no source has failed in another way.
func querySources[T any](ctx context.Context, a *Archive, query func(*source, *Manifest) (T, error)) (result T, failures error) {
	firstIndex, exists := ctx.Value(firstIndexKey{}).(int)
	if !exists {
		firstIndex = int(a.firstIndex.Load())
	}
	for offset := range a.sources {
		index := (firstIndex + offset) % len(a.sources)
		if a.sources[index].isSkipped(ctx) {
			continue
		}
		result, err := querySource(ctx, a.sources[index], query)
		if err == nil {
			if failures != nil && !IsFileFailure(failures) {
				a.firstIndex.Store(int64(index))
			}
			return result, nil
		}
		if !errors.Is(err, ErrNotArchived) {
			failures = errors.Join(failures, err)
		}
	}
	return result, cmp.Or(failures, fmt.Errorf("%s: %w", a, ErrNotArchived))
}

// GetManifests returns the current manifests, which the caller must not modify. With an error, it returns the readable ones.
func (a *Archive) GetManifests(ctx context.Context) (manifests []*Manifest, failures error) {
	for _, source := range a.sources {
		if source.isSkipped(ctx) {
			continue
		}
		manifest, err := source.refreshManifest(ctx)
		if err == nil {
			manifests = append(manifests, manifest)
		}
		failures = errors.Join(failures, err)
	}
	return manifests, failures
}

// ExtendHistory returns the position from which there is no gap, for a reader that has every block from the position from on.
func ExtendHistory(manifests []*Manifest, from types.Position) types.Position {
	for isExtended := true; isExtended; {
		isExtended = false
		for _, manifest := range manifests {
			index, _ := manifest.findFile(from)
			for index = min(index, len(manifest.Files)-1); index >= 0 && !manifest.Files[index].Range.End.IsBefore(from); index-- {
				if start := manifest.Files[index].Range.From; start.IsBefore(from) {
					from, isExtended = start, true
				}
			}
		}
	}
	return from
}

// VisitFile passes the index and the content of a file of the first location to visit. It does not use the copy of the index.
func (a *Archive) VisitFile(ctx context.Context, entry FileEntry, visit func(*File, io.ReaderAt) error) error {
	return a.sources[0].visitContent(ctx, entry, func(content storedFile) error {
		file, err := a.sources[0].readIndex(entry.Range, content)
		if err != nil {
			return err
		}
		return visit(file, content)
	})
}

// GetHeaders returns 1 to count consecutive headers, starting with the first at or after from.
func (a *Archive) GetHeaders(ctx context.Context, from types.Position, count int) ([]types.SignedBlockHeader, error) {
	return querySources(ctx, a, func(s *source, manifest *Manifest) (headers []types.SignedBlockHeader, err error) {
		file, err := s.findFile(ctx, manifest, types.MaxPosition(from, FirstPosition), func(file *File) bool { return file.findBlock(from) < len(file.Blocks) })
		if err != nil {
			return nil, err
		}
		for index := file.findBlock(from); index < len(file.Blocks) && len(headers) < count; index++ {
			headers = append(headers, file.Blocks[index].Signed)
		}
		return headers, nil
	})
}

// GetAncestorHeader returns the header with root, which is that of the last block before the position end.
func (a *Archive) GetAncestorHeader(ctx context.Context, root types.Root, end types.Position) (types.BlockHeader, error) {
	return querySources(ctx, a, func(s *source, manifest *Manifest) (types.BlockHeader, error) {
		fileIndex, _ := manifest.findFile(end)
		for fileIndex = min(fileIndex, len(manifest.Files)-1); fileIndex >= 0; fileIndex-- {
			if !manifest.Files[fileIndex].Range.From.IsBefore(end) {
				continue
			}
			file, err := s.getFile(ctx, manifest.Files[fileIndex])
			if err != nil {
				return types.BlockHeader{}, err
			}
			if index := file.findBlock(end) - 1; index >= 0 {
				if header := file.Blocks[index].Signed.Header; header.Root() == root {
					return header, nil
				}
				break
			}
		}
		return types.BlockHeader{}, ErrNotArchived
	})
}

// GetBlock returns the block at position, whose header has root.
func (a *Archive) GetBlock(ctx context.Context, position types.Position, root types.Root) (*types.SignedBlock, error) {
	return querySources(ctx, a, func(s *source, manifest *Manifest) (block *types.SignedBlock, err error) {
		fileIndex, isCovered := manifest.findFile(position)
		if !isCovered {
			return nil, ErrNotArchived
		}
		err = s.visitFile(ctx, manifest.Files[fileIndex], func(file *File, content io.ReaderAt) (err error) {
			index := file.findBlock(position)
			if index == len(file.Blocks) || file.Blocks[index].Signed.Header.Root() != root {
				return fmt.Errorf("it has no block with position=%d and root=%s", position, root)
			}
			block, err = file.ReadBlock(content, index)
			return err
		})
		return block, err
	})
}

// GetFinalityProof returns the first stored record whose source block is at or after position, which a file must cover.
func (a *Archive) GetFinalityProof(ctx context.Context, position types.Position) (*types.FinalizedRecord, error) {
	return querySources(ctx, a, func(s *source, manifest *Manifest) (*types.FinalizedRecord, error) {
		file, err := s.findFile(ctx, manifest, types.MaxPosition(position, FirstPosition), func(file *File) bool {
			return len(file.Records) > 0 && !file.Records[0].SourceHeader.Position.IsBefore(position)
		})
		if err != nil {
			return nil, err
		}
		return new(file.Records[0]), nil
	})
}

// GetGenesisRoot returns Options.GenesisRoot.
func (a *Archive) GetGenesisRoot() types.Root { return a.sources[0].genesisRoot }
