package devnet

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"strconv"
	"syscall"
)

// A process inherits an exclusive flock on the file that holds its pid, and the kernel releases the
// lock when it exits. A pid is therefore trusted only while its file is locked, and a pid that was
// reused by another program is never signalled.

// startWithPIDFile starts command and publishes its locked pid file at path.
func startWithPIDFile(command *exec.Cmd, path string) error {
	file, err := os.Create(path + ".new")
	if err != nil {
		return err
	}
	defer file.Close()
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return fmt.Errorf("lock %s: %w", file.Name(), err)
	}
	command.ExtraFiles = []*os.File{file}
	if err := command.Start(); err != nil {
		return err
	}
	_, err = file.WriteString(strconv.Itoa(command.Process.Pid))
	if err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		_ = command.Process.Kill()
		_ = command.Wait()
	}
	return err
}

// readLivePID returns the pid in the file at path, or 0 if that process has exited.
func readLivePID(path string) (int, error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	defer file.Close()
	lockErr := syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB)
	if !errors.Is(lockErr, syscall.EWOULDBLOCK) {
		return 0, lockErr
	}
	content, err := io.ReadAll(file)
	if err != nil {
		return 0, err
	}
	pid, err := strconv.Atoi(string(content))
	if err != nil || pid < 2 {
		return 0, fmt.Errorf("%s contains %q, expected a pid", path, content)
	}
	return pid, nil
}

// signalLivePID signals the process of the pid file at path, unless it has exited.
func signalLivePID(path string, signal syscall.Signal) error {
	pid, err := readLivePID(path)
	if pid == 0 {
		return err
	}
	process, err := os.FindProcess(pid)
	if err != nil {
		return err
	}
	defer func() { _ = process.Release() }()
	// On Linux the handle is a pidfd. If the lock is still held, it was opened on the right process.
	if currentPID, err := readLivePID(path); currentPID != pid {
		return err
	}
	signalErr := process.Signal(signal)
	if !errors.Is(signalErr, os.ErrProcessDone) {
		return signalErr
	}
	return nil
}
