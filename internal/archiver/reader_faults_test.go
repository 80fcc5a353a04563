package archiver_test

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/internal/audit"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/archive"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

func TestUnavailableFileHidesNoTransferOfAnotherFile(t *testing.T) {
	f := newFixture(t, types.Version3)
	f.advanceSlots(20)
	f.requireExport(f.path)
	f.pruneBefore(20)
	failingName := f.getFileName(len(f.readManifest().Files) / 2)
	findFirstTransfer := func(statusCode int) error {
		f.archiveTransport = sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
			if strings.HasSuffix(request.URL.Path, failingName) {
				return &http.Response{Request: request, StatusCode: statusCode, Body: http.NoBody}, nil
			}
			return archiveServer(func(string) time.Duration { return 0 }).RoundTrip(request)
		})
		_, err := f.newPool(archiveServerURL+f.path).GetTransferStatus(t.Context(), f.sent[0].ID())
		return err
	}
	f.requireNoError(findFirstTransfer(http.StatusNotFound))
	err := findFirstTransfer(http.StatusForbidden)
	if err != nil {
		t.Errorf("error=%v, expected the status of a transfer in the first file", err)
	}
}

func TestForgedArchiveFailsNoAuditBesideAnIntactOne(t *testing.T) {
	f := newFixture(t, types.Version3)
	f.advanceSlots(12)
	f.requireExport(f.path)
	f.pruneBefore(12)
	intactPath := f.copyArchive()
	f.rewriteFile(1, func(blocks []*types.SignedBlock, record *types.FinalizedRecord) ([]*types.SignedBlock, *types.FinalizedRecord) {
		blocks[1].Header.StateRoot[0] ^= 1
		return blocks, record
	})
	network, err := sdk.OpenNetwork(f.ServeBank(t).NetworkPath)
	f.requireNoError(err)
	_, err = audit.Run(t.Context(), network, f.newPool(intactPath, f.path).GetCurrent(), nil)
	f.requireNoError(err)
	_, err = audit.Run(t.Context(), network, f.newPool(f.path, intactPath).GetCurrent(), nil)
	if err != nil {
		t.Errorf("error=%v, expected none", err)
	}
}

func TestArchiveAuditUsesTheIntactLocation(t *testing.T) {
	for name, forge := range forgeries {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, types.Version3)
			f.advanceSlots(12)
			f.requireExport(f.path)
			intactPath := f.copyArchive()
			f.rewriteFile(1, forge)
			network, err := sdk.OpenNetwork(f.ServeBank(t).NetworkPath)
			f.requireNoError(err)
			summary, err := audit.RunArchive(t.Context(), network, f.openArchive(f.path, intactPath), nil)
			if err != nil || summary.TransferCount != uint64(len(f.sent)) {
				t.Errorf("summary=%+v error=%v, expected transfer_count=%d", summary, err, len(f.sent))
			}
		})
	}
}

func TestSearchSkipsOneSilentFileAndStopsAtTheSecond(t *testing.T) {
	f := newFixture(t, types.Version3)
	f.advanceSlots(20)
	f.requireExport(f.path)
	silentName := f.getFileName(len(f.readManifest().Files) / 2)
	for suffix, isFound := range map[string]bool{silentName: true, ".blocks": false} {
		synctest.Test(t, func(t *testing.T) {
			f.t, f.archiveTransport = t, archiveServer(func(path string) time.Duration {
				if strings.HasSuffix(path, suffix) {
					return time.Hour
				}
				return 0
			})
			startTime := time.Now()
			_, err := f.openArchive(archiveServerURL+f.path).FindTransfer(t.Context(), f.sent[0].Sender, f.sent[0].Nonce)
			if duration := time.Since(startTime); (err == nil) != isFound || duration > time.Minute {
				t.Errorf("suffix=%s error=%v duration=%s, expected is_found=%t within a minute", suffix, err, duration, isFound)
			}
		})
	}
}

func TestArchiveAuditUsesTheIntactManifest(t *testing.T) {
	f := newFixture(t, types.Version3)
	f.advanceSlots(3)
	f.ReplaceGroup()
	f.advanceSlots(12)
	f.requireExport(f.path)
	network, err := f.WriteDirectory(t.TempDir())
	f.requireNoError(err)
	editManifest := func(edit func(*archive.Manifest)) []byte {
		manifest := f.readManifest()
		edit(manifest)
		return manifest.Encode()
	}
	for name, encoded := range map[string][]byte{
		"cut":         f.readFile(archive.ManifestName)[:20],
		"no handoffs": editManifest(func(manifest *archive.Manifest) { manifest.Handoffs = types.Handoffs{} }),
		"forged end": editManifest(func(manifest *archive.Manifest) {
			manifest.PutFile(archive.FileEntry{Range: archive.Range{From: manifest.GetEnd(), End: types.NewPlainPosition(1000)}, Size: 1000})
		}),
	} {
		faulty := &fixture{t: t, path: f.copyArchive()}
		faulty.writeFile(archive.ManifestName, encoded)
		if _, err := f.auditArchive(faulty.path); err == nil {
			t.Errorf("manifest=%q: error=<nil> without another location, expected one", name)
		}
		for _, locations := range [][]string{{faulty.path, f.path}, {f.path, faulty.path}} {
			summary, err := audit.RunArchive(t.Context(), network, f.openArchive(locations...), nil)
			if err != nil || summary.Position != f.GetFinalizedPosition() {
				t.Errorf("manifest=%q: summary=%+v error=%v, expected position=%d", name, summary, err, f.GetFinalizedPosition())
			}
		}
	}
	empty := &fixture{t: t, path: f.copyArchive()}
	empty.writeFile(archive.ManifestName, editManifest(func(manifest *archive.Manifest) { manifest.Files = nil }))
	if _, err := audit.RunArchive(t.Context(), network, f.openArchive(empty.path, t.TempDir()), nil); err == nil {
		t.Error("error=<nil> for an empty and an unreadable archive, expected one")
	}
}

func TestSearchLimitsTheTimeOfFailedRequests(t *testing.T) {
	f := newFixture(t, types.Version3)
	f.advanceSlots(60)
	f.requireExport(f.path)
	firstName := f.getFileName(0)
	for delay, isFound := range map[time.Duration]bool{10 * time.Millisecond: true, 4 * time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			f.t, f.archiveTransport = t, sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
				if strings.HasSuffix(request.URL.Path, ".blocks") && !strings.HasSuffix(request.URL.Path, firstName) {
					time.Sleep(delay)
					return &http.Response{Request: request, StatusCode: http.StatusGatewayTimeout, Body: http.NoBody}, nil
				}
				return archiveServer(func(string) time.Duration { return 0 }).RoundTrip(request)
			})
			startTime := time.Now()
			_, err := f.openArchive(archiveServerURL+f.path).FindTransfer(t.Context(), f.sent[0].Sender, f.sent[0].Nonce)
			if duration := time.Since(startTime); (err == nil) != isFound || duration > 15*time.Second {
				t.Errorf("delay=%s error=%v duration=%s, expected is_found=%t within 15 s", delay, err, duration, isFound)
			}
		})
	}
}
