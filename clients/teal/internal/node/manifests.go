package node

import (
	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// GetManifest returns the manifest of a stored block. It hashes the transfers only of an old one.
func (t *TransferService) GetManifest(root types.Root) (*types.BlockManifest, error) {
	block, err := t.node.store.GetBlock(root)
	if err != nil {
		return nil, err
	}
	partRoots, _ := t.partRoots.Get(root)
	block.Body.SetTransfers(types.HashedTransfers{Transfers: block.Body.Transfers, PartRoots: partRoots})
	manifest := types.NewBlockManifest(block)
	t.partRoots.Add(root, manifest.PartRoots)
	return manifest, nil
}

// GetPart returns a part of a stored block, or chain.ErrNotFound. It reads only that part, and checks it against its root.
func (t *TransferService) GetPart(root types.Root, index uint64) (types.Transfers, error) {
	partRoots, found := t.partRoots.Get(root)
	if !found {
		manifest, err := t.GetManifest(root)
		if err != nil {
			return nil, err
		}
		partRoots = manifest.PartRoots
	}
	if index >= uint64(len(partRoots)) {
		return nil, chain.ErrNotFound
	}
	return t.node.store.ReadPart(root, int(index), partRoots[index])
}
