package node

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/core"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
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
	fixture.Import(t, c.Chain, network.Extend(network.Genesis, 1, false)...)
	fixture.Check(t, applyBundle(t.Context(), c, location))
}
