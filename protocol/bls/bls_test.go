package bls

import (
	"encoding/hex"
	"math/big"
	"path/filepath"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/protocol/internal/publicvectors"
	"puddlewick.example/puddlewick/protocol/ssz"
)

func checkPublicCases[Input any, Output comparable](t *testing.T, handler string, run func(Input) Output) {
	paths, _ := filepath.Glob(publicvectors.GetPath(t, "bls12-381/"+handler+"/*.json"))
	if len(paths) == 0 {
		t.Fatalf("handler %s has no cases", handler)
	}
	for _, path := range paths {
		var c struct {
			Input  Input
			Output Output
		}
		publicvectors.ReadJSON(t, path, &c)
		if actual := run(c.Input); actual != c.Output {
			t.Errorf("%s: output=%v, expected %v", path, actual, c.Output)
		}
	}
}

func TestPublicVectors(t *testing.T) {
	type input struct {
		Privkey, Message ssz.Root
		Pubkey           PublicKey
		Pubkeys          []PublicKey
		Signature        Signature
	}
	checkPublicCases(t, "sign", func(in input) Signature {
		key, err := ParseSecretKey(in.Privkey[:])
		if err != nil {
			return Signature{}
		}
		return key.Sign(in.Message[:])
	})
	checkPublicCases(t, "verify", func(in input) bool { return Verify(in.Pubkey, in.Message[:], in.Signature) })
	checkPublicCases(t, "aggregate", func(in []Signature) Signature {
		sum, _ := AggregateSignatures(in)
		return sum
	})
	checkPublicCases(t, "fast_aggregate_verify", func(in input) bool {
		return VerifyAggregate(in.Pubkeys, in.Message[:], in.Signature)
	})
	checkPublicCases(t, "deserialization_G1", func(in struct{ Pubkey string }) bool {
		var key PublicKey
		return key.UnmarshalText([]byte("0x"+in.Pubkey)) == nil && (IsValidPublicKey(key) || key == PublicKey{0xc0})
	})
	checkPublicCases(t, "deserialization_G2", func(in struct{ Signature string }) bool {
		var signature Signature
		if signature.UnmarshalText([]byte("0x"+in.Signature)) != nil {
			return false
		}
		_, err := AggregateSignatures([]Signature{signature})
		return err == nil
	})
}

func TestPublicDerivationVectors(t *testing.T) {
	var cases []struct {
		Seed       string
		ChildIndex string `json:"child_index"`
		ChildKey   string `json:"child_SK"`
	}
	publicvectors.ReadJSON(t, publicvectors.GetPath(t, "eip-2333/derivation.json"), &cases)
	for _, c := range cases {
		seed, _ := hex.DecodeString(strings.TrimPrefix(c.Seed, "0x"))
		master, err := DeriveMasterKey(seed)
		if err != nil {
			t.Fatal(err)
		}
		index, _ := new(big.Int).SetString(c.ChildIndex, 10)
		if actual := new(big.Int).SetBytes(master.DeriveChildKey(uint32(index.Uint64())).Bytes()).String(); actual != c.ChildKey {
			t.Errorf("child key=%s, expected %s", actual, c.ChildKey)
		}
	}
}

func TestSummedKeySignsTheAggregate(t *testing.T) {
	master, _ := DeriveMasterKey(make([]byte, 32))
	first, second := master.DeriveChildKey(0), master.DeriveChildKey(1)
	sum, err := SumSecretKeys([]*SecretKey{first, second})
	if err != nil {
		t.Fatal(err)
	}
	message := []byte("message")
	if aggregate, _ := AggregateSignatures([]Signature{first.Sign(message), second.Sign(message)}); aggregate != sum.Sign(message) {
		t.Errorf("aggregate=%s, expected %s", aggregate, sum.Sign(message))
	}
	key := first.PublicKey()
	if !VerifyPossession(key, first.ProvePossession()) || VerifyPossession(key, first.Sign(key[:])) {
		t.Error("expected a proof of possession to verify only under its own tag")
	}
}
