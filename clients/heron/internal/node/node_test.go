package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/pflag"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/config"
	"puddlewick.example/puddlewick/clients/heron/internal/faults"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

func TestSignalDuringTheStartIsNoError(t *testing.T) {
	network, directory := fixture.NewNetwork(t, fixture.NewConfig(), 1), t.TempDir()
	failTest := func(err error) { panic(err) }
	database, err := store.Open(store.Options{FS: vfs.Default, Directory: filepath.Join(directory, "data"), Fatal: failTest})
	fixture.CheckError(t, err)
	chain.InitializeStore(database, &network.Rules.Config, network.Genesis.State, network.Genesis.Block)
	fixture.CheckError(t, database.Close())
	for name, content := range map[string]string{
		"network.yaml": fmt.Sprintf("format_version: 2\ngenesis_root: %q\n", network.Genesis.Root),
		"node.yaml":    "network-dir: .\ndatadir: data\nnode-key: key\ncredential: credential\nport: 0\ndirect-port: 0\nhttp-port: 0\ndebug-level: error\n",
		"key":          strings.Repeat("01", 32),
		"credential":   strings.Repeat("00", wire.SignedCredentialBytes),
	} {
		fixture.CheckError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	flags := pflag.NewFlagSet("test", pflag.ContinueOnError)
	settings, injector := config.Register(flags), faults.Register(flags)
	fixture.CheckError(t, flags.Parse([]string{"--config-file", filepath.Join(directory, "node.yaml")}))
	fixture.CheckError(t, errors.Join(settings.Complete(flags), injector.Load()))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	// Run leaves the store open, so its background work may fail once the test has removed the directory.
	stopGoroutine := func(error) { runtime.Goexit() }
	fixture.CheckError(t, Run(ctx, Options{Logger: slog.New(slog.DiscardHandler), Flags: settings, Faults: injector, Fatal: stopGoroutine}))
}
