package bls

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	blst "github.com/supranational/blst/bindings/go"

	"puddlewick.example/puddlewick/clients/heron/internal/publicvectors"
)

type hexBytes []byte

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.DecodeString(strings.TrimPrefix(string(text), "0x"))
	return err
}

func runVectors[Input, Output any](t *testing.T, directory string, check func(name string, input Input, output Output) bool) {
	paths, _ := filepath.Glob(publicvectors.GetPath(t, "bls12-381", directory, "*.json"))
	if len(paths) == 0 {
		t.Fatalf("directory %s has no vectors", directory)
	}
	for _, path := range paths {
		var vector struct {
			Input  Input
			Output Output
		}
		data, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(data, &vector)
		}
		if err != nil || !check(filepath.Base(path), vector.Input, vector.Output) {
			t.Errorf("%s failed: error=%v", path, err)
		}
	}
}

func TestPublicVectors(t *testing.T) {
	type input struct {
		Pubkey, Message, Signature hexBytes
		Pubkeys                    []hexBytes
	}
	for _, directory := range []string{"verify", "fast_aggregate_verify"} {
		runVectors(t, directory, func(_ string, in input, expected bool) bool {
			if in.Pubkey != nil {
				in.Pubkeys = []hexBytes{in.Pubkey}
			}
			var keys []*PublicKey
			for _, key := range in.Pubkeys {
				keys = append(keys, ParsePublicKey((*[48]byte)(key)))
			}
			return HashMessage(in.Message, SignatureTag).Verify(SumKeys(keys), ParseSignature((*[96]byte)(in.Signature))) == expected
		})
	}
	runVectors(t, "deserialization_G1", func(name string, in input, expected bool) bool {
		isValidKey := expected && !strings.Contains(name, "infinity") // The point at infinity is not a valid public key (CRYPTO-BLS-1).
		return (len(in.Pubkey) == 48 && ParsePublicKey((*[48]byte)(in.Pubkey)) != nil) == isValidKey
	})
	runVectors(t, "deserialization_G2", func(_ string, in input, expected bool) bool {
		return (len(in.Signature) == 96 && isInSubgroup(ParseSignature((*[96]byte)(in.Signature)))) == expected
	})
	runVectors(t, "aggregate", func(_ string, in []hexBytes, expected hexBytes) bool {
		var signatures []*Signature
		for _, signature := range in {
			signatures = append(signatures, ParseSignature((*[96]byte)(signature)))
		}
		if expected == nil {
			return [96]byte(AddSignatures(signatures).Compress()) == InfinitySignature() // An empty aggregate is the point at infinity (SET-4).
		}
		return [96]byte(AddSignatures(signatures).Compress()) == [96]byte(expected)
	})
}

func signMany(count int, message []byte) (keys []*PublicKey, signatures []*Signature) {
	for i := range count {
		secret := blst.KeyGen(append(make([]byte, 32), byte(i)))
		keys = append(keys, new(PublicKey).From(secret))
		signatures = append(signatures, new(Signature).Sign(secret, message, []byte(SignatureTag)))
	}
	return keys, signatures
}

func TestVerifyPossessionsRejectsSwappedProofs(t *testing.T) {
	var keys []*PublicKey
	var proofs []*Signature
	for i := range minPossessionShardLength + 2 {
		secret := blst.KeyGen(append(make([]byte, 32), byte(i)))
		keys = append(keys, new(PublicKey).From(secret))
		proofs = append(proofs, new(Signature).Sign(secret, keys[i].Compress(), []byte(PossessionTag)))
	}
	swapped := slices.Clone(proofs)
	slices.Reverse(swapped[minPossessionShardLength:])
	if !VerifyPossessions(keys, proofs) || VerifyPossessions(keys, swapped) || VerifyPossessions(keys[:1], []*Signature{{}}) {
		t.Fatal("expected only the proofs in their own order to verify")
	}
}

func TestKeysThatSumToInfinityAreRejected(t *testing.T) {
	if sum := SumKeys([]*PublicKey{&negatedGenerator, blst.P1Generator().ToAffine()}); sum != nil {
		t.Fatalf("sum=%x, expected nil", sum.Compress())
	}
}

func TestAggregateWhoseKeysCancelVerifiesOnlyAtInfinity(t *testing.T) {
	keySum, verifier := AddKeys([]*PublicKey{&negatedGenerator, blst.P1Generator().ToAffine()}), NewVerifier()
	if !verifier.VerifySum([32]byte{}, keySum, ParsePoint(&[192]byte{0x40})) {
		t.Error("the signature at infinity was refused")
	}
	if verifier.VerifySum([32]byte{}, keySum, blst.P2Generator().ToAffine()) || verifier.VerifySum([32]byte{}, AddKeys([]*PublicKey{nil}), new(Signature)) {
		t.Error("another signature, or an invalid key, was accepted")
	}
}

func FuzzParsePointAcceptsOnlyCanonicalEncodings(f *testing.F) {
	generator := blst.P2Generator().ToAffine()
	withSignFlag := generator.Serialize()
	withSignFlag[0] |= 0x20
	for _, seed := range [][]byte{nil, {0x40}, {0x40, 1}, {0x60}, {0xc0}, generator.Serialize(), generator.Compress(), withSignFlag} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var encoding [192]byte
		copy(encoding[:], data)
		if point := ParsePoint(&encoding); point != nil && [192]byte(point.Serialize()) != encoding {
			t.Fatalf("encoding=%x parses as %x", encoding, point.Serialize())
		}
	})
}

func isInSubgroup(signature *Signature) bool { return signature != nil && signature.InG2() }
