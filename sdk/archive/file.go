package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sort"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// A block file is the bodies, the sender table, the Index and the footer (ARCHIVE-FILE-1).
const (
	footerBytes = 16
	// maxIndexBytes has 800,000 blocks. A file ends with a finality proof, so it spans a whole stall: eight weeks of 6 s slots.
	maxIndexBytes = 256 << 20
	// maxBodyBytes has the largest block, whose 2^19 transfers take 68 MB.
	maxBodyBytes = 128 << 20
	maxFileBytes = 1 << 48
)

type footer struct {
	SenderCount, SenderChecksum uint32
	IndexBytes, IndexChecksum   uint32
}

// BlockEntry is a block's header, and describes its encoded body.
type BlockEntry struct {
	Signed       types.SignedBlockHeader `json:"signed"`
	BodyBytes    uint64                  `json:"body_bytes"`
	BodyChecksum uint64                  `json:"body_checksum"`
}

// Index describes the blocks of a file. Records is empty, or has a record whose source is the last block.
type Index struct {
	GenesisRoot types.Root              `json:"genesis_root"`
	Range       Range                   `json:"range"`
	Blocks      []BlockEntry            `json:"blocks" limit:"1048576"`
	Records     []types.FinalizedRecord `json:"records" limit:"1"`
}

// File is the decoded index of a block file. It is immutable.
type File struct {
	Index
	// offsets has that of each body, and then that of the sender table.
	offsets []int64
	footer  footer
}

func readSection(content io.ReaderAt, offset, length int64) ([]byte, error) {
	section := make([]byte, length)
	count, err := content.ReadAt(section, offset)
	switch {
	case count == len(section):
		return section, nil
	case errors.Is(err, io.EOF):
		return nil, describeDamage("it ends before offset=%d", offset+length)
	}
	return nil, err
}

func readCheckedSection(content io.ReaderAt, offset, length int64, checksum uint64, description string) ([]byte, error) {
	section, err := readSection(content, offset, length)
	if err == nil && uint64(computeChecksum(section)) != checksum {
		return nil, describeDamage("%s has a wrong checksum", description)
	}
	return section, err
}

// readFooter also returns the offset of the sender table.
func readFooter(content io.ReaderAt, size int64) (result footer, senderOffset int64, err error) {
	if size < footerBytes {
		return result, 0, describeDamage("size=%d, expected at least %d", size, footerBytes)
	}
	encoded, err := readSection(content, size-footerBytes, footerBytes)
	if err == nil {
		_, err = binary.Decode(encoded, binary.LittleEndian, &result)
	}
	senderOffset = size - footerBytes - int64(result.IndexBytes) - int64(result.SenderCount)*senderEntryBytes
	if err == nil && (senderOffset < 0 || result.IndexBytes > maxIndexBytes || result.SenderCount > types.MaxAccounts) {
		err = describeDamage("its footer has index_bytes=%d and sender_count=%d, which exceed size=%d or a limit", result.IndexBytes, result.SenderCount, size)
	}
	return result, senderOffset, err
}

// ReadFile decodes the index of the file that entry describes.
func ReadFile(content io.ReaderAt, entry FileEntry, genesisRoot types.Root) (*File, error) {
	size := int64(entry.Size)
	footer, senderOffset, err := readFooter(content, size)
	if err != nil {
		return nil, err
	}
	file, err := readIndex(content, size, footer, entry.Range, genesisRoot)
	if err != nil {
		return nil, err
	}
	if bodyBytes := file.offsets[len(file.Blocks)]; bodyBytes != senderOffset {
		return nil, describeDamage("its bodies have %d bytes, expected %d", senderOffset, bodyBytes)
	}
	return file, nil
}

// EncodeIndexCopy returns the content of the file Range.GetIndexCopyName (ARCHIVE-FILE-3).
func (f *File) EncodeIndexCopy() ([]byte, error) {
	return binary.Append(ssz.MarshalUnchecked(&f.Index), binary.LittleEndian, f.footer)
}

// decodeIndexCopy is the inverse of EncodeIndexCopy.
func decodeIndexCopy(encoded []byte, r Range, genesisRoot types.Root) (*File, error) {
	var footer footer
	_, err := binary.Decode(encoded[max(len(encoded)-footerBytes, 0):], binary.LittleEndian, &footer)
	if err != nil || int(footer.IndexBytes) != len(encoded)-footerBytes || footer.SenderCount > types.MaxAccounts {
		return nil, describeDamage("size=%d, expected an index and its footer", len(encoded))
	}
	return readIndex(bytes.NewReader(encoded), int64(len(encoded)), footer, r, genesisRoot)
}

// readIndex decodes the index of r, which precedes the footer that ends content.
func readIndex(content io.ReaderAt, size int64, footer footer, r Range, genesisRoot types.Root) (*File, error) {
	encoded, err := readCheckedSection(content, size-footerBytes-int64(footer.IndexBytes), int64(footer.IndexBytes), uint64(footer.IndexChecksum), "its index")
	if err != nil {
		return nil, err
	}
	file := &File{footer: footer, offsets: []int64{0}}
	if err := ssz.Unmarshal(encoded, &file.Index); err != nil {
		return nil, describeDamage("its index: %v", err)
	}
	if err := checkGenesisRoot(file.GenesisRoot, genesisRoot); err != nil {
		return nil, err
	}
	if file.Range != r {
		return nil, describeDamage("it has the index of %s", file.Range.GetFileName())
	}
	from := file.Range.From
	for index, block := range file.Blocks {
		position := block.Signed.Header.Position
		if position.IsBefore(from) || !position.IsBefore(file.Range.End) || block.BodyBytes > maxBodyBytes {
			return nil, describeDamage("blocks[%d] has position=%d and body_bytes=%d, expected a position from %d to before %d",
				index, position, block.BodyBytes, from, file.Range.End)
		}
		from = position.GetSuccessor()
		file.offsets = append(file.offsets, file.offsets[index]+int64(block.BodyBytes))
	}
	if len(file.Records) > 0 && (len(file.Blocks) == 0 || file.Records[0].SourceHeader != file.Blocks[len(file.Blocks)-1].Signed.Header) {
		return nil, describeDamage("the source of its record is not its last block")
	}
	return file, nil
}

// findBlock returns the index of the first block at or after position, or the number of blocks.
func (f *File) findBlock(position types.Position) int {
	return sort.Search(len(f.Blocks), func(index int) bool { return !f.Blocks[index].Signed.Header.Position.IsBefore(position) })
}

func (f *File) readBody(content io.ReaderAt, index int) ([]byte, error) {
	block := &f.Blocks[index]
	description := fmt.Sprintf("the block at position=%d", block.Signed.Header.Position)
	return readCheckedSection(content, f.offsets[index], int64(block.BodyBytes), block.BodyChecksum, description)
}

// ReadBlock returns the block of f.Blocks[index].
func (f *File) ReadBlock(content io.ReaderAt, index int) (*types.SignedBlock, error) {
	encoded, err := f.readBody(content, index)
	if err != nil {
		return nil, err
	}
	signed := &f.Blocks[index].Signed
	block := &types.SignedBlock{Header: signed.Header, Signature: signed.Signature}
	if err := ssz.Unmarshal(encoded, &block.Body); err != nil {
		return nil, describeDamage("the block at position=%d: %v", block.Header.Position, err)
	}
	return block, nil
}

// ReadSenderTable returns the encoded table, as SenderTable.Encode gives it.
func (f *File) ReadSenderTable(content io.ReaderAt) ([]byte, error) {
	return readCheckedSection(content, f.offsets[len(f.Blocks)], int64(f.footer.SenderCount)*senderEntryBytes, uint64(f.footer.SenderChecksum), "its sender table")
}

// VerifyChecksums reads every byte that ReadFile has not.
func (f *File) VerifyChecksums(content io.ReaderAt) error {
	for index := range f.Blocks {
		if _, err := f.readBody(content, index); err != nil {
			return err
		}
	}
	_, err := f.ReadSenderTable(content)
	return err
}

// FileWriter encodes a block file. It keeps the headers and the sender table in memory, and no body.
type FileWriter struct {
	output  io.Writer
	index   Index
	senders SenderTable
	size    uint64
}

// NewFileWriter starts a file of the chain that genesisRoot names.
func NewFileWriter(output io.Writer, genesisRoot types.Root) *FileWriter {
	return &FileWriter{output: output, index: Index{GenesisRoot: genesisRoot}, senders: SenderTable{}}
}

func (w *FileWriter) writeSection(section []byte) error {
	w.size += uint64(len(section))
	_, err := w.output.Write(section)
	return err
}

// AddBlock appends the child of the last block.
func (w *FileWriter) AddBlock(block *types.SignedBlock) error {
	body := ssz.MarshalUnchecked(&block.Body)
	w.index.Blocks = append(w.index.Blocks, BlockEntry{block.SignedHeader(), uint64(len(body)), uint64(computeChecksum(body))})
	w.senders.AddBlock(block)
	return w.writeSection(body)
}

// Finish writes the rest of the file, which has every block of r. record may be nil.
func (w *FileWriter) Finish(r Range, record *types.FinalizedRecord) (FileEntry, error) {
	w.index.Range = r
	if record != nil {
		w.index.Records = []types.FinalizedRecord{*record}
	}
	senders, index := w.senders.Encode(), ssz.MarshalUnchecked(&w.index)
	if len(index) > maxIndexBytes {
		return FileEntry{}, fmt.Errorf("the index of %s has %d bytes, expected at most %d", r, len(index), maxIndexBytes)
	}
	tail, err := binary.Append(append(senders, index...), binary.LittleEndian,
		footer{uint32(len(w.senders)), computeChecksum(senders), uint32(len(index)), computeChecksum(index)})
	if err == nil {
		err = w.writeSection(tail)
	}
	return FileEntry{Range: r, Size: w.size}, err
}
