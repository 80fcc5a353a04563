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
)

// relayProcess runs ServeRelay for one node, so that the runner holds no socket of a connection
// between nodes. It ends if the runner dies.
type relayProcess struct {
	command     *exec.Cmd
	input       io.WriteCloser
	output      io.Reader
	errorOutput bytes.Buffer
	settings    relaySettings
}

func startRelayProcess() (*relayProcess, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	p := &relayProcess{command: exec.Command(executable, "scenario", "relay")}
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

// sendSettings returns once settings apply. If the process has failed, stopProcess returns the cause.
func (p *relayProcess) sendSettings(settings relaySettings) error {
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

// stopProcess returns an error if the relay failed at any time.
func (p *relayProcess) stopProcess() error {
	if err := errors.Join(p.input.Close(), p.command.Wait()); err != nil {
		return fmt.Errorf("the relay to address=%s failed: %w: %s", p.settings.PeerAddress, err, bytes.TrimSpace(p.errorOutput.Bytes()))
	}
	return nil
}
