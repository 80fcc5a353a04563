package keys

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

// Bug 909.
func TestSecretFileMayAdmitOneUserByItsACL(t *testing.T) {
	type entry struct {
		Tag, Permissions uint16
		ID               uint32
	}
	const read, write = 4, 2
	owner, user, noGroup, mask, noOthers := entry{0x01, read, 0}, entry{0x02, read, 64999}, entry{0x04, 0, 0}, entry{0x10, read, 0}, entry{0x20, 0, 0}
	for name, test := range map[string]struct {
		entries    []entry
		isAccepted bool
	}{
		"systemd_credential": {[]entry{owner, user, noGroup, mask, noOthers}, true},
		"plain_0440":         {[]entry{owner, {0x04, read, 0}, noOthers}, false},
		"owning_group":       {[]entry{owner, user, {0x04, read, 0}, mask, noOthers}, false},
		"named_group":        {[]entry{owner, noGroup, {0x08, read, 64999}, mask, noOthers}, false},
		"two_users":          {[]entry{owner, user, {0x02, read, 65000}, noGroup, mask, noOthers}, false},
		"writing_user":       {[]entry{owner, {0x02, read | write, 64999}, noGroup, {0x10, read | write, 0}, noOthers}, false},
		"others":             {[]entry{owner, user, noGroup, mask, {0x20, read, 0}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "secret")
			acl, err := binary.Append([]byte{2, 0, 0, 0}, binary.LittleEndian, test.entries)
			requireNoError(t, errors.Join(err, os.WriteFile(path, []byte("secret"), 0o400)))
			err = syscall.Setxattr(path, "system.posix_acl_access", acl, 0)
			if errors.Is(err, errors.ErrUnsupported) {
				t.Skip("the temporary directory's file system has no ACLs")
			}
			requireNoError(t, err)
			if _, err := ReadSecretFile(path); (err == nil) != test.isAccepted {
				t.Fatalf("err=%v, expected isAccepted=%t", err, test.isAccepted)
			}
		})
	}
}
