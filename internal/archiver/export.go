package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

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
	// Nodes has a Verifier. Its Archive should include Path, whose blocks link the later ones.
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

// Status describes an archive.
type Status struct {
	FileCount int    `json:"file_count"`
	ByteCount uint64 `json:"byte_count"`
	// End follows the last file.
	End          types.Position  `json:"end"`
	Gaps         []archive.Range `json:"gaps"`
	DamagedFiles []string        `json:"damaged_files"`
}

func newStatus(manifest *archive.Manifest, from types.Position) Status {
	status := Status{FileCount: len(manifest.Files), End: manifest.GetEnd(), Gaps: append([]archive.Range{}, manifest.ListGaps(from)...), DamagedFiles: []string{}}
	for _, entry := range manifest.Files {
		status.ByteCount += entry.Size
		if entry.IsDamaged {
			status.DamagedFiles = append(status.DamagedFiles, entry.Range.GetFileName())
		}
	}
	return status
}

// GetLastSlot returns the slot of the last block.
func (s Status) GetLastSlot() uint64 { return archive.Range{End: s.End}.GetLast().GetSlot() }

// ErrIncomplete reports an archive with a gap or a damaged file.
var ErrIncomplete = errors.New("the archive is incomplete")

// CheckComplete returns ErrIncomplete with the gaps and the damaged files, if there are any.
func (s Status) CheckComplete() error {
	if len(s.Gaps)+len(s.DamagedFiles) == 0 {
		return nil
	}
	const maxListedCount = 10
	return fmt.Errorf("%w: it has %d gaps %v and %d missing or damaged files %v; export with a --node that has those blocks, or with another member's --archive",
		ErrIncomplete, len(s.Gaps), s.Gaps[:min(len(s.Gaps), maxListedCount)], len(s.DamagedFiles), s.DamagedFiles[:min(len(s.DamagedFiles), maxListedCount)])
}

// Exporter appends finalized blocks to an archive, fills its gaps and replaces its damaged files. Only GetStatus is safe for concurrent use.
type Exporter struct {
	options   Options
	verifier  *sdk.Verifier
	directory *directory
	from      types.Position
	status    atomic.Pointer[Status]
	// groups are those of the finalized state at groupsPosition.
	groups         []types.Group
	groupsPosition types.Position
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
	e.publishStatus()
	return e, nil
}

// Close releases the archive's lock.
func (e *Exporter) Close() error { return e.directory.lock.Close() }

// GetStatus describes the files that are durable.
func (e *Exporter) GetStatus() Status { return *e.status.Load() }

func (e *Exporter) publishStatus() { e.status.Store(new(newStatus(&e.directory.manifest, e.from))) }

func (e *Exporter) commitManifest() error {
	e.publishStatus()
	return e.directory.writeManifest()
}

func (e *Exporter) getNextPosition() types.Position {
	return types.MaxPosition(e.from, e.directory.manifest.GetEnd())
}

// ExportUntil exports the blocks up to the finalized one at last. History that no node has becomes a gap of the Status, and is no error.
func (e *Exporter) ExportUntil(ctx context.Context, last types.Position) error {
	err := e.commitManifest()
	if err == nil {
		err = e.exportRange(ctx, archive.Range{From: e.getNextPosition(), End: endOfChain}, last)
	}
	if err == nil {
		err = errors.Join(e.commitManifest(), e.repairFiles(ctx), e.restoreHandoffs(ctx))
	}
	return errors.Join(err, e.commitManifest())
}

// repairFiles continues after history that is unavailable.
func (e *Exporter) repairFiles(ctx context.Context) error {
	for _, entry := range slices.Clone(e.directory.manifest.Files) {
		if !entry.IsDamaged {
			continue
		}
		if restored, err := e.directory.inspectFile(entry.Range, true); err == nil { // An operator has put a copy there.
			e.directory.putEntry(restored, nil)
			continue
		}
		_, err := e.exportFile(ctx, entry.Range, entry.Range.GetLast(), true)
		if err != nil && !errors.Is(err, sdk.ErrHistoryUnavailable) {
			return err
		}
		if err == nil {
			e.options.Logger.Info("replaced a missing or damaged file", "file", entry.Range.GetFileName())
		}
	}
	for _, gap := range e.directory.manifest.ListGaps(e.from) {
		if err := e.exportRange(ctx, gap, gap.End); err != nil && !errors.Is(err, sdk.ErrHistoryUnavailable) {
			return err
		}
	}
	return nil
}

// restoreHandoffs adds those of the adopted files, which an earlier process may not have listed.
func (e *Exporter) restoreHandoffs(ctx context.Context) error {
	if len(e.directory.manifest.Files) == 0 {
		return nil
	}
	handoffs, err := sdk.Call(ctx, e.options.Nodes, func(client *sdk.Client) (types.Handoffs, error) {
		record, err := client.GetLatestFinalityProof(ctx)
		if err != nil {
			return types.Handoffs{}, err
		}
		return e.verifier.VerifyRecord(ctx, client, record)
	})
	e.directory.putHandoffs(handoffs)
	return err
}

// exportRange writes files for what the nodes have of r, until it has passed the position last.
func (e *Exporter) exportRange(ctx context.Context, r archive.Range, last types.Position) error {
	for !r.IsEmpty() && !r.From.IsAfter(last) {
		end, err := e.exportFile(ctx, r, types.MinPosition(e.getFileTarget(r.From), last), false)
		if errors.Is(err, sdk.ErrHistoryUnavailable) {
			end, err = e.skipPrunedBlocks(ctx, r.From, err)
		}
		if err != nil {
			return err
		}
		r.From = end
	}
	return nil
}

// getFileTarget returns the position from which a finality proof ends the file that starts at from.
func (e *Exporter) getFileTarget(from types.Position) types.Position {
	slot := from.GetSlot()
	return types.NewPlainPosition(slot - slot%e.options.FileSlots + e.options.FileSlots)
}

// skipPrunedBlocks returns the position of the first block after from with which an archive's or a node's history starts, or else cause.
// Waiting would let the nodes prune later blocks too, and a gap is filled as soon as its blocks are available.
func (e *Exporter) skipPrunedBlocks(ctx context.Context, from types.Position, cause error) (types.Position, error) {
	history := e.options.Nodes.GetHistory(ctx)
	for _, slot := range []uint64{history.EarliestSlot, history.EarliestNodeSlot} {
		if slot < from.GetSlot() || slot >= types.SegmentBase {
			continue
		}
		headers, err := sdk.Call(ctx, e.options.Nodes, func(client *sdk.Client) ([]types.SignedBlockHeader, error) {
			return client.GetHeaders(ctx, types.MaxPosition(from, types.NewPlainPosition(slot)), 1)
		})
		if err == nil && len(headers) > 0 && headers[0].Header.Position.IsAfter(from) {
			return headers[0].Header.Position, nil
		}
	}
	return from, cause
}

// FollowChain writes each file once its blocks are final, and retries after failures until ctx ends.
func (e *Exporter) FollowChain(ctx context.Context) {
	slotDuration := time.Duration(e.options.Chain.Config.SlotDurationMs) * time.Millisecond
	for isPending := true; ctx.Err() == nil; {
		finalized, err := sdk.Call(ctx, e.options.Nodes, func(client *sdk.Client) (types.BlockHeader, error) {
			return e.verifier.GetFinalizedHeader(ctx, client)
		})
		slot := finalized.Position.GetSlot()
		if err == nil && (isPending || !finalized.Position.IsBefore(e.getFileTarget(e.getNextPosition()))) {
			err = e.ExportUntil(ctx, types.NewPlainPosition(slot-slot%e.options.FileSlots))
			e.reportStatus()
			e.directory.scrubFiles(ctx, followScrubBytes)
			isPending = err != nil
		}
		if err != nil && ctx.Err() == nil {
			e.options.Logger.Warn("retrying the export", "error", err)
		}
		_ = sdk.Sleep(ctx, max(slotDuration, sdk.PollInterval, sdk.GetRetryAfter(err))) // The loop tests ctx.
	}
}

func (e *Exporter) reportStatus() {
	status := e.GetStatus()
	e.options.Logger.Info("exported", "slot", status.GetLastSlot(), "files", status.FileCount, "bytes", status.ByteCount)
	if err := status.CheckComplete(); err != nil {
		e.options.Logger.Error("history is missing", "error", err)
	}
}

// exportFile writes the file of the blocks from r.From to the first finality proof at or after target, and returns its end.
// The file ends with r at the latest, and with coversRange not earlier.
func (e *Exporter) exportFile(ctx context.Context, r archive.Range, target types.Position, coversRange bool) (types.Position, error) {
	var diskError error // It is no failure of the node.
	end, err := sdk.Call(ctx, e.options.Nodes, func(client *sdk.Client) (types.Position, error) {
		plan, err := e.planFile(ctx, client, r, target, coversRange)
		if err != nil {
			return types.Position{}, err
		}
		err, diskError = e.writeBlockFile(ctx, client, plan)
		return plan.End, err
	})
	if err == nil && diskError != nil {
		return end, fmt.Errorf("write to %s: %w", e.options.Path, diskError)
	}
	return end, err
}
