package options

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestSecretFileWithAccessControlList(t *testing.T) {
	type entry struct {
		Tag, Permissions uint16
		ID               uint32
	}
	owner, user, group := entry{aclOwner, 4, 0}, entry{aclNamedUser, 4, 1000}, entry{aclOwningGroup, 0, 0}
	mask, others := entry{aclMask, 4, 0}, entry{aclOthers, 0, 0}
	for name, test := range map[string]struct {
		entries    []entry
		isAccepted bool
	}{
		"one named user":  {[]entry{owner, user, group, mask, others}, true},
		"two named users": {[]entry{owner, user, {aclNamedUser, 4, 1001}, group, mask, others}, false},
		"readable group":  {[]entry{owner, user, {aclOwningGroup, 4, 0}, mask, others}, false},
		"writable mask":   {[]entry{owner, user, group, {aclMask, 6, 0}, others}, false},
		"readable others": {[]entry{owner, user, group, mask, {aclOthers, 4, 0}}, false},
		"plain 0440":      {[]entry{owner, {aclOwningGroup, 4, 0}, others}, false},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "key")
			if err := os.WriteFile(path, []byte("secret"), 0o400); err != nil {
				t.Fatal(err)
			}
			encoded, _ := binary.Append(binary.LittleEndian.AppendUint32(nil, aclVersion), binary.LittleEndian, test.entries)
			if err := syscall.Setxattr(path, aclAttribute, encoded, 0); err != nil {
				t.Skipf("the file system has no access control lists: %v", err)
			}
			if _, err := readSecretFile("node-key", path); (err == nil) != test.isAccepted {
				t.Errorf("readSecretFile returned error=%v, expected isAccepted=%t", err, test.isAccepted)
			}
		})
	}
}
