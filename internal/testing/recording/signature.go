package recording

import (
	"bytes"
	"encoding/json"
	"fmt"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// Signature is one line of a signature log (SIGNER-LOG-1). Exactly one of Header and Vote is set.
type Signature struct {
	// TimeMs is on the signer's clock.
	TimeMs    int64
	GroupID   uint64
	Header    *types.BlockHeader
	Vote      *types.Vote
	Signature types.BLSSignature
	// NodeKeys are the keys, in hex, of the nodes whose reports the signer acted on.
	NodeKeys []string
}

// GetPosition returns the position of the block, also for a finalize vote.
func (s *Signature) GetPosition() types.Position {
	if s.Header != nil {
		return s.Header.Position
	}
	return s.Vote.Data.GetBlockPosition()
}

// GetSlot returns the slot of GetPosition.
func (s *Signature) GetSlot() uint64 { return s.GetPosition().GetSlot() }

// IsBlockVote reports whether s is a vote of a block's first round.
func (s *Signature) IsBlockVote() bool { return s.Vote != nil && !s.Vote.Data.IsFinalize() }

// IsFinalizeVote reports whether s is a vote of a block's second round.
func (s *Signature) IsFinalizeVote() bool { return s.Vote != nil && s.Vote.Data.IsFinalize() }

// ParseSignatureLog returns the signatures of a log. A line that is not JSON was torn by a crash
// before its signature was released, and is skipped; a restarted signer may have appended to it.
func ParseSignatureLog(content []byte) (signatures []Signature, err error) {
	lineNumber := 0
	for line := range bytes.Lines(content) {
		lineNumber++
		line = line[max(bytes.LastIndexByte(line, '{'), 0):]
		if !json.Valid(line) {
			continue
		}
		signature, err := parseSignature(line)
		if err != nil {
			return signatures, fmt.Errorf("line %d: %w", lineNumber, err)
		}
		signatures = append(signatures, signature)
	}
	return signatures, nil
}

func parseSignature(line []byte) (Signature, error) {
	var entry struct {
		TimeMs  int64    `json:"time_ms,string"`
		Kind    string   `json:"kind"`
		Message string   `json:"message"`
		Nodes   []string `json:"nodes"`
	}
	if err := json.Unmarshal(line, &entry); err != nil {
		return Signature{}, err
	}
	message, err := ssz.ParseHex(entry.Message)
	if err != nil {
		return Signature{}, fmt.Errorf("message: %w", err)
	}
	result := Signature{TimeMs: entry.TimeMs, NodeKeys: entry.Nodes}
	switch entry.Kind {
	case "block":
		var signed types.SignedBlockHeader
		err = ssz.Unmarshal(message, &signed)
		result.Header, result.GroupID, result.Signature = &signed.Header, signed.Header.Proposer, signed.Signature
	case "vote", "finalize_vote":
		var signed types.SignedVote
		err = ssz.Unmarshal(message, &signed)
		result.Vote, result.GroupID, result.Signature = &signed.Vote, signed.GroupID, signed.Signature
		if err == nil && result.IsBlockVote() != (entry.Kind == "vote") {
			err = fmt.Errorf("kind=%q, expected the kind of a vote with data.slot=%d", entry.Kind, signed.Vote.Data.Position)
		}
	default:
		err = fmt.Errorf("kind=%q, expected block, vote or finalize_vote", entry.Kind)
	}
	return result, err
}
