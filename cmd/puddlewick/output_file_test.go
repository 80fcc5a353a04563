package main

import (
	"os"
	"strings"
	"testing"
)

func TestImportReplacesOutputIfOutboxDoesNotOpen(t *testing.T) {
	f := newBankFixture(t)
	if err := os.WriteFile(f.OutboxPath, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	outputPath := f.writeFile("settled\n")
	line := "transfer import " + f.writeFile("uetr,sender,recipient,amount\n11111111-1111-4111-8111-111111111111,0,1,1\n") + " --output "
	f.requireFailure(line+outputPath, "this run sent nothing")
	if content, err := os.ReadFile(outputPath); err != nil || !strings.Contains(string(content), ",unknown,") {
		t.Fatalf("output=%q error=%v, expected status=unknown", content, err)
	}
	f.requireFailure(line+f.OutboxPath, "would replace")
}

func TestTerminatePartialLineOfAppendedOutput(t *testing.T) {
	for content, expected := range map[string]string{"": "", "{}\n": "{}\n", "{}\n{\"ue": "{}\n{\"ue\n"} {
		file, err := os.OpenFile(t.TempDir()+"/feed", os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = file.Close() })
		if _, err := file.WriteString(content); err != nil {
			t.Fatal(err)
		}
		if err := terminatePartialLine(file); err != nil {
			t.Fatal(err)
		}
		if actual, err := os.ReadFile(file.Name()); err != nil || string(actual) != expected {
			t.Errorf("content=%q error=%v, expected %q", actual, err, expected)
		}
	}
}
