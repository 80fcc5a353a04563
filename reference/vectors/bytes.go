package vectors

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strconv"

	"puddlewick.example/puddlewick/protocol/ssz"
)

const (
	// minSegmentedSize is the size from which a value is searched for repetitions.
	minSegmentedSize = 4096
	minRunSize       = 1024
	// maxPeriod covers the largest fixed-size list element, a BlockEvidence.
	maxPeriod      = 576
	maxDecodedSize = 1 << 28
)

// Bytes is a byte string of an input: 0x hex, or a list of segments if it is long and repetitive.
type Bytes []byte

// Encode returns the SSZ encoding of value, even if a list is past its limit.
func Encode(value any) Bytes { return ssz.MarshalUnchecked(value) }

type segment struct {
	Hex    string `json:"hex"`
	Repeat Uint   `json:"repeat"`
}

// MarshalJSON implements json.Marshaler.
func (b Bytes) MarshalJSON() ([]byte, error) {
	var segments []segment
	literalStart := 0
	for position := 0; len(b) >= minSegmentedSize && position < len(b); {
		period, count := findRun(b[position:])
		if count == 0 {
			position += minRunSize / 4
			continue
		}
		if literalStart < position {
			segments = append(segments, segment{ssz.FormatHex(b[literalStart:position]), 1})
		}
		segments = append(segments, segment{ssz.FormatHex(b[position : position+period]), Uint(count)})
		position += period * count
		literalStart = position
	}
	if len(segments) == 0 {
		return json.Marshal(ssz.FormatHex(b))
	}
	if literalStart < len(b) {
		segments = append(segments, segment{ssz.FormatHex(b[literalStart:]), 1})
	}
	return json.Marshal(segments)
}

// findRun returns the shortest pattern whose repetitions cover at least minRunSize bytes at the start of data. count is 0 if there is none.
func findRun(data []byte) (period, count int) {
	for period = 1; period <= maxPeriod; period++ {
		for count = 1; bytes.HasPrefix(data[min(period*count, len(data)):], data[:min(period, len(data))]); {
			count++
		}
		if count > 1 && period*count >= minRunSize {
			return period, count
		}
	}
	return 0, 0
}

// UnmarshalJSON implements json.Unmarshaler.
func (b *Bytes) UnmarshalJSON(data []byte) error {
	segments := []segment{{Repeat: 1}}
	var target any = &segments[0].Hex
	if bytes.HasPrefix(data, []byte("[")) {
		target = &segments
	}
	if err := json.Unmarshal(data, target); err != nil {
		return err
	}
	*b = nil
	for _, part := range segments {
		pattern, err := ssz.ParseHex(part.Hex)
		if err != nil {
			return err
		}
		if part.Repeat > maxDecodedSize || len(*b)+len(pattern)*int(part.Repeat) > maxDecodedSize {
			return fmt.Errorf("segment repeat=%d, expected a value of at most %d bytes", part.Repeat, maxDecodedSize)
		}
		*b = append(*b, bytes.Repeat(pattern, int(part.Repeat))...)
	}
	return nil
}

// Uint is an integer that JSON holds as a decimal string.
type Uint uint64

// MarshalText implements encoding.TextMarshaler.
func (u Uint) MarshalText() ([]byte, error) { return strconv.AppendUint(nil, uint64(u), 10), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (u *Uint) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 10, 64)
	*u = Uint(value)
	return err
}

// ConvertUints returns values as a list that JSON holds as an array, even if it is empty.
func ConvertUints[T int | uint64](values []T) []Uint {
	converted := make([]Uint, len(values))
	for index, value := range values {
		converted[index] = Uint(value)
	}
	return converted
}
