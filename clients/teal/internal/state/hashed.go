package state

import (
	"puddlewick.example/puddlewick/clients/teal/internal/merkle"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// hashedBlock is the last block after which the trees were updated. A revert changes only the records, so the trees stay
// those of that post-state until the next root. The import of a built or confirmed block thus repeats its writes, but no hashing.
type hashedBlock struct {
	header   types.BlockHeader
	versions [types.StateListCount]merkle.Version
}

// noteHashed must follow the computation of the root of header's post-state, once that block has proved valid.
func (s *State) noteHashed(header *types.BlockHeader) {
	s.hashed.header = *header
	for list, records := range s.getTables() {
		s.hashed.versions[list] = records.tree.GetVersion()
	}
}

// reuseHashes must follow the application of the block with header to its parent's post-state.
func (s *State) reuseHashes(header *types.BlockHeader) {
	if *header != s.hashed.header {
		return
	}
	for list, records := range s.getTables() {
		records.tree.DiscardMarks(s.hashed.versions[list])
	}
}
