//go:build powerloss && linux

package promises

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"puddlewick.example/puddlewick/tests/shell"
)

// The values of EXT4_IOC_SHUTDOWN and EXT4_GOING_FLAGS_NOLOGFLUSH in linux/ext4.h.
const (
	ext4ShutdownRequest = 0x8004587d
	ext4NoLogFlush      = 2
)

const canaryContent = "written without fsync"

// loopDisk is the ext4 file system of one process. On a shared one, a process's fsync would also commit the others' metadata.
type loopDisk struct {
	*shell.Shell
	imagePath, mountPath string
	isMounted            bool
}

// createDisk mounts a new file system at mountPath until the test ends.
func createDisk(s *shell.Shell, mountPath string) *loopDisk {
	d := &loopDisk{Shell: s, imagePath: filepath.Join(s.Directory, filepath.Base(mountPath)+".img"), mountPath: mountPath}
	d.Must(os.MkdirAll(mountPath, 0o700))
	d.runTool("mkfs.ext4", "-q", "-J", "size=8", "-E", "assume_storage_prezeroed=1", d.imagePath, "1G")
	d.mount()
	d.Cleanup(d.unmount)
	d.Must(os.Chmod(mountPath, 0o700))
	d.remount()
	return d
}

func (d *loopDisk) runTool(name string, arguments ...string) {
	d.Helper()
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		d.Fatalf("%s %s: %v\n%s", name, strings.Join(arguments, " "), err, output)
	}
}

func (d *loopDisk) mount() {
	d.runTool("mount", "-o", "loop", d.imagePath, d.mountPath)
	d.isMounted = true
}

// unmount also detaches the loop device.
func (d *loopDisk) unmount() {
	if !d.isMounted {
		return
	}
	// The kernel may close a killed process's files after its exit has been reported.
	err := unix.Unmount(d.mountPath, 0)
	for deadline := time.Now().Add(stepTimeout); errors.Is(err, unix.EBUSY) && time.Now().Before(deadline); err = unix.Unmount(d.mountPath, 0) {
		time.Sleep(requestInterval)
	}
	d.Must(err)
	d.isMounted = false
}

func (d *loopDisk) remount() {
	d.unmount()
	d.mount()
}

func (d *loopDisk) getCanaryPath() string { return filepath.Join(d.mountPath, "canary") }

// shutDown discards every write that was not synced, among them a canary file.
func (d *loopDisk) shutDown() {
	d.Must(os.WriteFile(d.getCanaryPath(), []byte(canaryContent), 0o600))
	root, err := os.Open(d.mountPath)
	d.Must(err)
	defer root.Close()
	var rootStat, parentStat unix.Stat_t
	d.Must(unix.Fstat(int(root.Fd()), &rootStat))
	d.Must(unix.Stat(filepath.Dir(d.mountPath), &parentStat))
	if rootStat.Dev == parentStat.Dev {
		d.Fatalf("mount_path=%s is not a mount point, so the shutdown would affect the host's file system", d.mountPath)
	}
	d.Must(unix.IoctlSetPointerInt(int(root.Fd()), ext4ShutdownRequest, ext4NoLogFlush))
}

// replayJournal mounts the file system again after shutDown, and reports whether the canary was lost.
func (d *loopDisk) replayJournal() (isCanaryLost bool) {
	d.remount()
	content, _ := os.ReadFile(d.getCanaryPath()) // It is usually missing.
	d.Must(os.RemoveAll(d.getCanaryPath()))
	return string(content) != canaryContent
}
