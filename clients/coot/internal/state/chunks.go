package state

import (
	"io"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/merkle"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// Source provides a state as a manifest and chunks, from memory or from disk.
type Source interface {
	GetManifest() *types.StateManifest
	// AppendChunk appends the bytes of a chunk whose index is below CountManifestChunks. It is safe for concurrent use.
	AppendChunk(output []byte, index int) ([]byte, error)
}

// AppendChunk implements Source and never fails.
func (s *State) AppendChunk(output []byte, index int) ([]byte, error) {
	return s.appendElements(output, locateChunk(s.countElements(), index)), nil
}

func (s *State) appendElements(output []byte, chunk chunkRange) []byte {
	output = slices.Grow(output, int(chunk.end-chunk.start)*ValidatorBytes)
	for element := chunk.start; element < chunk.end; element++ {
		switch chunk.list {
		case validatorList:
			output = appendValidator(output, s.Validators.Get(element))
		case accountList:
			output = appendAccount(output, s.Accounts.Get(element))
		default:
			output = append(output, s.References.Get(element)[:]...)
		}
	}
	return output
}

// VisitChunks calls visit for each chunk in order. The bytes are valid during the call only.
func VisitChunks(source Source, visit func(index int, chunk []byte) error) (err error) {
	var chunk []byte
	for index := range CountManifestChunks(source.GetManifest()) {
		chunk, err = source.AppendChunk(chunk[:0], index)
		if err != nil {
			return err
		}
		err = visit(index, chunk)
		if err != nil {
			return err
		}
	}
	return nil
}

// WriteChunks writes prefix and then all chunks.
func WriteChunks(writer io.Writer, prefix []byte, source Source) error {
	if _, err := writer.Write(prefix); err != nil {
		return err
	}
	return VisitChunks(source, func(_ int, chunk []byte) error {
		_, err := writer.Write(chunk)
		return err
	})
}

// WriteSSZ streams the encoding of State, one chunk at a time.
func WriteSSZ(writer io.Writer, source Source) error {
	const offsetBytes = 4
	manifest := source.GetManifest()
	core, layouts, encodedListCount := types.Encode(&manifest.Core), describeLists(manifest), countLists(manifest.Core.Shape)
	offset := offsetBytes * (1 + int(encodedListCount))
	prefix := littleEndian.AppendUint32(nil, uint32(offset))
	offset += len(core)
	for list, layout := range layouts[:encodedListCount] {
		prefix = littleEndian.AppendUint32(prefix, uint32(offset))
		offset += int(layout.elementCount) * elementBytesByList[list]
	}
	return WriteChunks(writer, append(prefix, core...), source)
}

func getChunkRoots[T any](list *merkle.List[T]) [][32]byte {
	roots := make([][32]byte, countChunks(list.Len()))
	for index := range roots {
		roots[index] = list.GetSubtreeRoot(uint64(index)*types.ChunkElements, chunkHeight)
	}
	return roots
}

// GetManifest reads the chunk roots from the trees, without hashing.
func (s *State) GetManifest() *types.StateManifest {
	return &types.StateManifest{
		Core: s.StateCore, ValidatorCount: s.Validators.Len(), AccountCount: s.Accounts.Len(),
		ValidatorChunkRoots: getChunkRoots(&s.Validators), AccountChunkRoots: getChunkRoots(s.Accounts.ledgers),
		ReferenceChunkRoots: getChunkRoots(&s.References),
	}
}

// VerifyChunk checks a chunk's length and root (CHECKPOINT-3) for a verified manifest.
func VerifyChunk(manifest *types.StateManifest, index int, chunk []byte) error {
	if _, length := GetChunkExtent(manifest, index); len(chunk) != length {
		return types.Reject("CHECKPOINT-3", types.CodeWrongChunk, "chunk %d has %d bytes, expected %d", index, len(chunk), length)
	}
	var actual types.Root
	switch locateManifestChunk(manifest, index).list {
	case validatorList:
		editor := new(validatorSchema.NewList()).Edit()
		setValidators(editor, 0, chunk)
		actual = new(editor.Commit(hashValidators)).GetSubtreeRoot(0, chunkHeight)
	case accountList:
		editor := new(newAccountList()).newEditor()
		setAccounts(editor, 0, chunk)
		actual = editor.commitAccounts().ledgers.GetSubtreeRoot(0, chunkHeight)
	default:
		editor := new(referenceSchema.NewList()).Edit()
		setWindow(editor, 0, chunk)
		actual = new(editor.Commit(hashWindowEntries)).GetSubtreeRoot(0, chunkHeight)
	}
	if expected := GetChunkRoot(manifest, index); actual != expected {
		return types.Reject("CHECKPOINT-3", types.CodeWrongChunk, "chunk %d has root=%s, expected %s", index, actual, expected)
	}
	return nil
}

// Load builds the state of a source with a verified manifest, and checks its root.
// The result shares equal elements with base, which may be nil.
func Load(source Source, stateRoot types.Root, base *State) (*State, error) {
	if loaded, isLoaded := source.(*State); isLoaded {
		return loaded, nil
	}
	manifest := source.GetManifest()
	initial := newState(&manifest.Core)
	if base != nil && base.Validators.Len() <= manifest.ValidatorCount && base.Accounts.Len() <= manifest.AccountCount {
		initial.Validators, initial.Accounts = base.Validators, base.Accounts
	}
	if base != nil && base.References.Len() <= describeLists(manifest)[referenceList].elementCount {
		initial.References = base.References
	}
	draft := initial.Edit()
	hasBaseAccounts := draft.Accounts.Len() > 0
	if !hasBaseAccounts {
		if err := loadAccounts(draft.Accounts, source); err != nil {
			return nil, err
		}
	}
	var chunk []byte
	for index := range CountManifestChunks(manifest) {
		located := locateManifestChunk(manifest, index)
		if located.list == accountList && !hasBaseAccounts {
			continue
		}
		var err error
		chunk, err = source.AppendChunk(chunk[:0], index)
		if err != nil {
			return nil, err
		}
		switch located.list {
		case validatorList:
			setValidators(draft.Validators, located.start, chunk)
		case accountList:
			setAccounts(draft.Accounts, located.start, chunk)
		default:
			setWindow(draft.references, located.start, chunk)
		}
	}
	loaded := draft.Commit()
	loaded.indexWindows()
	if actual := loaded.ComputeRoot(); actual != stateRoot {
		return nil, types.Reject("CHECKPOINT-3", types.CodeWrongChunk, "the chunks give state_root=%s, expected %s", actual, stateRoot)
	}
	return loaded, nil
}

// loadAccounts fills an empty list.
func loadAccounts(editor *AccountEditor, source Source) error {
	counts := countManifestElements(source.GetManifest())
	return editor.appendChunks(countChunks(counts[accountList]), func(chunk *AccountEditor, index int, buffer []byte) ([]byte, error) {
		buffer, err := source.AppendChunk(buffer, getChunkIndex(counts, accountList, 0)+index)
		if err == nil {
			setAccounts(chunk, 0, buffer)
		}
		return buffer, err
	})
}

// setAccounts, setValidators and setWindow leave equal elements shared.
func setAccounts(editor *AccountEditor, index uint64, chunk []byte) {
	for encoded := range slices.Chunk(chunk, AccountBytes) {
		owner, ledger := decodeAccount(encoded)
		existing := editor.Get(index)
		if existing == nil {
			editor.Append(owner, ledger)
		}
		if existing != nil && *existing.Owner != owner {
			editor.SetOwner(index, owner)
		}
		if existing != nil && *existing.Ledger != ledger {
			*editor.EditAccount(index).Ledger = ledger
		}
		index++
	}
}

func setValidators(editor *merkle.Editor[types.Validator], index uint64, chunk []byte) {
	for encoded := range slices.Chunk(chunk, ValidatorBytes) {
		validator := decodeValidator(encoded)
		if existing := editor.Get(index); existing == nil {
			editor.Append(validator)
		} else if *existing != validator {
			*editor.EditElement(index) = validator
		}
		index++
	}
}

func setWindow(editor *merkle.Editor[types.WindowEntry], index uint64, chunk []byte) {
	if index == editor.Len() {
		editor.AppendZeros(types.WindowEntries)
	}
	for encoded := range slices.Chunk(chunk, entryBytes) {
		if entry := types.WindowEntry(encoded); *editor.Get(index) != entry {
			*editor.EditElement(index) = entry
		}
		index++
	}
}
