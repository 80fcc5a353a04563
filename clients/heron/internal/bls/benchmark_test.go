package bls

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
)

func getCPUMicroseconds() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1000
}

// BenchmarkVerifyEach parses and verifies batches of signatures over one message.
func BenchmarkVerifyEach(b *testing.B) {
	root := make([]byte, 32)
	message := HashMessage(root, SignatureTag)
	for _, count := range []int{1, 2, 4, 8, 30} {
		keys, signatures := signMany(count, root)
		encodings := make([][96]byte, count)
		for i, signature := range signatures {
			encodings[i] = [96]byte(signature.Compress())
		}
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			start := getCPUMicroseconds()
			for b.Loop() {
				for i := range encodings {
					signatures[i] = ParseSignature(&encodings[i])
				}
				if slices.Contains(message.VerifyEach(keys, signatures), false) {
					b.Fatal("a valid signature failed")
				}
			}
			b.ReportMetric((getCPUMicroseconds()-start)/float64(b.N), "cpu-µs/op")
		})
	}
}
