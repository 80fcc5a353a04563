package config

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestSecretFileMayBeGrantedToOneUser(t *testing.T) {
	type entry struct {
		Tag, Permissions uint16
		ID               uint32
	}
	owner, user, group, mask, others := entry{1, 4, 0}, entry{2, 4, 1000}, entry{4, 0, 0}, entry{0x10, 4, 0}, entry{0x20, 0, 0}
	for name, entries := range map[string][]entry{
		"one user":     {owner, user, group, mask, others},
		"plain 0440":   {owner, {4, 4, 0}, others},
		"owning group": {owner, user, {4, 4, 0}, mask, others},
		"two users":    {owner, user, {2, 4, 1001}, group, mask, others},
		"named group":  {owner, group, {8, 4, 1000}, mask, others},
		"writable":     {owner, {2, 6, 1000}, group, {0x10, 6, 0}, others},
		"others":       {owner, user, group, mask, {0x20, 4, 0}},
	} {
		path := filepath.Join(t.TempDir(), "secret")
		accessList, encodingErr := binary.Append([]byte{2, 0, 0, 0}, binary.LittleEndian, entries)
		err := errors.Join(encodingErr, os.WriteFile(path, nil, 0o400), syscall.Setxattr(path, accessListAttribute, accessList, 0))
		if errors.Is(err, syscall.ENOTSUP) {
			t.Skip("the file system has no ACLs")
		} else if err != nil {
			t.Fatal(err)
		}
		if _, err := readSecretFile("node-key", path); (err == nil) != (name == "one user") {
			t.Errorf("%s: error=%v, expected an error for all but one user", name, err)
		}
	}
}
