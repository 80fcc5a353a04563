package devnet

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/internal/nodeconfig"
	"puddlewick.example/puddlewick/sdk"
)

const (
	startTimeout = 10 * time.Minute
	pollInterval = 20 * time.Millisecond
	// startConcurrency processes start at once, because each start waits until the child has been scheduled.
	startConcurrency = 64
)

// StartError reports processes that exited during start-up. All the others are running.
type StartError struct {
	Targets []Target
	// FirstCause is from the end of the log of Targets[0], and FirstLogPath is its log.
	FirstCause, FirstLogPath string
}

func (e *StartError) Error() string {
	message := fmt.Sprintf("%s exited during start-up: %s (log: %s)", e.Targets[0], e.FirstCause, e.FirstLogPath)
	if len(e.Targets) > 1 {
		message += fmt.Sprintf("; so did %d more processes", len(e.Targets)-1)
	}
	return message
}

// StartAll starts every local process that is not running: the boot nodes, the other nodes, and the
// signers, each step once the previous one's APIs answer. After a *StartError the rest of the
// network is running. nodeFlags are added to each node's command line.
func (n *Network) StartAll(ctx context.Context, nodeFlags ...string) error {
	if err := n.Refresh(); err != nil {
		return err
	}
	directory := n.GetDirectory()
	nodes := listLocalNodes(directory)
	stoppedNodes := slices.DeleteFunc(slices.Clone(nodes), func(node devnetdir.Node) bool { return node.PID != nil })
	if err := n.options.checkMachine(directory, directory.Network.Config, stoppedNodes); err != nil {
		return err
	}
	// Nodes that first start after genesis wait for a recent block, which nobody would propose (SYNC-READY-2).
	if !directory.IsDeployment && time.Now().Unix() >= int64(directory.GenesisTime) && !hasAnySignature(directory) {
		nodeFlags = append(nodeFlags, "--assume-synced")
	}

	var bootNodes, otherNodes, signers []Target
	for _, target := range listTargets(nodes...) {
		switch {
		case target.Process == devnetdir.SignerProcess:
			signers = append(signers, target)
		case slices.Contains(n.options.OmittedNodes, target.Index):
		case directory.Nodes[target.Index].IsBootNode:
			bootNodes = append(bootNodes, target)
		default:
			otherNodes = append(otherNodes, target)
		}
	}
	for _, targets := range [][]Target{bootNodes, otherNodes, signers} {
		if err := n.Start(targets, nodeFlags...); err != nil {
			return err
		}
		if err := n.waitForStartup(ctx, targets); err != nil {
			return err
		}
	}
	return n.checkRunning(slices.Concat(bootNodes, otherNodes, signers))
}

func hasAnySignature(directory *devnetdir.Directory) bool {
	return slices.ContainsFunc(directory.Nodes, func(node devnetdir.Node) bool {
		info, err := os.Stat(directory.GetSignatureLogPath(node.Index))
		return err == nil && info.Size() > 0
	})
}

// Start starts the targets that are not running, and returns without waiting for them. nodeFlags
// are added to each node's command line for this start.
func (n *Network) Start(targets []Target, nodeFlags ...string) error {
	return n.updateDirectory(func(directory *devnetdir.Directory) error {
		if err := os.MkdirAll(directory.GetLogDirectory(), 0o755); err != nil {
			return err
		}
		var starters errgroup.Group
		starters.SetLimit(startConcurrency)
		for index, target := range targets {
			if slices.Contains(targets[:index], target) {
				continue
			}
			starters.Go(func() error {
				if err := n.startProcess(directory, target, nodeFlags); err != nil {
					return fmt.Errorf("start %s: %w", target, err)
				}
				return nil
			})
		}
		return starters.Wait()
	})
}

// signerTimerSlack equals TimerSlackNSec of the signer's systemd unit. It merges the 20 µs sleeps of the Go
// runtime's monitor thread, which saves a tenth of a signer's CPU time (journal/segment-cost.md). Nodes set their own.
const signerTimerSlack = time.Millisecond

func (n *Network) startProcess(directory *devnetdir.Directory, target Target, nodeFlags []string) error {
	if err := checkTarget(directory, target); err != nil {
		return err
	}
	pidPath := GetPIDPath(directory, target)
	if pid, err := readLivePID(pidPath); pid != 0 || err != nil {
		return err
	}
	command, err := n.newCommand(directory, target, nodeFlags)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(directory.GetDataPath(target.Index, target.Process)), 0o700); err != nil {
		return err
	}
	logFile, err := os.OpenFile(directory.GetLogPath(target.Index, target.Process), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command.Stdout, command.Stderr = logFile, logFile

	started := make(chan error)
	go func() {
		// The parent-death signal follows the thread that forked, so that thread outlives the child.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		if target.Process == devnetdir.SignerProcess {
			setThreadTimerSlack(signerTimerSlack)
			defer setThreadTimerSlack(0)
		}
		err := startWithPIDFile(command, pidPath)
		started <- err
		if err != nil {
			return
		}
		if niceValue, err := getOwnNiceValue(); err == nil && n.options.NiceIncrement > 0 {
			_ = syscall.Setpriority(syscall.PRIO_PGRP, command.Process.Pid, niceValue+n.options.NiceIncrement) // It fails only if the child has exited.
		}
		_ = command.Wait() // The outcome is in ProcessState.
		if n.options.OnExit != nil {
			n.options.OnExit(target, command.ProcessState)
		}
	}()
	return <-started
}

func (n *Network) newCommand(directory *devnetdir.Directory, target Target, nodeFlags []string) (*exec.Cmd, error) {
	program, err := FindProgram(n.options.BinDirectory, getProgramName(directory, directory.Nodes[target.Index], target.Process))
	if err != nil {
		return nil, err
	}
	configName, flags := nodeconfig.NodeFileName, nodeFlags
	if target.Process == devnetdir.SignerProcess {
		configName, flags = nodeconfig.SignerFileName, []string{"--signature-log", directory.GetSignatureLogPath(target.Index)}
	}
	arguments := []string{"--config-file", filepath.Join(directory.GetNodePath(target.Index), configName),
		"--datadir", directory.GetDataPath(target.Index, target.Process)}
	if directory.UsesFaultBuilds {
		arguments = append(arguments, "--fault-file", directory.GetFaultPath(target.Index, target.Process))
	}
	command := exec.Command(program, append(arguments, flags...)...)
	// Of two entries the later one counts, so a GOMAXPROCS in the environment overrides this one.
	threadCount := getThreadCount(len(listLocalNodes(directory)), runtime.GOMAXPROCS(0))
	command.Env = append([]string{fmt.Sprintf("GOMAXPROCS=%d", threadCount)}, os.Environ()...)
	command.SysProcAttr = newProcessAttributes(n.options.IsDetached)
	return command, nil
}

// WaitUntilStarted waits until each target node's API answers and each target signer has created its
// data directory. It returns a *StartError for those that exited instead.
func (n *Network) WaitUntilStarted(ctx context.Context, targets []Target) error {
	if err := n.waitForStartup(ctx, targets); err != nil {
		return err
	}
	return n.checkRunning(targets)
}

// waitForStartup waits until each target has started or exited.
func (n *Network) waitForStartup(ctx context.Context, targets []Target) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for _, target := range targets {
		err := pollUntil(ctx, func() (bool, error) {
			if pid, err := n.GetPID(target); pid == 0 {
				return true, err
			}
			return n.hasStarted(ctx, target)
		})
		if err != nil {
			return fmt.Errorf("wait for %s (log: %s): %w", target, n.GetDirectory().GetLogPath(target.Index, target.Process), err)
		}
	}
	return nil
}

func (n *Network) hasStarted(ctx context.Context, target Target) (bool, error) {
	directory := n.GetDirectory()
	if target.Process == devnetdir.SignerProcess {
		_, err := os.Stat(directory.GetDataPath(target.Index, target.Process))
		return err == nil, nil
	}
	client, err := directory.NewClient(directory.Nodes[target.Index])
	if err != nil {
		return false, err
	}
	defer client.Close()
	_, err = client.GetHealth(ctx)
	return err == nil, nil
}

func (n *Network) checkRunning(targets []Target) error {
	var exited []Target
	for _, target := range targets {
		if pid, err := n.GetPID(target); err != nil {
			return err
		} else if pid == 0 {
			exited = append(exited, target)
		}
	}
	if len(exited) == 0 {
		return nil
	}
	if err := n.Refresh(); err != nil {
		return err
	}
	logPath := n.GetDirectory().GetLogPath(exited[0].Index, exited[0].Process)
	return &StartError{Targets: exited, FirstCause: readExitCause(logPath), FirstLogPath: logPath}
}

// readExitCause returns a log's last line or, if that ends a stack trace, the trace's first line.
func readExitCause(path string) string {
	const maxTailBytes = 64 << 10
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, _ = file.Seek(-maxTailBytes, io.SeekEnd) // A shorter file is read from its start.
	content, err := io.ReadAll(file)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	lastLine := lines[len(lines)-1]
	if strings.HasPrefix(lastLine, "\t") {
		for _, line := range slices.Backward(lines) {
			if strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ") {
				return line
			}
		}
	}
	return lastLine
}

// pollUntil calls check until it reports true or an error, or ctx ends.
func pollUntil(ctx context.Context, check func() (bool, error)) error {
	for {
		if isDone, err := check(); isDone || err != nil {
			return err
		}
		if err := sdk.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}
