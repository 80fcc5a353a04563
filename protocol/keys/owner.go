package keys

import (
	"fmt"
	"os"
	"syscall"
)

// CopyOwner gives target the owner and the group of the file at path. A group that does not affect access is optional.
func CopyOwner(path string, target *os.File) error {
	var status syscall.Stat_t
	if err := syscall.Stat(path, &status); err != nil {
		return err
	}
	if err := target.Chown(int(status.Uid), -1); err != nil {
		return fmt.Errorf("the new file must keep uid=%d; run this once as that user or as root: %w", status.Uid, err)
	}
	groupPermissions, otherPermissions := status.Mode>>3&0o7, status.Mode&0o7
	if err := target.Chown(-1, int(status.Gid)); err != nil && groupPermissions != otherPermissions {
		return fmt.Errorf("the new file must keep gid=%d, because it has mode=%#o; run this once as root, or give the file a group of its owner: %w",
			status.Gid, status.Mode&0o777, err)
	}
	return nil
}
