package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/protocol/keys"
)

// outputFile replaces a file atomically, so that a reader never sees a part of it. Only its owner
// can read a new file. The path "-" is standard output.
type outputFile struct {
	*bufio.Writer
	pending *renameio.PendingFile
}

// createOutput fails at once if path cannot be written. The caller defers discard.
func createOutput(command *cobra.Command, path string) (*outputFile, error) {
	if isStandardOutput(command, path) {
		return &outputFile{Writer: bufio.NewWriter(command.OutOrStdout())}, nil
	}
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return nil, fmt.Errorf("--output=%q is not a regular file; use - for standard output", path)
	}
	path, err := resolveOutputPath(path)
	if err != nil {
		return nil, err
	}
	pending, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(0o600), renameio.WithExistingPermissions())
	if err != nil {
		return nil, fmt.Errorf("create %s: %w", path, err)
	}
	return &outputFile{bufio.NewWriter(pending), pending}, nil
}

// isStandardOutput is also true for /dev/stdout. Replacing its file would lose what a shell has appended there.
func isStandardOutput(command *cobra.Command, path string) bool {
	file, isFile := command.OutOrStdout().(*os.File)
	if path == "-" || !isFile {
		return path == "-"
	}
	expected, fileError := file.Stat()
	actual, pathError := os.Stat(path)
	return fileError == nil && pathError == nil && actual.Mode().IsRegular() && os.SameFile(actual, expected)
}

// resolveOutputPath follows symbolic links. Replacing a link would leave the earlier output in its target.
func resolveOutputPath(path string) (string, error) {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return path, nil
	}
	targetPath, err := filepath.EvalSymlinks(path)
	if err != nil {
		return "", fmt.Errorf("create %s, expected a file or a symbolic link to an existing one: %w", path, err)
	}
	return targetPath, nil
}

func (f *outputFile) commitContent() error {
	if err := f.Flush(); err != nil || f.pending == nil {
		return err
	}
	if err := f.pending.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return keys.SyncDirectory(filepath.Dir(f.pending.Name()))
}

func (f *outputFile) discardContent() {
	if f.pending != nil {
		_ = f.pending.Cleanup() // At worst a temporary file remains.
	}
}

// writeOutput is createOutput, write and commit.
func writeOutput(command *cobra.Command, path string, write func(io.Writer) error) error {
	output, err := createOutput(command, path)
	if err != nil {
		return err
	}
	defer output.discardContent()
	if err := write(output); err != nil {
		return err
	}
	return output.commitContent()
}

// checkDistinctOutput refuses to replace an input or the outbox.
func checkDistinctOutput(outputPath string, inputPaths ...string) error {
	if outputPath == "" {
		return nil
	}
	output, outputError := os.Stat(outputPath) // createOutput reports why it is unusable.
	for _, path := range inputPaths {
		input, err := os.Stat(path)
		if filepath.Clean(path) == filepath.Clean(outputPath) || outputError == nil && err == nil && os.SameFile(input, output) {
			return fmt.Errorf("--output=%q would replace %s, expected another file", outputPath, path)
		}
	}
	return nil
}
