package types

// MaxAnswers is the number of answers in one frame (spec/polls.md).
const MaxAnswers = 256

// MaxPollRound is the highest Attempt.Round that a node accepts (POLL-CHECK-1).
const MaxPollRound = 8

// BlockID identifies a block. The zero value stands for none.
type BlockID struct {
	Position Position `json:"position"`
	Root     Root     `json:"root"`
}

// Attempt identifies one poll by the backup GroupID, which would continue Parent in Slot and View.
type Attempt struct {
	Slot    uint64  `json:"slot"`
	Round   uint64  `json:"round"`
	View    uint64  `json:"view"`
	GroupID uint64  `json:"group_id"`
	Parent  BlockID `json:"parent"`
}

// Poll asks every signer for an Answer, or tells it the Selection that the answers allow.
type Poll struct {
	Attempt   Attempt `json:"attempt"`
	Selection BlockID `json:"selection"`
}

// Answer has a signer's latest vote, lock and signed segment (POLL-PROMISE-1).
type Answer struct {
	GroupID        uint64   `json:"group_id"`
	Vote           BlockID  `json:"vote"`
	LockPosition   Position `json:"lock_position"`
	SignedPosition Position `json:"signed_position"`
}

// Answers return to the backup along the path of its poll (POLL-ANSWER-1).
type Answers struct {
	Attempt Attempt  `json:"attempt"`
	Answers []Answer `json:"answers" limit:"256"`
}

// WeightedAnswer adds the stakes of the answer's group, since a signer has no state.
type WeightedAnswer struct {
	Answer       Answer `json:"answer"`
	ActiveStake  uint64 `json:"active_stake"`
	PendingStake uint64 `json:"pending_stake"`
}

// Tally gives a backup further answers to its poll.
type Tally struct {
	Attempt      Attempt          `json:"attempt"`
	ActiveTotal  uint64           `json:"active_total"`
	PendingTotal uint64           `json:"pending_total"`
	Answers      []WeightedAnswer `json:"answers" limit:"256"`
}
