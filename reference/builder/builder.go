// Package builder constructs signed blocks, votes, certificates, transfers,
// operations and evidence for tests. It holds every key and applies no signer
// rule, so it can build invalid and conflicting objects too. It panics on
// misuse, and is not safe for concurrent use.
package builder

import (
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/transition"
)

// Builder builds objects for one chain, and remembers the blocks that it has built.
type Builder struct {
	consensus.Chain
	Keys    *Keyring
	Genesis *types.Genesis
	// Origin is the genesis block and state.
	Origin    consensus.Snapshot
	snapshots map[types.Root]consensus.Snapshot
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// New returns a builder for a genesis with the given layout and keys derived from seed.
func New(seed uint64, layout Layout) *Builder {
	keys := NewKeyring(seed)
	return NewForGenesis(keys, keys.NewGenesis(layout))
}

// NewForGenesis returns a builder for a valid genesis whose keys are in keys.
func NewForGenesis(keys *Keyring, genesis *types.Genesis) *Builder {
	chain, origin, err := consensus.BuildGenesis(genesis)
	if err != nil {
		panic(err)
	}
	return &Builder{Chain: chain, Keys: keys, Genesis: genesis, Origin: origin, snapshots: map[types.Root]consensus.Snapshot{chain.GenesisRoot: origin}}
}

// GetSnapshot returns the genesis block or a block that TryExtendAt built, by its root.
func (b *Builder) GetSnapshot(root types.Root) (consensus.Snapshot, error) {
	snapshot, ok := b.snapshots[root]
	if !ok {
		return snapshot, fmt.Errorf("block=%s was not built", root)
	}
	return snapshot, nil
}

// GetHeader returns the header of the block that GetSnapshot returns.
func (b *Builder) GetHeader(root types.Root) (types.BlockHeader, error) {
	snapshot, err := b.GetSnapshot(root)
	if err != nil {
		return types.BlockHeader{}, err
	}
	return snapshot.Block.Header, nil
}

// GetAncestry returns the blocks from the child of the genesis block to tip.
func (b *Builder) GetAncestry(tip consensus.Snapshot) (blocks []*types.SignedBlock) {
	for ; tip.Block.Root() != b.GenesisRoot; tip = must(b.GetSnapshot(tip.Block.Header.ParentRoot)) {
		blocks = append(blocks, tip.Block)
	}
	slices.Reverse(blocks)
	return blocks
}

// TryExtend is TryExtendAt for the initial position of slot, in the version that the chain has there.
func (b *Builder) TryExtend(parent consensus.Snapshot, slot uint64, body types.BlockBody) (consensus.Snapshot, error) {
	return b.TryExtendAt(parent, parent.State.Core.GetInitialPosition(slot), body)
}

// TryExtendAt returns a correctly signed block on parent with the given position and
// body, and computes its results. If the body breaks a rule other than a
// signature check, it returns the block together with that error.
func (b *Builder) TryExtendAt(parent consensus.Snapshot, position types.Position, body types.BlockBody) (consensus.Snapshot, error) {
	snapshot, err := transition.CompleteBlock(b.Chain, parent, &types.SignedBlock{Header: types.BlockHeader{Position: position}, Body: body})
	snapshot.Block.Signature = b.SignHeader(parent.State, snapshot.Block.Header).Signature
	return b.Remember(snapshot.Block, snapshot.State), err
}

// Remember records state as the post-state of block, so that even an invalid block can be extended and certified.
func (b *Builder) Remember(block *types.SignedBlock, state *types.State) consensus.Snapshot {
	b.snapshots[block.Root()] = consensus.Snapshot{Block: block, State: state}
	return b.snapshots[block.Root()]
}

// Extend is TryExtend for a valid body.
func (b *Builder) Extend(parent consensus.Snapshot, slot uint64, body types.BlockBody) consensus.Snapshot {
	return must(b.TryExtend(parent, slot, body))
}

// ExtendCertified is Extend with a certificate for parent in which every group commits. The genesis block gets none.
func (b *Builder) ExtendCertified(parent consensus.Snapshot, slot uint64, body types.BlockBody) consensus.Snapshot {
	if parent.Block.Header.Height > 0 {
		body.Certificates = []types.Certificate{b.CertifyAll(parent)}
	}
	return b.Extend(parent, slot, body)
}

// ExtendAt returns a valid block at position. Unless body has a certificate or parent is the genesis block,
// it gets one for parent in which every group commits, as a segment that is not initial needs.
func (b *Builder) ExtendAt(parent consensus.Snapshot, position types.Position, body types.BlockBody) consensus.Snapshot {
	if len(body.Certificates) == 0 && parent.Block.Header.Height > 0 {
		body.Certificates = []types.Certificate{b.CertifyAll(parent)}
	}
	return must(b.TryExtendAt(parent, position, body))
}

// ExtendSegment is ExtendAt for the next segment of parent's slot and view.
func (b *Builder) ExtendSegment(parent consensus.Snapshot, body types.BlockBody) consensus.Snapshot {
	return b.ExtendAt(parent, parent.Block.Header.Position.GetSuccessor(), body)
}

// Alter returns a copy of a block that this builder built, changed by edit and then signed again by its
// proposer. If edit leaves the header's body root unchanged, it is computed again.
func (b *Builder) Alter(original *types.SignedBlock, edit func(*types.SignedBlock)) *types.SignedBlock {
	block := ssz.Clone(original)
	edit(block)
	if block.Header.BodyRoot == original.Header.BodyRoot {
		block.Header.BodyRoot = ssz.HashTreeRoot(&block.Body)
	}
	block.Signature = b.SignHeader(must(b.GetSnapshot(original.Header.ParentRoot)).State, block.Header).Signature
	return block
}

// SignAsGroup signs object with the key that state has for a group, or with an unrelated key if it has no such group.
func (b *Builder) SignAsGroup(state *types.State, groupID uint64, object types.Signable) types.BLSSignature {
	var key types.BLSKey
	if groupID < uint64(len(state.Core.Groups)) {
		key = state.Core.Groups[groupID].PublicKey
	}
	return types.SignBLS(b.Keys.GetBLSKey(key), object, b.GenesisRoot)
}

// SignAsMember signs object with the key that state has for a member, or returns a zero signature if it has no such member.
func (b *Builder) SignAsMember(state *types.State, member uint64, object types.Signable) types.EdSignature {
	var key types.EdKey
	if member < uint64(len(state.Core.Members)) {
		key = state.Core.Members[member].PublicKey
	}
	return b.signEd(key, object)
}

// signEd signs object under key. For a small-order key it returns the signature that anyone can compute.
func (b *Builder) signEd(key types.EdKey, object types.Signable) types.EdSignature {
	if ed25519.HasSmallOrder(key) {
		return types.EdSignature{}
	}
	return types.SignEd(b.Keys.GetEdKey(key), object, b.GenesisRoot)
}

// SignHeader signs header as its proposer.
func (b *Builder) SignHeader(state *types.State, header types.BlockHeader) types.SignedBlockHeader {
	return types.SignedBlockHeader{Header: header, Signature: b.SignAsGroup(state, header.Proposer, header)}
}

// SignRoute signs route as its group.
func (b *Builder) SignRoute(state *types.State, route types.Route) types.SignedRoute {
	return types.SignedRoute{Route: route, Signature: b.SignAsGroup(state, route.GroupID, route)}
}

// SignCredential signs credential as its member.
func (b *Builder) SignCredential(state *types.State, credential types.Credential) types.SignedCredential {
	return types.SignedCredential{Credential: credential, Signature: b.SignAsMember(state, credential.Member, credential)}
}

// SignPreview signs preview as the node with nodeKey.
func (b *Builder) SignPreview(nodeKey types.EdKey, preview types.Preview) types.SignedPreview {
	return types.SignedPreview{Preview: preview, PublicKey: nodeKey, Signature: types.SignEd(b.Keys.GetEdKey(nodeKey), preview, b.GenesisRoot)}
}
