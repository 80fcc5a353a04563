// Package archiver writes and verifies the archives of spec/archive.md.
package archiver

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"

	"puddlewick.example/puddlewick/internal/durable"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk/archive"
)

const (
	lockName = ".lock"
	// pendingName is the directory of incomplete files.
	pendingName = ".pending"
	// An archive is for a web server to read. The umask applies.
	fileMode, directoryMode = 0o644, 0o755
	writeBufferBytes        = 1 << 20
	// manifestInterval limits the rewriting of a large manifest during a long export. After a crash, adoptFiles lists the later files.
	manifestInterval = 5 * time.Second
)

// directory is an archive that this process has locked. A file gets its name once it is durable, and is listed afterwards.
// Files may be added concurrently.
type directory struct {
	path        string
	genesisRoot types.Root
	logger      *slog.Logger
	lock        *flock.Flock
	// creationMutex keeps a writer from using a new subdirectory before it is durable.
	creationMutex sync.Mutex
	// commitMutex is held from the test of a new block file for an overlap until it is listed.
	commitMutex sync.Mutex

	mutex    sync.Mutex // Guards the next fields after openDirectory.
	manifest archive.Manifest
	// isChanged is set while the manifest differs from the one that was written at writeTime.
	isChanged bool
	writeTime time.Time

	// scrubIndex is that of the next file whose checksums are verified. Only one goroutine scrubs.
	scrubIndex int
}

func openDirectory(ctx context.Context, path string, genesisRoot types.Root, logger *slog.Logger) (*directory, error) {
	d := &directory{path: path, genesisRoot: genesisRoot, logger: logger, lock: flock.New(filepath.Join(path, lockName))}
	d.manifest.GenesisRoot = genesisRoot
	if err := createDirectories(path); err != nil {
		return nil, err
	}
	isLocked, err := d.lock.TryLock()
	if err != nil {
		return nil, err
	}
	if !isLocked {
		return nil, fmt.Errorf("another process is exporting to %s", path)
	}
	if err := d.recoverFiles(ctx); err != nil {
		return nil, errors.Join(err, d.lock.Close())
	}
	d.scrubIndex = rand.N(max(len(d.manifest.Files), 1)) // Short runs then cover a large archive too.
	return d, nil
}

// createDirectories is os.MkdirAll, and makes the directories durable.
func createDirectories(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(path))
	if err := createDirectories(parent); err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(path, directoryMode), keys.SyncDirectory(parent))
}

func (d *directory) recoverFiles(ctx context.Context) error {
	manifestPath := filepath.Join(d.path, archive.ManifestName)
	encoded, err := os.ReadFile(manifestPath)
	var manifest *archive.Manifest
	if err == nil {
		manifest, err = archive.DecodeManifest(encoded, d.genesisRoot)
	}
	switch {
	case err == nil:
		d.manifest = *manifest
	case errors.Is(err, fs.ErrNotExist):
		d.isChanged = true
	case errors.Is(err, archive.ErrDamaged):
		d.logger.Warn("rebuilding the manifest from the block files", "error", err)
		d.isChanged = true
		if err := durable.WriteFile(manifestPath+".damaged", encoded, fileMode); err != nil { // It may be another program's file.
			return err
		}
	default:
		return fmt.Errorf("%s: %w", manifestPath, err)
	}
	pendingPath := filepath.Join(d.path, pendingName)
	if err := errors.Join(os.RemoveAll(pendingPath), os.Mkdir(pendingPath, directoryMode),
		createDirectories(filepath.Join(d.path, archive.BlockDirectoryName))); err != nil {
		return err
	}
	if err := d.adoptFiles(ctx); err != nil {
		return err
	}
	return d.writeManifest(0)
}

// adoptFiles compares the manifest with the names and the sizes of the block files.
func (d *directory) adoptFiles(ctx context.Context) error {
	unseen := map[archive.Range]archive.FileEntry{}
	for _, entry := range d.manifest.Files {
		unseen[entry.Range] = entry
	}
	err := fs.WalkDir(os.DirFS(d.path), archive.BlockDirectoryName, func(name string, file fs.DirEntry, err error) error {
		fileRange, isBlockFile := archive.ParseFileName(name)
		if err != nil || !isBlockFile || ctx.Err() != nil {
			return errors.Join(err, context.Cause(ctx))
		}
		info, err := file.Info()
		if err != nil {
			return err
		}
		entry, isListed := unseen[fileRange]
		if isListed && entry.Size == uint64(info.Size()) {
			delete(unseen, fileRange)
		}
		if isListed {
			return nil
		}
		entry, err = d.inspectFile(fileRange, false)
		if errors.Is(err, archive.ErrWrongChain) {
			return fmt.Errorf("%s: %w", filepath.Join(d.path, name), err)
		}
		d.putEntry(entry, err)
		return nil
	})
	if err != nil {
		return err
	}
	for _, entry := range unseen {
		d.checkFile(entry)
	}
	return nil
}

// inspectFile reads the index of a file, and with isComplete its other bytes too. With an error, the entry has the size that it has seen.
// It restores the copy of an intact index.
func (d *directory) inspectFile(fileRange archive.Range, isComplete bool) (archive.FileEntry, error) {
	entry := archive.FileEntry{Range: fileRange}
	content, err := os.Open(filepath.Join(d.path, fileRange.GetFileName()))
	if err != nil {
		return entry, err
	}
	defer content.Close()
	info, err := content.Stat()
	if err != nil {
		return entry, err
	}
	entry.Size = uint64(info.Size())
	file, err := archive.ReadFile(content, entry, d.genesisRoot)
	if err != nil {
		return entry, err
	}
	if err := d.writeIndexCopy(file); err != nil { // The block file is intact, and a later scrub repeats this.
		d.logger.Warn("cannot write the copy of an index", "file", fileRange.GetIndexCopyName(), "error", err)
	}
	if isComplete {
		err = file.VerifyChecksums(content)
	}
	return entry, err
}

// writeIndexCopy leaves a copy that is already right.
func (d *directory) writeIndexCopy(file *archive.File) error {
	name := file.Range.GetIndexCopyName()
	encoded, err := file.EncodeIndexCopy()
	if stored, _ := os.ReadFile(filepath.Join(d.path, name)); err != nil || bytes.Equal(stored, encoded) {
		return err
	}
	return d.writeContent(name, encoded)
}

// checkFile verifies the checksums of a listed file. A damaged one keeps its size, which is that of the intact copies.
func (d *directory) checkFile(listed archive.FileEntry) (isIntact bool) {
	entry, err := d.inspectFile(listed.Range, true)
	if err != nil {
		entry = listed
	}
	d.putEntry(entry, err)
	return err == nil
}

// putEntry lists a file, which is damaged if it has a failure.
func (d *directory) putEntry(entry archive.FileEntry, failure error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	entry.IsDamaged = failure != nil
	if d.manifest.HasFile(entry) {
		return
	}
	if !d.manifest.PutFile(entry) {
		d.logger.Warn("ignoring a file that overlaps a listed one", "file", entry.Range.GetFileName())
		return
	}
	d.isChanged = true
	if failure != nil {
		d.logger.Warn("a file is missing or damaged", "file", entry.Range.GetFileName(), "range", entry.Range, "error", failure)
	}
}

// getManifest returns a copy of the manifest, whose files are durable.
func (d *directory) getManifest() *archive.Manifest {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	manifest := d.manifest
	manifest.Files = slices.Clone(manifest.Files)
	return &manifest
}

func (d *directory) getEnd() types.Position {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.manifest.GetEnd()
}

func (d *directory) findNextRange(position types.Position) (_ archive.Range, exists bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.manifest.FindNextRange(position)
}

// isGapEmpty reports whether the block after gap is the child of the one before it, by the manifest that was last written.
func (d *directory) isGapEmpty(ctx context.Context, gap archive.Range) bool {
	stored, err := archive.Open([]string{d.path}, archive.Options{GenesisRoot: d.genesisRoot})
	if err != nil {
		return false
	}
	headers, err := stored.GetHeaders(ctx, gap.End, 1)
	if err == nil && headers[0].Header.ParentRoot != d.genesisRoot {
		_, err = stored.GetAncestorHeader(ctx, headers[0].Header.ParentRoot, gap.From)
	}
	return err == nil
}

// scrubFiles verifies the checksums of the next files, until it has read maxBytes or every file.
func (d *directory) scrubFiles(ctx context.Context, maxBytes uint64) {
	var readBytes uint64
	files := d.getManifest().Files
	for count := 0; count < len(files) && readBytes < maxBytes && ctx.Err() == nil; count++ {
		d.scrubIndex = (d.scrubIndex + 1) % len(files)
		entry := files[d.scrubIndex]
		d.checkFile(entry)
		readBytes += entry.Size
	}
}

func (d *directory) createPendingFile(name string) (*renameio.PendingFile, error) {
	d.creationMutex.Lock()
	defer d.creationMutex.Unlock()
	path := filepath.Join(d.path, name)
	if err := createDirectories(filepath.Dir(path)); err != nil {
		return nil, err
	}
	return renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Join(d.path, pendingName)), renameio.WithPermissions(fileMode))
}

// writeFile atomically creates or replaces the file with name.
func (d *directory) writeFile(name string, write func(*bufio.Writer) error) error {
	pending, err := d.createPendingFile(name)
	if err != nil {
		return err
	}
	defer func() { _ = pending.Cleanup() }() // The next start removes a file that remains.
	output := bufio.NewWriterSize(pending, writeBufferBytes)
	if err := write(output); err != nil {
		return err
	}
	if err := output.Flush(); err != nil {
		return err
	}
	if err := pending.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return keys.SyncDirectory(filepath.Dir(filepath.Join(d.path, name)))
}

func (d *directory) writeContent(name string, content []byte) error {
	return d.writeFile(name, func(output *bufio.Writer) error {
		_, err := output.Write(content)
		return err
	})
}

// writeManifest leaves a stored manifest that is current, or younger than minAge.
func (d *directory) writeManifest(minAge time.Duration) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.isChanged || time.Since(d.writeTime) < minAge {
		return nil
	}
	err := d.writeContent(archive.ManifestName, d.manifest.Encode())
	d.isChanged, d.writeTime = err != nil, time.Now()
	return err
}

var errOverlap = errors.New("the range overlaps a listed file")

// isWritable reports whether fileRange overlaps no listed file, or is that of a damaged one.
func (d *directory) isWritable(fileRange archive.Range) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return !slices.ContainsFunc(d.manifest.Files, func(entry archive.FileEntry) bool {
		isReplaced := entry.IsDamaged && entry.Range == fileRange
		return !isReplaced && entry.Range.From.IsBefore(fileRange.End) && fileRange.From.IsBefore(entry.Range.End)
	})
}

// addFile stores and lists the block file that write produces, and the handoffs that its record needs.
// It discards the file if a concurrent repair has stored a part of fileRange. The rest remains a gap.
func (d *directory) addFile(fileRange archive.Range, handoffs types.Handoffs, write func(*bufio.Writer) error) error {
	unlock := func() {}
	defer func() { unlock() }()
	err := d.writeFile(fileRange.GetFileName(), func(output *bufio.Writer) error {
		if err := write(output); err != nil {
			return err
		}
		d.commitMutex.Lock()
		unlock = d.commitMutex.Unlock
		if !d.isWritable(fileRange) {
			return errOverlap
		}
		return nil
	})
	if errors.Is(err, errOverlap) {
		return nil
	}
	if err != nil {
		return err
	}
	d.putHandoffs(handoffs)
	d.putEntry(d.inspectFile(fileRange, false))
	return d.writeManifest(manifestInterval)
}

func (d *directory) putHandoffs(handoffs types.Handoffs) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(handoffs.Records) > len(d.manifest.Handoffs.Records) {
		d.manifest.Handoffs, d.isChanged = handoffs, true
	}
}
