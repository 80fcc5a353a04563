package options

import (
	"encoding/binary"
	"syscall"
)

// The extended attribute of acl(5) has a version, and then entries of a tag, permissions and an id.
const (
	aclAttribute  = "system.posix_acl_access"
	aclVersion    = 2
	aclHeaderSize = 4
	aclEntrySize  = 8

	aclOwner       = 0x01
	aclNamedUser   = 0x02
	aclOwningGroup = 0x04
	aclMask        = 0x10
	aclOthers      = 0x20
)

// hasSingleUserACL reports whether the group bits of path are the mask of an access control list that admits one named
// user and no group. systemd's LoadCredential= creates such files.
func hasSingleUserACL(path string) bool {
	buffer := make([]byte, 256)
	size, err := syscall.Getxattr(path, aclAttribute, buffer)
	return err == nil && isSingleUserACL(buffer[:size])
}

func isSingleUserACL(encoded []byte) bool {
	expectedTags := []uint16{aclOwner, aclNamedUser, aclOwningGroup, aclMask, aclOthers}
	if len(encoded) != aclHeaderSize+len(expectedTags)*aclEntrySize || binary.LittleEndian.Uint32(encoded) != aclVersion {
		return false
	}
	for index, tag := range expectedTags {
		entry := encoded[aclHeaderSize+index*aclEntrySize:]
		if binary.LittleEndian.Uint16(entry) != tag || tag == aclOwningGroup && binary.LittleEndian.Uint16(entry[2:]) != 0 {
			return false
		}
	}
	return true
}
