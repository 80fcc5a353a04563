package wire

import "puddlewick.example/puddlewick/clients/heron/internal/types"

// The frames of polls.md.
const (
	KindPoll    byte = 53
	KindAnswers byte = 54
	KindTally   byte = 55

	// MaxAnswers is the limit of Answers.Answers and Tally.Answers.
	MaxAnswers = 256
)

// BlockID names a block. Its zero value names none.
type BlockID struct {
	Position types.Position
	Root     types.Root
}

// Attempt identifies one round of a backup's takeover. GroupID is the backup's.
type Attempt struct {
	Slot, Round, View, GroupID uint64
	Parent                     BlockID
}

// Poll asks the signers for their votes or, with a Selection, names the segment for which they are to vote.
type Poll struct {
	Attempt   Attempt
	Selection BlockID
}

// Answer is one signer's latest vote, lock and signed segment (POLL-PROMISE-1).
type Answer struct {
	GroupID                      uint64
	Vote                         BlockID
	LockPosition, SignedPosition types.Position
}

// Answers travels towards the backup's nodes.
type Answers struct {
	Attempt Attempt
	Answers []Answer `limit:"256"`
}

// WeightedAnswer is an answer with its group's stake in each set.
type WeightedAnswer struct {
	Answer                    Answer
	ActiveStake, PendingStake uint64
}

// Tally gives answers to the backup's signer (POLL-ANSWER-1).
type Tally struct {
	Attempt                   Attempt
	ActiveTotal, PendingTotal uint64
	Answers                   []WeightedAnswer `limit:"256"`
}
