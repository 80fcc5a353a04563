package node

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/core"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
)

func TestUnreadableBundleIsFatalOnlyAtGenesisAndLeaksNoSecret(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer server.Close()
	location := "http://secret:secret@" + server.Listener.Addr().String() + "/bundle?token=secret"
	network := fixture.NewNetwork(t, fixture.NewConfig(), 1)
	c := &core.Core{Options: core.Options{Chain: network.OpenChain(t, vfs.NewMem(), chain.Options{})}}
	if err := applyBundle(t.Context(), c, location); err == nil || strings.Contains(err.Error(), "secret") || !strings.Contains(err.Error(), "/bundle") {
		t.Fatalf("error=%v, expected one with the path and no secret", err)
	}
	fixture.ImportBlocks(t, c.Chain, network.ExtendChain(network.Genesis, 1, false)...)
	fixture.CheckError(t, applyBundle(t.Context(), c, location))
}

func TestErrorPageIsFatalOnlyAtGenesis(t *testing.T) {
	path := filepath.Join(t.TempDir(), "bundle")
	fixture.CheckError(t, os.WriteFile(path, []byte("<html>Service unavailable</html>"), 0o600))
	network := fixture.NewNetwork(t, fixture.NewConfig(), 1)
	c := &core.Core{Options: core.Options{Chain: network.OpenChain(t, vfs.NewMem(), chain.Options{})}}
	c.Fetcher = syncer.NewFetcher(syncer.NewMachine(syncer.Options{Chain: c.Chain}), nil)
	if err := applyBundle(t.Context(), c, path); err == nil {
		t.Fatal("error=nil at genesis, expected a decoding error")
	}
	fixture.ImportBlocks(t, c.Chain, network.ExtendChain(network.Genesis, 1, false)...)
	fixture.CheckError(t, applyBundle(t.Context(), c, path))
}

func TestDownloadWithoutProgressEnds(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }))
	defer server.Close()
	if _, err := readBundle(t.Context(), server.URL, 10*time.Millisecond); err == nil {
		t.Fatal("error=nil, expected a timeout")
	}
}
