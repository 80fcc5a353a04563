package types

// Version is a protocol version (versions.md). Each rule that differs between versions asks one of
// the methods below, so a new version raises HighestVersion and adds a method for each of its changes.
type Version uint64

// HighestVersion is the latest version that this program implements.
const HighestVersion Version = 2

// HasBlockProofs reports whether signers lock on certificates and sign finalize votes. A
// certificate for the parent is then valid at any age.
func (v Version) HasBlockProofs() bool { return v >= 2 }

// SkipsAbsentProposers reports whether the state counts missed certificates and the schedule reads them.
func (v Version) SkipsAbsentProposers() bool { return v >= 2 }

// RejectsWeakKeys reports whether weak Ed25519 keys are neither stored nor honoured.
func (v Version) RejectsWeakKeys() bool { return v >= 2 }

// HasAdjustableLimits reports whether account allowances apply, and the consortium can change them and the block limit.
func (v Version) HasAdjustableLimits() bool { return v >= 2 }

// WeighsApprovalsByStake reports whether a consortium operation also needs two thirds of the stake.
func (v Version) WeighsApprovalsByStake() bool { return v >= 2 }
