package archiver_test

import (
	"context"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/internal/archiver"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

func TestFollowRepairsANewGapBeforeTheNodePrunesIt(t *testing.T) {
	f := newFixture(t, types.Version3)
	otherPath := filepath.Join(t.TempDir(), "other")
	f.advanceSlots(52)
	f.requireExport(otherPath)
	f.pruneBefore(f.GetFinalizedPosition().GetSlot() - fileSlots)
	var status archiver.Status
	synctest.Test(t, func(t *testing.T) {
		f.t, f.archiveTransport = t, archiveServer(func(string) time.Duration { return 5 * time.Second })
		f.advanceSlots(2 * fileSlots)
		failingPath, isFailing := "/blocks/"+f.GetFinalizedChain()[len(f.GetFinalizedChain())-2*fileSlots].Block.Root().String(), atomic.Bool{}
		isFailing.Store(true)
		f.Archive = f.openArchive(f.path, archiveServerURL+otherPath)
		nodes := f.NewPool(0, sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
			if isFailing.Load() && strings.HasSuffix(request.URL.Path, failingPath) {
				return &http.Response{Request: request, StatusCode: http.StatusServiceUnavailable, Body: http.NoBody}, nil
			}
			return f.RoundTrip(request)
		}))
		exporter, err := archiver.Open(t.Context(), archiver.Options{
			Chain: f.Chain, Nodes: nodes, Path: f.path, FileSlots: fileSlots, Logger: slog.New(slog.DiscardHandler),
		})
		f.requireNoError(err)
		defer exporter.Close()
		time.AfterFunc(3*time.Second, func() { isFailing.Store(false) })
		time.AfterFunc(time.Minute, func() { f.pruneBefore(f.GetFinalizedPosition().GetSlot()) })
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Minute)
		defer cancel()
		exporter.FollowChain(ctx)
		status = exporter.GetStatus()
		time.Sleep(time.Minute) // A shared request outlives its callers.
	})
	if len(status.Gaps) > 0 {
		t.Errorf("status=%+v, expected no gap", status)
	}
}

func TestFollowReplacesALostFileWhileASlowArchiveFillsAGap(t *testing.T) {
	f := newFixture(t, types.Version3)
	otherPath := filepath.Join(t.TempDir(), "other")
	f.advanceSlots(52)
	f.requireExport(otherPath)
	f.pruneBefore(f.GetFinalizedPosition().GetSlot() - fileSlots)
	synctest.Test(t, func(t *testing.T) {
		f.t, f.archiveTransport = t, archiveServer(func(string) time.Duration { return 5 * time.Second })
		f.advanceSlots(2 * fileSlots)
		exporter, err := f.openExporter(f.path, archiveServerURL+otherPath)
		f.requireNoError(err)
		defer exporter.Close()
		ctx, cancel := context.WithCancel(t.Context())
		var follower sync.WaitGroup
		follower.Go(func() { exporter.FollowChain(ctx) })
		defer time.Sleep(time.Minute) // A shared request outlives its callers.
		defer follower.Wait()
		defer cancel()
		time.Sleep(10 * time.Second)
		synctest.Wait()
		lostPath := filepath.Join(f.path, f.getFileName(len(f.readManifest().Files)-1))
		f.requireNoError(os.Remove(lostPath))
		f.advanceSlots(fileSlots)
		time.Sleep(20 * time.Second)
		if _, err := os.Stat(lostPath); err != nil || len(exporter.GetStatus().Gaps) == 0 {
			t.Errorf("error=%v status=%+v, expected a replaced file before the old gap is filled", err, exporter.GetStatus())
		}
	})
}
