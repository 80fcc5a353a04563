package main

import (
	"os"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/tests/knownbugs"
)

func TestRefusedFileLeavesNoEarlierResultsInOutput(t *testing.T) {
	f := newBankFixture(t)
	outputPath := f.writeFile("")
	importFile := func(content string) (output string, importErr error) {
		_, importErr = f.tryCommand("transfer import %s --output %s", f.writeFile(content), outputPath)
		results, err := os.ReadFile(outputPath)
		if err != nil && !os.IsNotExist(err) {
			t.Fatal(err)
		}
		return string(results), importErr
	}
	const header = "uetr,sender,recipient,amount\n"
	if output, err := importFile(header + "11111111-1111-4111-8111-111111111111,0,1,12.50\n"); err != nil || !strings.Contains(output, ",settled,") {
		t.Fatalf("first file: error=%v and output=%q, expected a settled payment", err, output)
	}
	output, err := importFile(header + "22222222-2222-4222-8222-222222222222,0,1,twelve\n")
	if err == nil || !strings.Contains(err.Error(), "twelve") {
		t.Fatalf("second file: error=%v, expected a refusal of its amount", err)
	}
	knownbugs.ExpectFailure(t, strings.Contains(output, ",settled,"), "output=%q after a refused file, expected no settled row", output)
}
