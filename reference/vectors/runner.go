package vectors

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"time"
)

// maxStderrSize bounds how much of a failed runner's standard error is reported.
const maxStderrSize = 2048

// Answer is a client's output line for one case, or the reason why there is none.
type Answer struct {
	Output []byte
	Err    error
}

// Runner drives `PROGRAM vector-runner`. It starts the process when needed, and
// again after a crash or a timeout. It is not safe for concurrent use.
type Runner struct {
	program string
	timeout time.Duration
	process *runnerProcess
}

type runnerProcess struct {
	command *exec.Cmd
	kill    context.CancelFunc
	stdin   io.Writer
	stdout  *bufio.Reader
	stderr  headWriter
}

// headWriter keeps the first maxStderrSize bytes, which hold a panic's message.
type headWriter struct{ data []byte }

func (w *headWriter) Write(data []byte) (int, error) {
	w.data = append(w.data, data[:min(len(data), maxStderrSize-len(w.data))]...)
	return len(data), nil
}

// NewRunner returns a runner for program, which has timeout to answer each case. The caller must Close it.
func NewRunner(program string, timeout time.Duration) *Runner {
	return &Runner{program: program, timeout: timeout}
}

func startProcess(program string) (*runnerProcess, error) {
	ctx, kill := context.WithCancel(context.Background())
	process := &runnerProcess{command: exec.CommandContext(ctx, program, "vector-runner"), kill: kill}
	process.command.Stderr, process.command.WaitDelay = &process.stderr, time.Second
	stdin, stdinErr := process.command.StdinPipe()
	stdout, stdoutErr := process.command.StdoutPipe()
	err := errors.Join(stdinErr, stdoutErr)
	if err == nil {
		err = process.command.Start()
	}
	if err != nil {
		kill()
		return nil, fmt.Errorf("start %s vector-runner: %w", program, err)
	}
	// Closing the pipe ends a read even if a child of the process still holds it.
	context.AfterFunc(ctx, func() { _ = stdout.Close() })
	process.stdin, process.stdout = stdin, bufio.NewReader(stdout)
	return process, nil
}

// Run returns one answer for each case. It sends only the kind and the input.
// It fails only if the program cannot be started or ctx ends.
func (r *Runner) Run(ctx context.Context, cases []Case) (answers []Answer, err error) {
	for len(answers) < len(cases) {
		if r.process == nil {
			r.process, err = startProcess(r.program)
			if err != nil {
				return nil, err
			}
		}
		answers = append(answers, r.exchangeCases(ctx, cases[len(answers):])...)
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	return answers, nil
}

// exchangeCases returns answers up to and including the first case on which the process fails.
func (r *Runner) exchangeCases(ctx context.Context, cases []Case) (answers []Answer) {
	process := r.process
	defer context.AfterFunc(ctx, process.kill)()
	var request bytes.Buffer
	for _, c := range cases {
		fmt.Fprintf(&request, "{\"kind\":%s,\"input\":%s}\n", encodeJSON(c.Kind), c.Input)
	}
	// A failed write shows as a missing answer.
	go func() { _, _ = request.WriteTo(process.stdin) }()
	for range cases {
		timer := time.AfterFunc(r.timeout, process.kill)
		line, err := process.stdout.ReadBytes('\n')
		if isTimedOut := !timer.Stop(); isTimedOut {
			r.Close()
			return append(answers, Answer{Err: fmt.Errorf("no answer within timeout=%s", r.timeout)})
		} else if err != nil {
			r.Close()
			return append(answers, Answer{Err: fmt.Errorf("the runner ended without an answer (%s): %s", process.command.ProcessState, process.stderr.data)})
		}
		answers = append(answers, Answer{Output: line})
	}
	return answers
}

// Close ends the process, if there is one, and waits for it.
func (r *Runner) Close() {
	if r.process != nil {
		r.process.kill()
		_ = r.process.command.Wait() // The exit status of a killed process carries no information.
		r.process = nil
	}
}
