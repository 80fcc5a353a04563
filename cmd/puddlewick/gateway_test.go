package main

import (
	"strings"
	"testing"
)

func TestGatewayRefusesUnsafeOptions(t *testing.T) {
	f := newBankFixture(t)
	line := "gateway --listen 127.0.0.1:0 --caller-token-file "
	line += f.writeFile(strings.Repeat("a", 32))
	f.requireFailure(line, "--member")
	f.requireFailure(line+" --member 1", "--member=1, expected 0")
	f.requireFailure(line+" --member 0 --max-requests 0", "--max-requests=0")
}
