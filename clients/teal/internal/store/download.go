package store

import (
	"fmt"
	"os"
	"path/filepath"

	"puddlewick.example/puddlewick/clients/teal/internal/proof"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

func (s *Store) getDownloadDirectory() string { return filepath.Join(s.directory, "download") }

func (s *Store) getDownloadPath(manifest *types.StateManifest, index int) string {
	return filepath.Join(s.getDownloadDirectory(), fmt.Sprintf("%x", manifest.GetChunk(index).Root))
}

// PutDownloadedChunk keeps a verified chunk of a checkpoint sync by its root (SYNC-JUMP-3).
func (s *Store) PutDownloadedChunk(manifest *types.StateManifest, index int, chunk []byte) error {
	if err := os.MkdirAll(s.getDownloadDirectory(), 0o700); err != nil {
		return err
	}
	return os.WriteFile(s.getDownloadPath(manifest, index), chunk, 0o600)
}

// GetDownloadedChunk returns a chunk that was kept and still verifies, or nil.
func (s *Store) GetDownloadedChunk(manifest *types.StateManifest, index int) []byte {
	chunk, err := os.ReadFile(s.getDownloadPath(manifest, index))
	if err != nil || proof.VerifyChunk(manifest, index, chunk) != nil {
		return nil
	}
	return chunk
}

// DeleteDownloadedChunks deletes all kept chunks.
func (s *Store) DeleteDownloadedChunks() error { return os.RemoveAll(s.getDownloadDirectory()) }
