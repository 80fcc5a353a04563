package outbox

import (
	"errors"
	"fmt"
	"os"
	"sync"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/sdk"
)

// Format version 2 differs only in its metadata, which has a flag for each gap in place of its range.
type (
	metadataV2 struct {
		IndexRoot    uint64          `json:"index_root"`
		AccountCount uint64          `json:"account_count"`
		Pin          sdk.Pin         `json:"pin"`
		Members      []memberStateV2 `json:"members" limit:"256"`
		Accounts     []accountState  `json:"accounts" limit:"268435456"`
	}
	memberStateV2 struct {
		Index          uint64 `json:"index"`
		OutgoingSlot   uint64 `json:"outgoing_slot"`
		IncomingSlot   uint64 `json:"incoming_slot"`
		HasOutgoingGap bool   `json:"has_outgoing_gap"`
		HasIncomingGap bool   `json:"has_incoming_gap"`
	}
)

// decodeMetadata drops the OutgoingSlot of version 2, whose flag may have been lost. The next read then compares
// the tips with a checkpoint's nonces, which needs no history if they agree. An incoming gap may be anywhere.
func decodeMetadata(f frame) (value metadata, err error) {
	if f.getKind() == metadataFrame || f.getKind() == snapshotFrame {
		err = ssz.Unmarshal(f.getPayload(), &value)
		return value, err
	}
	var old metadataV2
	err = ssz.Unmarshal(f.getPayload(), &old)
	value = metadata{IndexRoot: old.IndexRoot, AccountCount: old.AccountCount, Pin: old.Pin, Accounts: old.Accounts}
	for _, member := range old.Members {
		switch {
		case member.HasIncomingGap:
			value.Members = append(value.Members, memberState{Index: member.Index})
		case member.IncomingSlot > 0: // Any other may be a member that only a refused request has named.
			value.Members = append(value.Members, memberState{Index: member.Index, IncomingSlot: member.IncomingSlot})
		}
	}
	return value, err
}

// upgradeHeader makes earlier programs refuse the file, because they would ignore its new frames. It needs the lock.
func (l *logFile) upgradeHeader(header fileHeader) error {
	if header.FormatVersion == formatVersion {
		return nil
	}
	header.FormatVersion = formatVersion
	if err := l.writeHeader(header); err != nil {
		return err
	}
	return l.file.Sync()
}

// openForQuery implements Options.IsQueryOnly.
func openForQuery(path string, options Options) (*Outbox, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	log := &logFile{file: file}
	if err := log.lock(); err != nil {
		return nil, fmt.Errorf("outbox %s: %w", path, err)
	}
	header, headerError := readFileHeader(file)
	if err := log.unlock(); err != nil {
		return nil, err
	}
	if headerError != nil || header.FormatVersion == formatVersion {
		return openFile(path, options)
	}
	temporary, err := os.CreateTemp("", "puddlewick-outbox-")
	if err != nil {
		return nil, err
	}
	var o *Outbox
	// A payment that Lookup reports as pending must be durable in the original.
	err = errors.Join(Backup(path, temporary), file.Sync(), temporary.Close())
	if err == nil {
		o, err = openFile(temporary.Name(), options)
	}
	if err != nil {
		return nil, errors.Join(err, os.Remove(temporary.Name()))
	}
	o.close = sync.OnceValue(func() error { return errors.Join(o.closeFile(), os.Remove(temporary.Name())) })
	return o, nil
}
