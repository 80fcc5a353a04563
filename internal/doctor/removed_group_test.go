package doctor

import (
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/nodeconfig"
	"puddlewick.example/puddlewick/internal/signer/signerconfig"
	"puddlewick.example/puddlewick/protocol/types"
)

// Bug 835.
func TestStoppedSignerOfARemovedGroupIsNoFailure(t *testing.T) {
	directory := createDevnet(t)
	signer, readErr := signerconfig.ReadFile(filepath.Join(directory.GetNodePath(1), nodeconfig.SignerFileName))
	_, origin, err := directory.Network.BuildGenesis()
	if err := errors.Join(readErr, err); err != nil {
		t.Fatal(err)
	}
	// The server aborts each request, because another process could bind a closed port.
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer server.Close()
	signer.MetricsPort = server.Listener.Addr().(*net.TCPAddr).Port
	core := &origin.State.Core
	core.Sets.Active = slices.DeleteFunc(core.Sets.Active, func(entry types.SetEntry) bool { return entry.GroupID == *signer.GroupID })
	examiner := fileExaminer{network: directory.Network, core: core, isNodeReady: true, now: time.Unix(0, 0)}
	problems := listProblems(t, examiner.examineSigner(t.Context(), signer)...)
	if expected := []string{"key group:warning"}; !slices.Equal(problems, expected) {
		t.Errorf("problems=%q for the removed group=%d, expected %q", problems, *signer.GroupID, expected)
	}
}
