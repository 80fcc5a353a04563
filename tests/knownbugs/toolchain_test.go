package knownbugs

import (
	"go/version"
	"runtime"
	"testing"
)

// The toolchain that builds the tests also builds the programs (journal/bug-224-known-vulnerabilities.md).
func TestToolchainHasTheSecurityFixes(t *testing.T) {
	const fixedVersion = "go1.26.12"
	buildVersion := runtime.Version()
	if !version.IsValid(buildVersion) {
		t.Fatalf("runtime.Version()=%q, expected a Go release", runtime.Version())
	}
	ExpectFailure(t, version.Compare(buildVersion, fixedVersion) < 0, "built with %s, expected %s or later", buildVersion, fixedVersion)
}
