package archiver_test

import (
	"bytes"
	"io"
	"log/slog"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/archiver"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/archive"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// fixture is a network with one node, and the directory of its archive.
type fixture struct {
	*sdktest.Network
	t        *testing.T
	path     string
	log      bytes.Buffer
	fromSlot uint64
	// sent has every transfer, in the order of the chain.
	sent []types.Transfer
	// staleNode, unless nil, is the first node of each pool.
	staleNode *fixture
	// refusalDelay precedes each answer that history is pruned.
	refusalDelay time.Duration
	// archiveTransport, unless nil, serves the archives' URLs.
	archiveTransport http.RoundTripper
}

const (
	fileSlots    = 4
	staleNodeURL = "http://stale.invalid"
)

func newFixture(t *testing.T, protocolVersion uint64) *fixture {
	t.Parallel()
	return &fixture{Network: sdktest.New(sdktest.Options{Seed: 1, ProtocolVersion: protocolVersion}), t: t, path: filepath.Join(t.TempDir(), "archive")}
}

func (f *fixture) requireNoError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

// submitTransfer sends 10 minor units to account 1, under the UETR of newUETR.
func (f *fixture) submitTransfer(sender uint64) {
	f.t.Helper()
	client := f.Nodes[0].NewClient()
	account, err := client.GetHeadAccount(f.t.Context(), sender)
	f.requireNoError(err)
	transfer := types.Transfer{
		Sender: sender, Recipient: 1, Amount: 10, Nonce: account.Nonce, PreviousHash: account.PreviousHash,
		ExpirySlot: math.MaxUint64, Reference: newUETR(len(f.sent)),
	}
	if f.GetFinalizedPosition().IsSegment() {
		transfer.Writer, transfer.CheckedHeight = 1, uint32(account.Height)
	}
	signed := types.SignedTransfer{Transfer: transfer, Signature: types.SignEd(f.GetAccountKey(sender), transfer, f.GenesisRoot)}
	answers, err := client.SubmitTransfers(f.t.Context(), []types.SignedTransfer{signed})
	f.requireNoError(err)
	f.requireNoError(answers[0].Err())
	f.sent = append(f.sent, transfer)
}

func newUETR(index int) sdk.UETR {
	return sdk.UETR{0: byte(index), 1: byte(index >> 8), 6: 0x40, 8: 0x80, 15: 1}
}

// advanceSlots finalizes slots in which account 0 or 4 sends a transfer.
func (f *fixture) advanceSlots(count int) {
	for range count {
		f.submitTransfer(uint64(len(f.sent)) % 2 * sdktest.MemberCount)
		f.Advance()
	}
	f.Advance()
}

func (f *fixture) pruneBefore(slot uint64) {
	f.Nodes[0].SetBehavior(sdktest.Behavior{EarliestSlot: slot})
}

func (f *fixture) openArchive(locations ...string) *archive.Archive {
	f.t.Helper()
	source, err := archive.Open(locations, archive.Options{GenesisRoot: f.GenesisRoot, Transport: f.archiveTransport})
	f.requireNoError(err)
	return source
}

func (f *fixture) newPool(locations ...string) *sdk.Pool {
	f.Archive = nil
	if len(locations) > 0 {
		f.Archive = f.openArchive(locations...)
	}
	transport := sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
		response, err := f.routeRequest(request)
		if err == nil && response.StatusCode == http.StatusGone {
			time.Sleep(f.refusalDelay)
		}
		if err == nil && response.StatusCode == http.StatusGone && strings.Contains(request.URL.Path, "/0x") && !strings.Contains(request.URL.Path, "/transfers/") {
			// A real node does not know the root of a pruned block.
			err = response.Body.Close()
			response.StatusCode, response.Body = http.StatusNotFound, io.NopCloser(strings.NewReader(`{"error":"not_found"}`))
		}
		return response, err
	})
	nodes := f.NewPool(0, transport)
	if f.staleNode == nil {
		return nodes
	}
	nodes, err := sdk.NewPool([]string{staleNodeURL, f.Nodes[0].URL()},
		sdk.Options{Transport: transport, GenesisRoot: f.GenesisRoot, Verifier: nodes.GetVerifier(), Archive: f.Archive})
	f.requireNoError(err)
	return nodes
}

func (f *fixture) openExporter(path string, otherLocations ...string) (*archiver.Exporter, error) {
	return archiver.Open(f.t.Context(), archiver.Options{
		Chain: f.Chain, Nodes: f.newPool(append([]string{path}, otherLocations...)...), Path: path,
		FromSlot: f.fromSlot, FileSlots: fileSlots, ScrubBytes: archiver.DefaultScrubBytes, Logger: slog.New(slog.NewTextHandler(&f.log, nil)),
	})
}

// exportTo is one run of the exporter.
func (f *fixture) exportTo(path string, otherLocations ...string) (archiver.Status, error) {
	exporter, err := f.openExporter(path, otherLocations...)
	if err != nil {
		return archiver.Status{}, err
	}
	defer exporter.Close()
	err = exporter.ExportUntil(f.t.Context(), f.GetFinalizedPosition())
	return exporter.GetStatus(), err
}

// requireExport requires the archive to be complete and valid afterwards.
func (f *fixture) requireExport(path string, otherLocations ...string) {
	f.t.Helper()
	status, err := f.exportTo(path, otherLocations...)
	f.requireNoError(err)
	f.requireNoError(status.CheckComplete())
	result := f.verifyArchive(path)
	if blockCount := len(f.GetFinalizedChain()) - 1; result.CheckComplete() != nil ||
		result.BlockCount != uint64(blockCount) || result.TransferCount != uint64(len(f.sent)) {
		f.t.Fatalf("verification=%+v, expected %d blocks and %d transfers", result, blockCount, len(f.sent))
	}
}

func (f *fixture) verifyArchive(location string) archiver.Verification {
	f.t.Helper()
	genesisSet := f.GetFinalizedChain()[0].State.Core.Sets.Active
	result, err := archiver.VerifyFiles(f.t.Context(), f.openArchive(location), f.Chain, genesisSet, 0, func(int, int) {})
	f.requireNoError(err)
	return result
}

func (f *fixture) readFile(name string) []byte {
	f.t.Helper()
	content, err := os.ReadFile(filepath.Join(f.path, name))
	f.requireNoError(err)
	return content
}

func (f *fixture) writeFile(name string, content []byte) {
	f.t.Helper()
	f.requireNoError(os.WriteFile(filepath.Join(f.path, name), content, 0o644))
}

func (f *fixture) readManifest() *archive.Manifest {
	f.t.Helper()
	manifest, err := archive.DecodeManifest(f.readFile(archive.ManifestName), f.GenesisRoot)
	f.requireNoError(err)
	return manifest
}

func (f *fixture) getFileName(index int) string {
	return f.readManifest().Files[index].Range.GetFileName()
}

func (f *fixture) unlistFile(index int) {
	manifest := f.readManifest()
	manifest.Files = slices.Delete(manifest.Files, index, index+1)
	f.writeFile(archive.ManifestName, manifest.Encode())
}

func (f *fixture) flipBit(name string, offset int) {
	content := f.readFile(name)
	content[(len(content)+offset)%len(content)] ^= 1
	f.writeFile(name, content)
}

func (f *fixture) copyArchive() (path string) {
	path = filepath.Join(f.t.TempDir(), "copy")
	f.requireNoError(os.CopyFS(path, os.DirFS(f.path)))
	return path
}
