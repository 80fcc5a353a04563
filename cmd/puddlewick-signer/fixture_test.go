package main

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/google/renameio/v2"
	"go.yaml.in/yaml/v3"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/signer/signerconfig"
	"puddlewick.example/puddlewick/internal/signer/signertest"
	"puddlewick.example/puddlewick/internal/signer/store"
	"puddlewick.example/puddlewick/protocol/bls"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

const (
	testSlotMs = 200
	// testTimeout only ends a test that hangs.
	testTimeout = time.Minute
)

var productionBinary, faultsBinary string

func TestMain(m *testing.M) {
	directory := must(os.MkdirTemp("", "signer-binaries"))
	defer os.RemoveAll(directory)
	productionBinary, faultsBinary = filepath.Join(directory, "signer"), filepath.Join(directory, "signer-faults")
	for path, tags := range map[string]string{productionBinary: "", faultsBinary: "faults"} {
		if output, err := exec.Command("go", "build", "-tags", tags, "-o", path, ".").CombinedOutput(); err != nil {
			panic(fmt.Sprintf("go build: %v\n%s", err, output))
		}
	}
	m.Run()
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func newEd25519Key(seedByte byte) (ed25519.PrivateKey, types.EdKey) {
	key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seedByte}, ed25519.SeedSize))
	return key, types.EdKey(key.Public().(ed25519.PublicKey))
}

// fixture is a signer's files and mock nodes on loopback sockets. The nodes produce a block in
// every slot, list every slot as the group's, and fail the test on a double signature.
type fixture struct {
	t         *testing.T
	directory string
	chain     types.Config
	key       *bls.SecretKey
	config    signerconfig.File

	mutex sync.Mutex // guards the fields below
	head  *signertest.Block
	conns map[*direct.Conn]int // the attached connections, with their node's index
	// refusedSerial is the serial of the credentials that get Goodbye with reason 3.
	refusedSerial uint64
	buildCount    byte
	votes         map[uint64]types.SignedVote
	finalizeVotes map[uint64]types.SignedVote
	headers       map[uint64]types.SignedBlockHeader
	// voteCounts is the number of votes that each node has received.
	voteCounts        [4]int
	isOffenceExpected bool
	offenceCounts     map[string]int
}

var testGenesisRoot = types.Root{9}

// newFixture has the nodes heron, coot, teal and a second heron.
func newFixture(t *testing.T, options ...func(*types.Config)) *fixture {
	t.Parallel()
	f := &fixture{t: t, directory: t.TempDir(), head: signertest.NewGenesis(4), conns: map[*direct.Conn]int{},
		votes: map[uint64]types.SignedVote{}, finalizeVotes: map[uint64]types.SignedVote{},
		headers: map[uint64]types.SignedBlockHeader{}, offenceCounts: map[string]int{},
		chain: types.Config{GenesisTime: uint64(time.Now().Unix()) - 10, SlotDurationMs: testSlotMs, SlotsPerEpoch: 8, SlotsPerCheckpoint: 4,
			MaxTransfersPerBlock: 10_000, VoteSubnetCount: 1, IsDevelopment: true},
		key: must(keys.DeriveGroup(make([]byte, 32), 0, 2)).SigningKey,
		config: signerconfig.File{NetworkDirectory: ".", DataDirectory: "data", GroupID: new(uint64), Keystore: "group.json", PasswordFile: "group.password",
			SignerKey: "signer.key", Credential: "signer.credential", RequiredClients: 2, SignatureLog: "signatures.jsonl"}}
	for _, option := range options {
		option(&f.chain)
	}
	for index, client := range []string{"heron", "coot", "teal", "heron"} {
		f.startNode(index, client)
	}
	signerKey, publicKey := newEd25519Key(100)
	check(keys.WriteEd25519File(f.getPath("signer.key"), signerKey, keys.Unsynced))
	check(keys.WriteCredentialFile(f.getPath("signer.credential"),
		types.SignedCredential{Credential: types.Credential{Role: types.RoleSigner, Subject: publicKey, Serial: 1}}, keys.Unsynced))
	check(keys.WriteKeystoreWithGeneratedPassword(f.getPath("group.json"), f.getPath("group.password"), f.key, keys.Unsynced))
	f.writeFile("network.yaml", fmt.Appendf(nil, "format_version: 1\ngenesis_root: %q\nboot_nodes: []\n", testGenesisRoot))
	f.writeFile("signer.yaml", must(yaml.Marshal(f.config)))
	f.writeGenesis(f.chain)
	go f.produceBlocks()
	return f
}

func (f *fixture) getPath(name string) string { return filepath.Join(f.directory, name) }

func (f *fixture) writeFile(name string, content []byte) {
	check(renameio.WriteFile(f.getPath(name), content, 0o600))
}

func (f *fixture) writeGenesis(config types.Config) {
	f.writeFile("genesis.ssz", ssz.MarshalUnchecked(&types.Genesis{Config: config, Groups: []types.GenesisGroup{{PublicKey: f.key.PublicKey()}, {}}}))
}

func (f *fixture) runLocked(function func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	function()
}

func (f *fixture) startNode(index int, client string) {
	key, publicKey := newEd25519Key(byte(index))
	identity := must(direct.NewIdentity(key,
		direct.Hello{GenesisRoot: testGenesisRoot, Config: f.chain, Client: []byte(client + "/0.1.0"), HighestVersion: types.LatestVersion}))
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	f.t.Cleanup(func() { listener.Close() })
	f.config.Nodes = append(f.config.Nodes, signerconfig.Node{Client: client, Address: listener.Addr().String(), PublicKey: publicKey})
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go f.serveConnection(index, identity, socket)
		}
	}()
}

// The mock nodes ignore errors of Send: signers are killed at any time, and Receive then fails too.
func (f *fixture) serveConnection(index int, identity *direct.Identity, socket net.Conn) {
	conn, err := identity.Accept(f.t.Context(), socket)
	if err != nil {
		return
	}
	defer conn.Close()
	defer f.runLocked(func() { delete(f.conns, conn) })
	for message, err := conn.Receive(); err == nil; message, err = conn.Receive() {
		f.runLocked(func() { f.handleMessage(index, conn, message) })
	}
}

func (f *fixture) handleMessage(index int, conn *direct.Conn, message direct.Message) {
	switch message := message.(type) {
	case *direct.Attach:
		if conn.RemoteHello.Credential.Credential.Serial == f.refusedSerial {
			_ = conn.Send(&direct.Goodbye{Reason: types.ReasonBadCredential})
			return
		}
		f.conns[conn] = index
		f.sendHead(conn)
		_ = conn.Send(&direct.PeersAnswered{})
	case *direct.BuildRequest:
		f.buildCount++ // No two answers are equal, so signing twice would be an offence.
		_ = conn.Send(signertest.NewGenesis(4).Extend(message.Slot, 0, f.buildCount).NewBuildResponse())
	case *direct.ConfirmRequest:
		_ = conn.Send(&direct.ConfirmResponse{BlockRoot: message.Proposal.Manifest.Block.Root()})
	case *direct.SubmitVote:
		f.voteCounts[index]++
		f.handleVote(must(message.Vote.Compress()))
	case *direct.PublishHeader:
		recordSigned(f, f.headers, message.Header.Position.GetSlot(), types.SignedBlockHeader(*message), "block")
	case *direct.PublishBlock:
		recordSigned(f, f.headers, message.Manifest.Block.Header.Position.GetSlot(), message.Manifest.Block.SignedHeader(), "block")
	}
}

// handleVote treats the group's block vote as a quorum.
func (f *fixture) handleVote(signed types.SignedVote) {
	data := signed.Vote.Data
	if data.IsFinalize() {
		recordSigned(f, f.finalizeVotes, data.GetBlockPosition().GetSlot(), signed, store.KindFinalizeVote)
		return
	}
	recordSigned(f, f.votes, data.Position.GetSlot(), signed, store.KindVote)
	for conn := range f.conns {
		_ = conn.Send(&direct.Certified{Position: data.Position, BlockRoot: data.BlockRoot})
	}
}

// recordSigned checks a released signature against the earlier ones and against the log on disk.
func recordSigned[T comparable](f *fixture, bySlot map[uint64]T, slot uint64, signed T, kind string) {
	if f.t.Context().Err() != nil {
		return
	}
	if earlier, exists := bySlot[slot]; exists && earlier != signed {
		f.offenceCounts[kind]++
		if !f.isOffenceExpected {
			f.t.Errorf("STF-EVIDENCE-1: two different signed %ss for slot %d", kind, slot)
		}
	}
	bySlot[slot] = signed
	message := ssz.FormatHex(ssz.MarshalUnchecked(&signed))
	if !slices.ContainsFunc(f.readLog(), func(entry store.LogEntry) bool {
		return entry.Message == message && entry.Kind == kind && entry.Slot == slot
	}) {
		f.t.Errorf("SIGNER-LOG-1: the %s for slot %d was released before it was logged", kind, slot)
	}
}

func (f *fixture) readLog() (entries []store.LogEntry) {
	content, _ := os.ReadFile(f.getPath("signatures.jsonl")) // A missing file has no entries.
	for line := range bytes.Lines(content[:bytes.LastIndexByte(content, '\n')+1]) {
		var entry store.LogEntry
		check(json.Unmarshal(line, &entry))
		entries = append(entries, entry)
	}
	return entries
}

func (f *fixture) getClockSlot() uint64 { return uint64(f.chain.SlotAt(time.Now().UnixMilli())) }

func (f *fixture) sendHead(conn *direct.Conn) {
	_ = conn.Send(&direct.NodeStatus{State: direct.StateReady, PeerClockMs: uint64(time.Now().UnixMilli()), Head: f.head.Header,
		ProposalSlots: []uint64{f.getClockSlot(), f.getClockSlot() + 1}})
	_ = conn.Send(f.head.NewOffer())
}

// produceBlocks replaces the head with a conflicting block of the same slot several times a slot,
// so that a signer that has forgotten its vote is offered a different one.
func (f *fixture) produceBlocks() {
	ticker := time.NewTicker(testSlotMs * time.Millisecond / 4)
	defer ticker.Stop()
	for variant := byte(0); f.t.Context().Err() == nil; variant++ {
		f.runLocked(func() {
			slot := max(f.getClockSlot(), f.head.Header.Position.GetSlot())
			if slot == f.head.Header.Position.GetSlot() {
				f.head = f.head.Parent
			}
			f.head = f.head.ExtendCertified(slot, variant)
			for conn := range f.conns {
				f.sendHead(conn)
			}
		})
		<-ticker.C
	}
}

// waitUntil polls a condition, with the mutex held.
func (f *fixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	ticker, timeout := time.NewTicker(5*time.Millisecond), time.After(testTimeout)
	defer ticker.Stop()
	for isMet := false; !isMet; f.runLocked(func() { isMet = condition() }) {
		select {
		case <-ticker.C:
		case <-timeout:
			f.t.Fatalf("timeout while waiting for %s", description)
		}
	}
}

// waitForSignatures waits for a vote and a block in slots after the current one.
func (f *fixture) waitForSignatures() {
	f.t.Helper()
	startSlot := f.getClockSlot()
	f.waitUntil("a new vote and a new block", func() bool { return findLastSlot(f.votes) > startSlot && findLastSlot(f.headers) > startSlot })
}

func findLastSlot[T any](bySlot map[uint64]T) (lastSlot uint64) {
	for slot := range bySlot {
		lastSlot = max(lastSlot, slot)
	}
	return lastSlot
}

// signerProcess is a running signer. It is killed when the test ends.
type signerProcess struct {
	*exec.Cmd
	output bytes.Buffer
	exited chan struct{}
}

func (f *fixture) startSigner(binary string, arguments ...string) *signerProcess {
	return f.startSignerWithLog(nil, binary, arguments...)
}

// startSignerWithLog sends standard error to log, unless that is nil.
func (f *fixture) startSignerWithLog(log *os.File, binary string, arguments ...string) *signerProcess {
	p := &signerProcess{exited: make(chan struct{})}
	p.Cmd = exec.CommandContext(f.t.Context(), binary, append(arguments, "--config-file", f.getPath("signer.yaml"))...)
	p.Stdout, p.Stderr = &p.output, &p.output
	if log != nil {
		p.Stderr = log
	}
	check(p.Start())
	go func() {
		_ = p.Wait() // Tests read ProcessState.
		close(p.exited)
	}()
	f.t.Cleanup(func() {
		<-p.exited
		if f.t.Failed() {
			f.t.Logf("output of %v, which ended with %s:\n%s", p.Args, p.ProcessState, &p.output)
		}
	})
	return p
}

// requireExit waits for the process. The code of a process that a signal killed is -1.
func (f *fixture) requireExit(p *signerProcess, expectedCode int, expectedText string) {
	f.t.Helper()
	select {
	case <-p.exited:
	case <-time.After(testTimeout):
		f.t.Fatal("timeout while waiting for the signer to exit")
	}
	if code := p.ProcessState.ExitCode(); code != expectedCode || !bytes.Contains(p.output.Bytes(), []byte(expectedText)) {
		f.t.Fatalf("exit code=%d, expected %d and output with %q", code, expectedCode, expectedText)
	}
}
