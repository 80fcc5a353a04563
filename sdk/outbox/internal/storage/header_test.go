package storage

import (
	"bytes"
	"testing"
)

// Version 0.4.0 writes the header again with only the fields that it knows, unless format_version exceeds 4.
func TestFileWithAPolicyIsRefusedByEarlierPrograms(t *testing.T) {
	store := newQueuedStore(t, 1)
	if err := store.MarkPolicy(); err != nil {
		t.Fatal(err)
	}
	header, err := readFileHeader(store.log.file)
	if err != nil {
		t.Fatal(err)
	}
	var backup bytes.Buffer
	if err := store.log.upgradeHeader(header); err != nil { // As the next Open does.
		t.Fatal(err)
	}
	if err := Backup(store.log.file.Name(), &backup); err != nil {
		t.Fatal(err)
	}
	if header, err = readFileHeader(bytes.NewReader(backup.Bytes())); err != nil || header.FormatVersion <= 4 {
		t.Fatalf("format_version=%d and error=%v, expected over 4 and none", header.FormatVersion, err)
	}
}
