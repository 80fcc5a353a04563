package sdktest

import "puddlewick.example/puddlewick/protocol/types"

// IncludeOperation adds an unfinalized block with an operation that is already approved.
func (n *Network) IncludeOperation(operation types.SignedOperation) {
	defer n.lock()()
	n.extendChain(nil, operation)
}
