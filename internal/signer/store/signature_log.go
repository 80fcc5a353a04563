package store

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"puddlewick.example/puddlewick/internal/durable"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// maxLogLineBytes is far above the longest line, which has about 1,600 bytes with three clients.
const maxLogLineBytes = 64 << 10

// logLinePrefix starts every line.
const logLinePrefix = `{"time_ms":"`

// LogEntry is one line of the signature log (SIGNER-LOG-1).
type LogEntry struct {
	TimeMs int64 `json:"time_ms,string"`
	// Kind is KindBlock, KindVote or KindFinalizeVote.
	Kind     string         `json:"kind"`
	GroupID  uint64         `json:"group_id,string"`
	Slot     uint64         `json:"slot,string"`
	Position types.Position `json:"position"`
	// Message is the SSZ of a SignedBlockHeader or a SignedVote in 0x hex.
	Message string `json:"message"`
	// Header is the SSZ of a block vote's BlockHeader in 0x hex.
	Header string        `json:"header,omitempty"`
	Nodes  []types.EdKey `json:"nodes"`
}

// The values of LogEntry.Kind.
const (
	KindBlock        = "block"
	KindVote         = "vote"
	KindFinalizeVote = "finalize_vote"
)

// SetBlock describes a signed block.
func (e *LogEntry) SetBlock(signed *types.SignedBlockHeader) {
	e.Kind, e.Message = KindBlock, ssz.FormatHex(ssz.MarshalUnchecked(signed))
	e.Slot, e.Position = signed.Header.Position.GetSlot(), signed.Header.Position
}

// SetVote describes a vote. votedHeader is nil for a finalize vote, whose position is its block's.
func (e *LogEntry) SetVote(signed *types.SignedVote, votedHeader *types.BlockHeader) {
	e.Kind, e.Message = KindVote, ssz.FormatHex(ssz.MarshalUnchecked(signed))
	e.Position = signed.Vote.Data.GetBlockPosition()
	e.Slot = e.Position.GetSlot()
	if votedHeader != nil {
		e.Header = ssz.FormatHex(ssz.MarshalUnchecked(votedHeader))
	}
	if signed.Vote.Data.IsFinalize() {
		e.Kind = KindFinalizeVote
	}
}

// SignatureLog is an append-only file of LogEntry lines.
type SignatureLog struct{ file *os.File }

// OpenSignatureLog opens or creates the log. It removes an incomplete last line, which a crash can
// leave and whose signature was never released.
func OpenSignatureLog(path string) (*SignatureLog, error) {
	if err := durable.EnsureDirectory(filepath.Dir(path)); err != nil {
		return nil, fmt.Errorf("SIGNER-LOG-1: %w", err)
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, fmt.Errorf("SIGNER-LOG-1: %w", err)
	}
	if err := errors.Join(removeIncompleteLine(file), keys.SyncDirectory(filepath.Dir(path))); err != nil {
		return nil, errors.Join(fmt.Errorf("SIGNER-LOG-1: %s: %w", path, err), file.Close())
	}
	return &SignatureLog{file: file}, nil
}

func removeIncompleteLine(file *os.File) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	head := make([]byte, min(info.Size(), int64(len(logLinePrefix))))
	if _, err := file.ReadAt(head, 0); err != nil {
		return err
	}
	if !isLineStart(head) {
		return errors.New("the file does not start with a line of a signature log")
	}
	tail := make([]byte, min(info.Size(), maxLogLineBytes))
	if _, err := file.ReadAt(tail, info.Size()-int64(len(tail))); err != nil {
		return err
	}
	incomplete := tail[bytes.LastIndexByte(tail, '\n')+1:]
	if len(incomplete) == 0 {
		return nil
	}
	if len(incomplete) == maxLogLineBytes || !isLineStart(incomplete) {
		return errors.New("the file does not end with a line of a signature log")
	}
	return file.Truncate(info.Size() - int64(len(incomplete)))
}

// isLineStart allows zeros, which a power loss can leave in any part of a line. Anything else that is
// not the start of an entry means that the path names some other file, which must not be changed.
func isLineStart(content []byte) bool {
	written, _, _ := bytes.Cut(content, []byte{0})
	return bytes.HasPrefix([]byte(logLinePrefix), written[:min(len(written), len(logLinePrefix))])
}

// Append returns once the entry is on stable storage.
func (l *SignatureLog) Append(entry LogEntry) error {
	err := json.NewEncoder(l.file).Encode(entry)
	if err == nil {
		err = l.file.Sync()
	}
	if err != nil {
		return fmt.Errorf("SIGNER-LOG-1: append: %w", err)
	}
	return nil
}

// Close closes the file.
func (l *SignatureLog) Close() error { return l.file.Close() }
