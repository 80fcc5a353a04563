package state

import (
	"encoding/binary"
	"fmt"
	"io"

	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// Source is a state that can be served chunk by chunk, from memory or from a file.
type Source interface {
	io.Closer
	GetManifest() *types.StateManifest
	// ReadChunk returns the bytes of chunk index < CountChunks(GetManifest()).
	ReadChunk(index int) ([]byte, error)
}

// CountChunks returns the number of chunks that a manifest lists.
func CountChunks(manifest *types.StateManifest) int {
	return len(manifest.ValidatorChunkRoots) + len(manifest.AccountChunkRoots) + len(manifest.ReferenceChunkRoots)
}

// Close implements Source.
func (c *Chunks) Close() error { return nil }

// GetManifest implements Source.
func (c *Chunks) GetManifest() *types.StateManifest { return c.Manifest }

// ReadChunk implements Source.
func (c *Chunks) ReadChunk(index int) ([]byte, error) {
	if !c.Has(uint64(index)) {
		return nil, fmt.Errorf("chunk %d is not downloaded yet", index)
	}
	return c.AppendChunk(nil, index), nil
}

// WriteEncoding streams a state's SSZ encoding, one chunk at a time.
func WriteEncoding(writer io.Writer, source Source) error {
	const offsetBytes = 4
	manifest := source.GetManifest()
	core := ssz.Marshal(&manifest.Core)
	lists := DescribeChunks(manifest).lists
	offset := offsetBytes * (1 + len(lists))
	data := binary.LittleEndian.AppendUint32(nil, uint32(offset))
	offset += len(core)
	for _, list := range lists {
		data = binary.LittleEndian.AppendUint32(data, uint32(offset))
		listBytes, _ := list.getEncodedBytes()
		offset += listBytes
	}
	_, err := writer.Write(append(data, core...))
	for index := 0; err == nil && index < CountChunks(manifest); index++ {
		data, err = source.ReadChunk(index)
		if err == nil {
			_, err = writer.Write(data)
		}
	}
	return err
}
