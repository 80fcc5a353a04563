package limits

import (
	"syscall"
)

// requiredDescriptors is twice the sum of the connection limits that are passed to FitToDescriptors.
const requiredDescriptors = 10_240

// FitToDescriptors lowers a connection limit in proportion to a low RLIMIT_NOFILE,
// so that half of the descriptors remain for the store, peers, links and signers (NET-TRANSPORT-1).
func FitToDescriptors(connectionLimit int) int {
	var descriptors syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors) // It fails only for invalid arguments.
	return max(1, connectionLimit*int(min(descriptors.Cur, requiredDescriptors))/requiredDescriptors)
}
