package wire

import "puddlewick.example/puddlewick/clients/teal/internal/types"

// MaxAnswers is the most answers in one frame.
const MaxAnswers = 256

// BlockID names a block. The zero value names none.
type BlockID struct {
	Position types.Position
	Root     types.Root
}

// Attempt identifies one round of a backup's view change on Parent.
type Attempt struct {
	Slot, Round, View, GroupID uint64
	Parent                     BlockID
}

// Poll asks the signers for their votes or, with a Selection, names the segment for which they should vote.
type Poll struct {
	Attempt   Attempt
	Selection BlockID
}

// Answer is one signer's promise for an attempt (POLL-PROMISE-1).
type Answer struct {
	GroupID                      uint64
	Vote                         BlockID
	LockPosition, SignedPosition types.Position
}

// Answers carries answers towards the backup's nodes.
type Answers struct {
	Attempt Attempt
	Answers []Answer `max:"256"`
}

// WeightedAnswer is an answer with its group's stake in each set.
type WeightedAnswer struct {
	Answer                    Answer
	ActiveStake, PendingStake uint64
}

// Tally carries answers to the backup's signer (POLL-ANSWER-1).
type Tally struct {
	Attempt                   Attempt
	ActiveTotal, PendingTotal uint64
	Answers                   []WeightedAnswer `max:"256"`
}
