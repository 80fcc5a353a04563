package config

import "syscall"

const accessListAttribute = "system.posix_acl_access"

// readAccessList returns a file's POSIX ACL, or nil if it has none or a long one.
func readAccessList(path string) []byte {
	buffer := make([]byte, 256)
	length, err := syscall.Getxattr(path, accessListAttribute, buffer)
	if err != nil {
		return nil
	}
	return buffer[:length]
}
