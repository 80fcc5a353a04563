package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/archive"
)

const (
	// DefaultScrubBytes are verified at each start, in about a second.
	DefaultScrubBytes = 1 << 30
	// followScrubBytes are verified after each new file. With one every 192 s, that is a terabyte in nine days.
	followScrubBytes = 256 << 20
)

// endOfChain is after every block.
var endOfChain = types.NewPlainPosition(types.SegmentBase - 1)

// Options configures an Exporter.
type Options struct {
	Chain consensus.Chain
	// Nodes has a Verifier. Its Archive should have Path as a location, whose blocks link the later ones.
	Nodes *sdk.Pool
	Path  string
	// FromSlot is the first slot that the archive should have.
	FromSlot uint64
	// FileSlots is the number of slots after which a file ends with the next finality proof. Zero means an epoch.
	FileSlots uint64
	// ScrubBytes of the existing files are read by Open.
	ScrubBytes uint64
	Logger     *slog.Logger
}

// Exporter appends finalized blocks to an archive, fills its gaps and replaces its damaged files. Only GetStatus is safe for concurrent use.
type Exporter struct {
	options   Options
	verifier  *sdk.Verifier
	directory *directory
	// from and last are the requested positions. last is that of the latest export without an error.
	from types.Position
	last atomic.Pointer[types.Position]
	// finalizedCore caches the result of getGroups.
	finalizedCore atomic.Pointer[types.StateCore]
}

// Open creates or resumes the archive. The caller closes it.
func Open(ctx context.Context, options Options) (*Exporter, error) {
	options.FileSlots = cmp.Or(options.FileSlots, options.Chain.Config.SlotsPerEpoch)
	directory, err := openDirectory(ctx, options.Path, options.Chain.GenesisRoot, options.Logger)
	if err != nil {
		return nil, err
	}
	directory.scrubFiles(ctx, options.ScrubBytes)
	e := &Exporter{options: options, verifier: options.Nodes.GetVerifier(), directory: directory, from: types.NewPlainPosition(max(options.FromSlot, 1))}
	e.last.Store(&types.Position{})
	return e, nil
}

// Close releases the archive's lock.
func (e *Exporter) Close() error { return e.directory.lock.Close() }

// GetStatus describes the files that are durable.
func (e *Exporter) GetStatus() Status { return e.buildStatus(*e.last.Load()) }

func (e *Exporter) buildStatus(last types.Position) Status {
	return newStatus(e.directory.getManifest(), e.from, last)
}

func (e *Exporter) commitManifest() error { return e.wrapDiskError(e.directory.writeManifest(0)) }

func (e *Exporter) getNextPosition() types.Position {
	return types.MaxPosition(e.from, e.directory.getEnd())
}

// errWrite is a failure of the archive's disk, which no other source avoids.
var errWrite = errors.New("cannot write")

// ExportUntil exports the blocks up to the finalized one at last. Those that no source serves become a gap of the Status.
// That is an error only if the sources fail for another reason than missing history.
func (e *Exporter) ExportUntil(ctx context.Context, last types.Position) error {
	failure := e.exportRetainedBlocks(ctx, last)
	if !errors.Is(failure, errWrite) {
		failure = selectFailure(failure, e.repairFromNodes(ctx))
	}
	if !errors.Is(failure, errWrite) { // Only an archive may have the last blocks.
		failure = selectFailure(failure, e.exportRange(ctx, archive.Range{From: e.getNextPosition(), End: endOfChain}, last))
	}
	err := e.completeArchive(ctx, last, failure)
	if err == nil {
		e.last.Store(&last)
	}
	return err
}

// exportRetainedBlocks appends the blocks up to last that the nodes serve, because they will prune them. It waits for no other
// archive, and leaves the earlier blocks to repairFiles.
func (e *Exporter) exportRetainedBlocks(ctx context.Context, last types.Position) error {
	if err := e.commitManifest(); err != nil {
		return err
	}
	from, history := e.getNextPosition(), e.options.Nodes.GetNodeHistory(ctx)
	// A stale node's blocks can wait. A node's range is unproved, so one that starts at or after last hides no other.
	if history.EarliestNodeSlot < last.GetSlot() {
		from = types.MaxPosition(from, types.NewPlainPosition(history.EarliestNodeSlot))
	} else if next, exists := history.FindNextAvailable(from); exists && !next.From.IsAfter(last) {
		from = next.From
	}
	failure := e.exportRange(archive.WithOnlyLocation(ctx, e.options.Path), archive.Range{From: from, End: endOfChain}, last)
	return selectFailure(failure, e.commitManifest())
}

// repairFromNodes is repairFiles for the blocks that the nodes serve, and will prune. It waits for no other archive,
// and returns no error for blocks that the nodes lack.
func (e *Exporter) repairFromNodes(ctx context.Context) error {
	failure := e.repairFiles(archive.WithOnlyLocation(ctx, e.options.Path))
	if errors.Is(failure, sdk.ErrHistoryUnavailable) {
		failure = nil
	}
	return selectFailure(failure, e.commitManifest())
}

// completeArchive repairs the archive and its handoffs. It returns the error of ExportUntil, whose earlier steps have had failure.
func (e *Exporter) completeArchive(ctx context.Context, last types.Position, failure error) error {
	err := e.commitManifest()
	if err == nil && !errors.Is(failure, errWrite) {
		failure = selectFailure(failure, e.repairFiles(ctx))
		err = e.restoreHandoffs(ctx, last)
	}
	if failure != nil && e.buildStatus(last).CheckComplete() != nil {
		if !errors.Is(failure, sdk.ErrHistoryUnavailable) {
			return errors.Join(failure, err, e.commitManifest())
		}
		e.options.Logger.Warn("no source serves some blocks", "error", failure)
	}
	return errors.Join(err, e.commitManifest())
}

// selectFailure returns the failure that an operator most needs to see, or else the first.
func selectFailure(failures ...error) error {
	return slices.MaxFunc(failures, func(a, b error) int { return cmp.Compare(rankFailure(a), rankFailure(b)) })
}

func rankFailure(failure error) int {
	switch {
	case failure == nil:
		return 0
	case errors.Is(failure, errWrite):
		return 4
	case !errors.Is(failure, sdk.ErrHistoryUnavailable):
		return 3
	case errors.Is(failure, sdk.ErrArchiveUnreadable):
		return 2
	}
	return 1
}

// repairFiles replaces the damaged files and fills the gaps, as far as the sources serve their blocks.
// It writes only before the end of the last file, and so may run during exportRetainedBlocks. Of two concurrent repairs, the first to finish a file stores it.
func (e *Exporter) repairFiles(ctx context.Context) (failure error) {
	for _, entry := range e.directory.getManifest().Files {
		if !entry.IsDamaged || e.directory.checkFile(entry) { // An operator may have put a copy there.
			continue
		}
		_, err := e.exportFile(ctx, entry.Range, entry.Range.GetLast(), true)
		if err == nil {
			e.options.Logger.Info("replaced a missing or damaged file", "file", entry.Range.GetFileName())
		}
		if failure = selectFailure(failure, err); errors.Is(err, errWrite) || ctx.Err() != nil {
			return failure
		}
	}
	listGaps := func() []archive.Range { return e.directory.getManifest().ListGaps(e.from, types.Position{}) }
	for attempted := []archive.Range(nil); !slices.Equal(attempted, listGaps()); { // A new file can prove the blocks before it.
		attempted = listGaps()
		for _, gap := range attempted {
			if failure = selectFailure(failure, e.fillGap(ctx, gap)); errors.Is(failure, errWrite) || ctx.Err() != nil {
				return failure
			}
		}
	}
	return failure
}

// fillGap needs no source for a gap without a block, as between two sources of which one ends within a slot.
func (e *Exporter) fillGap(ctx context.Context, gap archive.Range) error {
	if err := e.commitManifest(); err != nil {
		return err
	}
	if !e.directory.isGapEmpty(ctx, gap) {
		return e.exportRange(ctx, gap, gap.End)
	}
	_, err := e.writeBlockFile(ctx, nil, filePlan{Range: gap})
	return e.wrapDiskError(err)
}

// restoreHandoffs adds those of the adopted files, which an earlier process may not have listed.
func (e *Exporter) restoreHandoffs(ctx context.Context, last types.Position) error {
	if e.directory.getEnd() == archive.FirstPosition {
		return nil
	}
	handoffs, err := sdk.Call(ctx, e.options.Nodes, func(client *sdk.Client) (types.Handoffs, error) {
		record, err := client.GetLatestFinalityProof(ctx)
		if err == nil && record.SourceHeader.Position.IsBefore(last) {
			err = fmt.Errorf("%s proves position=%d, expected at least %d", client.URL(), record.SourceHeader.Position, last)
		}
		if err != nil {
			return types.Handoffs{}, err
		}
		return e.verifier.VerifyRecord(ctx, client, record)
	})
	e.directory.putHandoffs(handoffs)
	return err
}

// exportRange writes files for what the sources serve of r, until it has passed the position last, and returns why it has left out blocks.
// It continues after them, because waiting would let the nodes prune later blocks too.
func (e *Exporter) exportRange(ctx context.Context, r archive.Range, last types.Position) (failure error) {
	for {
		if next, exists := e.directory.findNextRange(r.From); exists {
			r.End = types.MinPosition(r.End, next.From)
		}
		if r.IsEmpty() || r.From.IsAfter(last) {
			return failure
		}
		target := types.MinPosition(e.getFileTarget(r.From), last)
		end, err := e.exportFile(ctx, r, target, false)
		if err == nil {
			r.From = end
			continue
		}
		history := e.options.Nodes.GetHistory(ctx)
		if history.EarliestNodeSlot == math.MaxUint64 {
			return err
		}
		cause := err
		end, err = e.exportShorterFile(ctx, r, target, err)
		if errors.Is(err, errWrite) {
			return err
		}
		if err != nil {
			failure, end = selectFailure(failure, cause), e.findNextStart(ctx, history, r)
		}
		r.From = end
	}
}

// exportShorterFile tries files that may end before the block that gave err for target.
func (e *Exporter) exportShorterFile(ctx context.Context, r archive.Range, target types.Position, err error) (types.Position, error) {
	var end types.Position
	for err != nil && !errors.Is(err, errWrite) && target.IsAfter(r.From) {
		target = types.MaxPosition(r.From, types.NewPlainPosition((r.From.GetSlot()+target.GetSlot())/2))
		end, err = e.exportFile(ctx, r, target, false)
	}
	if archives := e.options.Nodes.GetArchive(); archives != nil { // Each has records of other blocks.
		for orderContext := range archives.ListSourceOrders(ctx) {
			if errors.Is(err, sdk.ErrArchiveUnreadable) {
				end, err = e.exportFile(orderContext, r, target, false)
			}
		}
	}
	return end, err
}

// findNextStart returns the next position to try after no file could start at r.From. Its headers are unproved,
// so it never passes the start of a source's range. It bisects the blocks before that, and repairFiles returns to those that it has skipped.
func (e *Exporter) findNextStart(ctx context.Context, history sdk.History, r archive.Range) types.Position {
	next, exists := history.FindNextAvailable(r.From)
	switch {
	case !exists:
		return r.End
	case next.From.IsAfter(r.From):
		return next.From
	}
	end := types.MinPosition(types.MinPosition(next.End, r.End), e.getFileTarget(r.From))
	headers, _ := sdk.Call(ctx, e.options.Nodes, func(client *sdk.Client) ([]types.SignedBlockHeader, error) { // Without any, it continues at end.
		headers, err := client.GetHeaders(ctx, r.From, sdk.MaxHeaderCount)
		if err == nil && len(headers) == 0 {
			err = fmt.Errorf("%s: %w: it has no header from position=%d on", client.URL(), sdk.ErrNotFound, r.From)
		}
		return headers, err
	})
	headers = slices.DeleteFunc(headers, func(signed types.SignedBlockHeader) bool { return !signed.Header.Position.IsBefore(end) })
	// A file that starts before its first block needs that block's parent, which may be pruned.
	for _, index := range []int{0, len(headers) / 2} {
		if index < len(headers) && headers[index].Header.Position.IsAfter(r.From) {
			return headers[index].Header.Position
		}
	}
	return end
}

// getFileTarget returns the position from which a finality proof ends the file that starts at from.
func (e *Exporter) getFileTarget(from types.Position) types.Position {
	slot := from.GetSlot()
	return types.NewPlainPosition(slot - slot%e.options.FileSlots + e.options.FileSlots)
}

// exportFile writes the file of the blocks from r.From to the first finality proof at or after target, and returns its end.
// The file ends with r at the latest, and with coversRange not earlier.
func (e *Exporter) exportFile(ctx context.Context, r archive.Range, target types.Position, coversRange bool) (types.Position, error) {
	var diskError error // It is no failure of the node.
	end, err := sdk.Call(ctx, e.options.Nodes, func(client *sdk.Client) (types.Position, error) {
		plan, err := sdk.TrySources(ctx, client, func(ctx context.Context) (filePlan, error) { return e.planFile(ctx, client, r, target, coversRange) })
		if err != nil {
			return types.Position{}, err
		}
		err, diskError = e.writeBlockFile(ctx, client, plan)
		return plan.End, err
	})
	return end, cmp.Or(err, e.wrapDiskError(diskError))
}

func (e *Exporter) wrapDiskError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w to %s: %w", errWrite, e.options.Path, err)
}
