package bls

import (
	"bytes"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	blst "github.com/supranational/blst/bindings/go"
)

func newSignedCheck(id byte) Check {
	secret, root := blst.KeyGen(bytes.Repeat([]byte{id}, 32)), [32]byte{id}
	return Check{Claim{id}, root, new(PublicKey).From(secret), new(Signature).Sign(secret, root[:], []byte(SignatureTag))}
}

func TestJointVerificationRecordsOnlyValidClaims(t *testing.T) {
	header, certificate := newSignedCheck(1), newSignedCheck(2)
	wrongHeader, wrongCertificate, noPoint := header, certificate, certificate
	// The two wrong signatures have the right sum.
	wrongHeader.Signature, wrongCertificate.Signature, noPoint.Signature = certificate.Signature, header.Signature, nil
	for name, c := range map[string]struct {
		check, other           Check
		isValid, isOtherMarked bool
	}{
		"both valid":        {header, certificate, true, true},
		"wrong certificate": {header, wrongCertificate, true, false},
		"no point":          {header, noPoint, true, false},
		"wrong header":      {wrongHeader, certificate, false, false},
		"errors cancel":     {wrongHeader, wrongCertificate, false, false},
	} {
		verifier := NewVerifier()
		if isValid := verifier.VerifyWithOthers(c.check, []Check{c.other}); isValid != c.isValid || verifier.IsValid(c.other.Claim) != c.isOtherMarked {
			t.Errorf("%s: is_valid=%t and is_other_marked=%t, expected %t and %t", name, isValid, verifier.IsValid(c.other.Claim), c.isValid, c.isOtherMarked)
		}
	}
}

func TestConcurrentVerificationsOfOneClaimRunOnce(t *testing.T) {
	verifier := NewVerifier()
	var callCount atomic.Int64
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() {
			verifier.VerifyOnce(Claim{1}, func() bool {
				callCount.Add(1)
				time.Sleep(20 * time.Millisecond)
				return true
			})
		})
	}
	callers.Wait()
	if callCount.Load() != 1 {
		t.Fatalf("call_count=%d, expected 1", callCount.Load())
	}
}

func BenchmarkHeaderAndCertificate(b *testing.B) {
	header, certificate, verifier := newSignedCheck(1), newSignedCheck(2), NewVerifier()
	b.Run("separate", func(b *testing.B) {
		for b.Loop() {
			verifier.VerifyWithOthers(header, nil)
			verifier.VerifyWithOthers(certificate, nil)
		}
	})
	b.Run("joint", func(b *testing.B) {
		for b.Loop() {
			verifier.VerifyWithOthers(header, []Check{certificate})
		}
	})
}
