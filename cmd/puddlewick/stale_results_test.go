package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const refusedRowPrefix = "uetr,sender,recipient,amount,status\n22222222-2222-4222-8222-222222222299,0,1,"

func TestRefusedFileLeavesNoEarlierResultsInOutput(t *testing.T) {
	f := newBankFixture(t)
	validPath, outputPath := f.writeFile(bankPaymentFile), f.writeFile("")
	expectedByPath := map[string]string{}
	for _, test := range []struct{ format, arguments, expected string }{
		{"csv", f.writeFile(refusedRowPrefix + "twelve,\n"), "twelve"},
		{"pacs.002", f.writeFile(refusedRowPrefix + "12.50,hold\n"), "hold"},
		{"csv", validPath + " --mapping " + f.writeFile("identifier,account\n"), "no rows"},
	} {
		_, importError := f.tryCommand("transfer import %s --output %s --format %s", validPath, outputPath, test.format)
		results, err := os.ReadFile(outputPath)
		if err != nil || !strings.Contains(string(results), "settled") {
			t.Fatalf("first file: errors=%v, %v and output=%q, expected a settled payment", importError, err, results)
		}
		_, importError = f.tryCommand("transfer import %s --output %s", test.arguments, outputPath)
		if importError == nil || !strings.Contains(importError.Error(), test.expected) {
			t.Fatalf("second file: error=%v, expected %q", importError, test.expected)
		}
		if output, err := os.ReadFile(outputPath); err != nil || len(output) > 0 {
			t.Fatalf("output=%q and error=%v after a refused file, expected an empty file", output, err)
		}
		backupPaths, _ := filepath.Glob(outputPath + ".previous-*")
		for _, path := range backupPaths {
			if strings.HasSuffix(importError.Error(), path) {
				expectedByPath[path] = string(results)
			}
		}
	}
	if len(expectedByPath) != 3 {
		t.Errorf("the errors name %d backups, expected 3", len(expectedByPath))
	}
	for path, expected := range expectedByPath {
		if actual, err := os.ReadFile(path); string(actual) != expected {
			t.Errorf("backup=%q and error=%v, expected %q", actual, err, expected)
		}
	}
}

func TestRefusedFileKeepsInputsAndUnrelatedOutput(t *testing.T) {
	f := newBankFixture(t)
	const results = "uetr,sender,recipient,amount,currency,transfer_id,status,reason,block_slot,time,format_version\n"
	resultsPath := f.writeFile(results)
	for outputPath, expected := range map[string]string{resultsPath: results, f.writeFile(bankPaymentFile): bankPaymentFile} {
		_, err := f.tryCommand("transfer import %s --output %s", resultsPath, outputPath)
		if actual, _ := os.ReadFile(outputPath); err == nil || string(actual) != expected {
			t.Errorf("error=%v and output=%q, expected a refusal and %q", err, actual, expected)
		}
	}
}
