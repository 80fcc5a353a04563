// Package types defines the protocol's SSZ types, its constants, its signing
// domains and its slot clock (spec/types.md). Encode and hash the types with
// package ssz; for JSON use ssz.MarshalJSON or ssz.JSON, not encoding/json directly.
package types

import (
	"puddlewick.example/puddlewick/protocol/bls"
	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/ssz"
)

// The constants of spec/presets/constants.yaml.
const (
	MaxSlot                 = 1 << 40
	MaxMembers              = 256
	MaxGroups               = 1 << 15
	MaxValidators           = 1 << 20
	MaxValidatorStake       = 1 << 40
	MaxAccounts             = 1 << 28
	MaxTransfers            = 1 << 19
	MaxRevocations          = 1 << 16
	MaxRevocationsPerMember = 256
	MaxOperations           = 4
	MaxOperationBytes       = 1 << 18
	MaxEvidence             = 16
	MaxNewValidators        = 1024
	MaxNewAccounts          = 4096
	RecentRootCount         = 64
	MaxCertificateAge       = 32
	ChunkElements           = 4096
	ClockToleranceMs        = 500
	MaxMissed               = 4
	MaxProposerDraws        = 16
	DefaultAccountAllowance = 1 << 14
	ReferenceWindow         = 4096
	MaxReferences           = MaxMembers * ReferenceWindow
	MaxBlockedAccounts      = 256
)

// The protocol versions (spec/versions.md). A new network starts at LatestVersion.
const (
	Version1      = 1
	Version2      = 2
	Version3      = 3
	LatestVersion = Version3
)

// The shapes of Genesis and StateCore (SSZ-4). State and StateManifest follow their core.
const (
	// BaseShape is that of version 1, until an upgrade is scheduled.
	BaseShape ssz.Shape = iota
	// ExtendedShape lasts until the chain's first version 3 block.
	ExtendedShape
	// LedgerShape is that of version 3.
	LedgerShape
)

// DefaultSegmentIntervalMs is the segment interval that tools write into a genesis whose slots are at least as long.
const DefaultSegmentIntervalMs = 375

// WireVersion is part of every protocol id, topic and ALPN name (NET-VERSION-1).
const WireVersion = 2

// MaxBlockBytes bounds the encoded size of a valid block.
const MaxBlockBytes = 129*MaxTransfers + 1_310_720

// The byte-vector types under their names in the specification.
type (
	Root         = ssz.Root
	BLSKey       = bls.PublicKey
	BLSSignature = bls.Signature
	BLSPoint     = bls.Point
	EdKey        = ed25519.PublicKey
	EdSignature  = ed25519.Signature
)
