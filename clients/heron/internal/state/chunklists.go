package state

import (
	"reflect"

	"puddlewick.example/puddlewick/clients/heron/internal/pagedlist"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/window"
)

// chunkList holds the chunks of one of a state's large lists. Its methods may run concurrently for different indices.
type chunkList interface {
	// getEncodedBytes returns the size of the whole list, and that of a full chunk.
	getEncodedBytes() (listBytes, chunkBytes int)
	// reuse takes chunk index from other if it has root there.
	reuseChunk(index int, root ssz.Hash, other *State) bool
	// decode returns the root of chunk index with data, and a function that keeps it. It shares what base has too.
	decodeChunk(index int, data []byte, base *State) (root ssz.Hash, keep func())
	appendEncoding(output []byte, index int) []byte
	// appendPatch appends the elements of chunk index that differ from base's.
	appendPatch(patch Patch, index int, base *State) Patch
	// moveTo makes the complete list that of target, whose Core is set.
	moveTo(target *State)
}

// recordChunks is the chunkList of the validators or of the accounts.
type recordChunks[T comparable, Tail any] struct {
	chunks        []pagedlist.Chunk[T, Tail]
	length, depth int
	getList       func(*State) *pagedlist.List[T, Tail]
}

func newRecordChunks[T comparable, Tail any](length uint64, depth int, getList func(*State) *pagedlist.List[T, Tail]) chunkList {
	return &recordChunks[T, Tail]{make([]pagedlist.Chunk[T, Tail], pagedlist.CountChunks(int(length))), int(length), depth, getList}
}

func (r *recordChunks[T, Tail]) getEncodedBytes() (listBytes, chunkBytes int) {
	recordBytes := int(reflect.TypeFor[T]().Size())
	return recordBytes * r.length, recordBytes * pagedlist.ChunkLength
}

func (r *recordChunks[T, Tail]) reuseChunk(index int, root ssz.Hash, other *State) bool {
	list := r.getList(other)
	if index >= pagedlist.CountChunks(list.Len()) || list.GetChunk(index).Root() != root {
		return false
	}
	r.chunks[index] = list.GetChunk(index)
	return true
}

func (r *recordChunks[T, Tail]) decodeChunk(index int, data []byte, base *State) (root ssz.Hash, keep func()) {
	chunk := pagedlist.DeriveChunk(r.getList(base), index, ssz.FromBytes[T](data))
	return chunk.Root(), func() { r.chunks[index] = chunk }
}

func (r *recordChunks[T, Tail]) appendEncoding(output []byte, index int) []byte {
	return r.chunks[index].AppendEncoding(output, min(pagedlist.ChunkLength, r.length-index*pagedlist.ChunkLength))
}

func (r *recordChunks[T, Tail]) appendPatch(patch Patch, index int, base *State) Patch {
	length := min(pagedlist.ChunkLength, r.length-index*pagedlist.ChunkLength)
	for elementIndex, record := range pagedlist.ListChanges(r.chunks[index], length, r.getList(base), index) {
		patch = patch.appendElement(elementIndex, ssz.AsBytes([]T{record}))
	}
	return patch
}

func (r *recordChunks[T, Tail]) moveTo(target *State) {
	*r.getList(target) = pagedlist.FromChunks(r.depth, r.chunks, r.length)
}

// windowChunks is the chunkList of the references, with one chunk for each member.
type windowChunks []*window.Window

func (w windowChunks) getEncodedBytes() (listBytes, chunkBytes int) {
	return len(w) * window.EncodedBytes, window.EncodedBytes
}

// getWindow returns the empty window for a member that s has no ledger of.
func (s *State) getWindow(member int) *window.Window {
	if member < len(s.ledgers) {
		return s.ledgers[member].window
	}
	return window.GetEmpty()
}

func (w windowChunks) reuseChunk(index int, root ssz.Hash, other *State) bool {
	if other.getWindow(index).Root() != root {
		return false
	}
	w[index] = other.getWindow(index)
	return true
}

func (w windowChunks) decodeChunk(index int, data []byte, base *State) (root ssz.Hash, keep func()) {
	derived := base.getWindow(index).Derive(ssz.FromBytes[types.WindowEntry](data))
	return derived.Root(), func() { w[index] = derived }
}

func (w windowChunks) appendEncoding(output []byte, index int) []byte {
	return w[index].AppendEncoding(output)
}

func (w windowChunks) appendPatch(patch Patch, index int, base *State) Patch {
	baseWindow := base.getWindow(index)
	for ringIndex := range types.WindowLength {
		if entry := w[index].Get(ringIndex); *entry != *baseWindow.Get(ringIndex) {
			patch = patch.appendElement(ringIndex, entry[:])
		}
	}
	return patch
}

func (w windowChunks) moveTo(target *State) {
	for member, references := range w {
		target.ledgers = append(target.ledgers, newLedgerCache(&target.Core.Ledgers[member], references))
	}
}
