package direct

import "puddlewick.example/puddlewick/protocol/types"

// The frames of spec/polls.md.
const (
	KindPoll    Kind = 53
	KindAnswers Kind = 54
	KindTally   Kind = 55
)

// Poll is a backup's poll or selection, on a link or a signer's connection (POLL-RELAY-1).
type Poll types.Poll

// Answers are signers' answers on their way to the backup (POLL-ANSWER-1).
type Answers types.Answers

// Tally has the answers that a node gives its backup (POLL-ANSWER-1).
type Tally types.Tally

// FrameKind implements Message.
func (*Poll) FrameKind() Kind { return KindPoll }

// FrameKind implements Message.
func (*Answers) FrameKind() Kind { return KindAnswers }

// FrameKind implements Message.
func (*Tally) FrameKind() Kind { return KindTally }
