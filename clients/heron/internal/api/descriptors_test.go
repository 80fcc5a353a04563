package api

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
)

// countingFS counts the files that are open for reading.
type countingFS struct {
	vfs.FS
	openCount atomic.Int64
}

type countedFile struct {
	vfs.File
	owner *countingFS
}

func (c *countingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	c.openCount.Add(1)
	return countedFile{file, c}, nil
}

func (f countedFile) Close() error {
	f.owner.openCount.Add(-1)
	return f.File.Close()
}

type hookedRecorder struct {
	*httptest.ResponseRecorder
	beforeWrite func()
}

func (r hookedRecorder) Write(data []byte) (int, error) {
	r.beforeWrite()
	return r.ResponseRecorder.Write(data)
}

// newCheckpointsServer has finalized epoch 4, and the state of slot 24 only in a snapshot.
func newCheckpointsServer(t *testing.T) segmentsTest {
	s := newTestServer(t)
	blocks := s.network.ExtendChain(s.network.Genesis, 36, true, s.network.MakeTransfers(1, nil, 1, 5)...)
	blocks = append(blocks, s.network.ExtendChain(blocks[35], 1, true, s.network.MakeTransfers(2, nil, 1, 5)...)...)
	fixture.ImportBlocks(t, s.Core.Chain, blocks...)
	s.Core.Chain.Archive.MaintainStorage()
	s.becomeReady()
	return segmentsTest{s, blocks}
}

// NET-TRANSPORT-1: a write to a slow reader blocks for as long as that likes.
func TestResponseHoldsNoFileDuringAWrite(t *testing.T) {
	segments, checkpoints := newSegmentsTest(t), newCheckpointsServer(t)
	for target, s := range map[string]segmentsTest{
		"blocks/2/segments": segments, "blocks/1/parts/0": checkpoints, "states/24": checkpoints, "states/24/chunks/0": checkpoints,
	} {
		fileSystem := &countingFS{FS: s.Core.Chain.Store.FS}
		s.Core.Chain.Store.FS = fileSystem
		recorder := hookedRecorder{httptest.NewRecorder(), func() {
			if count := fileSystem.openCount.Load(); count != 0 {
				t.Errorf("GET %s: %d files are open during a write, expected 0", target, count)
			}
		}}
		s.mux.ServeHTTP(recorder, s.newRequest("GET", "/puddlewick/v1/"+target, "member", ""))
		if recorder.Code != http.StatusOK {
			t.Errorf("GET %s: status=%d with body=%.200q, expected 200", target, recorder.Code, recorder.Body)
		}
	}
}

func TestFinalizedStateThatIsNotKeptIsGone(t *testing.T) {
	s := newCheckpointsServer(t)
	s.getResponse("states/3", http.StatusGone)
	s.getResponse("states/38", http.StatusNotFound)
}
