package config

import (
	"encoding/binary"

	"golang.org/x/sys/unix"
)

// The encoding of a POSIX ACL in its extended attribute.
const (
	aclAttribute   = "system.posix_acl_access"
	aclVersion     = 2
	aclHeaderBytes = 4
	aclEntryBytes  = 8

	aclTagOwner       = 0x01
	aclTagNamedUser   = 0x02
	aclTagOwningGroup = 0x04
	aclTagMask        = 0x10
	aclTagOthers      = 0x20
)

// isGrantedToOneUser reports whether the file's group bits are only the mask of an ACL for one named
// user, which is how systemd's LoadCredential= passes a secret.
func isGrantedToOneUser(path string) bool {
	expectedTags := [...]uint16{aclTagOwner, aclTagNamedUser, aclTagOwningGroup, aclTagMask, aclTagOthers}
	var acl [aclHeaderBytes + len(expectedTags)*aclEntryBytes]byte
	size, err := unix.Getxattr(path, aclAttribute, acl[:]) // A longer ACL is an error.
	if err != nil || size != len(acl) || binary.LittleEndian.Uint32(acl[:]) != aclVersion {
		return false
	}
	for index, tag := range expectedTags {
		entry := acl[aclHeaderBytes+index*aclEntryBytes:]
		if binary.LittleEndian.Uint16(entry) != tag || tag == aclTagOwningGroup && binary.LittleEndian.Uint16(entry[2:]) != 0 {
			return false
		}
	}
	return true
}
