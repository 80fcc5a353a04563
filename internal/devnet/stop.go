package devnet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
)

const (
	terminateTimeout = 10 * time.Second
	killTimeout      = time.Minute
)

// Signal sends a signal to the targets that are running.
func (n *Network) Signal(targets []Target, signal syscall.Signal) error {
	directory := n.GetDirectory()
	var errs []error
	for _, target := range targets {
		err := checkTarget(directory, target)
		if err == nil {
			err = signalLivePID(GetPIDPath(directory, target), signal)
		}
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

// Kill sends SIGKILL to the targets and waits until they have exited.
func (n *Network) Kill(targets []Target) error {
	return errors.Join(n.Signal(targets, syscall.SIGKILL), n.waitForExit(targets, killTimeout), n.Refresh())
}

// Stop sends SIGTERM to the targets, also to paused ones, and kills those still running after 10 s.
// A signer also gets SIGINT, so that it does not wait for its proposals (SIGNER-STOP-1).
func (n *Network) Stop(targets []Target) error {
	// Kill signals the same targets, so it reports whatever fails here.
	_ = n.Signal(targets, syscall.SIGTERM)
	_ = n.Signal(slices.DeleteFunc(slices.Clone(targets), func(target Target) bool { return target.Process != devnetdir.SignerProcess }), syscall.SIGINT)
	_ = n.Signal(targets, syscall.SIGCONT)
	_ = n.waitForExit(targets, terminateTimeout)
	return n.Kill(targets)
}

// StopAll stops every local process, including those that another program added.
func (n *Network) StopAll() error {
	refreshErr := n.Refresh()
	return errors.Join(n.Stop(listTargets(listLocalNodes(n.GetDirectory())...)), refreshErr)
}

func (n *Network) waitForExit(targets []Target, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	for _, target := range targets {
		err := pollUntil(ctx, func() (bool, error) {
			pid, err := n.GetPID(target)
			return pid == 0, err
		})
		if err != nil {
			return fmt.Errorf("wait %s for %s to exit: %w", timeout, target, err)
		}
	}
	return nil
}
