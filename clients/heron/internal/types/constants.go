// Package types declares the SSZ types of the specification, their signing domains and the slot clock.
package types

import (
	"encoding/hex"
	"fmt"
	"strings"
)

// Protocol constants (presets/constants.yaml). Struct tags repeat the list limits.
const (
	MaxSlot                 = 1 << 40
	MaxMembers              = 256
	MaxGroups               = 1 << 15
	ValidatorsDepth         = 20
	MaxValidators           = 1 << ValidatorsDepth
	MaxValidatorStake       = 1 << 40
	AccountsDepth           = 28
	MaxAccounts             = 1 << AccountsDepth
	TransfersDepth          = 19
	MaxTransfers            = 1 << TransfersDepth
	MaxRevocationsPerMember = 256
	MaxOperations           = 4
	MaxEvidence             = 16
	MaxNewValidators        = 1024
	RecentRootCount         = 64
	MaxCertificateAge       = 32
	ClockToleranceMs        = 500
	MaxMissed               = 4
	MaxProposerDraws        = 16
	DefaultAccountAllowance = 16384
	ReferencesDepth         = 20
	WindowLength            = 4096
)

// Root is a hash tree root. Its text form is 0x-prefixed hex.
type Root [32]byte

// Keys and signatures are opaque until a rule reads them (SSZ-3).
type (
	// BLSKey is a compressed G1 point.
	BLSKey = [48]byte
	// BLSSignature is a compressed G2 point.
	BLSSignature = [96]byte
	// BLSPoint is an uncompressed G2 point, which can be added without a square root.
	BLSPoint = [192]byte
	// EdKey is an Ed25519 public key.
	EdKey = [32]byte
	// EdSignature is an Ed25519 signature.
	EdSignature = [64]byte
)

func (r Root) String() string { return FormatHex(r[:]) }

// MarshalText implements encoding.TextMarshaler.
func (r Root) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Root) UnmarshalText(text []byte) error { return ParseFixedHex(r[:], string(text)) }

// FormatHex returns data as 0x-prefixed hex.
func FormatHex(data []byte) string { return "0x" + hex.EncodeToString(data) }

// ParseHex decodes 0x-prefixed hex.
func ParseHex(text string) ([]byte, error) {
	digits, hasPrefix := strings.CutPrefix(text, "0x")
	data, err := hex.DecodeString(digits)
	if !hasPrefix || err != nil {
		return nil, fmt.Errorf("value=%.80q, expected 0x and an even number of hex digits", text)
	}
	return data, nil
}

// ParseFixedHex decodes 0x-prefixed hex of exactly len(output) bytes.
func ParseFixedHex(output []byte, text string) error {
	data, err := ParseHex(text)
	if err != nil || len(data) != len(output) {
		return fmt.Errorf("value=%.80q, expected 0x and %d hex digits", text, 2*len(output))
	}
	copy(output, data)
	return nil
}
