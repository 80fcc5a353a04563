package types

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

func expectSameDecoding(t *testing.T, encoded []byte) {
	for _, actual := range []interface{ Decode([]byte) error }{new(PointVote), new(PointCertificate), new(MemberSum)} {
		expected := reflect.New(reflect.TypeOf(actual).Elem()).Interface()
		err, expectedErr := actual.Decode(encoded), DecodeInto(expected, encoded)
		if (err == nil) != (expectedErr == nil) || err == nil && !reflect.DeepEqual(actual, expected) {
			t.Fatalf("%T from %x: value=%+v error=%v, expected %+v and %v", actual, encoded, actual, err, expected, expectedErr)
		}
	}
}

func listGridEncodings(bitCount int) [][]byte {
	votes := PointCertificate{
		Data:   VoteData{Round: 1, Source: Justified{Position: Position{2}}},
		Commit: PointAggregate{Bits: NewBits(bitCount)}, Plain: PointAggregate{Bits: NewBits(bitCount / 2)},
	}
	random, data := rand.NewChaCha8([32]byte{}), &votes.Data
	for _, field := range [][]byte{data.BlockRoot[:], data.Source.Root[:], data.SetsRoot[:], votes.Commit.Signature[:], votes.Plain.Signature[:]} {
		_, _ = random.Read(field)
	}
	return [][]byte{Encode(&votes), Encode(&MemberSum{3, votes}), Encode(&PointVote{Vote{votes.Data, true}, 4, votes.Commit.Signature})}
}

func TestGridDecodersAgreeWithTheCodecOnEachChangedByte(t *testing.T) {
	for _, encoded := range slices.Concat(listGridEncodings(0), listGridEncodings(9), listGridEncodings(MaxGroups)) {
		expectSameDecoding(t, append(slices.Clone(encoded), 1))
		for index, original := range encoded {
			expectSameDecoding(t, encoded[:index])
			for _, changed := range []byte{original + 1, original - 1, 0, 0xff, original} {
				encoded[index] = changed
				if original != 0 || len(encoded) < 1024 {
					expectSameDecoding(t, encoded)
				}
			}
		}
	}
}

func FuzzGridDecodersAgreeWithTheCodec(f *testing.F) {
	for _, encoded := range listGridEncodings(9) {
		f.Add(encoded)
	}
	f.Fuzz(expectSameDecoding)
}
