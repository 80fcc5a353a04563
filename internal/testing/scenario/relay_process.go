package scenario

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"reflect"
	"time"
)

// RelayProcess runs ServeRelay for one node, so that the runner holds no socket of a connection
// between nodes. It ends if the runner dies.
type RelayProcess struct {
	command     *exec.Cmd
	input       io.WriteCloser
	output      io.Reader
	errorOutput bytes.Buffer
	settings    relaySettings
}

// StartDelayRelay returns a relay that listens on RelayHost at the ports of two addresses, and delays their traffic in each direction.
func StartDelayRelay(executable, peerAddress, directAddress string, delay time.Duration) (*RelayProcess, error) {
	p, err := startRelayProcess(executable)
	if err != nil {
		return nil, err
	}
	settings := relaySettings{PeerAddress: peerAddress, DirectAddress: directAddress, PeerDelayMs: delay.Milliseconds(), DirectDelayMs: delay.Milliseconds()}
	if err := p.sendSettings(settings); err != nil {
		return nil, errors.Join(err, p.StopProcess())
	}
	return p, nil
}

// startRelayProcess takes the path of the program puddlewick.
func startRelayProcess(executable string) (p *RelayProcess, err error) {
	p = &RelayProcess{command: exec.Command(executable, "scenario", "relay")}
	// A relay mostly waits, and more threads would only spin on the nodes' cores.
	p.command.Env, p.command.Stderr = append(os.Environ(), "GOMAXPROCS=1"), &p.errorOutput
	if p.input, err = p.command.StdinPipe(); err != nil {
		return nil, err
	}
	if p.output, err = p.command.StdoutPipe(); err != nil {
		return nil, err
	}
	return p, p.command.Start()
}

// sendSettings returns once settings apply. If the process has failed, StopProcess returns the cause.
func (p *RelayProcess) sendSettings(settings relaySettings) error {
	if reflect.DeepEqual(settings, p.settings) {
		return nil
	}
	p.settings = settings
	err := json.NewEncoder(p.input).Encode(settings)
	if err == nil {
		_, err = io.ReadFull(p.output, make([]byte, 1))
	}
	if err != nil {
		return fmt.Errorf("configure the relay to address=%s: %w", settings.PeerAddress, err)
	}
	return nil
}

// StopProcess returns an error if the relay failed at any time.
func (p *RelayProcess) StopProcess() error {
	if err := errors.Join(p.input.Close(), p.command.Wait()); err != nil {
		return fmt.Errorf("the relay to address=%s failed: %w: %s", p.settings.PeerAddress, err, bytes.TrimSpace(p.errorOutput.Bytes()))
	}
	return nil
}
