package types

// Version is a protocol version (versions.md). Each rule that differs between versions asks one of
// the methods below, so a new version raises HighestVersion and adds a method for each of its changes.
type Version uint64

// HighestVersion is the latest version that this program implements.
const HighestVersion Version = 3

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

// HasSegments reports whether a slot's block is a chain of segments, which have positions instead of plain slots.
func (v Version) HasSegments() bool { return v >= 3 }

// HasLedgers reports whether the state decides each member's references once, and accounts can be blocked.
// The upper halves of a transfer's sender and recipient are then its writer and its checked height.
func (v Version) HasLedgers() bool { return v >= 3 }

// ChainsOperations reports whether an authority's next nonce depends on the root of its latest operation.
func (v Version) ChainsOperations() bool { return v >= 3 }

// Shape counts the groups of appended fields that a container has (SSZ-4).
type Shape uint8

// The shapes of Genesis, StateCore, State and StateManifest.
const (
	ShapeBase Shape = iota
	// ShapeExtended has the fields of version 2. A state gets it when its first upgrade is scheduled.
	ShapeExtended
	// ShapeLedger also has the fields of version 3. A state gets it in its first block of that version.
	ShapeLedger
)
