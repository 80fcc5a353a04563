package keys

import (
	"encoding/binary"
	"syscall"
)

// The tags of linux/posix_acl.h.
const (
	aclNamedUser   = 0x02
	aclOwningGroup = 0x04
)

// singleUserACL is the layout of linux/posix_acl_xattr.h for an ACL with one entry besides the owner, the owning group,
// the mask and others. The kernel returns the entries in the order of their tags.
type singleUserACL struct {
	Version                                     uint32
	Owner, NamedUser, OwningGroup, Mask, Others struct {
		Tag, Permissions uint16
		ID               uint32
	}
}

// hasSingleUserACL reports whether the file's ACL admits one named user and no group, as systemd's LoadCredential= sets it.
func hasSingleUserACL(path string) bool {
	var acl singleUserACL
	content := make([]byte, binary.Size(acl))
	byteCount, err := syscall.Getxattr(path, "system.posix_acl_access", content) // A longer ACL gives ERANGE.
	if err != nil {
		return false
	}
	_, err = binary.Decode(content[:byteCount], binary.LittleEndian, &acl)
	return err == nil && acl.NamedUser.Tag == aclNamedUser && acl.OwningGroup.Tag == aclOwningGroup && acl.OwningGroup.Permissions == 0
}
