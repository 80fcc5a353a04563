package types

// MaxFrameAnswers is the list limit of Answers and Tally.
const MaxFrameAnswers = 256

// The containers of polls.md.
type (
	BlockID struct {
		Position Position
		Root     Root
	}
	Attempt struct {
		Slot, Round, View, GroupID uint64
		Parent                     BlockID
	}
	Poll struct {
		Attempt   Attempt
		Selection BlockID
	}
	Answer struct {
		GroupID                      uint64
		Vote                         BlockID
		LockPosition, SignedPosition Position
	}
	Answers struct {
		Attempt Attempt
		Answers []Answer `ssz-max:"256"`
	}
	WeightedAnswer struct {
		Answer                    Answer
		ActiveStake, PendingStake uint64
	}
	Tally struct {
		Attempt                   Attempt
		ActiveTotal, PendingTotal uint64
		Answers                   []WeightedAnswer `ssz-max:"256"`
	}
)

// IsSelection reports whether the frame names a segment to vote for.
func (p *Poll) IsSelection() bool { return p.Selection != BlockID{} }
