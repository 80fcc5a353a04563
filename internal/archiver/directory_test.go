package archiver

import (
	"bufio"
	"log/slog"
	"path/filepath"
	"testing"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk/archive"
)

func TestOverlappingFileOfASlowerRepairIsDiscarded(t *testing.T) {
	d, err := openDirectory(t.Context(), t.TempDir(), types.Root{1}, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer d.lock.Close()
	var addFile func(fromSlot, endSlot uint64, isOvertaken bool) error
	addFile = func(fromSlot, endSlot uint64, isOvertaken bool) error {
		fileRange := archive.Range{From: types.NewPlainPosition(fromSlot), End: types.NewPlainPosition(endSlot)}
		return d.addFile(fileRange, types.Handoffs{}, func(output *bufio.Writer) error {
			if _, err := archive.NewFileWriter(output, d.genesisRoot).Finish(fileRange, nil); err != nil || !isOvertaken {
				return err
			}
			return addFile(3, 7, false)
		})
	}
	err = addFile(1, 5, true)
	paths, _ := filepath.Glob(filepath.Join(d.path, archive.BlockDirectoryName, "*", "*.blocks"))
	if files := d.getManifest().Files; err != nil || len(paths) != 1 || len(files) != 1 || files[0].IsDamaged || files[0].Range.From.GetSlot() != 3 {
		t.Errorf("paths=%v files=%v error=%v, expected only the file from slot=3", paths, files, err)
	}
}
