package bls

import (
	"bytes"
	"testing"

	blst "github.com/supranational/blst/bindings/go"
)

// signTerms signs count different messages with keyCount keys in turn.
func signTerms(count, keyCount int) (terms []Term) {
	for index := range count {
		data := bytes.Repeat([]byte{byte(index)}, 32)
		secret := blst.KeyGen(bytes.Repeat([]byte{byte(index % keyCount)}, 32))
		terms = append(terms, Term{new(PublicKey).From(secret), HashMessage(data), new(Signature).Sign(secret, data, []byte(SignatureTag))})
	}
	return terms
}

func TestBatchAcceptsExactlyWhatSingleVerificationAccepts(t *testing.T) {
	for name, edit := range map[string]func(terms []Term){
		"valid":         nil,
		"wrong message": func(terms []Term) { terms[2].Message = terms[0].Message },
		"wrong key":     func(terms []Term) { terms[0].Key = terms[1].Key },
		// The sum of the signatures stays the same, so only the coefficients find these.
		"first two signatures swapped": func(terms []Term) { terms[0].Signature, terms[1].Signature = terms[1].Signature, terms[0].Signature },
		"last two signatures swapped":  func(terms []Term) { terms[2].Signature, terms[1].Signature = terms[1].Signature, terms[2].Signature },
		"signatures 0 and 2 swapped":   func(terms []Term) { terms[0].Signature, terms[2].Signature = terms[2].Signature, terms[0].Signature },
		"infinity":                     func(terms []Term) { terms[1].Key, terms[1].Signature = &PublicKey{}, &Signature{} },
	} {
		for _, counts := range [][2]int{{3, 3}, {3, 2}, {6, 2}} {
			terms := signTerms(counts[0], counts[1])
			if edit != nil {
				edit(terms)
			}
			if isValid := VerifyBatch(terms); isValid != (edit == nil) {
				t.Errorf("%s with terms and keys=%v: VerifyBatch=%t, expected %t", name, counts, isValid, edit == nil)
			}
		}
	}
}

func BenchmarkHeaderAndCertificate(b *testing.B) {
	terms := signTerms(2, 2)
	b.Run("separate", func(b *testing.B) {
		for b.Loop() {
			Verify(terms[0].Key, terms[0].Message, terms[0].Signature)
			Verify(terms[1].Key, terms[1].Message, terms[1].Signature)
		}
	})
	b.Run("batch", func(b *testing.B) {
		for b.Loop() {
			VerifyBatch(terms)
		}
	})
}
