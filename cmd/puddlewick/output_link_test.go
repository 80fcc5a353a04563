package main

import (
	"errors"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestOutputThroughASymbolicLinkReplacesItsTarget(t *testing.T) {
	f := newBankFixture(t)
	targetPath := f.writeFile("")
	linkPath := targetPath + ".link"
	if err := os.Symlink(targetPath, linkPath); err != nil {
		t.Fatal(err)
	}
	for _, content := range []string{bankPaymentFile, refusedRowPrefix + "twelve,\n"} {
		_, importError := f.tryCommand("transfer import %s --output %s", f.writeFile(content), linkPath)
		results, readError := os.ReadFile(targetPath)
		_, linkError := os.Readlink(linkPath)
		if expected := content == bankPaymentFile; readError != nil || linkError != nil || strings.Contains(string(results), "settled") != expected {
			t.Errorf("target=%q and errors=%v, expected the link to remain, and settled=%t", results, errors.Join(importError, readError, linkError), expected)
		}
	}
}

func TestOutputThroughALinkToStandardOutputAppends(t *testing.T) {
	f := newBankFixture(t)
	path := f.writeFile("first\n")
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err := errors.Join(err, os.Symlink(path, path+".link")); err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	command := &cobra.Command{}
	command.SetOut(file)
	writeError := writeOutput(command, path+".link", func(output io.Writer) error {
		_, err := io.WriteString(output, "second\n")
		return err
	})
	if content, err := os.ReadFile(path); string(content) != "first\nsecond\n" {
		t.Errorf("content=%q and errors=%v, expected both lines", content, errors.Join(writeError, err))
	}
}
