package scenario

import (
	"os"
	"os/exec"
	"strconv"
)

// busyProcesses only use CPU time. Each ends if the runner dies.
type busyProcesses struct{ commands []*exec.Cmd }

func (b *busyProcesses) setCount(count, niceIncrement int) error {
	for len(b.commands) < count {
		command := exec.Command("nice", "-n", strconv.Itoa(niceIncrement), "sh", "-c", "while kill -0 $PPID; do :; done")
		if err := command.Start(); err != nil {
			return err
		}
		b.commands = append(b.commands, command)
	}
	b.reduceCount(count)
	return nil
}

func (b *busyProcesses) reduceCount(count int) {
	surplus := busyProcesses{b.commands[count:]}
	surplus.sendSignal(os.Kill)
	for _, command := range surplus.commands {
		_ = command.Wait() // The status is that of the signal.
	}
	b.commands = b.commands[:count]
}

func (b *busyProcesses) sendSignal(signal os.Signal) {
	for _, command := range b.commands {
		_ = command.Process.Signal(signal) // It fails only if the process has ended.
	}
}
