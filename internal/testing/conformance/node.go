package conformance

import (
	"bytes"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/nodeconfig"
	"puddlewick.example/puddlewick/internal/testing/testpeer"
	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/networkdir"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// node is the files and the current process of a node under test. Its API client checks every
// response against openapi.yaml.
type node struct {
	*sdk.Client
	h                  *harness
	directory, logPath string
	peerAddress        networkdir.NodeAddress
	directAddress      string
	httpAddress        string
	transport          *validatingTransport

	command *exec.Cmd
	exited  chan struct{}
	// isExitExpected is false while an exit would be a crash.
	isExitExpected bool
	// wasReady is about the store, and hasVoucher about the current process.
	wasReady, hasVoucher bool
	// syncedTime is when waitUntilSynced last returned for the current process, and zero before that.
	syncedTime time.Time
}

// newNode writes the files of a node, with free loopback ports.
func (h *harness) newNode(bootNodes ...*testpeer.Peer) *node {
	key := h.newKey()
	placement := requireValue(devnet.PlaceOnLoopback(1))(h)[0]
	getAddress := func(offset int) string {
		return net.JoinHostPort(placement.Host, strconv.Itoa(placement.FirstPort+offset))
	}
	name := fmt.Sprintf("node-%d", placement.FirstPort)
	n := &node{
		h: h, directory: filepath.Join(h.directory, name), logPath: filepath.Join(h.directory, "logs", name+".log"),
		peerAddress:   networkdir.NodeAddress{PublicKey: ed25519.GetPublicKey(key), Address: getAddress(0)},
		directAddress: getAddress(1), httpAddress: getAddress(2),
		transport:      &validatingTransport{h: h, base: &http.Transport{DisableCompression: true}},
		isExitExpected: true,
	}
	config := nodeconfig.NewNode(h.getNetworkDirectory(), n.getDataDirectory())
	config.PeerPort, config.DirectPort, config.HTTPPort = placement.FirstPort, placement.FirstPort+1, placement.FirstPort+2
	for _, peer := range bootNodes {
		config.BootNodes = append(config.BootNodes, peer.Address)
	}
	h.requireNoError(os.Mkdir(n.directory, 0o700), "create the node directory")
	h.requireNoError(nodeconfig.WriteNode(n.directory, config), "write the configuration")
	h.requireNoError(keys.WriteEd25519File(n.getPath(nodeconfig.NodeKeyFileName), key, keys.Unsynced), "write the key")
	credential := h.newMemberHello(h.nodeMember, types.RoleNode, key).Credential
	h.requireNoError(keys.WriteCredentialFile(n.getPath(nodeconfig.NodeCredentialFileName), credential, keys.Unsynced), "write the credential")
	n.setClient("http", "")
	h.cleanups = append(h.cleanups, func() {
		h.expectTrue(!n.hasCrashed(), "the node exited by itself; the end of its log: %s", n.readLogTail())
		n.killProcess()
		n.transport.base.CloseIdleConnections()
	})
	return n
}

func (n *node) getPath(name string) string { return filepath.Join(n.directory, name) }

func (n *node) getDataDirectory() string { return n.getPath("data") }

func (n *node) setClient(scheme, token string) {
	n.Client = requireValue(sdk.NewClient(scheme+"://"+n.httpAddress, sdk.Options{Token: token, Transport: n.transport, Timeout: n.h.options.Timeout}))(n.h)
}

// launchProcess starts the process and does not wait for it.
func (n *node) launchProcess(flags ...string) {
	log := requireValue(os.OpenFile(n.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))(n.h)
	defer log.Close()
	command := exec.CommandContext(n.h.ctx, n.h.options.Program, append([]string{"--config-file", n.getPath(nodeconfig.NodeFileName)}, flags...)...)
	command.Stderr, command.SysProcAttr = log, newProcessAttributes()
	n.h.requireNoError(command.Start(), "start the node")
	exited := make(chan struct{})
	n.command, n.exited, n.hasVoucher, n.syncedTime = command, exited, false, time.Time{}
	go func() {
		_ = command.Wait() // The exit status is read from ProcessState.
		close(exited)
	}()
}

// startProcess starts the process and waits until its API answers.
func (n *node) startProcess(flags ...string) {
	n.launchProcess(flags...)
	n.isExitExpected = false
	n.h.waitUntilNoError("the API answers", func() error {
		_, err := n.GetHealth(n.h.ctx)
		return err
	})
}

func (n *node) hasExited() bool {
	select {
	case <-n.exited:
		return true
	default:
		return false
	}
}

func (n *node) hasCrashed() bool { return !n.isExitExpected && n.h.ctx.Err() == nil && n.hasExited() }

func (n *node) waitForExit(description string) (exitStatus int) {
	n.isExitExpected = true
	n.h.waitUntil(description, n.hasExited)
	return n.command.ProcessState.ExitCode()
}

func (n *node) sendSignal(signal syscall.Signal) {
	n.h.requireNoError(n.command.Process.Signal(signal), "send "+signal.String())
}

func (n *node) stopProcess() {
	n.isExitExpected = true
	n.sendSignal(syscall.SIGTERM)
	expectEqual(n.h, "exit status after SIGTERM", n.waitForExit("the node exits after SIGTERM"), 0)
}

func (n *node) killProcess() {
	n.isExitExpected = true
	if n.command != nil {
		_ = n.command.Process.Kill() // It fails only if the process has exited.
		<-n.exited
	}
}

// expectFatalError starts the node, and expects exit status 1 and a log that matches each pattern.
func (n *node) expectFatalError(description string, flags []string, patterns ...string) {
	offset := len(n.readLog())
	n.launchProcess(flags...)
	expectEqual(n.h, description+": exit status", n.waitForExit(description+": the node exits"), 1)
	for _, pattern := range patterns {
		n.h.expectTrue(regexp.MustCompile("(?i)"+pattern).Match(n.readLog()[offset:]), "%s: the log ends with %q, expected a match of %q",
			description, n.readLogTail(), pattern)
	}
}

// measureDataBytes returns the size of the files in a stopped node's data directory.
func (n *node) measureDataBytes() (size int64) {
	n.h.requireNoError(filepath.Walk(n.getDataDirectory(), func(_ string, info os.FileInfo, err error) error {
		if err == nil {
			size += info.Size()
		}
		return err
	}), "measure the data directory")
	return size
}

// readLog returns nothing before the first start.
func (n *node) readLog() []byte {
	log, _ := os.ReadFile(n.logPath)
	return log
}

func (n *node) readLogTail() []byte {
	log := n.readLog()
	return log[max(0, len(log)-400):]
}

// waitForLogLine waits for a line that matches causePattern and names peer by its libp2p id or the start of its key.
func (n *node) waitForLogLine(description string, peer *testpeer.Peer, causePattern string) {
	name := regexp.MustCompile(fmt.Sprintf("%x|%s", peer.Address.PublicKey[:4], peer.GetID()))
	cause := regexp.MustCompile("(?i)" + causePattern)
	n.h.waitUntil(fmt.Sprintf("%s: a log line names peer %s and matches %q", description, peer.Address.PublicKey, causePattern), func() bool {
		for line := range bytes.Lines(n.readLog()) {
			if name.Match(line) && cause.Match(line) {
				return true
			}
		}
		return false
	})
}

func (n *node) waitForLogText(description, text string) {
	n.h.waitUntil(fmt.Sprintf("%s: the log has %q", description, text), func() bool { return bytes.Contains(n.readLog(), []byte(text)) })
}

// metrics is one reading of /metrics.
type metrics map[string]*dto.MetricFamily

func (n *node) readMetrics() metrics {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	return requireValue(parser.TextToMetricFamilies(bytes.NewReader(requireValue(n.GetMetrics(n.h.ctx))(n.h))))(n.h)
}

// sumValues adds the gauges or counters with that name that have every one of labelValues.
func (m metrics) sumValues(name string, labelValues ...string) (sum float64) {
	for _, metric := range m[name].GetMetric() {
		matchCount := 0
		for _, label := range metric.Label {
			for _, value := range labelValues {
				if label.GetValue() == value {
					matchCount++
				}
			}
		}
		if matchCount == len(labelValues) {
			sum += metric.GetGauge().GetValue() + metric.GetCounter().GetValue()
		}
	}
	return sum
}
