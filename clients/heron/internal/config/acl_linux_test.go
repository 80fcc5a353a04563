package config

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// Bug 909.
func TestSecretFileMayHaveAnACLForOneUser(t *testing.T) {
	type entry struct {
		Tag, Permissions uint16
		ID               uint32
	}
	const read, write, namedGroupTag = 4, 2, 0x08
	owner, user := entry{aclTagOwner, read, 0}, entry{aclTagNamedUser, read, uint32(os.Getuid())}
	group, mask, others := entry{aclTagOwningGroup, 0, 0}, entry{aclTagMask, read, 0}, entry{aclTagOthers, 0, 0}
	for name, c := range map[string]struct {
		entries    []entry
		isAccepted bool
	}{
		"one user":       {[]entry{owner, user, group, mask, others}, true},
		"plain 0440":     {[]entry{owner, {aclTagOwningGroup, read, 0}, others}, false},
		"two users":      {[]entry{owner, user, {aclTagNamedUser, read, user.ID + 1}, group, mask, others}, false},
		"owning group":   {[]entry{owner, user, {aclTagOwningGroup, read, 0}, mask, others}, false},
		"named group":    {[]entry{owner, group, {namedGroupTag, read, uint32(os.Getgid())}, mask, others}, false},
		"writable mask":  {[]entry{owner, user, group, {aclTagMask, read | write, 0}, others}, false},
		"world-readable": {[]entry{owner, user, group, mask, {aclTagOthers, read, 0}}, false},
	} {
		path := filepath.Join(t.TempDir(), "node.key")
		acl, err := binary.Append(binary.LittleEndian.AppendUint32(nil, aclVersion), binary.LittleEndian, c.entries)
		err = errors.Join(err, os.WriteFile(path, nil, 0o600), unix.Setxattr(path, aclAttribute, acl, 0))
		if errors.Is(err, unix.EOPNOTSUPP) {
			t.Skip("the file system has no ACLs")
		} else if err != nil {
			t.Fatal(err)
		}
		if _, err := readSecretFile("--node-key", path); (err == nil) != c.isAccepted {
			t.Errorf("%s: error=%v, expected is_accepted=%t", name, err, c.isAccepted)
		}
	}
}
