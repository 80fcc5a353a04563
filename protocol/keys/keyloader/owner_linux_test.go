package keyloader

import (
	"errors"
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"puddlewick.example/puddlewick/protocol/keys"
)

func TestOwnerNeedsTheGroupOnlyIfItAffectsAccess(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give a file to another user")
	}
	const userID, groupID = 1234, 5678
	t.Chdir(t.TempDir())
	target, err := os.Create("target")
	requireNoError(t, err)
	defer target.Close()
	requireNoError(t, errors.Join(os.Chmod(".", 0o755), target.Chown(userID, -1), os.WriteFile("source", nil, 0o600), os.Chown("source", userID, groupID)))
	runtime.LockOSThread() // Setfsuid applies to one thread.
	defer runtime.UnlockOSThread()
	requireNoError(t, unix.Setfsuid(userID))
	defer func() { requireNoError(t, unix.Setfsuid(0)) }()
	for mode, expected := range map[os.FileMode]error{0o600: nil, 0o644: nil, 0o660: os.ErrPermission} {
		requireNoError(t, os.Chmod("source", mode))
		if err := keys.CopyOwner("source", target); !errors.Is(err, expected) {
			t.Errorf("mode=%o gives error=%v, expected %v", mode, err, expected)
		}
	}
}
