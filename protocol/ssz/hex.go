package ssz

import (
	"encoding/hex"
	"fmt"
	"strings"
)

// Root is a 32-byte Merkle node. Its text form is 0x-prefixed hexadecimal.
type Root [32]byte

// String returns the text form.
func (r Root) String() string { return FormatHex(r[:]) }

// MarshalText implements encoding.TextMarshaler.
func (r Root) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Root) UnmarshalText(text []byte) error { return ParseHexInto(r[:], string(text)) }

// FormatHex returns data as lower-case hexadecimal with the prefix 0x.
func FormatHex(data []byte) string { return "0x" + hex.EncodeToString(data) }

// ParseHex decodes 0x-prefixed hexadecimal.
func ParseHex(text string) ([]byte, error) {
	digits, ok := strings.CutPrefix(text, "0x")
	if !ok {
		return nil, fmt.Errorf("hex string=%.20q, expected the prefix 0x", text)
	}
	return hex.DecodeString(digits)
}

// ParseHexInto decodes 0x-prefixed hexadecimal of exactly len(target) bytes into target.
func ParseHexInto(target []byte, text string) error {
	data, err := ParseHex(text)
	if err != nil {
		return err
	}
	if len(data) != len(target) {
		return fmt.Errorf("hex string size=%d bytes, expected %d", len(data), len(target))
	}
	copy(target, data)
	return nil
}
