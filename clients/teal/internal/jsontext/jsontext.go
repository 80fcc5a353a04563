// Package jsontext implements API-JSON-1: integers are decimal strings and bytes are 0x hex.
package jsontext

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"
)

// Uint is an integer that JSON carries as a decimal string.
type Uint uint64

// MarshalText implements encoding.TextMarshaler.
func (u Uint) MarshalText() ([]byte, error) { return strconv.AppendUint(nil, uint64(u), 10), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (u *Uint) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 10, 64)
	*u = Uint(value)
	return err
}

// Bytes is a byte string that JSON carries as 0x hex.
type Bytes []byte

// MarshalText implements encoding.TextMarshaler.
func (b Bytes) MarshalText() ([]byte, error) { return hex.AppendEncode([]byte("0x"), b), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Bytes) UnmarshalText(text []byte) (err error) {
	digits, found := bytes.CutPrefix(text, []byte("0x"))
	if !found {
		return errors.New("hex text lacks the prefix 0x")
	}
	*b, err = hex.AppendDecode(Bytes{}, digits)
	return err
}

// FormatRoot returns the JSON form of 32 bytes.
func FormatRoot(root [32]byte) Bytes { return root[:] }

// ParseFixed decodes 0x hex text of exactly len(target) bytes into target.
func ParseFixed(text string, target []byte) error {
	var data Bytes
	if err := data.UnmarshalText([]byte(text)); err != nil {
		return err
	}
	if len(data) != len(target) {
		return fmt.Errorf("hex text has %d bytes, expected %d", len(data), len(target))
	}
	copy(target, data)
	return nil
}
