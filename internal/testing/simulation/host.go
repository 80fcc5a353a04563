package simulation

import (
	"errors"
	"sync"
	"time"
)

// ErrRequestFailed is the result of a request that timed out (REQ-LIMIT-3) or lost its connection.
// ErrRequestTimeout matches only the first of these.
var (
	ErrRequestFailed  = errors.New("request failed")
	ErrRequestTimeout = errors.Join(ErrRequestFailed, errors.New("REQ-LIMIT-3: no response within 2 slots"))
)

// Host is a node process's clock and network. Outputs take effect in order, after the current call
// into the node has returned, so no method calls back synchronously. It is safe for concurrent use.
// An output to a peer or signer that is not connected is dropped.
type Host struct {
	node    *nodeProcess
	mutex   sync.Mutex
	outputs []func()
}

// GetUnixMs reads the system clock, which may step in both directions.
func (h *Host) GetUnixMs() int64 { return h.node.getUnixMs() }

// GetMonotonicTime returns the time since the process started, pauses included.
func (h *Host) GetMonotonicTime() time.Duration {
	return time.Duration(h.node.getMonotonicMs()) * time.Millisecond
}

// AfterFunc calls callback after delay, like a call into the Node. Timers that Tick runs do not need it.
func (h *Host) AfterFunc(delay time.Duration, callback func()) {
	delayMs := (delay + time.Millisecond - 1).Milliseconds()
	h.queueOutput(func() { h.node.scheduleAction(delayMs, func() { h.node.callAdapter(callback) }) })
}

// SendStatus sends a Status to a peer.
func (h *Host) SendStatus(peer int, status []byte) {
	h.queueOutput(func() { h.node.sendStatus(peer, status) })
}

// SendSynced sends Synced to a peer as session frame 7 (NET-STATUS-4).
func (h *Host) SendSynced(peer int) {
	h.queueOutput(func() { h.node.sendSynced(peer) })
}

// SendCertificate sends a Certificate to a peer as session frame 6 (NET-STATUS-3).
func (h *Host) SendCertificate(peer int, certificate []byte) {
	h.queueOutput(func() { h.node.sendCertificate(peer, certificate) })
}

// SendLinkFrame sends a frame of spec/grid.md on the link to a peer. A LinkState is not needed, but is delivered too.
func (h *Host) SendLinkFrame(peer int, frame Frame) {
	h.queueOutput(func() { h.node.sendLinkFrame(peer, frame) })
}

// BanLink closes the link to a peer for 256 slots (GRID-BAN-1). It is a violation unless the simulator
// has forged a frame from that peer to this process. Signers are correct, so report a ban of one with Fail.
func (h *Host) BanLink(peer int, cause error) {
	h.queueOutput(func() { h.node.banLink(peer, cause) })
}

// Publish gossips a message that the node has already validated and applied. It is not delivered back.
func (h *Host) Publish(topic string, data []byte) {
	h.queueOutput(func() { h.node.publishMessage(topic, data) })
}

// SendRequest sends a request. handleResponse is called exactly once unless the process crashes, like
// a call into the Node: with all response frames (an error frame included), or with ErrRequestFailed.
func (h *Host) SendRequest(peer int, request Frame, handleResponse func([]Frame, error)) {
	h.queueOutput(func() { h.node.sendRequest(peer, request, handleResponse) })
}

// SendTransferBatch forwards a TransferBatch to the peer that a route names (FORWARD-3).
func (h *Host) SendTransferBatch(peer int, batch []byte) {
	h.queueOutput(func() { h.node.sendTransferBatch(peer, batch) })
}

// SendSignerFrame sends a frame of spec/signer.md to a signer.
func (h *Host) SendSignerFrame(connection int, frame Frame) {
	h.queueOutput(func() { h.node.sendSignerFrame(connection, frame) })
}

// BanPeer disconnects a peer for 32 slots (NET-SCORE-1). It is a violation unless the simulator has
// corrupted a response from that peer to this process.
func (h *Host) BanPeer(peer int, cause error) {
	h.queueOutput(func() { h.node.banPeer(peer, cause) })
}

// Fail reports a fatal error of the node, or a failed assertion of the adapter, and fails the seed.
func (h *Host) Fail(err error) {
	h.queueOutput(func() { h.node.world.reportViolation("FATAL", "%s: %v", h.node.name, err) })
}

func (h *Host) queueOutput(output func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.outputs = append(h.outputs, output)
}

func (h *Host) takeOutputs() (outputs []func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	outputs, h.outputs = h.outputs, nil
	return outputs
}
