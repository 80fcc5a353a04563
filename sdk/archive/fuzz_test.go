package archive

import (
	"bytes"
	"encoding/binary"
	"testing"

	"puddlewick.example/puddlewick/protocol/types"
)

var seedRange = Range{FirstPosition, types.NewPlainPosition(9)}

func FuzzDecodeManifest(f *testing.F) {
	f.Add((&Manifest{Files: []FileEntry{{Range: seedRange, Size: 100}}}).Encode()[manifestPrefixBytes:])
	f.Fuzz(func(t *testing.T, payload []byte) {
		encoded := append(binary.LittleEndian.AppendUint32([]byte(manifestMagic), computeChecksum(payload)), payload...)
		manifest, err := DecodeManifest(encoded, types.Root{})
		if err != nil {
			return
		}
		if !bytes.Equal(manifest.Encode(), encoded) {
			t.Error("the manifest has another encoding")
		}
		gaps := manifest.ListGaps(FirstPosition, types.Position{})
		if (len(gaps) > 0) != ExtendHistory([]*Manifest{manifest}, manifest.GetEnd()).IsAfter(FirstPosition) {
			t.Errorf("gaps=%v contradict ExtendHistory", gaps)
		}
	})
}

func (p filePage) getSize() (int64, error) { return p.fileSize, nil }

func FuzzReadFile(f *testing.F) {
	var seed bytes.Buffer
	writer := NewFileWriter(&seed, types.Root{})
	block := &types.SignedBlock{Header: types.BlockHeader{Position: FirstPosition}, Body: types.BlockBody{Transfers: make([]types.SignedTransfer, 2)}}
	if err := writer.AddBlock(block); err != nil {
		f.Fatal(err)
	}
	if _, err := writer.Finish(seedRange, nil); err != nil {
		f.Fatal(err)
	}
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		encoded = bytes.Clone(encoded)
		content, size := bytes.NewReader(encoded), int64(len(encoded))
		if footer, _, err := readFooter(content, size); err == nil { // A wrong checksum would hide the index from the fuzzer.
			index := encoded[size-footerBytes-int64(footer.IndexBytes) : size-footerBytes]
			binary.LittleEndian.PutUint32(encoded[size-4:], computeChecksum(index))
		}
		_, err := findSender(filePage{content, size}, 0)
		errs := []error{err}
		file, err := ReadFile(content, FileEntry{Range: seedRange, Size: uint64(size)}, types.Root{})
		errs = append(errs, err)
		_, err = decodeIndexCopy(encoded, seedRange, types.Root{})
		errs = append(errs, err)
		for index := 0; file != nil && index < len(file.Blocks); index++ {
			_, err := file.ReadBlock(content, index)
			errs = append(errs, err, file.VerifyChecksums(content))
		}
		for _, err := range errs {
			if err != nil && !IsFileFailure(err) {
				t.Errorf("error=%v, expected damage", err)
			}
		}
	})
}

func FuzzParseFileName(f *testing.F) {
	f.Add(seedRange.GetFileName())
	f.Fuzz(func(t *testing.T, name string) {
		if r, isValid := ParseFileName(name); isValid && (r.IsEmpty() || r.GetFileName() != name) {
			t.Errorf("name=%q gives the range %+v", name, r)
		}
	})
}
