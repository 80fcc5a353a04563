package recording

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"puddlewick.example/puddlewick/protocol/types"
)

// Writer writes a history directory. It is safe for concurrent use until Close.
type Writer struct {
	Events      *Stream[Event]
	Submissions *Stream[Submission]
	Answers     *Stream[Answer]
	directory   string
}

// Create starts a history in directory, given the SSZ bytes of the genesis. Until Close
// replaces it, the manifest says that the history is incomplete.
func Create(directory string, genesis []byte) (*Writer, error) {
	w := &Writer{directory: directory}
	err := errors.Join(
		os.MkdirAll(filepath.Join(directory, blockDirectory), 0o755),
		os.MkdirAll(GetSignatureDirectory(directory), 0o755),
		os.WriteFile(filepath.Join(directory, genesisFile), genesis, 0o644),
		w.writeManifest(Manifest{}))
	if err != nil {
		return nil, err
	}
	w.Events, err = createStream[Event](filepath.Join(directory, eventsFile))
	if err != nil {
		return nil, err
	}
	w.Submissions, err = createStream[Submission](filepath.Join(directory, submissionsFile))
	if err != nil {
		return nil, err
	}
	w.Answers, err = createStream[Answer](filepath.Join(directory, answersFile))
	if err != nil {
		return nil, err
	}
	return w, nil
}

// GetSignatureDirectory returns the directory under which Load reads every *.jsonl file as a signature log.
func GetSignatureDirectory(directory string) string {
	return filepath.Join(directory, signatureDirectory)
}

// WriteBlock stores the SSZ bytes of a block.
func (w *Writer) WriteBlock(root types.Root, encoded []byte) error {
	return os.WriteFile(getBlockPath(w.directory, root), encoded, 0o644)
}

// WriteFinalState stores the SSZ bytes of the last finalized state.
func (w *Writer) WriteFinalState(encoded []byte) error {
	return os.WriteFile(filepath.Join(w.directory, finalStateFile), encoded, 0o644)
}

// CopySignatureLog stores the signature log of a node's signer. A signer that never started has none.
func (w *Writer) CopySignatureLog(node int, path string) error {
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return os.WriteFile(filepath.Join(GetSignatureDirectory(w.directory), fmt.Sprintf("node-%d.jsonl", node)), content, 0o644)
}

// Close flushes the streams and writes manifest with their record counts.
func (w *Writer) Close(manifest Manifest) error {
	var eventsErr, answersErr error
	manifest.EventCount, eventsErr = w.Events.closeFile()
	manifest.AnswerCount, answersErr = w.Answers.closeFile()
	_, submissionsErr := w.Submissions.closeFile()
	err := errors.Join(eventsErr, answersErr, submissionsErr)
	manifest.IsComplete = manifest.IsComplete && err == nil
	return errors.Join(err, w.writeManifest(manifest))
}

func (w *Writer) writeManifest(manifest Manifest) error {
	manifest.FormatVersion = FormatVersion
	encoded, err := json.Marshal(manifest)
	if err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(w.directory, manifestFile), append(encoded, '\n'), 0o644)
}

func getBlockPath(directory string, root types.Root) string {
	return filepath.Join(directory, blockDirectory, root.String()+".ssz")
}
