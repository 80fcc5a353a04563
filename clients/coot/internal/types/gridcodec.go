package types

import (
	"encoding/binary"
	"slices"
)

// A node decodes about a hundred of these frames for each segment, which takes too long by reflection.
const (
	voteDataBytes  = 8 + 32 + 8 + 32 + 32
	pointVoteBytes = voteDataBytes + 1 + 8 + len(BLSPoint{})
)

func rejectEncoding(value any, encoded []byte) error {
	return Reject("SSZ-2", CodeMalformed, "decode %T from %d bytes: a length, an offset or a value is not canonical", value, len(encoded))
}

func decodeVoteData(encoded []byte) VoteData {
	source := Justified{Position{binary.LittleEndian.Uint64(encoded[40:])}, Root(encoded[48:])}
	return VoteData{binary.LittleEndian.Uint64(encoded), Root(encoded[8:]), source, Root(encoded[80:])}
}

// hasFirstOffset reports whether encoded has a fixed part of fixedBytes, and at offsetIndex an offset that points to its end.
func hasFirstOffset(encoded []byte, offsetIndex, fixedBytes int) bool {
	return len(encoded) >= fixedBytes && binary.LittleEndian.Uint32(encoded[offsetIndex:]) == uint32(fixedBytes)
}

// Decode is DecodeInto without reflection.
func (v *PointVote) Decode(encoded []byte) error {
	if len(encoded) != pointVoteBytes || encoded[voteDataBytes] > 1 {
		return rejectEncoding(v, encoded)
	}
	v.Vote = Vote{decodeVoteData(encoded), encoded[voteDataBytes] == 1}
	v.GroupID, v.Signature = binary.LittleEndian.Uint64(encoded[voteDataBytes+1:]), BLSPoint(encoded[voteDataBytes+9:])
	return nil
}

func (a *PointAggregate) decode(encoded []byte) (isValid bool) {
	const fixedBytes = offsetBytes + len(BLSPoint{})
	if !hasFirstOffset(encoded, 0, fixedBytes) || len(encoded) == fixedBytes || encoded[len(encoded)-1] == 0 || Bits(encoded[fixedBytes:]).Len() > MaxGroups {
		return false
	}
	a.Bits, a.Signature = slices.Clone(encoded[fixedBytes:]), BLSPoint(encoded[offsetBytes:])
	return true
}

// Decode is DecodeInto without reflection.
func (c *PointCertificate) Decode(encoded []byte) error {
	const fixedBytes = voteDataBytes + 2*offsetBytes
	if !hasFirstOffset(encoded, voteDataBytes, fixedBytes) {
		return rejectEncoding(c, encoded)
	}
	c.Data = decodeVoteData(encoded)
	plainOffset := int(binary.LittleEndian.Uint32(encoded[voteDataBytes+offsetBytes:]))
	if plainOffset < fixedBytes || plainOffset > len(encoded) || !c.Commit.decode(encoded[fixedBytes:plainOffset]) || !c.Plain.decode(encoded[plainOffset:]) {
		return rejectEncoding(c, encoded)
	}
	return nil
}

// Decode is DecodeInto without reflection.
func (s *MemberSum) Decode(encoded []byte) error {
	const fixedBytes = 8 + offsetBytes
	if !hasFirstOffset(encoded, 8, fixedBytes) {
		return rejectEncoding(s, encoded)
	}
	s.Member = binary.LittleEndian.Uint64(encoded)
	return s.Votes.Decode(encoded[fixedBytes:])
}
