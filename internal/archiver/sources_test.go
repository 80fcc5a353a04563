package archiver_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/internal/archiver"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/archive"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

var sourceSeedCount = flag.Uint64("source-seeds", 40, "the number of random source sets")

// The chain has sourceRoundCount rounds, of which the stale node has staleRoundCount.
const sourceRoundCount, staleRoundCount = 6, 3

// advanceRound finalizes three slots, of which one has several segments.
func (f *fixture) advanceRound() {
	f.advanceSlots(2)
	f.submitTransfer(0)
	f.AddSegment()
	f.FinalizeHead()
}

// sourceSet is a pruning node, perhaps a stale one, and archives with random faults.
type sourceSet struct {
	locations []string
	// ranges have the blocks that some source serves intact.
	ranges []archive.Range
	// hasFault is set if a listed file is unreadable, damaged or forged.
	hasFault    bool
	description string
}

func (s *sourceSet) hasBlock(position types.Position) bool {
	return slices.ContainsFunc(s.ranges, func(r archive.Range) bool { return containsPosition(r, position) })
}

func containsPosition(r archive.Range, position types.Position) bool {
	return !position.IsBefore(r.From) && position.IsBefore(r.End)
}

func (s *sourceSet) addNode(node *fixture, random *rand.Rand) {
	end := node.GetFinalizedPosition()
	earliestSlot := 1 + random.Uint64N(end.GetSlot())
	node.pruneBefore(earliestSlot)
	s.ranges = append(s.ranges, archive.Range{From: types.NewPlainPosition(earliestSlot), End: end.GetSuccessor()})
	s.description += fmt.Sprintf("node with slots %d..%d; ", earliestSlot, end.GetSlot())
}

// addArchive copies the complete archive of original, and gives some files a fault.
func (s *sourceSet) addArchive(original *fixture, random *rand.Rand) {
	f := &fixture{Network: original.Network, t: original.t, path: original.copyArchive()}
	for index, entry := range slices.Backward(f.readManifest().Files) {
		name, intact := entry.Range.GetFileName(), entry.Range
		intact.End = intact.From
		faults := []string{"unlisted", "unlisted", "missing", "unreadable", "body", "signature", "amount", "omitted block", "record"}
		fault := "none"
		if random.IntN(2) == 0 {
			fault = faults[random.IntN(len(faults))]
		}
		switch fault {
		case "none":
			intact = entry.Range
		case "unlisted":
			f.unlistFile(index)
		case "missing":
			f.requireNoError(os.Remove(filepath.Join(f.path, name)))
		case "unreadable":
			f.requireNoError(errors.Join(os.Remove(filepath.Join(f.path, name)), os.Mkdir(filepath.Join(f.path, name), 0o755)))
		case "body": // The blocks after the first one remain.
			intact = archive.Range{From: f.listPositions(entry)[0].GetSuccessor(), End: entry.Range.End}
			f.flipBit(name, 10)
		default:
			f.rewriteFile(index, func(blocks []*types.SignedBlock, record *types.FinalizedRecord) ([]*types.SignedBlock, *types.FinalizedRecord) {
				switch {
				case fault == "omitted block" && len(blocks) > 1:
					blocks = blocks[1:]
				case fault == "record":
					record.Proof.Commit.Signature = blocks[0].Signature
				case fault == "signature":
					blocks[0].Signature = record.Proof.Commit.Signature
				default:
					blocks[0].Body.Results = append(blocks[0].Body.Results, 0)
				}
				return blocks, record
			})
		}
		s.ranges, s.hasFault = append(s.ranges, intact), s.hasFault || fault != "none" && fault != "unlisted"
		s.description += fmt.Sprintf("archive %d, %s: %s; ", len(s.locations), entry.Range, fault)
	}
	s.locations = append(s.locations, f.path)
}

// serveArchives puts the archives behind a server with a random latency, which never answers for a missing or unreadable block file.
func (s *sourceSet) serveArchives(f *fixture, random *rand.Rand) {
	latency := []time.Duration{0, time.Second, 20 * time.Second}[random.IntN(3)]
	f.archiveTransport = archiveServer(func(path string) time.Duration {
		if info, err := os.Stat(path); strings.HasSuffix(path, ".blocks") && (err != nil || info.IsDir()) {
			return time.Hour
		}
		return latency
	})
	for index, path := range s.locations {
		s.locations[index] = archiveServerURL + path
	}
	s.description += fmt.Sprintf("server with latency=%s and silent files", latency)
}

const archiveServerURL = "http://archive.invalid"

// archiveServer serves the local file with the path of the URL, after the delay that it returns for that path.
type archiveServer func(path string) time.Duration

func (getDelay archiveServer) RoundTrip(request *http.Request) (*http.Response, error) {
	if err := sdk.Sleep(request.Context(), getDelay(request.URL.Path)); err != nil {
		return nil, err
	}
	recorder := httptest.NewRecorder()
	http.ServeFile(recorder, request, request.URL.Path)
	return recorder.Result(), nil
}

func (f *fixture) listPositions(entry archive.FileEntry) (positions []types.Position) {
	f.requireNoError(f.openArchive(f.path).VisitFile(f.t.Context(), entry, func(file *archive.File, _ io.ReaderAt) error {
		for _, block := range file.Blocks {
			positions = append(positions, block.Signed.Header.Position)
		}
		return nil
	}))
	return positions
}

// newStaleFixture returns a node of the same chain as newFixture's, which advances separately.
func newStaleFixture(t *testing.T) *fixture {
	return &fixture{Network: sdktest.New(sdktest.Options{Seed: 1, ProtocolVersion: types.Version3}), t: t}
}

func listSourceSeeds() []uint64 {
	seeds := []uint64{156, 158, 202, 238, 251, 326} // These have two sources that meet within a slot, or records of different blocks.
	for seed := range *sourceSeedCount {
		seeds = append(seeds, seed)
	}
	return slices.Compact(slices.Sorted(slices.Values(seeds)))
}

// forEachSourceSet runs check with the sources of each seed.
func forEachSourceSet(t *testing.T, check func(f *fixture, sources *sourceSet)) {
	f, stale := newFixture(t, types.Version3), newStaleFixture(t)
	other := &fixture{Network: f.Network, t: t, path: filepath.Join(t.TempDir(), "other")}
	for round := range sourceRoundCount {
		f.advanceRound()
		if round < staleRoundCount {
			stale.advanceRound()
		}
		if round%2 == 0 { // The two archives end their files at different blocks.
			f.requireExport(other.path)
		}
	}
	f.requireExport(other.path)
	f.requireExport(f.path)
	for _, seed := range listSourceSeeds() {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				random, sources := rand.New(rand.NewPCG(seed, 0)), &sourceSet{}
				f.t, other.t, f.staleNode, f.archiveTransport = t, t, nil, nil
				f.log.Reset()
				sources.addNode(f, random)
				if random.IntN(2) == 0 {
					f.staleNode = stale
					sources.addNode(stale, random)
				}
				for _, original := range []*fixture{f, other}[:min(random.IntN(5), 2)] {
					sources.addArchive(original, random)
				}
				if random.IntN(3) > 0 {
					sources.serveArchives(f, random)
				}
				t.Log(sources.description)
				check(f, sources)
				time.Sleep(time.Hour) // A shared request outlives its callers.
			})
		})
	}
}

func TestExportStoresEveryBlockThatASourceServes(t *testing.T) {
	forEachSourceSet(t, func(f *fixture, sources *sourceSet) {
		output := &fixture{Network: f.Network, t: f.t, path: filepath.Join(f.t.TempDir(), "output")}
		f.schedulePruning()
		status, err := f.exportTo(output.path, sources.locations...)
		files, isComplete := output.readManifest().Files, true
		for _, snapshot := range f.GetFinalizedChain()[1:] {
			position := snapshot.Block.Header.Position
			isStored := slices.ContainsFunc(files, func(entry archive.FileEntry) bool { return slices.Contains(output.listPositions(entry), position) })
			if sources.hasBlock(position) && !isStored {
				f.t.Errorf("the block in slot=%d at position=%d is not stored; status=%+v error=%v", position.GetSlot(), position, status, err)
			}
			isComplete = isComplete && isStored
		}
		result := f.verifyArchive(output.path)
		if (errors.Join(err, status.CheckComplete()) == nil) != isComplete || (result.CheckComplete() == nil) != isComplete || len(result.Failures) > 0 {
			f.t.Errorf("status=%+v error=%v verification=%+v, expected is_complete=%t and no failure", status, err, result, isComplete)
		}
	})
}

// schedulePruning makes the node prune all but its last slot after the time of one file.
func (f *fixture) schedulePruning() {
	time.AfterFunc(fileSlots*time.Second, func() { f.pruneBefore(f.GetFinalizedPosition().GetSlot()) })
}

// runFollow returns the status once isDone is true, or after a day.
func (f *fixture) runFollow(path string, isDone func(archiver.Status) bool, otherLocations ...string) archiver.Status {
	exporter, err := f.openExporter(path, otherLocations...)
	f.requireNoError(err)
	defer exporter.Close()
	ctx, cancel := context.WithTimeout(f.t.Context(), 24*time.Hour)
	go func() {
		defer cancel()
		for sdk.Sleep(ctx, time.Second) == nil && !isDone(exporter.GetStatus()) {
		}
	}()
	startTime := time.Now()
	exporter.FollowChain(ctx)
	f.t.Logf("duration=%s", time.Since(startTime))
	return exporter.GetStatus()
}

func TestFollowStoresEveryDueBlockThatASourceServes(t *testing.T) {
	forEachSourceSet(t, func(f *fixture, sources *sourceSet) {
		finalizedSlot := f.GetFinalizedPosition().GetSlot()
		hasDueBlocks := func(status archiver.Status) bool {
			missing := append(status.Gaps, archive.Range{From: status.End, End: types.NewPlainPosition(finalizedSlot - finalizedSlot%fileSlots)})
			return !slices.ContainsFunc(f.GetFinalizedChain()[1:], func(snapshot consensus.Snapshot) bool {
				position := snapshot.Block.Header.Position
				return sources.hasBlock(position) && slices.ContainsFunc(missing, func(r archive.Range) bool { return containsPosition(r, position) })
			})
		}
		f.schedulePruning()
		if status := f.runFollow(filepath.Join(f.t.TempDir(), "output"), hasDueBlocks, sources.locations...); !hasDueBlocks(status) {
			f.t.Errorf("status=%+v, expected every block that a source has served; log=%.3000s", status, &f.log)
		}
	})
}

func TestFeedIsPrunedOnlyIfEverySourceSaysSo(t *testing.T) {
	forEachSourceSet(t, func(f *fixture, sources *sourceSet) {
		var transfers []types.Transfer
		cursor, err := f.newPool(sources.locations...).ReadFeed(f.t.Context(), 0, sdk.Cursor{}, func(page sdk.FeedPage) error {
			for _, item := range page.Items {
				transfers = append(transfers, item.GetTransfer())
			}
			return nil
		})
		if errors.Is(err, sdk.ErrNotCurrent) && len(transfers) == len(f.sent) { // The test's chain does not follow the clock.
			err = nil
		}
		if !slices.Equal(transfers, f.sent[:len(transfers)]) || err == nil && len(transfers) != len(f.sent) {
			f.t.Fatalf("transfer_count=%d error=%v, expected a prefix of the %d sent ones, and all without an error", len(transfers), err, len(f.sent))
		}
		isServed, isListed := true, true
		for _, snapshot := range f.GetFinalizedChain()[1:] {
			isServed = isServed && sources.hasBlock(snapshot.Block.Header.Position)
			isListed = isListed && (sources.hasBlock(snapshot.Block.Header.Position) || f.isListed(sources.locations, snapshot.Block.Header.Position))
		}
		isPruned := sdk.AllFailedWith(err, sdk.ErrHistoryUnavailable)
		if isServed && err != nil || isListed && isPruned || !isListed && !sources.hasFault && f.staleNode == nil && !isPruned {
			f.t.Errorf("cursor=%s error=%v with is_served=%t and is_listed=%t", cursor, err, isServed, isListed)
		}
	})
}

func (f *fixture) isListed(locations []string, position types.Position) bool {
	return slices.ContainsFunc(locations, func(location string) bool {
		files := (&fixture{Network: f.Network, t: f.t, path: strings.TrimPrefix(location, archiveServerURL)}).readManifest().Files
		return slices.ContainsFunc(files, func(entry archive.FileEntry) bool { return containsPosition(entry.Range, position) })
	})
}

// routeRequest sends a request for staleNodeURL to the stale node.
func (f *fixture) routeRequest(request *http.Request) (*http.Response, error) {
	if "http://"+request.URL.Host != staleNodeURL {
		return f.RoundTrip(request)
	}
	routed := request.Clone(request.Context())
	routed.URL.Host = "node0.invalid"
	return f.staleNode.RoundTrip(routed)
}
