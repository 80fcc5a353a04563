package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// writeNetwork writes the files of a node that is alone in a development network, and returns its flags.
func writeNetwork(t *testing.T) []string {
	directory := t.TempDir()
	config := fixture.NewConfig()
	config.GenesisTime = uint64(time.Now().Unix())
	network := fixture.NewNetworkOf(t, config, fixture.Shape{MemberCount: 1, GroupCount: 1, AccountCount: 1, Version: 3})
	credential := wire.Credential{Role: wire.RoleNode, Subject: network.GetPublicKey("node", 0), ExpiryTime: config.GenesisTime + 1e8}
	signed := wire.SignedCredential{Credential: credential, Signature: fixture.Sign(network.GetKey("member", 0), network.Rules.Domains.Credential, &credential)}
	for name, content := range map[string]string{
		"genesis.ssz":  string(ssz.Marshal(network.Inputs)),
		"network.yaml": fmt.Sprintf("format_version: 2\ngenesis_root: %q\n", network.Rules.GenesisRoot),
		"node-key":     types.FormatHex(network.GetKey("node", 0).Seed()),
		"credential":   types.FormatHex(ssz.Marshal(&signed)),
	} {
		fixture.CheckError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	return []string{
		"--network-dir", directory, "--datadir", filepath.Join(directory, "data"), "--node-key", filepath.Join(directory, "node-key"),
		"--credential", filepath.Join(directory, "credential"), "--listen-address", "127.0.0.1", "--port", "0", "--direct-port", "0", "--http-port", "0",
	}
}

// Bugs 907 and 908: the node gets SIGHUP, and then SIGTERM, at which it logs. Only the latter may end it, with status 0.
func TestNodeSurvivesSIGHUPAndALogThatIsClosedOrBlocked(t *testing.T) {
	for name, breakLog := range map[string]func(reader, writer *os.File) error{
		"closed": func(reader, _ *os.File) error { return reader.Close() },
		"blocked": func(_, writer *os.File) error {
			go func() { _, _ = writer.Write(make([]byte, 1<<20)) }()
			for size := 0; size < 60<<10; time.Sleep(time.Millisecond) {
				size, _ = unix.IoctlGetInt(int(writer.Fd()), unix.TIOCINQ)
			}
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			reader, writer, err := os.Pipe()
			fixture.CheckError(t, err)
			defer writer.Close()
			defer reader.Close()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			command := exec.CommandContext(ctx, os.Args[0], writeNetwork(t)...)
			command.Env, command.Stderr = []string{runMainVariable + "=1"}, writer
			fixture.CheckError(t, command.Start())
			for lines := bufio.NewScanner(reader); lines.Scan() && !strings.Contains(lines.Text(), "msg=started"); {
				if strings.HasPrefix(lines.Text(), "heron:") {
					t.Fatal(lines.Text())
				}
			}
			fixture.CheckError(t, breakLog(reader, writer))
			fixture.CheckError(t, errors.Join(command.Process.Signal(syscall.SIGHUP), command.Process.Signal(syscall.SIGTERM), command.Wait()))
		})
	}
}
