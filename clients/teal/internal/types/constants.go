// Package types defines the containers of the specification, their roots and signing domains, the
// slot clock and rule errors.
package types

// Protocol constants of presets/constants.yaml. The list limits are repeated in struct tags.
const (
	MaxSlot                 = 1 << 40
	MaxMembers              = 256
	MaxGroups               = 1 << 15
	MaxValidators           = 1 << 20
	MaxValidatorStake       = 1 << 40
	MaxAccounts             = 1 << 28
	MaxTransfers            = 1 << 19
	MaxRevocationsPerMember = 256
	MaxOperations           = 4
	MaxEvidence             = 16
	MaxNewValidators        = 1024
	RecentRootCount         = 64
	MaxCertificateAge       = 32
	ChunkElements           = 4096
	ClockToleranceMs        = 500
	MaxMissed               = 4
	MaxProposerDraws        = 16
	DefaultAccountAllowance = 16384
)

// Aliases of types.md.
type (
	Root         = [32]byte
	BLSKey       = [48]byte
	BLSSignature = [96]byte
	EdKey        = [32]byte
	EdSignature  = [64]byte
)
