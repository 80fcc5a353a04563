package node

import (
	"errors"

	"puddlewick.example/puddlewick/clients/teal/internal/store"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

func (n *Node) writeDeferredCheckpoint() {
	n.checkpointMutex.Lock()
	defer n.checkpointMutex.Unlock()
	n.ExitOnError(n.Chain.chain.WriteDeferredCheckpoint(n.Chain.withLock))
}

// ReadCheckpointChunk returns a chunk of a checkpoint's state, which it first writes if that was deferred.
// index must be within the state's manifest. The caller must not hold the ChainService's lock.
func (n *Node) ReadCheckpointChunk(stateRoot types.Root, index int) ([]byte, error) {
	chunk, err := n.store.GetChunk(stateRoot, index)
	if errors.Is(err, store.ErrDeferred) {
		n.writeDeferredCheckpoint()
		return n.store.GetChunk(stateRoot, index)
	}
	return chunk, err
}
