package types

// Version is a protocol version (versions.md). Code tests a feature and never compares numbers, so a
// new version adds its features here and raises LatestVersion.
type Version uint64

// LatestVersion is the highest version that this program implements.
const LatestVersion Version = 3

// HasBlockFinality reports whether signers lock on a block's own certificate (FC-CERT-2).
func (v Version) HasBlockFinality() bool { return v >= 2 }

// SkipsAbsentProposers reports whether certificates update missed and SET-3 reads it.
func (v Version) SkipsAbsentProposers() bool { return v >= 2 }

// RefusesWeakKeys reports whether keys of CRYPTO-ED-2 are neither stored nor honoured.
func (v Version) RefusesWeakKeys() bool { return v >= 2 }

// HasGovernedLimits reports whether account allowances apply and the block limit can change.
func (v Version) HasGovernedLimits() bool { return v >= 2 }

// WeighsApprovals reports whether a consortium operation needs two thirds of the stake too (GOV-5).
func (v Version) WeighsApprovals() bool { return v >= 2 }

// HasSegments reports whether blocks have the positions of segments (POSITION-1).
func (v Version) HasSegments() bool { return v >= 3 }

// HasLedgers reports whether the state records references and blocks accounts, and transfers have writers (SIGN-WORDS-1).
func (v Version) HasLedgers() bool { return v >= 3 }

// ChainsOperations reports whether an authority's next nonce depends on its last operation.
func (v Version) ChainsOperations() bool { return v >= 3 }

// Upgrade is the latest version that a state has scheduled, and its first slot.
type Upgrade struct {
	Version Version
	Slot    uint64
}

// GetVersion returns the protocol version at slot for a child of that state (STF-VERSION-1).
func (u Upgrade) GetVersion(slot uint64) Version {
	if slot >= u.Slot {
		return u.Version
	}
	return u.Version - 1
}

// GetInitialPosition returns the position of the block with which the scheduled proposer begins slot.
func (u Upgrade) GetInitialPosition(slot uint64) Position {
	if u.GetVersion(slot).HasSegments() {
		return NewSegmentPosition(slot, 0, 1)
	}
	return NewPlainPosition(slot)
}
