package recording

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// headerBytes is the size of a BlockHeader, with which an encoded block starts.
const headerBytes = 192

// Load reads a history directory. It fails only without a usable manifest and genesis;
// other damage is listed in Defects, so that the checker can still report on the rest.
func Load(directory string) (*History, error) {
	h := &History{
		Submissions: readStream[Submission](filepath.Join(directory, submissionsFile)),
		Answers:     readStream[Answer](filepath.Join(directory, answersFile)),
		Headers:     map[types.Root]types.BlockHeader{},
		ReadBlock: func(root types.Root) (*types.SignedBlock, error) {
			return readSSZ[types.SignedBlock](getBlockPath(directory, root))
		},
	}
	manifestPath := filepath.Join(directory, manifestFile)
	encoded, err := os.ReadFile(manifestPath)
	if err != nil {
		return nil, fmt.Errorf("directory=%s holds no recorded history: %w", directory, err)
	}
	if err := json.Unmarshal(encoded, &h.Manifest); err != nil {
		return nil, fmt.Errorf("read %s: %w", manifestPath, err)
	}
	if h.Manifest.FormatVersion != FormatVersion {
		return nil, fmt.Errorf("read %s: format_version=%d, expected %d", manifestPath, h.Manifest.FormatVersion, FormatVersion)
	}
	for index, node := range h.Manifest.Nodes {
		if slices.ContainsFunc(node.SignerNodes, func(listed int) bool { return listed < 0 || listed >= len(h.Manifest.Nodes) }) {
			return nil, fmt.Errorf("read %s: nodes[%d].signer_nodes=%v, expected indices below %d", manifestPath, index, node.SignerNodes, len(h.Manifest.Nodes))
		}
	}
	h.Genesis, err = readSSZ[types.Genesis](filepath.Join(directory, genesisFile))
	if err != nil {
		return nil, err
	}
	h.FinalState, err = readSSZ[types.State](filepath.Join(directory, finalStateFile))
	h.recordDefect(err)
	h.loadEvents(filepath.Join(directory, eventsFile))
	h.visitFiles(filepath.Join(directory, blockDirectory), ".ssz", h.loadHeader)
	h.visitFiles(GetSignatureDirectory(directory), ".jsonl", h.loadSignatures)
	return h, nil
}

func (h *History) recordDefect(err error) {
	if err != nil {
		h.Defects = append(h.Defects, err.Error())
	}
}

func (h *History) loadEvents(path string) {
	for event, err := range readStream[Event](path) {
		h.recordDefect(err)
		// An event of an unlisted node is dropped, and then missing from the manifest's count.
		if err == nil && event.Node >= 0 && event.Node < len(h.Manifest.Nodes) {
			h.Events = append(h.Events, event)
		}
	}
	slices.SortStableFunc(h.Events, func(a, b Event) int { return cmp.Compare(a.TimeMs, b.TimeMs) })
}

func (h *History) visitFiles(directory, extension string, visit func(path string) error) {
	h.recordDefect(filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err == nil && filepath.Ext(path) == extension {
			if err := visit(path); err != nil {
				h.recordDefect(fmt.Errorf("read %s: %w", path, err))
			}
		}
		return err
	}))
}

func (h *History) loadHeader(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var encoded [headerBytes]byte
	if _, err := io.ReadFull(file, encoded[:]); err != nil {
		return err
	}
	var header types.BlockHeader
	if err := ssz.Unmarshal(encoded[:], &header); err != nil {
		return err
	}
	h.Headers[header.Root()] = header
	return nil
}

func (h *History) loadSignatures(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	signatures, err := ParseSignatureLog(content)
	h.Signatures = append(h.Signatures, signatures...)
	return err
}

func readSSZ[T any](path string) (*T, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	value := new(T)
	if err := ssz.Unmarshal(encoded, value); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return value, nil
}
