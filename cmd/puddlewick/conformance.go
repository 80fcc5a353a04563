package main

import (
	"fmt"
	"os"
	"syscall"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/devnet"
)

func newConformanceCommand() *cobra.Command {
	return &cobra.Command{
		Use:                "conformance --client PROGRAM",
		Short:              "Test a node program against the specification",
		Long:               "Run puddlewick-conformance with these arguments. `puddlewick conformance --help` lists them.",
		DisableFlagParsing: true,
		RunE: func(_ *cobra.Command, arguments []string) error {
			path, err := devnet.FindProgram("", "puddlewick-conformance")
			if err != nil {
				return err
			}
			err = syscall.Exec(path, append([]string{path}, arguments...), os.Environ())
			return fmt.Errorf("execute %s: %w", path, err)
		},
	}
}
